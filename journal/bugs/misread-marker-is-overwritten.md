# A marker that was misread once was overwritten as damaged

**Found by** the independent test of storage. It was a known issue.

**Symptom.** After one start in which every node misread `replica.json`, the shard waited for `recover-shard`.

**Cause.** Opening a replica always wrote its marker, and an unreadable one counts as damaged.

**Fix.** An unreadable marker is left as it is, unless the start finds a loss. The replica still counts as damaged in that run, and the next start reads the marker again.
Since an intact marker can now outlive a misread, `mark_damaged` deletes one that it cannot read. It used to do nothing.

**Cost.** The shard still waits until its nodes are restarted.

**Test.** `test_misread_markers_on_every_replica_leave_the_shard_intact`, which was expected to fail, and `test_damage_is_recorded_although_the_marker_is_misread`, in
`tests/replication/test_replica_host.py`.
