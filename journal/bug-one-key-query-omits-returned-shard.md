# A one-key query with as_of omitted the rows of a returned shard

**Found by** the independent test of storage.

**How it showed.** After a lagging shard returned, `WHERE lane = K` at an earlier partial watermark gave 1 for 5,000, as
`complete`.

**Cause.** The gateway remembered having read the routing maps through that tick. A lagging shard had not closed it, and
later stamped rows before it under a newer map.

**Fix.** A read for a partial watermark serves only queries with the same lagging shards and ticks.

**Cost.** One more read of the coordinator for such a query.

**Test.** `test_find_shards_covers_the_maps_of_rows_that_a_lagging_shard_stamps_later` in `tests/store/test_writer.py`.
