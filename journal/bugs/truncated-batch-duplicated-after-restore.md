# A batch that spanned a TRUNCATE was stored twice after a restore

**Found by** the independent test of the fixes to backups.

**Symptom.** A gateway was paused during a `TRUNCATE`, and killed just after it resumed. After a backup and a restore, the
retries of its unfinished batches stored rows twice: 14 and 21 batches in two runs. The source table was correct.

**Cause.** The backup marked a batch that was opened before the `TRUNCATE` as abandoned, with the tick of its opening. The restored
table therefore released its key, although pieces from after the `TRUNCATE` were in the backup.

**Fix.** A batch with such a piece is carried like any unfinished batch, so its retry completes it. One that must be abandoned gets
the tick of its last piece, or the watermark if its pieces are unknown.

**Cost.** A restored table refuses other rows under such a key. If a restore resumes from a newer backup, it still refuses the
retry of a batch that the older backup cut.

**Test.** The two tests with `spans_a_truncation` in `tests/backup/test_unfinished_batches.py`.
