# A one-key query with as_of omitted the rows of a returned shard

**Found by** the independent test of storage.

**How it showed.** After a lagging shard returned, `WHERE lane = K` at an earlier partial watermark gave 1 for 5,000, as
`complete`.

**Cause.** The gateway remembered having read the routing maps through that tick. A lagging shard had not closed it, and
later stamped rows before it under a newer map.

**Fix.** A read for a partial watermark serves only queries with the same lagging shards and ticks. The first fix took
them from the request, and the independent test of the core broke it with an `as_of` without `lagging_shards`. They now come
from the published view, and a query that goes past a lagging shard's tick always scans that shard.

**Cost.** One more read of the coordinator for such a query.

**Test.** `test_find_shards_covers_the_maps_of_rows_that_a_lagging_shard_stamps_later` in `tests/store/test_writer.py`,
and `tests/views/test_lagging_shard_scans.py`.

An independent test repeated the case on a cluster, and it passed.
