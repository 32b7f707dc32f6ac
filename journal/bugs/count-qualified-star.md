# COUNT(c.*) counted the unmatched rows of a left join

**Found by.** The independent test of SQL.

**Symptom.** `count(c.*)` over `LEFT JOIN claims c` gave 50 for 3, also in `exact`. `count(nosuch.*)` was answered.

**Cause.** The parser turned every star argument into `COUNT(*)`, and dropped its qualifier.

**Fix.** The binder resolves the qualifier to the relation's *row marker*: a constant that each join looks up like a
column, and that is therefore NULL without a match. As in PostgreSQL, a matched row counts even if all its columns are
NULL.

**Cost.** None for other queries.

**Test.** `test_count_of_a_joined_row_skips_the_rows_without_a_match` in `tests/differential/test_joins_and_groups.py`.
