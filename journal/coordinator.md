# The coordinator and the controller

**Problem.** A majority read is on every query's path, every process mirrors the topology, and both must survive a
paused member. Latencies are from `python -m benchmarks.control_plane` (etcd 3.4.23 over mutual TLS, shared 32-core VM).

| Median | Embedded | etcd |
|---|---|---|
| Write | 1.1 ms | 3.3 ms |
| Linearizable read | 0.13 ms | 2.0 ms |
| Majority read | 0.13 ms | 1.7 ms, 0.8 ms of caller CPU |

## A paused etcd member

- **Majority reads** go to two members, and to the third after 10 ms. An overtaken member is asked last from then on.
  Asking all three would avoid that one hedge, at half as much CPU again on every read. With each member paused in
  turn, 2,000 reads had a p99 of 2.4 to 3.9 ms and a maximum of 16 to 35 ms.
- The first version took the two fastest answers. A member that is cut off from its peers answers quickly with an old
  value for ever, so a caller now names the revision that a copy must have.
- **Transactions** cannot be hedged: the second copy would fail its comparison and hide the first one's success. A
  hedged read picks a live member first. When the leader is paused, one transaction still waits out its 3 s timeout.
- **Watches** on a paused member are silent, not broken, and etcd's progress notifications default to ten minutes. The
  client probes the member instead.

End to end, on three nodes: with each member paused in turn for 6 s, all 821 queries were complete, and the slowest took
118 ms (48 ms when healthy). With two paused, all were refused retryably within about 1 s. An insert sent as they
resumed was visible 0.2 s later. A member that is partitioned from its peers but reachable by clients was not tested.

## Load that grows with the node count

Everything that every process mirrors is under one prefix, with one watch, and the tick is outside it. Reads are
incremental (`min_mod_revision`; the key count reveals deletions). The wrong guess was that this makes a refresh cheap.
It shrinks the response, but etcd still scans the range: while 200 nodes started, it logged such reads at over 100 ms.
A writer now waits for its own write on the watch, and a watch starts from the snapshot already loaded.

Idle, three etcd members used 43% of a core with 200 nodes, where two thirds of the reads were watch probes. With the
probe interval proportional to the key count, they used 49% with 500 nodes. The price is that a node on a paused member
learns of changes after up to 5 s at that size.

## Election

etcd leases would widen the interface and need a second implementation, and a lease is no fence anyway. The controller
rewrites a heartbeat key; five candidates poll it and take over by compare-and-swap after 3 s without a change. Other
nodes poll at 25 reads a second or fewer in total. Every write of the controller compares the election key's revision.

Candidates count only the sleeps between successful polls, so an outage or their own pause deposes nobody. On 500 nodes
with etcd, pausing the controller four times gave takeovers in 2.9 to 3.0 s; pausing each etcd member for 12 s changed
no term. The election alone misses a controller that reaches etcd and no node, so that one resigns.

## Replica placement

The controller writes only target replica sets, and reads progress from the shards' epoch records, so a failover loses
no state but the time for which a node has been away. Placement is greedy, and each rebalancing move strictly improves
(hosts per shard, squared load), so it terminates. Hosts that join one by one converge, but by moving replicas;
`initial_node_count` avoids that. Absence counts only while the controller reaches most nodes, since otherwise a
partitioned controller would order a repair of the whole cluster.
