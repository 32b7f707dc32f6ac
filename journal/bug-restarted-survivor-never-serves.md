# A restarted survivor never served, even after `recover-shard`

**Found by** the independent test of the clock and coordinator fixes.

**Symptom.** After a power loss from which one of three nodes returned, every shard was recovered from it. The gateway did
not open its port; that of 0.3.0 answered.

**Cause.** Controllers and gateways waited for two failure domains to accept the coordinator.

**Fix.** The acceptance of a node suffices while it is the only voter of a recovered shard.

**Cost.** In that state, only this node's disk is compared with the coordinator. Before `recover-shard`, a restarted gateway
gives no answers, where 0.3.0 gave `stale` ones.

**Test.** `test_restarted_survivor_serves_once_its_shards_are_recovered` in `tests/views/test_lost_coordinator_data.py`.
