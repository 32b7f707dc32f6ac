# A colleague's view made every dbt run fail

**Found by** the independent test of a week's use.

**Symptom.** dbt's `DROP TABLE x__dbt_backup CASCADE` was refused, views kept the old numbers, and the next run failed. `DROP COLUMN ... CASCADE` was refused if any view read the column.

**Cause.** `CASCADE` required ownership of each dependent view, and for a column it covered only generated columns.

**Fix.** As in PostgreSQL, owning the table suffices. A column's `CASCADE` drops the views that read it, and theirs.

**Tests.** `test_cascading_column_drop_takes_only_the_views_that_read_it` and the test before it, which asserted the refusal, in `tests/gateway/test_sql_views.py`.
