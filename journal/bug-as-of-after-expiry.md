# With retention, one as_of names fewer rows later

**Found by** the independent test of backups (known bug 2.28).

**Symptom.** A watermark had 2,000 rows, and 1,400 eight seconds later. Only `retained_since` showed the difference.

**Cause.** `as_of` uses the retained tick of the current view.

**Still open.** No fix has been attempted. Refusing every `as_of` from before an expiry would break the promise that one
fails only when retention has passed it. Rows stay on disk for a minute after they expire, so views could remember their
retained ticks for that long.

**Test.** `test_as_of_gives_the_same_rows_or_is_refused_after_some_have_expired` in
`tests/views/test_retention_limits.py`, which is expected to fail.
