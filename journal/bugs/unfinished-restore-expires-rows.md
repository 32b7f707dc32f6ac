# Retention removed the rows of an unfinished restore

**Found by** the independent test of the backup fixes.

**Symptom.** A restore of a table with a retention of 40 s was killed, and resumed 47 s later. It exited with 0, reported 1,000
restored rows, and advised raising the retention to keep them. The table was empty.

**Cause.** The retention applied to `restoring_ID`, counted from when the restore stored each row. The final check of the row
count was skipped once any row had expired.

**Fix.** No row expires before the table has had its name for an eighth of the retention, and the row count is always checked.
Overdue rows are also reported by a run that fails later, or that skips the finished table.

**Cost.** An abandoned restore keeps its rows until its table is dropped.

**Test.** The tests of the grace period and of overdue rows in `tests/backup/test_repeated_restores.py`.
