# Restored rows outlived their retention by up to a period

**Found by** the review of the journal and the documented limits.

**Symptom.** With a retention of 80 s, three batches that were restored left 139, 124 and 109 s after their insert.

**Cause.** Restored rows get new ticks, and retention counts from a row's tick.

**Fix.** A table with a retention is exported in steps of an eighth of it. A restore loads one step after another, and
records in the table's origin the tick at which each ended, with its original tick. Windows do not merge across those ticks,
and expire by the original ones. The batches left after 82, 86 and 82 s.

The first version expired overdue rows as soon as the table had its name. Restoring an old backup then gave an empty table.
They stay for an eighth of the retention instead, in which the operator can raise it.

**Cost.** Such a table has more files, and its restore waits for a watermark after each step: 12 s instead of 6 s in that
run.

**Test.** The test of expiry in `tests/backup/test_repeated_restores.py`.
