# Cut links and slow disks on twelve machines

An independent check of [the detours and handovers](cut-links-and-slow-disks.md) and [the query budgets](query-budgets.md), which
had met only emulated faults. docs/fault-testing.md has the method and the current figures. Each figure is from one run.

## Run 1: commit 0b7b10d, seed 1401

125M rows and 16,533 queries broke no rule, and every estimate was `complete`. The health checks and the near misses showed more:

| Finding | Cause | Fix |
|---|---|---|
| With a slow disk on etcd's leader, all three gateways failed `/ready` at once, and a model query took 0.98 s of the 1 s after which it is refused | After DDL, renewing the 1 s catalog lease took two linearizable reads in a row | The catalog is read from any member that has reached the revision |
| Under that fault, exact queries took up to 5.6 s for as long as it lasted | etcd keeps a leader that still sends heartbeats | The controller moves the leader |
| No status named that disk, a gateway's slow disk, or a cut between etcd members | Nothing measured them | The controller reads etcd's metrics, and a gateway syncs one byte every 5 s |

Timing the coordinator's writes would show that etcd is slow, but not which member. Its metrics also count its traffic, so
`sent_bytes` includes the coordinator without any report from the gateways.

A wrong guess: the controller would stay where it was. It handed over 15 s into the first cut, as designed, so the faults that
were meant for it later hit an ordinary node. Run 2 looked it up again after the cuts between nodes.

The checker printed the slowest scan without judging it, so it passed a run in which every scan failed, and it ignored exact
queries without `as_of`. It now judges the first and prints the second. Its intervals also ended with the fault, so those listed
here last until the next fault and include the recovery.

Log lines and a primary's reads of old entries for a follower left the event loop. Neither was seen to stall it. Batch archive
lookups (about 3.5 KB each) and the entries in a fence reply left it later; see [early-failover.md](early-failover.md).

## Run 2: the first of those fixes, seed 1402

It ran the change of 33c207f before a rebase. 158M rows and 20,630 queries broke no rule through thirteen cuts and the controller's slow
disk. Every estimate was `complete`, the longest write took 3.1 s, and rows were visible within 4.1 s. The slowest scan grew with
the tables, from 0.1 to 4.0 s, also under faults that do not touch a scan's path.

## Run 3: commit 871454f, seed 1401

It repeated the slow disks, the cut inside etcd, the pause and the power loss of run 1 at the same times. etcd's leader moved 4 s after
its disk slowed. No gateway lost its readiness, the query p99 was 140 ms in place of 596 ms, and only two exact queries took over 2.5 s.
The two fixes were not measured separately.

A pause of the controller, which was new in this run, delayed rows by 9.3 s, and one exact query passed the client's 8 s timeout. The
takeover took 3 s. The successor then gave a large delta, which is not hedged, to the paused node, since its first round of pings had not
ended. It now suspects a predecessor whose heartbeat timed out. A fourth run (871454f with that change and the auditor's, seed 1401) paused
each node in turn, on smaller tables. Two pauses hit the controller, and rows were visible after 4.3 and 3.7 s. Two samples are weak
evidence, since the old code did not always choose the paused node.

An exact query without `as_of` that starts just after a primary is paused took 3.4 s, against about 1 s otherwise. That misses the
goal of 2 s more. It needs a new tick, and so an election. A timeout near 1.5 s was not tried: it would need a run at 1,000 nodes to show
that it deposes no healthy primary.

## Runs 5 and 6: commit 11867f7

These repeated the two-way cuts, slow disks and pauses with the mixture models and [early failover](early-failover.md), and broke no
rule. The slowest exact query through four pauses took 2.4 s, against 0.6 s on the smaller tables before any fault. That is within
the goal of 2 s more, by little, and slower than the 1.5 s on one host. The controller changed only when a fault hit it.

`tests/limits/test_query_isolation.py` passed under its 3 GB cap shortly before that commit, on one loaded host. Each oversized query was
refused within 4.1 s, and no process exceeded 1,678 MiB. A cheap query's p50 stayed at 7 to 10 ms, except beside the long constant: 119 ms.

## Oversized queries

Commit d0ddb1b, three nodes and one gateway under `RLIMIT_DATA` of 3 GB each, on a 32-core host at a load of 20 to 32. The tables
were new: 6M rows with 42,000 key combinations, and 60,000 texts of 40 KB. Another user's cheap query had a p50 of 5 ms when alone.

| Input | Result | Gateway peak, MiB | Cheap query p50 / max, ms |
|---|---|---|---|
| `MIN` and `MAX` of 672,605 groups | Refused in 2.2 s | 840 | 5 / 22 |
| Minute buckets of 15 keys over 40 days, `timeout_ms` 2,000 | Answered in 0.9 s | 693 | 5 / 14 |
| 6M groups | Refused in 2.3 s; 1.3 s after the fix | 544 | 5 / 10 |
| 2.4 GB of text as a preview, as group keys or as `MAX` | Refused in 0.2 s at most | 649 | 5 / 18 |
| A literal of 100 KB on 42,000 groups | Refused in 1.2 s | 1,287 | 5 / 51 |
| 150 exact percentiles | Refused in 8.1 s | 1,862 | 5 / 68 |
| The same after the fix | Refused in 3.7 s | 1,021 | 5 / 38 |
| 60 exact medians at once (the cheap query is a `LIMIT 5`) | **HTTP 500** for some | 2,537 | 66 / 190 |
| The same after the fix | 413, 429 or 504 | 1,097 | 71 / 184 |
| 300 unread results of 24 MB, over both protocols, two runs | No cheap query failed | 1,535; 1,379 | **48 / 211; 25 / 135** |

The 500 was a failed allocation of 805 MB for Arrow's hash table of 4M doubles, which no budget counted. Charging for it would refuse
medians that fit. Over a million numbers are now grouped by sorting, and a failed allocation is a retryable error. The runs after
the fix began in new processes, about 190 MiB lower. The last row misses the goal of a few milliseconds of delay.

## Tables and the coordinator

Four nodes and etcd on that host, with single rows inserted into a small table. All of its answers were `complete` and correct.

| Input | Result | Small table visible: p50 / max |
|---|---|---|
| 600 tables share 100 inserts a second for 90 s, on 8 cores | No insert was refused | 0.4 / 4.1 s |
| 14M rows with nearly unique text keys, on 8 cores | `behind`, `rebuilding` and `coarsened`; 5 of 75 inserts got 429 | 0.05 / 7.3 s |

With etcd filled to a quota of 30 MiB, `/ready`, the status and `cluster status` named `NOSPACE` after 7 s, inserts were refused, and
answers became `stale`. The documented recovery worked. `promtool` 2.42 accepts the 14 alert rules, and each fires on a synthetic series.

## PostgreSQL errors that were counted as 500

Local runs listed a few PostgreSQL queries under the status 500. Seed 71 reproduced seven, all SQLSTATE 22023: retention had passed their
`as_of`, which the checker allows. The test client mapped every error that is not retryable to 500. It now keeps that for the class XX.

## Ten smaller machines: about commit 2c0682e, seed 1601

Six cuts and four slow disks broke no rule; docs/fault-testing.md has the figures. The one scan of 6.3 s, through the controller's slow disk,
was probably a [postponed hedge](ticks-under-load.md), which has since been reverted.

From the last two cuts on, another client sent four exact `COUNT(*)` a second on a table of 9 to 14M rows. Each node was then paused twice for 6 s.

| Slowest of those queries, s | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| In the 7 s before the pause | 1.2 | 2.3 | 1.8 | 2.8 | 2.7 | 2.6 | 2.9 | 4.1 |
| Added by the pause | 1.0 | 1.5 | **6.1** | 0.4 | **3.1** | **2.1** | 1.6 | 1.6 |

That **misses** the goal of 2 s three times. In pauses 3 and 5 the logs show new primaries after 1.2 s at most. In pause 3, answers kept arriving,
but ever later, as from a queue. So the three remaining nodes probably lacked the capacity for six scans a second, and one of them had half of the primaries.

Sending each shard's scan to the replica with the shortest queue was tried on four local nodes, with five grouped scans a second of 11M and 24M rows. Pauses added
0.9 to 9.5 s without it (13 pauses) and 0.3 to 6.7 s with it (8). Both were past their capacity on a busy host, and three of the four runs were stopped early. It was not kept.
