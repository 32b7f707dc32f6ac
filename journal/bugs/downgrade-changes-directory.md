# Version 0.3.0 changes an upgraded directory if etcd predates the upgrade too

**Found by** the independent test of recovery. Fixed since: see [the version check](../version-check.md).

**Symptom.** With an etcd snapshot from before the upgrade, 0.3.0 nodes rewrote `shard-records.json` and added a log segment before they exited. Its
gateway gave a `stale` answer in one of two runs. With the current etcd and version put back, all rows were there.

**Cause.** `identity.json` still has format 1. With the current etcd, 0.3.0 is refused and changes nothing.

**Test.** `test_data_directory_has_an_identity_that_version_0_3_refuses` in `tests/views/test_coordinator_replacement.py` is expected to fail.
