# 1,000 nodes

## Setup

60 virtual machines of 8 cores and 32 GB (AMD EPYC, kernels compiled for AVX2): 40 with 25 nodes each, 3 with etcd, 4
with one ingest gateway each, 10 with query gateways and 3 with clients. Every connection used TLS. Traffic went through
tunnels with 3 ms round trips, which used the machines' own cores, and their speed varied by a factor of two. The data
was `freight`, seed 7101, with `'key'` placement and default settings. There was one cluster, and each run was made once.

A driver outside the repository sent the rows and queries of `draftmark.bench` from several hosts, and logged every
acknowledgement and answer with its watermark. The backfill ran commit 16fd2d9. Everything after it ran a0b672f plus
4410814, so it lacks the later model changes (outlier points, the 2% delta sample), whose files differ.
After the 15-minute run, the query gateways also got 95e36e0 and the threads, status and collection changes below.

## Rehearsal on one host

1,000 nodes and three etcd members on 32 cores, at load averages of 80 to 300. They started in 217 s, for which etcd used
14 CPU-minutes: each of about 3,000 topology writes goes to 1,000 watchers. 20M rows were counted exactly, but 117 of 496
queries were refused. When etcd was slow, every node's watch probe timed out after 1 s and reconnected within 0.25 s,
which kept it slow for 13 s.

## Failures and fixes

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

### Threads per query

The same 20 `lane` and 40 `top_lanes` queries, one at a time in random order, on three gateways of one host, in ms:

| Threads divide | `lane`: p50 | p90 | max | `top_lanes`: p50 | p90 | max |
|---|---|---|---|---|---|---|
| Nothing | 124 | 321 | 748 | 67 | 162 | 282 |
| The windows | 95 | 251 | 447 | 65 | 193 | 299 |
| The groups (chosen) | 96 | 171 | 331 | 69 | 195 | 290 |

Dividing the windows is uneven, because a few large ones hold most leaves. In another sample it cut the slowest query of
both classes from 1,221 ms to about 600. Threads save no CPU time, so they help only while cores are free.

### Accuracy against the number of shards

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
would also spread its memory and time. It is not built.

## Runs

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

## Open

- **A settled window of billions of rows.** Both attempts (3.2B and 3.6B rows) failed after about 2 minutes on a 4 s
  heartbeat. The longer timeout is untested, and the RPC layer still closes a connection that is silent for 13 s.
- **Query CPU** is above the required 40 ms and follows the number of windows. Only two merges run at once, at 30 to 80 s
  each, so 14 to 29 windows were live where the policy aims at 12.
- **A restarted gateway** has twice the p99 for a minute. Its auditor's handshakes and its first use of each model page
  are the likely causes.
- A topology write costs one event per node, so a full start costs their square.
- The replacement delay counts the sleeps between ping rounds, not their timeouts, so 300 s took 430 s.
- A controller that is cut off with its host keeps running, fenced, and logs every model file as lost.
- Not measured: other cluster sizes on these hosts, `'arrival'` placement, and a gateway with 60 TB of models.
