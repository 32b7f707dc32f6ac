# A steady state on one host

**The target is missed. In [the latest runs](#the-latest-runs), 1,500 queries/s held for five minutes in one run of three, and 2,000/s
saturates the host.** The other two runs had a p99 of 408 and 469 ms, and refused at most 0.11%. No rate has been shown to hold in three
runs of three: [1,200/s](#a-lower-rate) held in two, and failed in one from which the hypervisor withheld 4.3 cores.
A query takes 11 ms of CPU, against a target of 6. Coverage, the share within 2%, node CPU and visibility meet their targets. Of the cells
with 100,000+ rows, 72 to 74.6% are certified at 1,500/s, against 75. Retraining raises the p99 by a factor of 1.7, against 1.3.

All runs are `benchmarks.sustained` on an otherwise idle host of 32 AMD EPYC vCPUs: 32 nodes, 21 query and 3 ingest gateways,
2M `freight` rows/s and a paused node. Tuning used seed 7, and **one run for each setting**. Other changes to queries and nodes
landed between the tables, so only the columns of one table are comparable.

## The starting point

Commit f01a8a9, three runs of five minutes at 1,200 queries/s: a p99 of 199 to 316 ms, 14.5 ms of CPU a query at the minimum budget,
coverage 98.7 / 98.6, certified 37 / 49, within 2% 70 / 85, and 3.7 to 4.0 µs of node CPU a row. Rows were visible after 18 s, and the
deltas grew from 9 to between 39 and 48.

## Roofline

Nodes take 8 cores, ingest gateways 2 and clients 1.7. Training needs about 2 idle ones to keep up. That leaves 18 cores,
or 9 ms a query at 2,000/s, loading included. A row waits for the next tick (2 s), its delta (about 0.7 s of serial CPU) and its run
(0.3 s), so it can be visible after 3 s.

## Where the time went

Each background activity now logs its stages if it takes 0.25 s (`stage_timer.py`), and the benchmark summarizes those lines.
These are means in seconds. The first column is the starting point, for 120 s.

| | Starting point, 1,200/s | Commit 6136d326, 1,500/s, three runs |
|---|---|---|
| Rows of a delta | 7.8M | 4.1M to 4.3M |
| Its reports; decoding them; its file | 2.1; 0.6; 0.7 | 0.5 to 0.6; 0.4 to 0.5; 0.3 to 0.5 |
| Loading a tick on a gateway | 0.8 | 0.6 to 0.8 |
| Rows of a window | 30M | 31M to 34M |
| Its reports; their sum and the sample; its file | 14; 15; 5.1 | 9 to 13; 3.6 to 5.3; 1.7 to 2.1 |
| Runs that a query reads | 5.4 | 7.1 to 8.1 |

At the starting point, three cores were idle, but the stages took several times their CPU time. Linux's autogroup gave all 32 nodes the weight of one gateway,
and a thread at niceness 10 a small part of that. A slow delta also gives the next one more rows.

## A session for each node

| Sessions of the nodes: one; one each | 1,600/s, 100 s | 2,000/s, 100 s, earlier code | 400/s, 40 s, with `OPTIMIZE TABLE` |
|---|---|---|---|
| p99, ms | 368; 281 | 1.2%; 9.6% refused | 159; 151 |
| A delta, s | 2.3; 1.2 | 3.6; 1.7 | 2.2; 1.5 |
| A window, s | 44; 9 | 45; 23 | 7.8; 7.3 |
| Most deltas | 27; 11 | 20 and growing; 20 | 13; 10 |
| Visible after, s | 9.4; 8.2 | 17.5; 8.4 | 6.1; 5.5 |
| Certified | 38 / 64; 44 / 75 | 39 / 53; 39 / 55 | |
| Within 2% | 76 / 94; 83 / 97 | 70 / 86; 67 / 81 | |

The hypervisor withheld 0.5, 1.5 and 0.5 cores from the runs with one session, and at most 0.3 from the others, which favors those.

**A session for each node is adopted.** This reverses [the earlier decision](serving-on-synopses.md#sessions), which was made on a saturated
host. There a shared session refuses fewer queries, but only by deferring training without bound, and the deltas then make each
query more expensive. For 30 s at 2,000/s on 24 query gateways, it had a p99 of 201 ms against 617, with rows visible after 13.4 s against 6.7.

During `OPTIMIZE TABLE` at 400/s, the p99 of 4 s intervals was 145 to 189 ms, and 111 to 154 before. Their means differ by a
factor of 1.3, which is the limit. With one session, they were 145 to 202 and 99 to 174.

## Other changes

| Change | Evidence | Verdict |
|---|---|---|
| Up to three window jobs at once, each as soon as it is due; timed with the next row | At 1,200/s, windows of 10M rows took 30 s, and those of 30M had taken 34. Visible after 24 s instead of 15. | Rejected: starved jobs do not gain from more jobs |
| The gateways' target utilization falls from 0.7 to 0.3 while the host is over 85% busy | None: the budget was at its minimum in every loaded run | Kept, for the rates between. Only simulated. |
| Another window job once the waiting deltas are 15 s old and fill two windows | Simulated with jobs slower than ingest: under a third of the rows are in deltas after five minutes, instead of 52% | Kept |
| A window's sample is added while the hosts report | That stage had taken 3.2 s of 34 | Kept |
| A window's merger has niceness 2 | Encoding a file took 1.0 s for 17M rows, and 4.1 s for 27M before, on a fuller host | Kept; not timed alone |
| Deltas lose detail after one of 3 s, instead of 5 | Not timed alone | Kept: two of 4 s miss the 10 s |
| The minimum budget is 2M sampled rows, instead of 0.5M | Offline, certified 51 / 79 instead of 44 / 67 | Kept, at about 1 ms a query: accuracy comes before the rate |
| A contended gateway's budget is at most 8M, instead of 20M | At 400/s: p99 151 ms instead of 294, and 17.5 ms of CPU instead of 24.2, with faster estimation too | Kept |
| No refinement and no threads up to a budget of 4M | Not timed alone | Kept: the rule of the former minimum |
| 15 query gateways instead of 21 | At 1,200/s: 10.9 ms a query instead of about 12.5, and a p99 of 171 ms instead of about 115 | Rejected |

## At 1,500 queries/s

Commit 6136d326 with seed 4183, which no tuning used, alternately with version 0.4.0 (4c165f7) at 400 queries/s for 60 s.

| | 6136d326 | 0.4.0 |
|---|---|---|
| p99, ms | 1,125, 248, 631 | 388, 392, 359 |
| Refused | 3,797, 0, 1,036 of 450,000 | 0, 0, 0 |
| Gateway CPU per query, ms | 12.3, 11.6, 12.3 | 25.0, 25.4, 24.9 |
| Node CPU per row, µs | 3.9, 3.9, 3.8 | 5.1, 5.1, 5.1 |
| Longest time until a row is visible, s | 9.9, 13.1, 8.7 | 5.5, 6.8, 7.5 |
| Coverage | 99.3 / 99.2, 98.5 / 98.6, 99.2 / 99.1 | 99.1 / 99.3, 99.1 / 99.5, 99.0 / 98.9 |
| Certified | 47 / 71 in each | 39 / 61, 38 / 60, 38 / 60 |
| Within 2% | 79.2 / 93.6, 79.8 / 94.9, 80.7 / 96.1 | 77.6 / 95.4, 78.3 / 95.7, 76.6 / 94.9 |

The rate was chosen from the run of 100 s at 1,600/s, which was too short: a query's CPU time rises from 10 ms to 12 or 13
as the table grows and the host fills. That commit had [a lease on the view](view-lease.md), which was later reverted. Without it, a
publication is 0.2 s shorter, and each query waits for a read again.

| By 30 s; a node is paused in the sixth | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| p99, ms: run 1 | 125 | 141 | 222 | 236 | 584 | 512 | Failed | Failed | 285 | 330 |
| Run 2 | 129 | 151 | 153 | 223 | 382 | 292 | 242 | 199 | 211 | 221 |
| Run 3 | 134 | 189 | 188 | 285 | 362 | 266 | 478 | Failed | 579 | 354 |
| Idle cores: run 1 | 4.9 | 3.5 | 2.8 | 2.1 | 1.0 | 0.7 | 0.5 | 0.7 | 1.2 | 0.8 |
| Run 2 | 4.7 | 4.0 | 3.2 | 1.9 | 1.2 | 2.3 | 1.6 | 3.7 | 3.4 | 2.7 |
| Run 3 | 4.9 | 3.4 | 2.3 | 2.0 | 1.1 | 1.1 | 1.2 | 1.4 | 1.5 | 1.2 |
| Deltas: run 1 | 7 | 7 | 11 | 10 | 17 | 10 | 24 | 27 | 28 | 14 |
| Run 2 | 10 | 7 | 15 | 13 | 11 | 12 | 15 | 18 | 11 | 15 |
| Run 3 | 10 | 13 | 12 | 18 | 16 | 11 | 12 | 15 | 14 | 15 |

"Failed" means that over 1% were refused. The p99 follows the idle cores, and the pause does not stand out in it. The longest
delays until rows were visible, 9.9 and 13.1 s, began in the interval that ends with the pause. Event loops took 16.2 to 16.9 cores, run workers
0.8 to 1.1, nodes 7.7, ingest gateways 2.1 and clients 1.5. The clients' p99 send delay was 12 to 16 ms.

**Not measured:** a cold gateway under this load. [Other tables](slow-builds.md) have only short runs.

## At 1,200 queries/s

Commit 4c8678fc, without the lease on the view, with seed 5297: three runs of 300 s, alternately with runs of version 0.4.0 at 400 queries/s for 45 s.
**The p99 held in two of three.** The first run lost its last four intervals, with 0.8 to 1.6 idle cores, and a plan job took 45 s in it.

| | 4c8678fc | 0.4.0 |
|---|---|---|
| p99, ms | **488**, 205, 176 | Failed, with 2.5 cores stolen; 342; 536 |
| Refused | **768**, 0, 0 of 360,000 | 275, 1, 0 |
| Gateway CPU per query, ms | 14.1, 12.9, 12.7 | 25.5, 23.9, 24.5 |
| Node cores; µs per row | 8.6, 8.6, 8.3; 4.4, 4.3, 4.2 | |
| Million rows/s | 1.96, 2.00, 2.00 | |
| Longest time until a row is visible, s | 8.2, 6.1, 8.9 | 7.6, 6.8, 7.6 |
| Most deltas | 21, 14, 18 | |
| Coverage | 98.9 / 98.7, 99.1 / 98.7, 98.9 / 98.5 | |
| Certified | 49.6 / 72.8, 51.5 / 75.7, 52.4 / 76.7 | 40.6 / 63.7, 41.2 / 64.4, 41.2 / 62.7 |
| Within 2% | 84.4 / 95.0, 86.0 / 96.1, 86.7 / 96.8 | 78.5 / 95.0, 80.5 / 95.6, 81.1 / 93.8 |

## The latest runs

### Choosing the rate

Commit 49292db9, with cheaper estimation and nodes. Each is one run, with seed 7 and 60 scored queries. The last column is the first working
version, measured by the clients of `benchmarks.throughput` on 11 query gateways, without scoring.

| | 2,000/s, 90 s | 1,700/s, 100 s | 400/s, 40 s from 30M rows, with `OPTIMIZE TABLE` | a430663: 400/s, 30 s from 10M rows |
|---|---|---|---|---|
| p50; p99, ms | 73; failed | 27; 112 | 21; 145 | 21; 323 |
| Refused | 5,634 of 180,000, all in the last 36 s | 0 | 0 | 0 |
| Gateway CPU per query, ms | 8.4 | 8.6 | 15.3, at a budget of 8M | 21.2 |
| Node cores; million rows/s | 7.2; 1.92 | 7.4; 1.99 | 12.3; 1.98 | 12.5; 2.00 |
| Visible after, s | 9.6 | 6.9 | 5.1 | 3.6, as the p99 |
| Coverage | 99.2 / 99.1 | 98.4 / 98.8 | 98.6 / 98.2 | |
| Certified | 35 / 58, with three refused | 45 / 83 | 47 / 85 | |
| Within 2% | 78 / 89 | 85 / 98 | 88 / 99 | |
| Idle; stolen cores | 2.2; **2.9** | 6.4; 0.4 | 10.7; 0.0 | |
| The clients' p99 send delay, ms | 19 | 7 | 5 | |

The run at 2,000/s lost 2.9 cores to the hypervisor. Five minutes at 11 ms a query would need 22 gateway cores, and there are 18.

**Retraining misses its limit of 1.3.** The p99 of 4 s intervals was 86 to 110 ms before `OPTIMIZE TABLE`, and 138 to 193 during it. The means
are 98 and 165, a factor of 1.7. The earlier factor of 1.3 had about the same p99 during retraining, and a slower one before it.

### Result

Commit aedafa82 with seed 6841, which no tuning used: three runs of 300 s at 1,500 queries/s, alternately with version 0.4.0 at 400 queries/s for
45 s. The rate was fixed beforehand, as the highest that was expected to hold in all three. **It held in one.**
[The benchmarks](../docs/benchmarks.md#one-host) have the totals. No timed answer was stale or partial.
No scored one had a missing or unmarked empty group, or a zero-width miss.

| | aedafa82 | 0.4.0 |
|---|---|---|
| p50, ms | 36, 62, 52 | 36, 42, 39 |
| p99, ms | 190, **469**, **408** | 483, 820, 495 |
| Refused; of the 300 scored queries | 0, **266**, **478**; 0, 0, 1 | 0, 14, 0; none |
| Stolen cores | 0.1, 0.6, 0.5 | 0.3, 0.0, 0.2 |
| Idle cores | 4.2, 2.4, 3.0 | 9.6, 9.3, 9.6 |
| The clients' p99 send delay, ms | 9, 15, 14 | 5, 4, 4 |
| Cores of event loops; of run workers | 14.6, 15.4, 15.3; 1.0, 1.2, 1.1 | |
| Million rows/s | 2.00, 1.99, 2.00 | 2.00, 2.00, 1.99 |
| A window job, mean s | 12, 19, 21 | |
| The longest plan job, s | 23, 53, 31 | |

| By 30 s; a node is paused in the sixth | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| p99, ms: run 1 | 110 | 129 | 170 | 181 | 224 | 259 | 189 | 166 | 185 | 194 |
| Run 2 | 122 | 171 | 189 | 297 | 240 | 321 | 973 | 655 | 311 | 550 |
| Run 3 | 156 | 267 | 187 | 543 | 261 | 225 | 585 | 884 | 236 | 156 |
| Idle cores: run 1 | 5.8 | 5.6 | 4.3 | 3.8 | 2.4 | 3.0 | 3.6 | 3.7 | 5.9 | 4.5 |
| Run 2 | 6.0 | 5.2 | 4.0 | 2.0 | 2.3 | 1.1 | 0.5 | 0.9 | 1.6 | 0.8 |
| Run 3 | 5.1 | 4.1 | 3.9 | 3.4 | 2.0 | 1.9 | 1.2 | 0.9 | 2.3 | 5.2 |
| Deltas: run 1 | 7 | 6 | 11 | 13 | 8 | 10 | 13 | 17 | 10 | 14 |
| Run 2 | 9 | 9 | 9 | 18 | 17 | 24 | 38 | 23 | 20 | 36 |
| Run 3 | 10 | 11 | 18 | 10 | 16 | 21 | 26 | 25 | 23 | 9 |

With one exception, the p99 exceeds 300 ms in exactly the intervals with at most 1.6 idle cores. In those, 20 to 38 deltas wait, and a query takes
11.4 to 12.8 ms, against 9.4 to 9.8 in the first interval. That suggests a feedback: windows lack CPU, deltas accumulate, and each query costs more.
It was not tested. The exception, run 3's fourth interval, is unexplained.

### A lower rate

Commit ff8e5fdc with the unused seed 9377: three runs of 300 s at 1,200 queries/s, one after another, without version 0.4.0 between them.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| p99, ms | **1,566** | 131 | 148 |
| Refused, of 360,000 | **3,228** | 0 | 0 |
| Stolen cores; idle cores | 4.3; 3.0 | 0.2; 6.2 | 0.3; 6.1 |
| The clients' p99 send delay, ms | 39 | 7 | 8 |
| Coverage | 99.1 / 98.8 | 98.9 / 98.8 | 99.0 / 98.8 |
| Certified | 48.4 / **70.7** | 54.4 / 81.1 | 53.8 / 78.9 |
| Within 2% | 82.2 / 95.8 | 86.8 / 98.0 | 85.3 / 97.9 |
| Gateway CPU per query, ms; node cores | 11.5; 8.2 | 11.7; 8.0 | 11.8; 8.1 |
| Visible after, s | **14.0** | 6.7 | 8.9 |

Run 1 failed in its first half, and had a p99 of 150 to 235 ms in the second. The stolen time is the likely cause, but it was also the machine's first run.

## Wrong guesses

- **A short run** misled twice. At 1,700/s for 100 s, a query took 8.6 ms. At 1,500/s it took about 10 in the first 90 s. The machine, the
  seed, the data set's size and the commit all differed, and were not separated.
- **One window job at a time** was not the cause. At 1,600/s, jobs took as long as their rows took to arrive, and had taken four times that.
- **Run workers** take 0.4 to 1.1 cores, or at most 0.7 ms a query. Merging without decoding again would save part of that, and was not built.
- **Hand-offs.** Closing a tick, and storing and committing a view, take 0.1 s each. Overlapping ticks was not built.
- **New views** cost the event loop little. In a profile under ingest, on five cores, estimation was about three quarters of the loop.
  The interpreter had 45% of the loop, kernels 30%, NumPy 8% and Linux 3%.
