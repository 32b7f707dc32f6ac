# A cluster that restarted under etcd's NOSPACE alarm answered nothing

**Found by** a review of the fix for [replaced machines](replaced-machine-votes.md). Version 0.3.0 answered from its models.

**Cause.** A node served nothing before it had written its registration, and gateways wait for nodes to accept the coordinator.

**Fix.** A node accepts the coordinator and serves its model files before it registers. Neither needs a write.

A restarted process also keeps the previous registration if etcd refuses the write for lack of space, its address is the same, and it holds the
very lock file that the registered process held: the same boot, device and inode. That proves the end of that process, so it may open its replicas.

**Cost.** One more file. After such a start, a snapshot of the disk from the previous run does not count as old.

**Test.** `test_restarted_cluster_answers_while_the_coordinator_refuses_writes` in `tests/views/test_lost_coordinator_data.py`, and the two tests
of a coordinator that refuses writes in `tests/replication/test_replaced_node.py`.

**Open, and no fix exists.** After a reboot, the replicas stay closed until the alarm is disarmed. The node cannot be told from a clone of its disk on
another machine, and without a write nothing keeps both from [voting](replaced-machine-votes.md). That case is expected to fail.

The independent test confirmed the inherited registration on a cluster, and found that such a start could [hide an old
disk](two-directories-share-activation.md).
