# The purge after a slow DELETE stopped a shard for every table

**Found by** the independent test of the core.

**Symptom.** About 160 s after a five-minute `DELETE` returned, another table's answers became `partial` and its inserts got
503.

**Cause.** A checkpoint checked its one second for purging only between segments. All three replicas evaluated one large
segment for minutes, reached their limit of unflushed rows, and stopped applying entries.

**Fix.** The condition is evaluated in chunks of 64 to 16,384 rows until the deadline. The unfinished mask stays in memory,
and the next checkpoint continues it.

**Cost.** One byte per evaluated row of an unfinished segment. A slow purge now gets one second of each checkpoint, so it
ends later.

**Test.** `test_purge_with_a_slow_condition_continues_in_later_checkpoints` in `tests/store/test_tombstones.py`.

An independent test repeated the case on a cluster, and every answer was complete.
