# `1e-400` was stored as 0, and a repeated header as a row

**Found by.** The independent check of an earlier version.

**Symptom.** Both loaded without a notice.

**Cause.** Arrow's parsers round to zero silently. Rows were never compared with the header.

**Fix.** A zero whose text has a nonzero digit is refused, as in PostgreSQL. A row that equals the header needs
`--repeated-headers`.

**Cost.** One comparison of a column for each block.

**Test.** `test_value_is_exact_or_refused` and `test_repeated_header_needs_the_option` in
`tests/loading/test_unchanged_values.py`.
