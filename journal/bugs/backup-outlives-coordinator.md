# A backup that spanned a rebuild retried for three minutes

**Found by** the independent test of recovery.

**Symptom.** The command failed after 182 s instead of at once, if the coordinator was lost while it chose its watermark.

**Cause.** Deleting the barrier failed in a `finally` block. That retryable error replaced the cancellation.

**Fix.** The error is ignored.

**Cost.** After such an error, batches with permanent keys wait for the barrier's expiry, for up to 25 s.

**Test.** The last test in `tests/backup/test_interrupted_states.py`.

An independent test of the fix reran the original case on a cluster, and it held.
