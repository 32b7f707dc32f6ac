# An unfinished batch of a stream counted as stored after a recovery

**Found by** the independent test of the fixes of recovery.

**How it showed.** A gateway was killed during 16 batches, and `recover-shard` then lost the records of two. Their retries got 200, with 11
of 50 rows stored. The others included those for two shards that had lost nothing.

**Cause.** One [surviving key](retry-after-recovery.md) made a stream's batch count as stored.

**Fix.** It counts only if a shard has released its piece, which proves that the batch had finished. Otherwise the retry gets
`already_exists`, on which the consumer stops and names the offsets. Completing the batch needs its lost routing.

**Cost.** That consumer needs `--skip-to`.

**Test.** `test_unfinished_stream_batch_whose_record_is_lost_is_not_acknowledged` in `tests/views/test_recovered_shards.py`.
