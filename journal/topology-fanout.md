# The topology's fan-out

**Problem.** Every host watched the topology on etcd, at about 0.2 ms of etcd's CPU for each write and watcher. A zone's failover has a write
for each of its primaries, so its cost grew with the square of the servers. The extrapolation for 1,000 servers was 130 CPU seconds.

| Option | Verdict |
|---|---|
| Each node watches only its own shards' epochs | Gateways and the controller need all. A candidate must also have read every registration before its epoch, which one ordered stream gives. |
| A writer applies its own write without waiting for the watch | Breaks that same order. |
| Follow one other node | [Rejected earlier](scale.md): its silent failure delays exactly the failover that it is part of. |
| 32 root hosts watch etcd. Each other host long-polls two of them, in different zones, and takes whichever is ahead. | Chosen. A root sends batches, at most two a second. A cluster of up to 32 hosts is unchanged. |

A root that is cut off from etcd still answers, so each of the two is drawn again about every minute. After eight failed calls in a row, a
host watches etcd for 30 s.

**Result.** `python -m benchmarks.topology_fanout`: 1,000 topologies in nine processes, three etcd members with TLS, and 668 epoch writes
while one zone is stopped. The host's load average was 25 to 45 on 32 cores. The times are mostly those of the client processes, which have 111 nodes each.

| Step | etcd's CPU, s | Until every node knows all, s |
|---|---|---|
| Every host watches (one run) | 135.5 | 14.1 |
| Roots | 10.7, 42.4, 8.8, 27.8, 64.8 | 5.1, 13.3, 6.7, 21.0, 27.8 |
| And connections to etcd stay open for 120 s, not 15 | 95.3, 24.1, 70.2 | 14.2, 7.1, 26.6 |
| And a writer waits 6 to 11 s for the watch at this size, not 2, before it reads | 9.8, 7.7, 6.9 | 8.9, 7.2, 5.0 |

**Wrong guess.** The bad runs logged thousands of aborted TLS handshakes, so cold connections looked like the cause. They were a symptom: a
writer whose watch was late read the whole topology, which slowed etcd and made more watches late. The longer keep-alive shows no gain of its
own. It stays, since 1,000 nodes read the tick every 20 s, and each read was a handshake.

**Left.** Every process still mirrors all records, so each batch costs it time in proportion to the cluster. Each gateway still watches the view.
