# A write misreported its outcome

**Found by** the independent tests of the console, recorded histories and clients, and a review of the code (known bugs 1.6 and 1.11).

| Symptom | Cause | Fix |
|---|---|---|
| An `INSERT` that stored nothing said "the change took effect". | The text was about the attempt's record in the coordinator. | Every retryable error of an `INSERT` passes `_describe_interruption`, which says whether rows may be stored. |
| It could end with 429 after storing rows. | The error was that of its last internal retry. | There, 429 becomes 503 once rows were sent. |
| It got `internal` when the coordinator stopped. | The record counted as possibly deleted before the deletion was sent. | Only a sent deletion counts, and a committed one is a success. |
| Its answer had a later watermark than the next query. | It had the rows' tick, even if unpublished. | It has the view's. |
| psql printed `INSERT 0 2`, and then an error. | The tag was written before the commit. | The last statement of a message commits first, as in PostgreSQL. |
| `INSERT ... SELECT` into a column `".fitted"` was an internal error. | Arrow read the sort key as a path. | It sorts by column index. |
| A cancelled `CREATE TABLE AS` left its table. | It waited for its rows after the rename. | It waits before. |
| `load --replace` failed after it had replaced the table. | The response was lost. | It drops its staging table, which decides the outcome, and compares the table's id. |

**What remains.** If the coordinator fails during the very transaction that deletes the record of an `INSERT` without a key or
an `attempt`, and stays down until the timeout, the error is `internal` and says that the rows are stored. Success could swallow the next equal
statement, and a retryable error could store the rows twice. A `CREATE TABLE AS` that is cancelled during the commit of its rename may
exist, like any other change; dropping it then could discard another client's rows.

**Tests.** `tests/gateway/test_repeated_statements.py`, and `test_exit_status_is_right_after_the_replacement_gets_no_response` in
`tests/gateway/test_table_replacement.py`.
