# `--exclude-column _id` also discarded `id`

**Found by.** The independent test of connectors.

**Symptom.** `id` was NULL in every row, in `load` and `consume`.

**Cause.** Names were compared only in their normalized form.

**Fix.** An exact name has priority. That alone is not enough, because a JSON record may lack the excluded field. So
leading punctuation always counts, and a column of the table is excluded only under the spelling of the input or of the
table. `load` prints an inexact match, and two are refused.

**Cost.** `--exclude-column id` does not match `_id`.

**Test.** `test_excluded_name_leaves_a_similar_column` in `tests/loading/test_unchanged_values.py`.

A later independent test on a real cluster excluded `__id` and `$ref` from Parquet and `id_` from CSV, and `id` and
`ref` kept their values; 0.3.0 lost `id` in both.
