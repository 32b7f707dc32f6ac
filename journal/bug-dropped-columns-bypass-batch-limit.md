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
