# Independent test of views, INSERT, streamed rows, generated columns and roles

The tester wrote none of these features. It read their code, and ran an installed wheel with three nodes and two gateways
against PostgreSQL 15, through psycopg, psql, HTTP and pandas. Reading suggested most finds; the faults caused none.

## Finds

Each repeated on the running cluster, except those marked "injected": their windows are milliseconds wide, so they were
forced in a gateway of the test's own process, against real nodes.

| Find | Cause | Fix | Test |
|---|---|---|---|
| An `INSERT` that hit `statement_timeout` was stored twice when sent again: 600,000 rows for 300,000, at each of 6 timeouts from 110 to 210 ms. | The wait for the rows to become visible followed the code that records a failure. | The wait is inside it. | `test_insert_that_is_canceled_after_storing_is_stored_once` |
| A failed `COMMIT` left the rows of its first table, so a corrected transaction would double them. | Generated columns, dropped tables and revoked grants were checked only as each table was stored. | `INSERT` checks generated columns itself, and `COMMIT` checks every table first. | `test_commit_that_one_table_refuses_stores_no_rows_in_another`, script `generated_columns` |
| A failed `INSERT`, a `DELETE` and the same `INSERT` reported success and stored nothing (injected). | The repetition took the first attempt's idempotency key, which only `TRUNCATE` expires. | The record has the tables' deletion counts, and the repetition is refused once. | `test_failed_insert_whose_rows_are_deleted_is_refused_once` |
| That refusal, like the one for changed rows, had the SQLSTATE of an internal error. | `idempotency_conflict` had no mapping. | It is 55000. | The same |
| Two equal `INSERT`s that failed together stored 3 rows for 2 (injected). | They overwrote one record. | One record for each attempt. | `test_equal_inserts_that_fail_concurrently_are_each_stored_once` |
| A canceled retry made the next one store the rows again (injected). | It had deleted the record, outside the code that writes it again. | The deletion is inside it. | `test_retry_that_is_canceled_while_it_takes_the_failure_record` |
| `DROP COLUMN` changed a view's rows: under `GROUP BY b` with an alias `b`, `DISTINCT *`, or positional aliases. | The check compared only the view's output columns. | It compares the plans. | Script `columns_that_views_read` |
| `ADD COLUMN ... GENERATED ALWAYS AS (a + 2147483647 > 5)` succeeded, and the column was NULL. | The check's `MIN` and `MAX` became filters, which ignore overflows. | The check evaluates each row. | Script `generated_columns` |
| `DELETE` with a constant generated column in its condition was an internal error. | Inlining left `5 = 5` unfolded. | Calls above a constant are folded. | The same |
| `generate_series` of times or decimals was refused over the PostgreSQL protocol, unless the query had a table. | It went to the catalog engine. | A step that is no integer literal goes to the SQL engine. | Script `series_without_a_table` |
| The models refused `GROUP BY to_char(ts, 'HH24')` over 30 days, so `auto` scanned. | Each hourly bucket became a bound of a filter, of which 2,000 may be computed. | Such a text is a function of the field `hour`. **Open** for templates such as `Dy HH24`. | `test_models_group_two_months_by_the_text_of_their_hours`, with a strict xfail |
| `to_char(1e20::float8, '999.9')` lacked its decimal point. | A float that large has no fractional digit. | An overflow keeps the point. | `test_to_char_of_a_float_without_fractional_digits` |
| `INSERT ... DEFAULT VALUES` reported a syntax error at "null". | `DEFAULT` had been rewritten. | It is refused by name. | `test_default_values_is_refused_by_name` |
| A test of the model executor failed once with "Future exception was never retrieved". | A cancelled query's thread raised in the loop's last iteration. The shielded future got the exception, and the callback that retrieves it never ran. | The future is not shielded; the thread's own future releases the slot. | `test_cancelled_function_that_fails_in_the_last_iteration_of_the_loop_reports_no_error` |

The scripts are in `tests/differential/test_views_and_inserts.py`.

## No bug

| Observation | Why |
|---|---|
| `INSERT` takes a boolean for an integer, and NULL for a generated column. | Values are cast explicitly, and NULL is the only default. Both are documented. |
| `COPY t TO` includes generated columns; NaN and infinities are refused; a transaction cannot read its own rows. | Documented. |
| An `INSERT` whose gateway dies may be stored twice if a PostgreSQL client repeats it. | Documented; not run. |

## What held

| Area | Check |
|---|---|
| Grants | 36 statements of a restricted user, a reader and a writer, through views, subqueries of `VALUES` and `LIMIT`, `COPY`, the catalogs, a replaced view and a recreated role. None read or changed too much. |
| Killed nodes | Two nodes were killed in turn during 373 two-table transactions and 8 sorted `CREATE TABLE AS` of 530,414 rows. No statement failed, and every count was right. |
| Streams | 1.6 million rows kept their count and sum through an `INSERT`, `DELETE`, `DROP COLUMN` and `TRUNCATE`. |
| Backup and restore | Views over renamed, swapped and dropped columns, generated columns, nested roles and owners were equal in a new cluster. |
| Retention | A view and `CREATE TABLE AS` saw no expired row. |
| Answers | 28 queries of text keys, gaps, views and generated columns on 590,000 rows, before and after `ADD COLUMN` and `DELETE`. 3 were refused in every mode. 3 model cells missed their 95% intervals. One exact float sum differed from PostgreSQL's when rounded to 9 digits, probably at a tie: after the `DELETE`, that query agreed to 3e-15. |

LDAP and OpenID Connect were only read. The options of `consume` ran on its decoder, without a broker. No gateway was killed.
