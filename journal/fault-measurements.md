# Fault measurements of earlier versions

[The last section](#details-of-version-050) has the latest figures, and describes the seven machines.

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

## Details of version 0.5.0

These supplement [the manual](../docs/fault-testing.md).

### Measurements

*Write* is the time from a batch's first attempt to its acknowledgement, and *visible* the time from then to an answer that covers it.
While one machine fails, the figures leave out requests through its own gateways. Query p99 is that of `model` and `auto` queries at the client.

### One host

`python -m tests.faults run` with all 54 scenarios, on eight cores of a shared host:

| Seed | Commit | Rows | Result |
|---|---|---|---|
| 1910 | 3a9f15c | 60 million | No rule was violated. |
| 1911 | e0651dc | 60 million | No rule was violated. |
| 1912 | 1b877ae | 58 million | No rule was violated. This is the first run with the present models. |
| 1913 | aa5e568b | 59 million | **Failed** `progress`, and no safety rule. Coverage was 99.2% or more. |
| 1913 | c98837ac | 59 million | No rule was violated in 59,959 queries. Coverage was 99.2%, and 98.7% in partial answers. |

The first run of seed 1913 shared its host with the test suite. The second, after the fix, had ten cores of its own. In the first, from 8 to 16 s after `pause-two-nodes` ended, 16 answers for the table with a retention were
`stale`, on all gateways. The next scenario had begun, and allows none. The cause was [the removal](bugs/retention-waits-for-lagging-shard.md) of a returned
shard's expired rows, which is fixed.

Seed 1911 **failed** `progress` at c292406 under two one-way cuts, when the nodes were [short of CPU](bugs/slow-ticks.md#the-run-of-seed-1911-at-c292406).
A run of nine scenarios with seed 2117 **failed** `retention`: a returned shard's rows [expired 2.5 s late](bugs/retention-waits-for-lagging-shard.md).
The next table has the worst figures of three earlier full runs: two that passed, at 8802aa2 and 08f0e76, and one of seed 1910 at 3a8ce08, which failed on a
[bug that is now fixed](bugs/returning-shard-refuses-as-of.md).

| Fault (the worst of each kind) | Longest write | Longest until visible | Slowest exact query | Query p99 |
|---|---|---|---|---|
| None | 0.2 s | 0.7 s | 0.2 s | 63 ms |
| A planned change | 2.1 s | 5.2 s | 6.5 s | 237 ms |
| One process is killed or loses power | 2.6 s | 4.8 s | 6.5 s | 242 ms |
| One process or host is paused | 2.1 s | 4.3 s | 4.6 s | 257 ms |
| A disk is full, empty, old or corrupt | 2.4 s | 4.3 s | 4.4 s | 204 ms |
| A link is cut | 3.2 s | 5.5 s | 4.6 s; **failures** in 1 of 33 faults | 184 ms |
| A disk is slow | 2.4 s | 6.4 s | 4.6 s | 153 ms |
| A node and every gateway are paused | 5.3 s | 5.8 s | 5.1 s | 4,752 ms |
| Every process fails, also with etcd's data | 18.4 s | 17.9 s | Refused or unanswered | |
| Two nodes or two etcd members fail, for up to 46 s | 43.8 s | 44.7 s | Refused or unanswered | |

The load needs five to six cores, and `progress` fails on two. On four, ticks wait for the CPU, and the slowest exact query of eight scenarios took 6.5 s.

A paused node should add at most 2 s to the slowest exact query without `as_of`. Ten pauses of `python -m benchmarks.paused_replica --seed 93`
added 1.3 s at most.

### Separate machines

These figures are from version 0.3.0. [Earlier versions](fault-measurements.md) were also measured under planned changes and larger partitions.

Seven 3-core virtual machines, four with two nodes and three with an etcd member and two gateways, mutual TLS, and a 4-core client.
One run of commit 85c3a22 (`record --seed 1920 --mean-row-count 3000`) had 37 million rows, 19,215 queries, 38 deletions and 32 changes of
group columns. It violated no rule, and 99.6% of its intervals held the true value. The machines' speeds differ by up to a factor of two.

| Fault (the worst of each kind) | Longest write | Longest until visible | Slowest exact query | Query p99 | Estimates |
|---|---|---|---|---|---|
| None | 1.1 s | 3.2 s | 2.7 s | 119 ms | `complete` |
| A machine is killed or loses power (four times) | 1.7 s | 4.0 s | 5.0 s | 470 ms | `complete` |
| A machine is partitioned, both ways or one | 1.5 s | 4.0 s | 3.4 s | 237 ms | `complete` |
| A machine is paused (five times) | 2.4 s | 5.8 s | 5.9 s | 265 ms | `complete` |
| A link from a node to a node or a gateway is cut | 3.9 s | 4.3 s | 4.2 s | 690 ms | `complete` |
| A slow disk | 2.7 s | 5.1 s | 5.2 s | 1,064 ms | `complete` |
| A full disk under nodes, or under etcd and gateways | 3.3 s | 5.5 s | 5.1 s | 662 ms | `complete` |
| Every clock is stepped by 45 to 90 s, and back | 1.3 s | 2.9 s | 3.0 s | 591 ms | 17% `stale` |
| etcd's data is lost and rebuilt: after a power loss of all seven, and under running servers | 17 s | 17 s | | | None until rebuilt |

A backup to MinIO and a restore of two of its tables (14.8 million rows, 17 s) each met a power loss of one machine. Every restored batch
had the count and checksum of `exact` at the backup's watermark.

With seven exact queries a second, scans queued on these machines. Three of five pauses then **missed** the goal of 2 s, and added up to 3.0 s.

### Oversized queries

`python -m tests.limits URL POSTGRES_PORT --token-file token` repeats each oversized or abandoned request on a running cluster, while
another user sends 40 cheap model queries a second. The figures are that user's latency through the same gateway process, in one run
on those ten machines, with TLS and `RLIMIT_DATA` of 3 GB. No process ended or exceeded 2.3 GiB.

| Request | Result | p50 / p99, ms |
|---|---|---|
| None | | 14 / 27 |
| Gigabytes of text as a preview, keys or extremes (the worst of five) | 413 in 0.4 s at most | 14 / 31 |
| 250 exact medians | 413 in 1.5 s | 13 / 26 |
| A constant of 500 KB on 18,000 groups | 413 in 0.1 s | 12 / 23 |
| 200 long concatenations on 18,000 groups | 413 in 0.3 s | 14 / 25 |
| An `IN` list of 49,000 numbers | Answered in 0.2 s | 12 / 32 |
| A result of 18 MB | Answered in 1.2 s | 19 / 37 |
| Three model queries that would miss their deadline | 400 within 2.1 s | 13 / 60 |
| 16 oversized queries at once | 413 within 1.3 s | 13 / 77 |
| 16 scans of 250 aggregates at once | 504 or 429 at their timeout | 15 / 82 |
| 120 unread results of 18 MB, over HTTP | | 13 / 36 |
| The same over PostgreSQL | | 23 / 124 |
| 1,200 bodies of 2 MiB | 429 for 95% | 15 / 137; 9 of 999 got 429 |

Beside one oversized query, p99 rises by 5 ms at most. Beside many at once, it **misses** the goal of a few milliseconds.

### Input limits

`pytest -s tests/limits` exceeds each limit on requests, SQL, columns, groups, cells, connections and compressed bodies at its real
value, against a gateway whose `RLIMIT_DATA` is 2 GiB. Each must be refused with its documented error, and the same process must then
answer. On a loaded 32-core host, where the idle gateway held 250 MiB:

| Input | Gateway CPU | Peak resident memory |
|---|---|---|
| SQL past a limit of length, nesting, columns or outputs | 0.5 s at most | 390 MiB |
| Over 1,000,000 groups or 10,000,000 cells | 0.7 s at most | 460 MiB |
| A body that expands to as much as 64 GiB | 2.9 s at most | 910 MiB |
| 8,193 HTTP or 4,097 PostgreSQL connections | 0.9 s at most | 440 MiB |
| 1,200 unfinished query bodies of 2 MiB | 3.8 s | 1,350 MiB |

A valid batch near the 512 MiB limit takes about 1.9 GiB, and more as CSV. Without that memory it gets 429.

| Parser | Fuzzed in |
|---|---|
| RPC frames | `tests/rpc/test_frames.py` |
| Log records, entries and row blocks | `tests/replication/test_wal.py`, `tests/store/test_deduplication.py`, `tests/store/test_row_blocks.py` |
| Model files | `tests/views/test_model_file_fuzzing.py` |
| PostgreSQL messages | `tests/postgres/test_wire_format.py` |
| SQL | `tests/sql/test_malformed_statements.py` |
