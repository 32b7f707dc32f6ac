# A join was refused for duplicate keys that did not exist

**Found by** the independent test of answers.

**How it showed.** A `LEFT JOIN` of a subquery by lane and carrier got `unsupported`, although each lane had one carrier.

**Cause.** Groups that may be empty counted as duplicates.

**Fix.** The error is `needs_exact` unless both rows are certain, so `auto` scans.

**Cost.** None.

**Tests.** `test_duplicate_key_is_an_error_only_if_both_rows_exist` in `tests/sql/test_undecided_selections.py`.
