# Fault measurements of earlier versions

[The manual](../docs/fault-testing.md#measurements) has the latest figures, and describes the seven machines.

## Planned changes and larger failures

Six 4-core virtual machines with three nodes each, three of them with an etcd member and three with two gateways, mutual TLS,
and a 4-core client. The load was about 80,000 rows/s and 40 estimates a second, and one table was being optimized during most of the
unplanned faults. The run, at commit 44b6425 with seed 2027, had 34 million rows and 21,308 queries, and violated no rule. Of 830,000
intervals, 99.9% held the true value at a stated 95%.

*Write* is the longest time from a batch's first attempt to its acknowledgement, and *visible* the longest from an acknowledgement
to an answer that covers it. While one machine fails, the figures leave out requests through its own gateways. Latency is that of
`model` and `auto` queries at the client, over 170 to 2,100 queries a fault.

| Change or fault | Write | Visible | Query p50 / p99 | Estimates |
|---|---|---|---|---|
| None | 0.4 s | 1.1 s | 19 / 111 ms | `complete` |
| A machine is added, in 13 s | 0.3 s | 2.8 s | 19 / 118 ms | `complete` |
| A machine is drained and removed, in 8 s | 0.3 s | 1.9 s | 18 / 147 ms | `complete` |
| Every machine restarts in turn (the worst of six) | 0.4 s | 4.6 s | 20 / 182 ms | `complete` |
| A node is killed while it trains | 2.2 s | 2.9 s | 19 / 131 ms | `complete` |
| A node is paused while it trains | 2.2 s | 2.6 s | 16 / 166 ms | `complete` |
| The nodes of the controller's machine are killed | 2.6 s | 5.0 s | 18 / 154 ms | `complete` |
| Power loss, with etcd and gateways | 2.4 s | 2.8 s | 14 / 133 ms | `complete` |
| Pause, with etcd | 3.3 s | 3.8 s | 16 / 172 ms | `complete` |
| Partition of one machine, with etcd and gateways | 2.2 s | 3.1 s | 13 / 119 ms | `complete` |
| One-way partition, outbound, with etcd and the controller | 2.9 s | 5.1 s | 17 / 2,005 ms | 6 of 387 refused, all by one gateway |
| A machine with gateways is destroyed, and replaced by an empty one | 2.5 s | 3.0 s | 17 / 141 ms | `complete` |
| Every clock is stepped by 45 to 300 s, either way; stepped back | 0.3, 0.5 s | 1.8, 1.9 s | p99 114, 147 ms | 7% and 1% `stale` |
| Wrong clocks, and the controller's nodes are killed | 2.2 s | 4.6 s | 16 / 129 ms | `complete` |
| Wrong clocks, and a pause, with gateways | 2.6 s | 4.0 s | 16 / 54 ms | `complete` |
| Partition of two from four for 36 s | 44 s | 38 s | 18 / 2,033 ms | `partial` after 20 s; the minority's gateways refuse |
| Power loss of all six, restarted after 6 s | 13 s | 13 s | | No response until restarted |

When one machine fails, writes resume after 2.2 to 3.3 s.

## Cut links and slow disks

Twelve virtual machines ran one process each, with mutual TLS: five nodes, three gateways and the client on 4 cores, and three etcd
members on 2. The load was `record --mean-row-count 10000`: about 300,000 rows/s, 40 estimates and two exact queries a second. A cut
dropped packets both ways for 32 s, a disk was capped at 20 IOPS and 2 MiB/s for 40 s, and a pause lasted 12 s. Two runs of commit
11867f7 (seeds 1411 and 1412) had 173 million rows and 23,074 queries. They violated no rule, every estimate was `complete`, and 99.4% of
the intervals held the true value. The status and the metrics named each fault within 11 s; a gateway's own slow disk or link to etcd appears only on that gateway.

Each row is the worst of its faults, each run once. *Scan* is the slowest exact query with `as_of`, and *exact* the slowest of all. Both
grow with the tables, which were smallest in the first row. The machines' speeds differ by up to a factor of two.

| Fault | Write | Visible | Scan | Exact | Query p99 |
|---|---|---|---|---|---|
| None | 0.3 s | 2.3 s | 0.1 s | 0.6 s | 96 ms |
| Cut between the controller and a node | 0.5 s | 4.4 s | 1.0 s | 2.4 s | 141 ms |
| Between two other nodes | 0.4 s | 1.9 s | 0.4 s | 1.7 s | 129 ms |
| Between a gateway and a node or the controller | 2.3 s | 2.9 s | 0.4 s | 1.5 s | 164 ms |
| Between etcd's leader and the controller, a node and a gateway | 0.4 s | 1.6 s | 0.5 s | 1.1 s | 157 ms |
| Between etcd's leader and a member | 0.4 s | 2.2 s | 0.4 s | 1.0 s | 122 ms |
| Between a node and another node, a gateway and an etcd member | 2.4 s | 4.7 s | 0.4 s | 3.3 s | 116 ms |
| Slow disk of a node | 0.8 s | 2.6 s | 1.5 s | 2.1 s | 188 ms |
| Of the controller | 0.3 s | 3.0 s | 0.9 s | 1.0 s | 145 ms |
| Of a gateway | 0.5 s | 2.1 s | 1.0 s | 1.5 s | 132 ms |
| Of etcd's leader | 1.0 s | 3.1 s | 0.9 s | 2.1 s | 131 ms |
| The controller is paused (twice) | 1.6 s | 4.1 s | 1.1 s | 2.4 s | 216 ms |
| Another primary is paused (twice) | 2.4 s | 4.1 s | 1.1 s | 2.2 s | 182 ms |

One run at about commit 2c0682e (seed 1601) used ten smaller machines: four nodes of 3 cores, two gateways and the client of 2, and etcd members of 1.
It had 90,000 rows/s, six cuts (one of them one-way) and a slow disk on each role, for 24 to 30 s each. No rule was violated, and all 18,129
estimates were `complete`. The longest write took 3.0 s, visibility 4.2 s and an exact query 6.3 s.

A paused node should add at most 2 s to the slowest exact query without `as_of`, compared with the seconds before. That is **missed** when scans already queue:

| Cluster | Slowest query before the pause | Added | Pauses over 2 s |
|---|---|---|---|
| Five local nodes (`python -m benchmarks.paused_replica`, seed 93) | 0.3 to 2.5 s | 1.5 s at most | 0 of 10 |
| Those ten machines, with six exact queries a second | 1.2 to 4.1 s | 0.4 to 6.1 s | 3 of 8 |
| The seven machines, with seven exact queries a second | 2.6 to 4.9 s | 0.2 to 3.0 s | 3 of 5 |
