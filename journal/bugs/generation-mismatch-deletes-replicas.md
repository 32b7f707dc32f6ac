# Any difference in a shard's generation deleted the replica

**Found by** the independent tests of histories, storage and the coordinator.

**How it showed.** One flipped bit in `replica.json` deleted a shard's only copy. A coordinator disk from before a
`recover-shard`, or one flipped bit in its record, deleted all three.

**Cause.** A node took every mismatch for an operator's override, before it compared epochs. The marker had no checksum.

**Fix.** A generation is the epoch of its override, so the epochs of the log and the manifest are independent evidence.
A replica is superseded only if they predate the coordinator's generation. A marker with a wrong checksum counts as
damaged. If a verified marker contradicts the coordinator, the node exits and changes nothing.

A superseded replica keeps its files and log until the override's source has won an election, and then moves its store
to `superseded-EPOCH/`. A replica that has left its shard trusted the coordinator alone too; it waits until a quorum of
voters reports its committed entries.

**Cost.** A superseded store takes disk space until an operator deletes it. A wrong generation in the coordinator stops
the nodes until it is corrected. The marker has one more field; older markers are rewritten when opened.

**Test.** `test_flipped_generation_in_the_marker_keeps_the_only_copy` and the three tests after it, in
`tests/replication/test_replica_host.py`.
