# A clock step or DROP COLUMN kept a batch from completing

**Found by** the independent tests of histories and recovery.

**How it showed.** After the clocks stepped two days, the retry of a minute-old batch got 409 because its routing map
had expired. After `DROP COLUMN`, the same body got 400, and one without the column 409.

**Cause.** Maps were deleted by the age of their ticks, which says nothing about the batches that use them. A batch's
digest includes the dropped column.

**Fix.** Before it retires maps, a gateway asks the shards which versions unfinished batches use, and keeps those keys.
It must also have known the later maps for two hours of its monotonic clock, since another gateway may still be
selecting the old one. A body that names a dropped column is decoded with it, and accepted only if its key has a record
with that digest.

**Cost.** Maps are retired only while every shard answers. The independent review of the storage fixes found that a
retry still got 409 or 400 once a column of the dropped name was added again. Such a body is also decoded with the
columns from before the last reuse of a name, so a table with dropped columns keeps each body until it is stored.

**Test.** `test_unfinished_batch_keeps_its_routing_map_after_a_clock_step` in `tests/store/test_writer.py`, and
`test_only_a_retry_may_name_a_dropped_column` and the test before it in `tests/gateway/test_table_changes.py`.
