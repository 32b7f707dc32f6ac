# A replaced or restored directory voted as if it had every acknowledged entry

**Found by** a review of the fix for [replaced machines](replaced-machine-votes.md).

**How it showed.** Nodes a and c acknowledged rows. Then c started on its earlier directory, and a lost its disk. The three elected
a primary without those rows, although c's newer directory still had them.

**Cause.** A restarted replica is untrusted, but counted as intact in an election that hears all voters.

**Fix.** Before it acknowledges an entry, each process writes an activation to its directory and then to its node record. A
directory with an earlier one is old, so its replicas count as damaged until they have caught up. An old or empty directory is
activated only when a primary or candidate reaches it. Otherwise one start of all nodes without their mounts would outdate every
disk.

**Cost.** One more file and record field. A shard with two old or lost disks stops until one returns, or until `recover-shard`.
So does a shard whose only replica is on an old disk.

**Test.** `tests/replication/test_replaced_node.py`. One of its tests covers the task that answers probes, whose
failure went unnoticed and now stops the node.

The independent test of this fix killed every process of a real cluster ten times during a registration, and restarted it without one,
two and all of its disks. It needed no override and lost no row.

**A regression.** Two of three nodes then started without their disks while the third kept running. Its one primary activated both empty
directories. Once the disks were back, the other two shards needed `recover-shard`; 0.3.0 resumed by itself.

A directory is now activated shard by shard. The node's record keeps the earlier activation for each of its shards that the later
directory has not taken part in, and the returning disk stays intact for those. The directory needs no list of its own, as an outdated replica's
marker says so until it has caught up. This costs an empty or old directory one coordinator write per shard. The same case now needs no override
on a cluster, and keeps all rows. `test_replica_stays_intact_if_a_start_without_its_disk_acknowledged_nothing_for_its_shard` shows it.

The independent test of that fix restarted clusters of three and five nodes on old, copied and empty directories for 11 minutes each without a
lost row, and found [one gap](two-directories-share-activation.md) by reading.
