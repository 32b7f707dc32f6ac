# A restarted survivor never served, even after `recover-shard`

**Found by** the independent test of the clock and coordinator fixes.

**Symptom.** After a power loss from which one of three nodes returned, every shard was recovered from it. The gateway did
not open its port; that of 0.3.0 answered.

**Cause.** Controllers and gateways waited for two failure domains to accept the coordinator.

**Fix.** The acceptance of a node suffices while it is the only voter of a recovered shard.

The independent test of the operator's tools then found its watermark frozen if any table had had a `DELETE`: each new controller
waited for all copies of the records of deletions and retention. They are now copied with the view, and under
[its rule](rebuild-moves-watermarks-back.md) for too few domains.

**Cost.** In that state, only this node's disk is compared with the coordinator. Before `recover-shard`, a restarted gateway
gives no answers, where 0.3.0 gave `stale` ones. No fix for that is possible. Suppose that the survivor stopped first, the others went
on, and the coordinator was restored from a snapshot of that moment. The survivor and the coordinator then hold the same bytes as after
a power loss of all three. An answer would have an older watermark, count deleted rows and admit dropped users. The gateway's log
names the awaited nodes and the ways to end the wait.

**Test.** `test_restarted_survivor_serves_once_its_shards_are_recovered` in `tests/views/test_lost_coordinator_data.py`.
`test_cluster_that_restarts_without_two_of_four_nodes_answers_after_a_remedy` covers the other ways to end the wait, and is expected to fail without one.
