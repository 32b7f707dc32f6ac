# A returning shard refused a recent as_of

**Found by** the [full fault test](../fault-testing.md#version-04), with seed 1910.

**Symptom.** 15 s after the end of `kill-two-nodes`, a scan with an `as_of` of 23 s earlier got 503, because retention had dropped its rows.

**Cause.** Two fixes conflicted. An `as_of` [reads rows for a minute after their expiry](as-of-after-expiry.md), but a shard that had lagged
[dropped them on its return](retention-waits-for-lagging-shard.md).

**Fix.** That drop now hides the rows only from counts and models. The controller deletes them after the grace period, as on any other shard.

**Cost.** One field in that log command, and one in the shard's manifest.

**Test.** `test_returning_shard_keeps_expired_rows_for_an_earlier_as_of` in `tests/views/test_retention_limits.py`.
