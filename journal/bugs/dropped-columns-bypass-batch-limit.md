# Dropped columns bypassed the limit of a batch

**Found by** the independent test of the core.

**Symptom.** A Parquet body of 500 KB, for a table with 60 dropped columns, took a gateway to 4,114 MiB.

**Cause.** The gateway adds NULLs for each dropped column after the decoder's limit and its memory reservation.

**Fix.** Both count those NULLs before they are allocated. The same body now gets 413, at a peak of 418 MiB. The client
reads the table's dropped columns too, and cuts smaller parts if 1,000,000 rows would exceed the limit. One shared NULL
array was not used, because the log entries and the nodes would still hold every column.

**Cost.** A batch that exceeds 512 MiB only with its dropped columns is refused.

**Tests.** `test_dropped_columns_count_toward_the_limit_of_a_batch` in `tests/client/test_column_changes.py`,
and `tests/client/test_batching.py`.

The independent test of this fix got 413 for 2,000,000 NDJSON rows beside 75 dropped columns, and a Python insert of
990,000 rows was stored once. It also found a cost that remains: after the upgrade, a retry of a large insert or load
that 0.3.0 sent to that table conflicts and stores nothing, because its parts exceed the limit. Exempting used keys
would not help, as the unsent parts have new keys, and would reopen the bypass.
`test_retry_can_repeat_the_cuts_of_version_0_3_beside_many_dropped_columns` is expected to fail.
