# With retention, one as_of named fewer rows later

**Found by** the independent test of backups (known bug 2.28).

**Symptom.** A watermark had 2,000 rows, and 1,400 eight seconds later. Only `retained_since` showed the difference.

**Cause.** `as_of` used the retained tick of the current view.

**Fix.** Rows stay on disk for at least a minute after they expire. A table's view lists that minute's expiries and the one
before them, and `as_of` scans from the retained tick of its own watermark. If rows of that watermark expired over a minute
ago, it is refused.

**Rejected.** Refusing every `as_of` from before an expiry would make fresh answers of a table with a short retention
uncheckable.

**The promise about errors holds.** It allows a refusal once retention has passed an `as_of`, and this one comes only a minute after retention has
passed rows of that `as_of`. No later refusal is possible. Expired rows must be deleted within two minutes, and from then on no scan can give
that watermark's rows. Any answer would break the promise that a watermark always names the same rows, which was this bug.

**Cost.** About 20 bytes of manifest per recent expiry. An old `as_of` that used to answer with fewer rows is refused.
Expiries from before the upgrade, or from before the loss of every copy of the manifest, are not known; for those, only
`retained_since` shows the difference.

**Test.** `test_as_of_gives_the_same_rows_or_is_refused_after_some_have_expired` in `tests/views/test_retention_limits.py`.
The original case passes on a cluster.

An independent test repeated the case on a cluster, and it passed.
