# Overlapping DELETEs both counted the same rows

**Found by** the independent test of recovery (known bug 1.22).

**Symptom.** Two concurrent `DELETE ... WHERE id < 60` both reported 60 rows.

**Cause.** Each counted at the published view, which lacks the deletions in progress.

**Fix.** If a deletion's number shows that others preceded it unseen, it counts again once it has taken effect, with
exactly the earlier tombstones applied. Making it wait and start over instead would take a quadratic number of scans for
many concurrent statements.

**Cost.** One more scan for an overlapping `DELETE`. If that scan fails, the statement reports that the rows are deleted
but not counted.

**Test.** `test_overlapping_deletes_count_each_row_once` in `tests/gateway/test_dropped_tables.py`.
