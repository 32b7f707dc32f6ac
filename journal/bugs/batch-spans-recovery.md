# A batch that spanned `recover-shard` was stored twice after a restore

**Found by** the independent test of recovery.

**Symptom.** Shards were recovered while 120 inserts waited. After a backup and its restore, 12 retries stored their row again.

**Cause.** The home shard had lost the open record, and the piece was stored after the recovery. A backup exported a stored key only if the
later of the piece's tick and its lease was lost.

**Fix.** A stored key keeps both ticks, and is exported if either is lost.

**Rejected.** Extending the lost range by the lease's duration would refuse every batch of the 10 s after a recovery.

**Cost.** A restored table also refuses the retry of a batch that spanned the recovery and kept its record.

**Test.** The first test in `tests/backup/test_interrupted_states.py`.
