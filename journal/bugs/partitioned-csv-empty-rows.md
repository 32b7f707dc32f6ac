# A partitioned CSV lost its rows of NULLs

**Found by.** The independent test of connectors.

**Symptom.** An export of 1,000 rows below `day=...` directories loaded as 900, without a notice, also with
`--empty-rows keep`.

**Cause.** Every row without values was dropped if the table had a time column, although the time came from the
directory.

**Fix.** Such a row is blank only if the file itself has the time column. Otherwise `--empty-rows` must decide, and it
always applies. Skipped rows are counted and printed.

**Cost.** Such an export needs the option.

**Test.** `test_row_whose_only_values_are_directory_names_is_not_dropped` in `tests/loading/test_unchanged_values.py`.

A later independent test on a real cluster loaded a one-column gzip CSV with CRLF and NDJSON with `{}` below two
partition levels: it was refused without `--empty-rows`, and had all six rows with `keep`.
