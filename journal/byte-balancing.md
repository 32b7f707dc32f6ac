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

## Six replicas per node

With one shard per node, a doubled, idle cluster stayed 33% from the mean (48 and 24 MB): three replicas do not halve.

| Option | Assessment |
|---|---|
| Split shards | Not built. Watermarks, batch records and routing maps all name shards. |
| Shards of unequal weight | The primaries' CPU would be as unequal. |
| Always two shards per node | Small and idle clusters would pay an fsync per replica and tick for nothing. |
| Two per node, of which one accepts rows | Not built. It saves the cost below, but the planner must balance two classes of shards. |
| **A second shard per node at `min_rebalance_bytes` per node** | Chosen. Nothing is swapped below that size anyway. |

CPU seconds for 15M `freight` rows at 500,000 rows/s on 8 local nodes, under `'key'`, alternating on a busy host:

| Shards | Nodes | Gateway |
|---|---|---|
| 8 | 61.3, 55.8, 53.1 | 11.5, 10.3, 9.8 |
| 16 | 60.6, 58.5, 60.2 | 12.3, 10.9, 11.3 |

That is 5% more, and the nodes of one host share a disk. So over 8 nodes on a single host keep one shard each.

Three local nodes of 147 MB, doubled under a small load, were within 19% after 20 s. In the planner, 55 of 56 idle doublings
(3 to 40 nodes) ended within 25%. The other, with five zones of two nodes, stopped at 34% with no swap of followers left.
Swapping two primaries fixed it. Trying that for each node without a follower swap also moved primaries that a later round
of followers would have spared, so it now waits until the whole cluster has no other move.

## Details of version 0.5.0

These supplement [the manual](../docs/operations.md#zones-and-balancing).

| Limit | Value |
|---|---|
| Copies from one node | 128 MiB/s in all |
| Concurrent swaps | A quarter of `max_concurrent_replica_moves`, and at least one; 4 by default. Half of the moves stay free for repairs. |
| Size checks | Every 5 s, or 50 ms per node if that is longer. No swap starts while a shard has no primary. |

A shard is never split, so nodes can differ by one replica. A cluster has one shard per node, and two once it stores
`min_rebalance_bytes` per node before replication. Each node then has six replicas, and gives three to a new node when the
cluster doubles. Over 8 nodes on a single host keep one shard each.

Rows stored before the second shards, such as those of version 0.2.0, stay in three replicas per node. Doubling leaves them
33% below or above the mean, and later rows even that out. Disks of different sizes get equal bytes.

### Zones and balancing

2. **Hosts.** Replicas that must share a zone go to different hosts.
3. **Counts.** Nodes hold similar numbers of replicas and primaries, which spreads new rows evenly.
4. **Bytes.** Two nodes whose bytes differ by 20% of the mean swap a large replica for a small one, if that evens out at
   least 5% of the mean and `min_rebalance_bytes`. Each needs twice the incoming replica's size free.

New nodes therefore take over old rows. A replica is copied before its predecessor is removed, so answers stay complete.
No replica moves to a node that lacks the [disk space](../docs/disk-space.md) for it.
[Monitoring](../docs/monitoring.md#status) shows each node's bytes.

A node sends copies at up to 128 MiB/s. Swaps use a quarter of `max_concurrent_replica_moves`, and none starts while a shard has no primary.

A cluster has one shard per node, and two once it stores `min_rebalance_bytes` per node before replication. Over 8 nodes on a single host keep one
shard each. A shard is never split, so nodes can differ by one replica, which later rows even out. Disks of different sizes get equal bytes.
