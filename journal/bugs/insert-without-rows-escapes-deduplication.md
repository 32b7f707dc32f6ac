# An `INSERT` without rows escaped deduplication

**Found by** the independent check of recorded histories, and the test of clients (known bug 1.2).

**Symptom.** The retry of an incremental `INSERT ... SELECT` reported success with 599,140 of 1,500,000 rows. A repeated transaction
stored its second table twice, even under one key.

**Cause.** `store_inserts` omitted statements without rows. It returned before it looked for an earlier attempt, and derived
each table's key from its index among the rest.

**Fix.** Keys and the attempt's record follow from the statements alone. A statement without rows stores an empty batch under its
key, so the shards compare it with the earlier attempt like any other. A table with a primary key had no record at all; it now gets that
check if the transaction reads a table that it writes, and its rows are then stored again under a key of their own.

**Cost.** An `INSERT` without rows writes a record to a shard, and without a key two to the coordinator. A retry whose query no longer
selects its rows gets a conflict even if the first attempt had stored all of them.

**Tests.** `test_retry_that_selects_no_rows_is_a_conflict` and `test_statement_without_rows_keeps_the_keys_of_the_others` in
`tests/gateway/test_repeated_statements.py`, and the scenario `retry_incremental_insert` of `tests/faults/write_run.py`.
