# A cluster that restarted under etcd's NOSPACE alarm answered nothing

**Found by** a review of the fix for [replaced machines](bug-replaced-machine-votes.md). Version 0.3.0 answered from its models.

**Cause.** A node served nothing before it had written its registration, and gateways wait for nodes to accept the coordinator.

**Fix.** A node accepts the coordinator and serves its model files before it registers. Neither needs a write.

**Rejected.** Opening the replicas under the previous registration would let a cloned disk vote beside its original. It would gain
little, since the alarm stops elections and ticks.

**Cost.** The replicas of a restarted node stay closed until the alarm is disarmed.

**Test.** `test_restarted_cluster_answers_while_the_coordinator_refuses_writes` in `tests/views/test_lost_coordinator_data.py`.

`test_node_opens_its_replicas_while_the_coordinator_refuses_writes` in `tests/replication/test_replaced_node.py` is expected to fail.
