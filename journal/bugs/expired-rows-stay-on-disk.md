# Expired rows stayed on disk until their whole segment had expired

**Found by** the independent test of the core, from reading the code.

**Symptom.** One node got 1,000 rows every 70 s, four times, under a retention of 300 s. At 500 s, all 4,000 were on disk, although the
first had expired 190 s before. W14 allows two minutes.

**Cause.** A checkpoint deleted only the segments without retained rows. A merged segment of a slowly growing table can span a whole
retention period.

**Fix.** A segment with dropped rows is the first choice of the checkpoint's compaction, which omits them. In the same case, each batch
left the disk at most 110 s after its expiry.

**Cost.** Each expiry rewrites about one segment per replica, of at most 512 MiB. A checkpoint that finds another compaction running, or
that purges a `DELETE` of the table, leaves the segment to the next one.

**Test.** `test_expired_rows_leave_a_segment_that_has_later_rows` in `tests/store/test_shard_store.py`.

The independent test compared exact answers with acknowledgements while rows expired, a column was added and nodes restarted, and missed no
retained row.
