# Balancing by bytes

**Problem.** New nodes get new, empty shards, which already evens out the replica counts, so no old row ever moved.

Replacing counts with bytes was rejected: a node with many empty replicas would receive most new rows, and replicas would
move back and forth. A swap of a large follower for a small one keeps the counts, the primaries and the zones, so the
other rules never undo it, and it causes no failover. Sizes come from a survey that the controller runs, at 20 nodes a
second on average, so nothing is written to the coordinator unless a replica moves.

| Planner only, 1,000 nodes | Result |
|---|---|
| Doubled from 500 nodes, in zones of 20 | 502 swaps; every node then holds one or two old replicas |
| One plan for a balanced cluster | 8 ms for counts and zones, and 7 ms for swaps |
| The same with zones of 500, 300 and 200 nodes | 8 and 9 ms. Counts can never be equal here, so each shard is first compared with the minimum of the zones open to it. |

Swaps cannot reach 25% of the mean in a doubled, idle cluster: nine equal replicas on six nodes leave 33%, as
`experiments/growth.py` shows (48 and 24 MB). That would need splitting shards, which was not built.
