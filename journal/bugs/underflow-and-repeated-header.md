# `1e-400` was stored as 0, and a repeated header as a row

**Found by.** The independent check of an earlier version.

**Symptom.** Both loaded without a notice.

**Cause.** Arrow's parsers round to zero silently. Rows were never compared with the header.

**Fix.** A zero whose text has a nonzero digit is refused, as in PostgreSQL. A row that equals the header needs
`--repeated-headers`.

**Cost.** One comparison of a column for each block.

**Test.** `test_value_is_exact_or_refused` and `test_repeated_header_needs_the_option` in
`tests/loading/test_unchanged_values.py`.

A later independent test on a real cluster loaded `-2.5e-999` in JSON and concatenated gzip TSV files with byte order
marks: both were refused, and `0e-400` and `5e-324` were stored.
