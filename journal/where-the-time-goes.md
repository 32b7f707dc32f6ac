# Where the time goes

## The question

At 500 one-core servers, under 2M rows/s and 400 queries/s, which stage sets the latency of a query, of an insert and of
visibility, and which machines end each phase that fans out? One host cannot answer that: its 32 cores cannot give 500 servers
a core each, and it has no separate disks, connections or machine speeds, which are the candidates for the long tail.

## Version 0.4.0

One run of commit 4c165f7 with seed 3501, default settings, TLS and `freight` under `'arrival'`. It fell short of the full size in two ways:

- **470 servers, not 500.** At most 500 machines were available, and 30 ran the rest: etcd (18 cores), query gateways (8 hosts, **64 cores**),
  ingest gateways (7 hosts, 28 cores), an `exact` gateway (4) and clients (44). Each server had one core, 4 GB and two shards.
- **The main job ran on 1.0 to 1.4 billion rows** (62 to 90 GB raw), for lack of machine time. The table had 204 GB only at the end.

The main job was 220 s of 2M rows/s in batches of 4,000, and 400 queries/s of the standard mix on 1,800 connections. A server was paused for 50 s,
a merge ran for the first 174 s, and one `exact` query at a time for the last 70 s. **It missed its target: p99 was 499 ms.** One of 88,032 queries
was refused, a second after the pause began. No promise was broken in the 270,628 answers of the whole run, and the final `exact` count equalled the 3,185,000,000
acknowledged rows. Only 17 answers were scored, so the run says nothing about accuracy.

### The table

A request's stages are means over the requests between the 45th and 55th percentiles, and over the slowest 1%. A fan-out's times are medians
over its instances, from its start. The rows on training cover all 455 s at 2M rows/s.

| Request or phase | Time | Limit | 50% / 90% / last machine; or p50 / p99 | Typical request, or machines up to the 90% | Slowest 1%, or the last machine, and why |
|---|---|---|---|---|---|
| **Query** | 50 ms | 5 ms | 50 / 499 ms | Estimation 22 ms, watermark read 13, network and socket queue 9, parsing and planning 1, all else 5 | 776 ms: estimation 167 on a core and 285 off it, watermark read 113, CPU queue 83, network 82, all else 46. **A slower machine, and more work:** 86% were on one gateway host, which lost 42% of its time to the hypervisor, and 57% were by lane. |
| **Insert** | 92 ms | 11 ms | 92 / 654 ms | 74 ms in the gateway: appending 34, opening the batch 27, reading and decoding 8. Each of the first two has one replicated write of 14 ms, with an fsync of 1.5. | 627 ms in the gateway: opening 356, appending 212. **Waiting,** mostly in the gateway: a write's p99 is only 107 ms. Batches arrive in bursts, and each takes 13 ms of the event loop. |
| **Acknowledged to visible** | 4.1 s | 0.12 s | 4.1 / 7.3 s; at most 8.6 | Until the next tick 0.8 s, closing it 1.0, its delta 0.8, publishing 1.5, of which 1.1 **waits for the slowest gateway** to load the view | 7.7 s: next tick 2.3, closing 2.4, delta 0.9, publishing 2.2. **Waiting for the controller:** a slow tick delays its own rows and the next tick's. The pause did not matter: at most 5.6 s during it. |
| **Closing a tick,** 470 machines, 100 times | 0.92 s | 5 ms | 0.68 / 0.71 / 0.85 s | **99% waiting for the controller:** 50% until it sends the call, and 48% in the network and until it reads the response. Replication with its fsync 1%; computing 0.1%. | The controller's own shards, 97 times. **More work:** its core sends and receives 940 calls, and was 60% busy and 23% stolen. |
| **Building a delta,** 167 machines, 99 times | 0.66 s | 14 ms | 0.13 / 0.14 / 0.27 s; then the merger adds for 0.24 s and stores for 0.13 | **81% waiting for the merger** or sending, 15% computing, 3% run queue, 1% GIL or disk | **A slower or busier machine:** CPU 43 ms against 20, for 13% more rows, and 144 ms off the core against 5. Its steal time was 14% against 5%, and 35% had a scan or training task, against 14%. |
| **First-level window** of 120M rows, 8 times | 25.6 s | 0.2 s | | 310 core-seconds, or 0.7 s of all servers. The merger plans and assembles alone for 3.4 s. | |
| ... summaries, 174 machines | 8.2 s | | 5.5 / 7.7 / 8.2 s | **94% waiting for the merger:** 19% for the task, and 75% to hand over the result. 5% computing. | **Waiting for others:** last in the merger's queue. Adding the summaries takes it 4.0 s of CPU. |
| ... reports, 174 machines | 4.6 s | | 1.8 / 2.5 / 4.6 s | **66% computing,** 17% waiting for the task, 14% run queue, 2% GIL or disk, 2% sending | **A busier and slower machine:** for equal rows, CPU 2.4 s against 1.4, and run queue 1.8 s against 0.3 |
| ... combination, 16 machines | 9.2 s | | 6.0 / 8.0 / 9.1 s | **46% computing, 43% fetching** from 174 machines, four at a time; 8% run queue | **More work:** CPU 4.2 s against 2.7, on an equally fast machine |
| **Merge** of 915M rows, once | 176 s | 1.8 s | Summaries 18 / 25 / 26 s; reports 19 / 25 / 36; combination 33 / 47 / 67, on 32 machines | 3,280 core-seconds, or 7 s of all servers. Reports 71% and combination 64% **computing;** summaries 93% waiting for the merger, which also works alone for 46 s. | Report: a machine 29% slower, with 16 s in the run queue. Combination: **more work,** 43 s of CPU against 20, on a machine 21% slower. |
| **Exact scan** of 1.3B rows, small result, 10 times | 0.79 s | 22 ms | 0.25 / 0.31 / 0.74 s | **79% waiting for the gateway** to send the last call, 9% computing, 6% sending, 4% run queue, 1% GIL or disk | **A busier machine:** 230 ms in the run queue against 9, and steal time of 15% against 6% |
| ... large result, 7 times | 6.4 s; at most 21.6 | 22 ms; 3 s for its bytes | 4.4 / 6.2 / 6.4 s | **Over 99% waiting for the gateway.** The scans end after about 0.3 s. Then it fetches about 300 MB from 940 shards, one at a time. | **Waiting for others:** the same machine each time, the last in that fixed order |

**How the limits were counted.** They use this hardware's round trip of 2 ms, fsync of 0.74 ms, memory copy of 8.9 GB/s, and 100 MB/s
per machine (81 and 106 between two pairs of one-core machines in the rehearsal). Arithmetic counts as free, so they are lower bounds.

| Limit | Sum |
|---|---|
| Query | Round trips to the gateway and to etcd, and the mean answer of 113 kB |
| Insert | Three round trips, one fsync, a body of 285 kB, and 61 kB each to the primary and to a follower |
| Closing a tick; delta | Two round trips and one fsync; one round trip, reading 26,000 rows, and a tenth of the 11 MB file, as compressed, into the merger |
| Acknowledged to visible | Those two, and the delta to eight gateway hosts and a second node. Ticks 2 s apart add 1 s by design. |
| Window; merge | Its file of 22 or 181 MB through one link. Reading the rows takes 2 or 14 ms. |
| Exact scan | One round trip, and each server reads its 177 MB of raw rows |

### All machines during the main job

| % of the cores' time | Draftmark or etcd | Sending: tunnels, and the monitor | Disk wait | Stolen | Idle | Busiest machine |
|---|---|---|---|---|---|---|
| Servers | 11 | 6 | 0.7 | 6; at most 28 | 78 | 60, the controller |
| Query gateways | 32 | 3 | 0 | 9; at most 42 | 56 | 41 |
| Ingest gateways | 23 | 10 | 0 | 7 | 60 | 43 |
| etcd | 18 | 6 | 0.1 | 27; at most 48 | 51 | 29 |

- **Servers mostly wait** for the next task. They used 52 cores, or 26 µs a row: event loops 20, training 20, audits and `exact` 4.3, segments 4.2, logs 2.6
  and deltas 1.7. An audit took 47 s, since it starts one shard every 50 ms.
- **A query took 52 ms of gateway CPU,** 30 of them for estimation. Queries by lane are 28% of the mix and 53% of that. Estimation alone has a p99 of 198 ms of CPU.
- The eight gateway hosts had a p99 of 204, 225, 282, 287, 296, 302, 389 and 1,016 ms, with steal times of 1, 0, 2, 5, 4, 7, 10 and 42%. Without the last, p99 is 291 ms.
- The same fixed job took 34 to 79 ms of CPU on different machines, and 48 at the median.

### Pushing it

Each rate lasted 20 s, on 64 gateway cores, under 2M rows/s and with a server paused from the fifth second of the first. The table had 1.4 to 1.7 billion rows in two windows.

| Queries/s | Answered per second | p50 / p99, ms | Refused | Gateway cores | Acknowledged to visible, p99 |
|---|---|---|---|---|---|
| 200 | 201 | 46 / 324 | 0 | 14 | 7.7 s |
| 600 | 602 | 49 / 312 | 0 | 29 | 7.3 s |
| 800 | 798 | 70 / 1,471 | 0.4% | 40 | 9.1 s |
| 1,200 | 946 | 425 / refused | 21% | 55 | 8.5 s |
| 1,600 | 1,195 | 374 / refused | 25% | 56 | 9.1 s |
| 2,400 | 1,186 | Refused | 51% | 57 | 8.4 s |

**No rate met 300 ms.** At 200 a second, the slowest 1% spent 256 of their 414 ms computing estimates. Latency collapses
between 600 and 800 a second, and throughput ends near 1,200. The clients' send delay had a p99 of at most 10 ms.

The next steps had batches of 65,536 rows, and up to 20M also 400 queries/s, whose p99 was 305 to 331 ms.

| Rows/s offered, for | Stored per second | Insert p50 / p99, s | Acknowledged to visible, at most | Ingest gateway hosts busy | Servers busy |
|---|---|---|---|---|---|
| 5M, 25 s | 4.9M | 0.15 / 1.6 | 5.4 s | 31% | 12% |
| 10M, 25 s | 9.9M | 0.18 / 2.3 | 6.5 s | 49% | 14% |
| 20M, 25 s | **15.8M** | 0.75 / 2.2 | 5.8 s | 75%, and 9% stolen | 19% |
| 40M, 15 s, while the records were copied | 13.7M | 1.8 / 5.0 | 7.2 s | 72%, and 13% stolen | 19% |

That limit is the 28 cores of the ingest gateway hosts, of whose work the tunnels are two fifths. **The servers' limit was not reached,** and the steps are
too short to show whether training keeps up. It did in the backfill of 800M rows at 9.4M rows/s, with jobs of up to 357M rows in 31 s. There, a row took
up to 20.6 s to become visible, when the shards doubled to 940 and one tick took 9.3 s to close.

### What to speed up first

1. **Estimation, above all by lane.** It is most of the slowest queries' time even on idle gateways, and 58% of their CPU. From 200 to 600
   queries/s, each further query cost 37 ms, and 4,000 a second on 64 cores allow 16.
2. **Move queries away from a slow gateway host.** One host of eight raised p99 from 291 to 499 ms. Offloading stays within a host, and these clients give each the same share.
3. **The watermark read.** It takes 13 ms where a round trip takes 2, and would be most of a query once estimation is fast. etcd's steal time is probably part of it.
4. **Replace each fan-out from one core by a tree, or send less.** The controller, the mergers and the `exact` gateway set the time of ticks, deltas, summaries and
   scans, while the servers are 78% idle. Faster kernels on the servers would shorten only reports and combinations. The simplest case is the large `exact` result,
   which spends 95% of its time on serial fetches. Repeating slow tasks would gain less: the tail after the 90% is 11 to 17% of closing a tick or combining a first level,
   and about half of deltas, reports and small scans, but only 3.7 s in all of a window's 26.
5. **The insert path's event loop,** last: 92 ms breaks no promise.

### Method, and what went wrong

[Tracing](benchmark-harness.md#where-the-time-goes) wraps the product's functions from outside. The comparisons of the last machines' speed and steal time
are further joins of its tables. A traced call costs 16 µs on the development host, against 750 µs per call for closing a tick, and the writer used
0.2% of the CPU. No run without tracing was made. py-spy sampled six processes for 135 s, one of them on the slow gateway host; that host's p99 was higher after it ended.

- The guess that the paused server or the disks would make the tail was wrong. The pause cost one refusal, and an insert of 2.7 s.
- "GIL or disk" is a thread's time neither on a core nor in the run queue, so it can also hold stolen time.
- The bursts of inserts may come from the producers' threads, which reuse their connections in the order of the acknowledgements. That was not isolated.
- The kernels were compiled for AVX2, since some machines of the rehearsal lacked AVX-512.
- Not measured: `'key'` placement, the loss of the controller or of a merger, and the sums by carrier against the generator's.
