# Restored rows expired early on a cluster whose watermark was ahead

**Found by** reading the restore while fixing [half-speed ticks](half-speed-ticks-double-retention.md).

**Symptom.** The target's only clock had been 400 days ahead, and was corrected. New rows with a retention of 8 days were reported as
overdue, and left an eighth of it after the restore.

**Cause.** A restore compared the source's ticks with the target's, which stay ahead until the clock reaches them.

**Fix.** A step keeps its original age only if the target has had no half-speed run of its own since. Otherwise it ages from the restore.

**Rejected.** Converting the age into the target's ticks gives another result in each run of a resumed restore.

**Cost.** Those rows outlive their retention by their age at the restore. A clock that is still ahead cannot be told from an old backup.

**Test.** `test_restored_rows_do_not_age_by_the_lead_of_the_targets_ticks` in `tests/backup/test_repeated_restores.py`.
