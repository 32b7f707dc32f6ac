# A replaced or restored directory voted as if it had every acknowledged entry

**Found by** a review of the fix for [replaced machines](bug-replaced-machine-votes.md).

**How it showed.** Nodes a and c acknowledged rows. Then c started on its earlier directory, and a lost its disk. The three elected
a primary without those rows, although c's newer directory still had them.

**Cause.** A restarted replica is untrusted, but counted as intact in an election that hears all voters.

**Fix.** Before it acknowledges an entry, each process writes an activation to its directory and then to its node record. A
directory with an earlier one is old, so its replicas count as damaged until they have caught up. An old or empty directory is
activated only when a primary or candidate reaches it. Otherwise one start of all nodes without their mounts would outdate every
disk.

**Cost.** One more file and record field. A shard with two old or lost disks stops until one returns, or until `recover-shard`.
So does a shard whose only replica is on an old disk.

**Test.** The last three tests in `tests/replication/test_replaced_node.py`. The last one covers the task that answers probes, whose
failure went unnoticed and now stops the node.
