# An added node's shard was placed on full nodes

**Found by** the independent test of the operator's tools.

**Symptom.** Two of six nodes had no space, and their replicas had moved away. After `add-node`, every insert of a sequential client got 503.

**Cause.** `add_shards` chose the nodes with the fewest replicas, which were the emptied ones, and ignored the space budget. A node that had just joined was in no
survey yet, and counted as having space. Nothing moved the shard: eviction needs a replica that falls behind, and a shard that refuses rows has none.

**Fix.** A new shard goes only to nodes with space, after a survey that includes every available node, and waits until three have it. Only a cluster's first shards
are placed regardless. A shard that refuses rows for lack of space moves one replica at a time until it accepts them, which also frees the clusters that 0.5.0 stopped.

Evicting every replica of a node under 4% was rejected: with all nodes there, no node would be available, and the controller would plan nothing.

**Cost.** One more survey when nodes join.

**Tests.** `tests/controller/test_placement_space.py`.
