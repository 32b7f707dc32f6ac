# The status called a stop safe while a shard had too few copies

**Found by** the independent tests of operations, membership changes and recovery.

**How it showed.** "Healthy, 0 under-replicated" appeared with one copy after growing from one node to three, with two
replicas on one host after another host's return, and with a shard of two replicas in a rolling restart. The next stop
then halted or lost the shard.

**Cause.** The status compared the voters with the controller's targets, which follow a change of nodes 2 s later. Also, a
stopped node lowered the size at which nodes get second shards, so the controller created one on the two remaining nodes.

**Fix.** The survey applies the planner's own rules: the replica count that the registered nodes allow, and the spread
that the answering nodes allow. It also compares the coordinator's voters with the targets. The controller adds no shard
because a node stopped, or while it cannot place all replicas.

**Cost.** The status is "Unhealthy" until replicas have spread to an added or returned zone or host that the rules need.

**Tests.** `tests/replication/test_survey.py`, and `test_stopped_node_causes_no_new_shard` in
`tests/controller/test_election_and_membership.py`.
