# Retries were acknowledged for rows that were lost with a damaged segment

**Found by** the independent test of the fixes of recovery.

**How it showed.** After `recover-shard` from a copy with a damaged segment, three retries got 200, and none of their 3,000 rows was stored.

**Cause.** The [lost ticks](retry-after-recovery.md) covered only the time after the copy's last tick.

**Fix.** The manifest that omits the segments lists their table and range of ticks. The source records these as lost ticks of that table.
Retries and backups treat a batch whose ticks overlap them as partly lost.

**Cost.** The refusal also hits batches of that table and time that had no row in the files.

**Test.** `test_only_batches_in_the_ticks_of_a_lost_segment_are_refused` in `tests/backup/test_recovered_shards_in_backups.py`.
