# Runs on many machines

## 470 separate servers

The plan was 500 servers, but only 500 machines were available, and 30 ran etcd, gateways and clients. There was one run, of commit 8583561
with seed 8500. docs/benchmarks.md has its figures: p99 was 225 ms, and no query failed.

### Mergers stalled on their connections

The first two first-level jobs of the backfill failed, and eight more later. A new merger connected to all reporting nodes at once, and each
connected back. Peers found it silent, declared the link cut and probed it through three relays each. One merger had 2,200 open TCP
connections, the tunnels' included. Each failed group was retried by shard, on yet more nodes. The controller then halved the jobs, which
started more new mergers. The table reached 57 deltas and later 25 windows, though every probe stayed complete.

The wrong guess was that the combination's all-to-all connections were the risk, and a single merger's were not. The rehearsal with
501 nodes missed it: it had 11 machines, and only clusters of over 256 set up their tunnels on demand.

Commit c3e17f0 opens a merger's connections three at a time, and a combining node's four at a time. All nodes were restarted with it, and
were replicated again after about 30 s. No job failed afterwards, though single tasks still did. The backfill was not repeated.

| Job, M rows | Summaries | Plan | Reports | Combination | Assembly | Total, s | MB |
|---|---|---|---|---|---|---|---|
| First level, 118 to 122 | 7 to 14 | 1 to 4 | 4 to 11 | 7 to 11 | 2 to 3 | 24 to 36 | 13 to 32 |
| Merge, 837 | 13 | 13 | 46 | 56 | 14 | 145 | 179 |
| Settling, 3,200 | 45 | 23 | 84 | 73 | 19 | 250 | 240 |
| `OPTIMIZE TABLE`, 3,319, under load and faults | 18 | 20 | 134 | 124 | 22 | 325 | 227 |

The [roofline](training-backlog.md#the-roofline-of-500-servers) had 10, 117 and 198 s. It omits connections, which probably explain the first level.

### An error in the procedure

One producer fell behind by up to 30M rows, for an unknown reason. The table was dropped for the `'key'` run while it was still sending, and a
producer writes its records only at its end. The checker therefore reports 14,568 of 21,316 counts as violations of promise 1, and the
exact total of 4,462,732,000 rows could not be compared with the generator's. The excess over the other producers' acknowledgements was never
negative, never fell and was always a multiple of 4,000. That fits the missing records, but does not prove the promise.

### Open

- A search for detours adds load to a peer that is only overloaded, and failures that have nothing to do with size halve the jobs.
- A controller failover leaves 0.4 s of the 15 s for visibility. The loss of the delta merger was not tested at this size.
- A query probe of 15 s on 13 windows, the gateways' first queries, had a p99 of 432 ms.
- Traffic is about 15% against 10, a row is read five times, and the accuracy targets are missed.
- p99 was 363 ms under `'key'`, and its rows took 116% of the raw bytes.
- One insert of the backfill took 40 s.
- Not measured: `shipments`, and model changes after 8583561.

## 50 separate servers, with mixtures

These runs rehearsed the [run on 470 servers](#470-separate-servers). The first seven failed.

Each node had a virtual machine of one core and 4 GB, and so ten times the rows per second of one of 500. The machines
differed in speed by a factor of two, and lost up to 20% of their time to the hypervisor. The table was `freight` under
`'arrival'`. The load was 2M rows/s in batches of 4,000 and 400 queries/s on 64 gateway cores. Two `exact` queries were
always running, to score answers. Each run was made once.

| | First run | Second | Third |
|---|---|---|---|
| Code | 5821c3b | Combined reports, divided backlog | Priority of first-level jobs, warm-up |
| Nodes; seed | 50; 8101 | 49; 8102 | 48; 8103 |
| Backfill; load | 400M rows at 4.9M/s; 330 s | 400M at 4.3M/s; 300 s | 40M; 200 s |
| Injected faults | Pause, cut links, controller, destroyed machine | The same | None |
| First-level job of 40M to 56M rows in the backfill, s | 47 to 68 | 17 to 45 | |
| ... of 20M rows under the load, s | 29 to 59 | 26 to 98 | 11 to 26 |
| Merges and `OPTIMIZE TABLE` that finished | None | None | None, after 3.5 minutes |
| Most live deltas; windows | 149; 10 | 75; 22 | 27; 16 |
| Queries; refused | 131,881; 1,946 | 114,386; 524 | 78,703; 0 |
| p50 / p99, ms | 88 / refused | 55 / 1,868 | 34 / 213 |
| Gateway CPU per query, ms | 100 | 76 | 42 |
| Longest time from acknowledged to visible, s | 7.3 | 8.2 | 14.1 |
| Largest node process, GB | 2.3 | 2.8 | 2.5 |
| Coverage per query of cells with 100,000+ rows: standard; ad hoc | 94.9; 94.4% | 99.5; 99.1% | 98.9; 98.8% |
| Broken promises, by the checker | 0 | 0 | 0 |

After the third run, with 20 windows, 800 queries/s had a p99 of 1,201 ms. At 1,200/s, 58% were refused, and the
gateways received eight times as many bytes, probably because each process downloads a model by itself once the shared
cache seems slow.

### Failures and fixes

**The merger decoded every report.** That took 0.2 s for a report of 0.7 MB on a fast machine, and most of a job's time:
the merger's threads used about 30 s for a window of 50M rows, while most nodes idled. A window of 94M rows took 200 s.
The wrong guess was numba's reference counting: without it, the decoder was no faster.

| Option | Reports that the critical path decodes, of 48 | Result |
|---|---|---|
| The merger alone | 48 | First run |
| √(reports / 2) nodes each add whole reports, and encode the sum again | About 19 | Second and third runs. One slow node still needed over two minutes for its 12 reports of a settled window. |
| A tree with a fan-in of 4 | About 17 | Not built |
| Up to 32 nodes each add one range of blocks from all reports | About 4 | Kept. Restarting the coder costs 0.6% more bytes with 4 partitions, and 2.5% with 16. |

Hosts keep their reports until the job ends, so a failed partition is repeated elsewhere, and a lost report is trained
again on other replicas. Sending the sums uncoded would cost about as much as 50 reports, so they are rounded a second
time, with an eighth of the variance, which the model stores.

**A backlog grew without limit.** A new controller discards the running jobs, and put each run of deltas into one job. Four
such jobs held all slots for three minutes, so the next was larger still. Jobs now have at most 60M rows, and the slots
grow with the hosts.

**Scans starved training.** A job waits for its slowest host, and back-to-back `exact` queries keep exactly that host
busy. Their threads had niceness 5, and training had 10. On hosts of under six cores, first-level jobs now have 2 and
merges 4.

**An error repeated in 19 windows was treated as independent.** In the second run, `SUM(distance_km) GROUP BY lane` had
about 280 gross misses among cells with 10,000+ rows, such as an average of 2,441 ± 200 for a true 3,035. On many hosts,
a small window has no sums for most lanes, and gives them the table's mean. That error now counts as a bias. A test with
25 windows covered 67% before. The coverage check passed in that run, since it weights all queries equally.

**Gateways stalled.** Two kernels were missing from the warm-up, and were compiled by the first queries. Whenever a window
replaced deltas, every gateway process also summed the points of all remaining ones again: 687 ms for 27 deltas, and
105 ms with a cache. At 75 deltas, queries were refused because the models were loading.

**The coverage check was wrong.** It first reported 10 of 15 classes as uncovered, because it ignored the weights of the
sampled cells. It now uses the suite's significance test, from 10 queries on; that was chosen after the first run. With
weights, five classes of that run had 92.4 to 94.0% per query, which was not significant. Half of its rows were in deltas,
whose intervals were widened before the second run.

### Fourth run

Commit d193e80 had all these fixes; docs/benchmarks.md at 5c372b4 has its tables. It broke
no promise, and first-level jobs kept up, with at most 39 deltas. A report on the destroyed machine was replaced as
designed. It still failed: p99 was 601 ms, and the windows grew to 40.

- **Merges are too slow on one core.** The controller's loss discarded the running ones, and `OPTIMIZE TABLE` then held its
  inputs for 429 s. One merge finished during the load. Jobs do not resume after a failover.
- **p99 was 5 s while links were cut,** with 34 refusals and a timeout. The first run also had refusals then. See
  [below](#the-refusals-during-the-cut).
- **Memory has no margin.** No node was killed, but one server used 3.9 GB. Reports for different queues run at once, and
  nothing limits their sum. One process also showed a resident peak of 4.1 GB at the restart, while its server used
  under 2 GB; it probably mapped a model file once per reader.
- **Free memory sets a window's size.** Merges of 140M rows gave 125 MB on one node and 54 MB on another, and the final
  window of 1.8B rows had only 136 MB.
- **A gateway host with an empty cache received 848 MB for 468 MB of models.**
- In the second run's backfill, one insert took 45 s, and in the third run the controller changed without an injected
  fault. Neither is explained.
- Not measured: higher query rates on this commit, `'key'`, other tables, and 1,800 client connections.

### The refusals during the cut

The wrong guess was a slow detour. The fourth run's records point to one gateway host instead:

- The detours were in use within 4 s. Latency rose only after 14 s, and recovered 9 s after the links healed.
- From 20 to 28 s, all 198 queries of over 2 s went to one of the eight gateway hosts. It logged no detour.
- That host fell behind while it reported about 4 of its 8 cores as busy. The hypervisor probably took the rest, but the
  samples had no steal time. They have it now.
- From 21 s on, it received about 150 MB, against 15 to 30 MB on the other hosts.

The last item was a feedback loop. The model cache timed a whole read, download included, to detect a slow disk. On a
slow host that timeout expired, and each of the eight processes then downloaded and decoded every file by itself for 10 s.
Only disk accesses time out now, and the download lock's timeout grows with the file. The load client also keeps sending a
slow host its full share, so one such host sets the p99.

### Fifth run

Commit 4698666 had that fix, extended windows and cheaper queries; docs/benchmarks.md at 51de788
has its tables. No query failed at 400 a second, and p99 was 226 ms. The run was shorter than the fourth, with half the rows and
no `OPTIMIZE TABLE`, so it does not show what any one change gains. This time the cut included a query gateway host.

- **Windows were hardly ever extended:** once in 20 first-level jobs. Those took 18 to 111 s and overlapped, so probably no
  finished window preceded them. The windows grew to 18, and no merge finished during the faults.
- **Gateway CPU per query grew with the backlog,** from 38 ms with 19 deltas to 59 ms with 58.
- **800 queries/s already overloaded the slowest gateway host,** at 7.6 of 8 cores.
- A node process reached 3.05 GB, and an ingest gateway that also ran the `exact` queries 3.8 GB.
- The hypervisor took up to 22% of a node's time, and 13% of a gateway host's.
- One client began the higher rates 15 s early, so each full rate lasted only 2 to 6 s.

### Sixth run

Commit abfa58f chained the jobs ([training-backlog.md](training-backlog.md)). The run, with seed 8106,
had half the gateway cores and twice the duration. No query failed for 395 s, and then many did.

| First-level job, M rows | Beside | Summaries | Plan | Reports | Combination | Assembly | Total, s | Extended |
|---|---|---|---|---|---|---|---|---|
| 65 | The backfill | 7 | 7 | 7 | 6 | 6 | 35 | The first |
| 182 | The backfill | 5 | 5 | 10 | 7 | 3 | 32 | Yes |
| 54 | Scans | 5 | 6 | 12 | 12 | 9 | 48 | Yes |
| 82 | Scans, a paused server | 2 | 3 | 15 | 11 | 6 | 41 | Yes |
| 71 | Scans, cut links | 6 | 5 | 19 | 17 | 9 | 59 | Yes |
| 107 | Scans, the merge, a failover | 8 | 33 | 38 | 23 | 13 | 116 | No: its base was being merged |
| 214 | Scans, the merge, two lost nodes | 11 | 63 | 198 | 105 | 42 | 422 | No: it started in parallel |

The new controller resumed both running jobs, and no query failed during any injected fault. These went wrong:

- **A job's time is not independent of its rows.** That was the wrong guess. A new window's size grows faster than its rows
  (35, 74 and 190 MB), and every phase follows the size. So a late job makes the next one later.
- **The rule for parallel jobs fired 7 s before the running job ended.** The 214M rows would have extended a window of 74 MB.
- **First-level tasks are exempt from the memory slot,** so hosts could build two large reports at once. They peaked at 3.0 GB
  at the median. Hosts also do not trim their heap after a report.
- **Coalescing has no size limit.** A node that coalesced 340M rows of deltas grew from 2.0 to 3.7 GB in 20 s and died without a log line,
  presumably killed for lack of memory.
- **A lost report is noticed only by the combination,** minutes after its node died, and is then trained again.
- **Mergers still serve scans.** Plans took about five times their local CPU time.
- `OPTIMIZE TABLE` waited for the first level, and had not started when the load ended.

The remedies proposed then, in order: limit a first-level window to about 50 MB on many hosts, limit the rows of a coalesced delta,
start no parallel job on one-slot hosts, and let first-level tasks share the memory slot. On 500 servers a first-level window is
smaller, but a backfill or a late job reaches these sizes too, so **the run on 500 machines should wait for them**.

### Seventh run

Commit 117f0c7 limits a coalescing job to 128 MiB of files, and hosts trim their heap after a large task. On over 40 hosts,
a first-level window has at most 50 MB (150 MB once extended), and no parallel first-level job starts beside a merge.
The run repeated the sixth with seed 8207 and without `OPTIMIZE TABLE`. No change was measured alone.

| | Sixth | Seventh |
|---|---|---|
| p99 up to 340 s, ms | 216 | 220 |
| Failed from 340 to 600 s; p99, ms | 10.8%; refused | 22 of 104,053; 529 |
| Node peak, median; largest, GB | 3.0; 3.7, and died | 2.8; 3.3 |
| Acknowledged to visible, at most, s | 9.9 | 13.3 |
| Ad hoc cells with 10,000+ / 100,000+ rows within 2%, mean per query | 81 / 94 | 75 / 89 |
| ... certified | 52 / 72 | 50 / 65 |

| First-level job, M rows | Beside | Summaries | Plan | Reports | Combination | Assembly | Total, s | MB | Extended |
|---|---|---|---|---|---|---|---|---|---|
| 83 | The backfill | 5 | 9 | 14 | 7 | 4 | 40 | 49 | The first |
| 217 | Scans, a paused server | 2 | 3 | 31 | 36 | 14 | 93 | 142 | Yes |
| 153 | Scans, cut links | 8 | 6 | 33 | 23 | 13 | 87 | 125 | Yes |
| 178 | Scans, a failover, a lost node | 5 | 6 | 52 | 46 | 14 | 130 | 143 | Yes |
| 258 | Scans, the merge | 12 | 13 | 58 | 24 | 18 | 127 | 50 | No: its base was being merged |
| 231 | Scans, the merge | 13 | 12 | 165 | 15 | 6 | 213 | 72 | Yes |

No node died and no promise was broken, but **training still does not keep up beside a merge**.

- The merge of the outgrown window of 632M rows did not finish in six minutes. Its rows and start follow from the policy:
  a job is logged only when it ends.
- The last reports took 165 s. The node with the highest peak missed a heartbeat meanwhile and its host was at 98% of its
  memory at the end, so it is the likely straggler. That was not confirmed.
- Extensions took twice as long as in the sixth run, from a first window of 49 MB instead of 35. A lower limit is untried.
- Accuracy fell. Longer jobs leave more rows in deltas, and a limited window has fewer bytes per row; the seed differs too.
- Gateways refused 7.1% of the queries in the last 25 s. From 612 s their hosts also computed the generator's totals.

Two options were rejected. A limit on a new window's rows, from 1.6M to 3.2M per host, makes each window outgrow its origin
sooner: in `test_slow_jobs_still_extend_their_windows`, 8 to 11 jobs started a window where 6 may. The memory slot would
make first-level tasks wait for a merge's report, so they stay exempt. The run on 500 machines should still wait.

### Eighth run

Commit dac3fec has [partitions by key range](training-backlog.md#the-roofline-of-500-servers), faster report kernels and a lower size
limit per host. The run had seed 8308, a backfill of 600M rows, 48 gateway cores and 1,800 client connections. Only one `exact` query
ran at a time, since each already scans three times the rows per server that it would on 500. No change was measured alone.

| Job, M rows | Summaries | Plan | Reports | Combination | Assembly | Total, s | MB |
|---|---|---|---|---|---|---|---|
| First level | | | | | | 4 to 38 | |
| Merge, 453 | 6 | 13 | 32 | 24 | 30 | 109 | 198 |
| `OPTIMIZE TABLE`, 807 | 19 | 22 | 177 | 162 | 32 | 400 | 213 |
| Merge, 278, beside it | 76 | 27 | 133 | 37 | 19 | 297 | 184 |

Training kept up, with at most 27 deltas and 8 windows. No query failed, no promise was broken, and the largest node peaked at 2.82 GB.

- **p99 was 526 ms, on gateways that were 28% busy.** The wrong guesses were packet loss and stolen time. Each of a client's 19 processes
  went through the gateways in the same order, so 152 consecutive queries reached one host. The first three of such a burst had a p99 of
  244 ms. On a loaded local host, shuffling the order took p50 from 544, 140 and 158 ms to 198, 47 and 99.
- The destroyed server had already reported for `OPTIMIZE TABLE`. Only the combination noticed, and then waited for new reports.
- The merge's summaries waited for the memory slot.
- The controller handed over during the cut, so the pause that was meant for it hit an ordinary node.
- One ingest gateway host passed only 3.5M rows/s. The slowest inserts took 40 and 47 s, which is not explained. The clients counted 17,694 TCP timeouts.

## 1,000 nodes, with version 0.2.0

There were two series of runs. The second used `benchmarks/scale/`; the first is at the end of this file.

### Second series

#### Setup

Virtual machines with 4 GB a core (AMD EPYC, family 26 where checked; kernels compiled for AVX2). 40 hosts of 8 cores ran
the nodes, 3 ran etcd and 4 ran ingest gateways; query gateways and clients had their own. Every connection used TLS,
through tunnels with round trips of 2 to 3 ms that use the hosts' own cores. The data was `freight`. Each run was made once.

The driver follows the first one, with three stricter points. The time ranges of its queries follow the ingest, so
"recent" queries hit the newest and most numerous models; in the exploratory run they did not yet. Watermark order is
checked across all client hosts. `exact` is checked against the generator by carrier, not only by its row count.

#### Control plane fixes

| Problem | Change | Result |
|---|---|---|
| Each topology write cost etcd one watch event per node | A relay process per host holds the one watch, and nodes long-poll it | 1,000 nodes are ready in 28 to 31 s instead of 45, and etcd uses 2.8 cores meanwhile. The host count now takes the node count's place, so one node per server gains nothing. |
| The RPC layer closed a connection after 13 silent seconds, whatever a task's heartbeat allowed | No close while a heartbeat is pending | Settled windows of 3.1B rows and more finish. Per-host pieces landed at the same time, so this has no figure of its own. |
| 60 gateway processes pinged 1,000 nodes each, about 12,000 pings a second by arithmetic | Unused connections are not pinged | Not measured alone. Gateway CPU per query was 20 ms at 40 nodes and 32 ms at 1,000 before it. |
| The replacement delay counted 300 s as 430 s | Ping timeouts count too | 308 s |
| A controller cut off with its host kept its term, since it still reached its own host's nodes | With three or more hosts, it resigns if it reaches no other host | It resigned after 11 s |
| Each term leaked a topology listener | The term removes it | |

Two other designs for the watch were rejected by arithmetic. Closing the watch during a burst and reopening it gets batched
events, but costs a TLS handshake per node each time and is still quadratic. Relaying through a sibling node would delay
every failover in which that sibling is the one that failed.

#### Idle cost: both goals missed

| 25 nodes on one busy host, with TLS | CPU of a core | Proportional set size | Private |
|---|---|---|---|
| Before | 0.66% | 20.4 MiB | 14.0 MiB |
| Relay | 0.68% | 20.9 MiB | 13.9 MiB |
| Relay, and ticks 6 s apart after an idle minute (kept) | 0.60% | 21.3 MiB | 13.9 MiB |
| Relay, and the allocators' free slots filled before the fork | 0.68% | 22.5 MiB | 13.7 MiB |

At 1,000 nodes an idle node used 0.60% of a core (0.70% before) and 27.8 MiB (23.7 before). The new figures include the relay,
and three gateways that asked every node for its status every 10 s. The goals are 0.5% and 20 MiB.

The wrong guess was that forked nodes dirty shared pages by allocating into free slots. Filling them saved 0.2 MiB, so
the cause is more likely reference counts, which Python 3.11 writes on every use of a module's objects. The remaining CPU
is about ten wake-ups a second for replication timers and heartbeats; fewer would slow failovers.

#### Exploratory run

1,000 nodes at commit f33ebf0, seed 7201, with 30 query gateways on 40 cores.

- **One ingest gateway process takes about 1.25M rows/s** at 1,000 shards, on 1.55 cores. The first backfill, through four,
  was abandoned. Twelve took 10M rows/s on 14 cores, with every probe complete and rows visible after 12.8 s at p99.
- **Merges fell behind the backfill.** First-level jobs took 4 s for 20M rows and 30 to 40 s for 110M. One merge of 944M
  rows took 168 s, so the backfill ended with 24 windows and 4 GB of models.
- **`OPTIMIZE TABLE` of 3.1B rows under load took 436 s:** about 200 s for the hosts' pieces, on 2 of 8 cores each; 130 s for
  the merger to add 80 pieces, with a peak of 12.6 GB; and 85 s to distribute the 1.07 GB file.
- **It cancelled the first-level jobs in its range,** so 500 MB of deltas stayed live for seven minutes. At 400 queries/s,
  p90 was 726 ms, 2.2% of the queries failed and a query cost 74 ms: 49% in leaves and 25% in points. Commit 6d3836c
  trains the deltas first.
- After the swap, with gateways at a5c0a8f and 13 to 19 windows, p99 was 215 ms and a query cost 31 ms.
- 87.8% of the cells with 100,000+ rows were within 2%: 75.5% by carrier and at least 97.9% in the other large classes.
  Commit 5e60b64 gives small keys a larger piece allowance.
- The history of 204,102 answers broke no promise.

#### Cluster size

Commit f7b3960, seed 7202, on the same 40 hosts, with 60 query gateways on 40 cores. Each cluster loaded and settled 200M
rows, then took 2M rows/s and 400 queries/s for 100 s. No query failed and no promise was broken. Node CPU includes one
exact query at a time.

| Nodes | Ready, s | `OPTIMIZE`, s | p50 / p99, ms | Gateway CPU, ms | Acknowledged p50 / p99, s | Visible p99, s | Node cores | Nodes send, MB/s | 100,000+ rows within 2% | Fullest node's rows |
|---|---|---|---|---|---|---|---|---|---|---|
| 40 | | 48 | 27 / 159 | 19.9 | 0.27 / 1.0 | 3.5 | 33 | 190 | 96.2% | 1.22 |
| 120 | | 41 | 23 / 138 | 21.5 | 0.20 / 0.5 | 3.1 | 57 | 196 | 95.5% | 1.26 |
| 480 | 16 | 51 | 24 / 123 | 24.1 | 0.34 / 0.7 | 3.5 | 89 | 218 | 95.2% | 1.81 |
| 1,000 | 31 | 60 | 26 / 159 | 32.4 | 0.76 / 1.6 | 4.4 | 98 | 223 | 94.5% | 1.52 |
| 480, `'arrival'` | 16 | 54 | 22 / 91 | 23.4 | 0.20 / 3.9 | 5.0 | 37 | 409 | 95.0% | 2.05 |

The last column is against the mean and excludes model files. With them it was up to 9, because three nodes hold each file
and a node had only 65 MB of rows and log.

Gateway CPU is far above what the same models cost in one process. In a profile at 480 nodes, integration was under a third of
the samples. Every process opens each delta, builds its own strata and holds its own connection to each node, so 60
processes at 7 queries/s each pay mostly fixed costs. `'arrival'` has the lowest p99 because no drill-down was refined.
Its nodes send more, probably because every shard returns every lane to the exact queries.

#### Final run

1,000 nodes at commit 37694de, seed 7203, with 48 query gateways on 48 cores.
It was run once, and met every required figure that it measures.

| | First series | Exploratory run | Final run |
|---|---|---|---|
| Query gateway cores | 64 | 40 | 48 |
| Backfill of 3.2B rows | 12.5M rows/s; 174 of 433 probes stale or refused | 8.3M rows/s, all complete | 8.9M rows/s, all complete |
| Windows and model bytes after it | | 24, 4 GB | 16, 3.5 GB |
| `OPTIMIZE TABLE` | Failed twice | 3.1B rows under load: 436 s | 3.2B idle: 170 s; 4.1B under load and a repair: 323 s |
| p99 at 400 queries/s, ms | 585 | 215, after that `OPTIMIZE` | 204 |
| ... while retraining everything | 618 | 2.2% failed | 206 |
| Gateway CPU per query, ms | 53 | 74, then 31 | 32 |
| Cells with 100,000+ rows within 2% | 82.5% | 87.8% | 96.8% |
| ... by carrier | | 75.5% | 97.4% |
| Model bytes per gateway host | 4.6% | 3.6% | 2.5% |
| Replicas of a destroyed host: first move, duration | 430 s, under 2 minutes | | 308 s, 30 s |
| Longest gap between watermarks | 17 s | | 20 s |
| Highest rate with p99 under 300 ms | 800/s on 80 cores | | 1,200/s on 48; 2,400/s on 160 |

The comparison mixes many changes, and the final run's 15 minutes began with one settled window, which neither other run had.
The worst p99 of any 10 s was about 270 ms, at the start. By class, p50 / p99 were 30 / 109 ms by carrier, 56 / 187 by lane,
33 / 169 for top lanes, 20 / 87 by hour, 19 / 86 for totals, 45 / 227 for drill-downs and 104 / 299 for incidents. So at
this load the overall p99 is mostly the refinement deadline. There were 3 to 27 windows, 14 on average.

The cut-off controller was replaced after 6 s, resigned after 11 s and logged no lost file. Fourteen gateway hosts joined
during the step at 800 queries/s, and served about 25 s after their launch. The 2,400/s run with a paused host was added after
the ramp, at the highest rate that had passed; p99 was 248 ms during the pause.

##### Fifteen minutes with faults

The load is 2M rows/s and 400 queries/s on 48 gateway cores, with one `exact` query always running beside it.

| Phase | Queries | Failed | p50 / p99, ms | Gateway CPU per query, ms | Acknowledged to visible, p99 |
|---|---|---|---|---|---|
| **All, 3.2 to 5.1 billion rows** | 360,002 | 0 | 29 / **204** | 32 | 12.4 s |
| Before any fault | 45,667 | 0 | 27 / 195 | 33 | 3.8 s |
| A host is paused for 60 s | 24,147 | 0 | 26 / 176 | 26 | 4.0 s |
| The controller's host is cut off for 60 s | 24,150 | 0 | 26 / 188 | 29 | 15.8 s |
| The 60 s after a host is destroyed | 23,875 | 0 | 27 / 185 | 29 | 4.4 s |
| `OPTIMIZE TABLE` retrains 4.1 billion rows in 323 s | 129,316 | 0 | 30 / 206 | 36 | 4.9 s |
| The last 159 s | 63,497 | 0 | 31 / 221 | 33 | 4.5 s |

The change of controller stopped the watermark for 20 s, and the slowest row was visible after 21.6 s. The destroyed
host's 75 replicas were rebuilt in 30 s, after the 300 s delay. A gateway host received model bytes worth 2.5% of the
ingested bytes. The nodes used 155 cores, the exact queries and retraining included.

Another 558 queries of the same mix were scored against `exact` at their watermarks, at confidence 0.95. No group was
missing, and the lowest coverage of a class was 99.95%.

| Matching rows | Cells | Covered | Within 2% | Median error | Median half-width |
|---|---|---|---|---|---|
| Under 100 | 101,766 | 100.00% | 18.5% | 19% | 1,223% |
| 100 to 10,000 | 1,187,639 | 100.00% | 45.5% | 2.5% | 64% |
| 10,000 to 100,000 | 519,042 | 99.99% | 79.6% | 0.48% | 14% |
| 100,000 or more | 191,061 | 99.96% | **96.8%** | 0.04% | 1.2% |

##### Higher rates

Ingest continues at 2M rows/s on the remaining 975 nodes. Each step lasts 25 s unless stated. A refusal counts as an infinite latency.

| Gateway cores | Queries/s | Failed | p50 / p99, ms | Gateway CPU per query, ms |
|---|---|---|---|---|
| 48 | 800 | 0 | 35 / 226 | 25 |
| 48 | **1,200** | 0 | 47 / 259 | 24 |
| 48 | 1,600 | 0.3% | 98 / 1,417 | 23 |
| 48 | 2,000 | 2.5% | 202 / refused | 20 |
| 48 | 2,400 | 24% | 924 / refused | 17 |
| 160 | 1,600 | 0 | 41 / 235 | 38 |
| 160 | 2,400 | 0 | 49 / 250 | 33 |
| 160 | **2,400**, for 120 s with a host paused for 60 | 0 | 43 / 241 | 27 |
| 160 | 3,200 | 3 of 66,866 | 64 / 586 | 32 |
| 160 | 4,000 | 0 | 87 / 345 | 21 |
| 160 | 4,800 | 7 of 102,183 | 76 / 721 | 22 |
| 160 | 5,600 | 0 | 80 / 378 | 20 |

Above 2,400 queries/s, p99 misses 300 ms, and varies more with the training in the background than with the rate.

No promise was broken in the 1,585,649 answers of all these runs. The final `exact` count equalled the 6,186,000,000
acknowledged rows (396 GB raw), and its counts and sums by carrier equalled the generator's. The fullest node held 1.42
times the mean in rows and log, and 4.0 times with model files, which are stored whole on a few nodes.

#### Open

- **A new controller needs 14 s for its first watermark,** after the 6 s election. It opens 1,000 TLS connections, eight at a
  time, and its first read of the manifest timed out, probably in that queue. The goal of 10 s across a failover is missed,
  and only 8 s remain before answers turn stale. Candidates could keep their connections open.
- **p99 above 2,400 queries/s does not follow the rate:** 586 ms at 3,200/s, with 18 to 21 windows and 257 MB/s of downloads;
  345 ms at 4,000/s, with 9 windows; 721 ms at 4,800/s, during another download; 378 ms at 5,600/s, with 110 of 160 cores busy.
  4,000/s at 100 ms is missed. The clients also send every gateway an equal share, whatever its speed.
- **Gateway CPU is 20 to 36 ms,** against a goal of 4. It falls as each process gets more queries, so fixed costs per process matter.
- An overloaded gateway still refuses with 503 as well as 429.
- Model files make the fullest node 4.0 times the mean. Rows and logs alone give 1.42.
- The idle goals, above. Nodes keep their heap after work: 479 MiB each at the end.
- etcd uses 1 core for 1,000 idle nodes, 2.7 at 400 queries/s and 5.7 at most.
- Not measured: `'arrival'` at billions of rows, the loss of an etcd member or a gateway at this size, and the size sweep on the final commit.

### First series

#### Setup

60 virtual machines of 8 cores and 32 GB (AMD EPYC, kernels compiled for AVX2): 40 with 25 nodes each, 3 with etcd, 4
with one ingest gateway each, 10 with query gateways and 3 with clients. Every connection used TLS. Traffic went through
tunnels with 3 ms round trips, which used the machines' own cores, and their speed varied by a factor of two. The data
was `freight`, seed 7101, with `'key'` placement and default settings. There was one cluster, and each run was made once.

A driver outside the repository sent the rows and queries of `draftmark.bench` from several hosts, and logged every
acknowledgement and answer with its watermark. The backfill ran commit 16fd2d9. Everything after it ran a0b672f plus
4410814, so it lacks the later model changes (outlier points, the 2% delta sample), whose files differ.
After the 15-minute run, the query gateways also got 95e36e0 and the threads, status and collection changes below.

#### Rehearsal on one host

1,000 nodes and three etcd members on 32 cores, at load averages of 80 to 300. They started in 217 s, for which etcd used
14 CPU-minutes: each of about 3,000 topology writes goes to 1,000 watchers. 20M rows were counted exactly, but 117 of 496
queries were refused. When etcd was slow, every node's watch probe timed out after 1 s and reconnected within 0.25 s,
which kept it slow for 13 s.

#### Failures and fixes

The fixes were deployed in groups, so most have no measurement of their own.

| Found | Cause | Change | Result |
|---|---|---|---|
| Watch reconnect storm | Above | The probe timeout and retry delay grow with the key count | Not seen again under load. A start still saturates etcd for about 20 s. |
| By reading: 4,000 messages/s from each gateway | A round every 250 ms or 16 MiB, whatever the shard count | Both limits grow, up to 4 times | A gateway takes 1 core at 500,000 rows/s and 1.3 at 1M. The old limits were not run. |
| By reading: each first-level job opens 1,000 connections | A random merger | Reuse mergers | 24 s for 11M rows on a new merger, 7 s for 20M on a reused one |
| By reading: each job waits 5 s for a dead replica | The target order ignores failovers | The primary first | First-level jobs took 9 s at the median and at most 22 s, faults included |
| Six controller changes in 17 s, and no watermark for 44 s | A TLS handshake takes 5 ms of the event loop, so each new controller missed its heartbeats | At most 8 handshakes at once; a 0.5 ms GIL switch interval; the timeout grows above 500 nodes | One change when the controller's host was cut off, with 17 s between watermarks |
| 90 to 140 s for a window of 110M to 370M rows | Consecutive shards share a host, so 128 tasks queued for the slots of 5 hosts | Shuffle the shards, also in scans | 30 to 80 s for 80M to 480M rows, under a lighter load |
| The controller spent half of its samples compressing | It was the first holder of every delta | It is listed after another holder | Not measured separately |
| A settled window of 3.2B rows failed after 2 minutes | Its merger missed a 4 s heartbeat while receiving pieces | The timeout grows with the rows | Not run on the cluster |
| Mergers kept 5 to 9 GB after their job | Free pages below the top of the heap | `malloc_trim` after a large job | 1,159 to 158 MiB in a local test; not run on the cluster |
| `cluster status` failed, and a gateway's first status showed 900 shards under-replicated | 1,000 calls timed out while their connections opened | 64 status calls at a time | It reports 975 nodes up and 75 shards under-replicated, correctly, in 10 s |
| A gateway grew to 3 GB and kept deleted models mapped | Probably reference cycles, with rare full collections | A full collection every 20 s | Host memory grew 0.3 GB in 3 minutes, against 1 to 3.5 GB before (with 4 processes against 6) |
| Query p99 of 0.5 s | A filtered `GROUP BY lane` integrates 18,000 keys in each of 19 windows on one core | Up to four threads | Below |

Wrong guesses: the controller's 2,000 calls per tick and the failover of a whole host looked like the risks, and neither
mattered. The rehearsal missed the handshakes because it had no TLS, and the shard order because it had one host.

##### Threads per query

The same 20 `lane` and 40 `top_lanes` queries, one at a time in random order, on three gateways of one host, in ms:

| Threads divide | `lane`: p50 | p90 | max | `top_lanes`: p50 | p90 | max |
|---|---|---|---|---|---|---|
| Nothing | 124 | 321 | 748 | 67 | 162 | 282 |
| The windows | 95 | 251 | 447 | 65 | 193 | 299 |
| The groups (chosen) | 96 | 171 | 331 | 69 | 195 | 290 |

Dividing the windows is uneven, because a few large ones hold most leaves. In another sample it cut the slowest query of
both classes from 1,221 ms to about 600. Threads save no CPU time, so they help only while cores are free.

##### Accuracy against the number of shards

A key's pieces may take a fixed share of its raw bytes over all shards, so keys that are on every shard (carriers and the
whole table) get coarser leaves as shards are added. One background window of 20M rows, without a cluster, 100 queries,
at commit 8262b3b. Coverage was at least 99.9% in every row.

| Shards | Shards that the allowance is divided by | Cells within 2%: 10,000+ rows | 100,000+ | Sent by shards, of raw bytes |
|---|---|---|---|---|
| 32 | All | 96.1% | 99.3% | 13% |
| 1,000 | All (kept) | 73.6% | 87.3% | 20% |
| 1,000 | At most 128 | 87.4% | 98.0% | 45% |
| 1,000 | At most 32 | 95.4% | 99.4% | 119% |

Sending more than the rows defeats the purpose. The fix is to add pieces on each host before they reach the merger, which
would also spread its memory and time. The second series has it.

#### Runs

Latencies are in ms from the scheduled send time. Gateway CPU includes loading models and audits. Ingest ran at 2.0M
rows/s, in batches of 65,536 rows through four gateways, from the first probe to the end: 30 minutes.

**Start and idle.** 1,000 shards were ready about 45 s after the launch. An idle node had a proportional set size of
23.7 MiB and used 0.70% of a core, against goals of 20 MiB and 0.5%.

**Backfill.** 3.2B rows (204.8 GB raw) took 256 s: 12.5M rows/s of 16M offered, on 17 gateway and 134 node cores. Models
did not keep up. Rows were visible after 28 s at p50 and 60 s at most, and of 433 `COUNT(*)` probes 106 were stale and 68
refused; none was wrong. `controller_timeout_s` was 10 for its last three minutes. After SIGKILL of every node and
gateway, answers were complete again in 35 s. Training the backlog took four more minutes, one failed job included.

| Run | Query gateways, cores | Queries/s | Queries | Failed | p50 | p99 | CPU ms per query |
|---|---|---|---|---|---|---|---|
| Probe, 2.1B rows still in deltas | 24, 32 | 100 | 3,000 | 13 | 100 | 7,433 | |
| Probe, 19 windows | 24, 32 | 400 | 7,998 | 0 | 36 | 810 | |
| Probe | 24, 32 | 300 | 7,473 | 0 | 32 | 574 | |
| **15 minutes, one thread per query, 3.8B to 5.6B rows** | 48, 64 | 400 | 360,000 | 0 | 29 | **585** | 53 |
| ... before any fault | | | 58,392 | 0 | 29 | 522 | 52 |
| ... a host paused for 60 s | | | 24,028 | 0 | 27 | 486 | 49 |
| ... the controller's host cut off for 60 s | | | 23,937 | 0 | 31 | 704 | 59 |
| ... the 60 s after a host was destroyed | | | 23,800 | 0 | 29 | 567 | 52 |
| ... during a merge of 3.6B rows | | | 116,630 | 0 | 30 | 618 | 54 |
| ... the last 120 s, after that merge | | | 47,788 | 0 | 27 | 450 | 46 |
| **3 minutes, four threads, restarted gateways** | 40, 80 | 400 | 72,000 | 0 | 28 | **366** | 57 |
| ... the first 60 s | | | 23,992 | 0 | 33 | 527 | 74 |
| ... the other 120 s | | | 48,008 | 0 | 27 | **236** | 49 |
| ... 45 s of those with a host paused | | | 17,839 | 0 | 26 | 204 | 44 |
| 40 s | 40, 80 | 800 | 31,995 | 0 | 31 | **286** | 39 |
| 40 s | 40, 80 | 1,200 | 47,997 | 309 | 56 | 1,434 | 43 |
| 40 s | 40, 80 | 1,600 | 63,999 | 3,211 | 323 | refused | 37 |
| 40 s | 40, 80 | 2,000 | 79,992 | 13,602 | 900 | refused | 32 |
| 40 s, half of the gateways | 20, 40 | 400 | 15,993 | 0 | 34 | 431 | 46 |
| 30 s before `OPTIMIZE TABLE` | 40, 80 | 400 | 12,131 | 0 | 32 | 285 | 55 |
| The first 120 s of `OPTIMIZE TABLE`, to 6.8B rows | 40, 80 | 400 | 47,869 | 0 | 36 | 317 | 62 |

The change from 585 to 236 ms is not the threads' alone: that run also had a quarter more cores, other windows and no
exact queries beside it. 4,000 queries/s was not tried; it would take about 400 gateway cores. Overloaded gateways
refused with 503 as well as 429, because they missed their catalog lease or the newest view.

| Check | Result |
|---|---|
| Final `exact` count against acknowledged rows | Both 6,840,524,800 (438 GB raw) |
| Answers with an older watermark than an earlier answer on the same client host | 0 from the 15-minute run on |
| Complete answers without a row acknowledged 30 s earlier | 0 in the same runs |
| `COUNT(*)` probes outside the bounds that the acknowledgements give for their watermark | 0 of 7,264. Another 226 were refused, in the backfill, the restarts and the overload. |
| Acknowledgement, 15-minute run | 0.9 s at p50, 1.8 s at p99 |
| Acknowledged to visible, 15-minute run | 2.8 s at p50, 10.0 s at p99, and 18.7 s at most, when the controller was cut off |
| Compressed model bytes per gateway host, of raw bytes ingested | 4.6%, merges included |
| Model bytes of raw bytes, under ingest | 0.9 to 1.4% |
| Fullest node against the mean, in bytes | 1.21 |
| The destroyed host's 75 replicas | Rebuilt within 2 minutes, starting after 430 s |
| Node CPU at 2M rows/s | About 60 cores, and 120 with an exact query always running |

Accuracy in the 15-minute run: 359 further queries of the same mix in `auto` mode, at confidence 0.95, against `exact` at
their watermarks. `exact` itself was checked only by its row count.

| Cells | Count | Covered | Within 2% | Median error | Median half-width |
|---|---|---|---|---|---|
| Under 100 rows | 34,168 | 99.99% | 6.5% | 30% | 6,660% |
| 100 to 10,000 | 616,091 | 99.99% | 53.1% | 1.7% | 53% |
| 10,000 to 100,000 | 410,433 | 99.99% | 73.0% | 0.42% | 10% |
| 100,000 or more | 181,180 | 99.98% | **82.5%** (90% required) | 0.08% | 3.4% |

Over all sizes, 93% of the cells by hour, of top lanes and of totals were within 2%, but 68% by lane and 48% by carrier.
The lowest coverage of a class was 99.88%.

#### Left open by the first series

Both settled windows of over 3B rows failed on a 4 s heartbeat. Query CPU was above the required 40 ms and followed the
number of windows: 14 to 29 were live. A restarted gateway had twice the p99 for a minute.

## Details of version 0.5.0

These supplement [the manual](../docs/capacity.md).

This page sizes a cluster for 500 servers, 60 TB of raw rows (940 billion freight rows of 64 bytes), 2M new rows/s and
400 queries/s. No cluster has stored that much. Each figure has one of three sources:

| Source | Meaning |
|---|---|
| Measured | With the models of version 0.3.0, on 470 servers of one core and 4 GB, with TLS, `'arrival'` placement and up to 4.4 billion rows ([benchmarks](benchmarks-of-the-mixtures.md#470-separate-servers)) |
| Simulated | The product's code on one host, with generated rows or a simulated clock |
| Computed | Arithmetic on the other two |

### Summary

| Role | For 60 TB (computed) |
|---|---|
| 500 servers, one node each | 1 free core, 4 GB of free memory and 150 GB of disk each |
| Query gateways | 96 cores were measured, of which 26 were busy. Per host, 24 GB of memory and of disk for models, and 1 GB per process. |
| Ingest gateways | 6 processes. On hosts of their own, use `--lazy-models`. |
| etcd | Three members of 8 cores |
| Backfill | 19 hours at the measured 13.5M rows/s. Training has not been shown to keep up with that rate. |

The measured cluster kept p99 at 225 ms for ten minutes, through four faults and a retraining of every shard. It held 0.5% of
60 TB, so test yours before relying on these sizes.

[Status and metrics](../docs/monitoring.md) show the size of the files as `model_bytes`.

### Windows and training

Each row is [binned once](../docs/training.md). At 2M rows/s, a [simulation](synopsis-schedule.md#adding-files) of the schedule has at
most 63 windows in the first hour, and under 200 up to 940 billion rows. Deltas add up to 140 files. From a few billion rows, the budget
limits the sample, so narrow queries get wider intervals and rely more on [refinement](../docs/refinement.md).

### Servers

Run one node per server.

| Resource | Measured | Per server at 60 TB, computed |
|---|---|---|
| Disk | 16 bytes a row on each of three replicas, with logs and models. The fullest node held 1.44 times the mean. | 90 GB, and 130 GB on the fullest; 17 GB more a day |
| CPU | 73 cores in all at 2M rows/s, with two `exact` queries always running and `OPTIMIZE TABLE` | One core. Each job waits for its slowest server. |
| Memory | A node process peaked at 2.0 GB at the median, and at 2.7 GB at most. | 4 GB |
| Network | 198 MB/s from all servers, of which 88 for scans | Under 1 MB/s on average. [Training](../docs/training.md#many-hosts) has its share. |

The disk figures are from 50 servers. All predate the current models.

### Gateways and etcd

| Role | Measured at 2M rows/s and 400 queries/s |
|---|---|
| Query gateways | 22 cores in 96 processes, or 55 ms per query, with up to 3 windows and 27 deltas. Model loading and audits are included. A host with 8 processes used up to 7 GB. |
| Ingest gateways | 5.7 cores in 24 processes, in batches of 4,000 rows |
| etcd | 3.8 cores in all |
| Controller | Its loss stopped the watermark for 11 s. |

These figures predate 0.4.0, whose queries take [2.3 times the gateway CPU](benchmarks-of-the-mixtures.md#against-030).

With 1,000 simulated hosts and no rows, the controller takes about 0.1 cores, and its loss stops the watermark for 7 s
(`python -m benchmarks.takeover`).
