# 1,000 hosts with the synopses of 0.5.0

**Question.** Do 1,000 nodes with their own host ids keep the four promises and a p99 under 300 ms at 2M rows/s and 4,000 queries/s, on at
most 64 gateway cores and 200 GB of `freight`, through a paused server, a lost controller, a lost zone and a retraining?

One machine cannot answer it. 1,200 queries/s beside that ingest already fill 32 cores, the nodes need over 100 GB of memory, and the
synopses have run on at most 64 hosts, all over loopback.

**Smallest cluster.** The product treats a host id as a server, so several nodes share each machine (`benchmarks.scale.hosts`). A few
machines first give the CPU time and memory of a node, and those give the number of machines.

**Answer.** They keep the promises, but not the rate. p99 held at 1,400 queries/s, and a zone's loss or a retraining made answers stale or refused.

## Setup

33 virtual machines of 8 cores and 32 GB ran the 1,000 nodes, in three zones. Three of 4 cores ran etcd 3.4.23, eight of 8 cores the 64 query
gateways, two the ingest gateways and four the clients. Every connection had TLS, through tunnels with round trips of 2 ms that use the machines'
own cores. The machines differed in speed by a factor of two, and some lost up to half of their time to the hypervisor. The table was `freight`,
seed 9101, under `'arrival'`. Each run was made once. Those with faults had three or four `exact` queries always running, to score answers.

## Faults and fixes

| Symptom | Cause | Change | Result |
|---|---|---|---|
| On 90 nodes, most kept 500 to 800 MB after their first window | A report's grids follow its plan, not its rows, so the estimate never reached the threshold for `malloc_trim` | Nodes trim every 15 s, like gateways | The median node kept about 350 MB, on 1,000 |
| A merger was unreachable for three minutes, until it was killed. One insert took 63 s. | After a stall, its listen queue had 4,097 connections, 3,683 of them closed by their clients. It made a TLS handshake with each, one per loop iteration, while 523 peers timed out, looked for detours and connected again. | RPC uses the HTTP server's batching listener, which skips closed TLS connections | Not seen again |
| `OPTIMIZE TABLE` made answers stale, with rows visible after 32 s | It learned controls, so each tick had two deltas. Both had the same merger, and took 4.5 to 6 s on its GIL instead of 1.2. | The successor has the next merger | Mostly 1 to 3 s each. Rows still became visible late; see below. |
| Retraining 4 billion rows would have taken over 20 minutes | Each job's merger decodes 330 reports, for 70 to 120 s, and 2 or 4 jobs ran at once | One job per 128 hosts | With one per 64, deltas took up to 10 s and two nodes were killed for lack of memory, at 30 nodes a machine |
| After a zone's loss, the last 40 of 667 elections took 6 to 11 s | A root host probed its etcd member every 6 to 12 s, a rule from when every host watched | Every 1 to 2 s, and a quick first retry | In the last run, all 668 took under 6 s |
| After a restart of all processes, 452 nodes served after 4 minutes, and etcd stayed saturated | See below | | All served after 100 s |
| With a lagging shard, no watermark for 85 s | The delta then had 3 s, and started again whenever one of 2,000 shards missed a probe of 3 s | The timeouts grow with the shards, and a finished delta is kept | Only a unit test has a lagging shard since |
| A gateway's runs filled 24 GB of disk in the backfill, and each process then kept a copy | All due merges started at once | [A limit on their outputs](synopsis-store.md) | 9 GB stayed free, but queries then read more runs |

### The restart

With 5,004 keys, a full read of the topology costs etcd 126 ms of CPU, an incremental one 21 ms and one of 100 keys 10 ms. So 1,000 starts need
about 11 s of its 12 cores. But every slow read was hedged to all three members, timed out, and was retried within 5 s on new TLS connections.

| Option | Nodes that served after 60 s |
|---|---|
| As before | Under 452 |
| The full read is not hedged, and follows a random delay if a small read was slow | 397, and no progress: registrations and elections then saturated etcd, with 256 hosts watching it directly |
| And all reads back off exponentially, up to 1 s per 150 keys, and hosts try the roots for longer | 863; all after 100 s |
| Pages | Not built: 13 pages cost 220 ms |
| Reading the topology from a root host | Not built. It would remove the full reads, but a node needs the list of nodes to find a root. |

The wrong guess was that the full reads were the only load. The backoff at first applied to every process at any time. A busy controller then
took its own slow event loop for congestion and missed its heartbeats, and a zone that returned waited for 30 s. So it ends after a calm minute.

### An error in the procedure

The checker reported 49 violations of promise 4 in the second run. All were between the same two client machines, by at most 0.123 s, and their
clocks then differed by 0.165 s, where the checker allows 0.1. The clocks were set before the last run.

## Runs

| Run | Code | Load | Result |
|---|---|---|---|
| 1 | Before these fixes | 2,000 queries/s; a lost zone; `OPTIMIZE TABLE` | 6.5% refused and 1% stale. Inserts took up to 8.6 s at the zone's loss. A script error omitted the other faults. |
| 2 | With the first fixes, 15 rebuilds at once | 1,600 queries/s during a retraining; both mergers paused; the controller killed; a lost zone | 29% stale. Three dead nodes and the zone left shards without a quorum. |
| 3 | 49292db9 | Below | |

**`'key'`,** 160M rows offered at 2M rows/s in batches of 65,536: 1.8M rows/s with the start, on 76 node cores, against 27 under `'arrival'` in
run 1. Acknowledgements took 0.25 s at p50 and 7.5 s at most, and rows were visible after at most 13 s. No election followed the start.

**Backfill,** 3.2 billion rows (205 GB): 8.7M rows/s on 56 node cores and 5.7 of ingest gateways, or 142,000 rows/s per core. There were at most 15
deltas, and training traffic was 5.6% of the raw bytes. Rows were visible after 21 s at p50 and 43 s at most, and 12% of the probes were stale or refused.
One insert took 50 s. The nodes stored 145 GB. The three that hold all deltas and windows had up to 9.9 times the mean, and peaked at 2.4 GB of memory.

**Rates,** for 28 s each on 56 gateway cores, directly after the backfill. The gateways had 18 runs at the median, and were still merging.

| Queries/s | 700 | 1,400 | 2,100 | 2,800 |
|---|---|---|---|---|
| p99, ms | 217 | 353 | 1.6% refused | 10% refused |

**Faults,** at 1,400 queries/s on 64 cores and 2M rows/s, from 3.5 to 4.5 billion rows. A query took 30 ms of gateway CPU, merges and one more host for `exact` included.

| Phase | Queries | Refused; stale | p50 / p99, ms | Visible after at most, s |
|---|---|---|---|---|
| Before the faults, 71 s | 99,131 | 19; 0 | 46 / 238 | 8 in the runs above |
| The merger of deltas paused for 30 s, of 60 | 83,906 | 0; 0 | 43 / 204 | 21 |
| 60 s after the controller was killed | 84,150 | 59; 0 | 46 / 404 | 17 |
| All 215 s up to the zone's loss | 300,702 | 78; 0 | 45 / 274 | |
| A zone with the controller and an etcd member cut off for 45 s | 63,367 | 22,608; 15,746 | | 75 |
| The next 45 s | 62,602 | 30,150; 0 | | 11 |
| The first 158 s of `OPTIMIZE TABLE`, which did not finish | 221,404 | 127; 62,654 | 59 / stale | 45 |

Inserts were acknowledged again 6.6 s after the zone's loss. From 17 s on, the table was `behind` and throttled them, one for 56 s.

No promise was broken in 842,152 answers. `exact` counted the 4,480,000,000 acknowledged rows, and its totals by carrier equalled the generator's.
300 ad hoc queries were scored against `exact`. By query, for cells with 10,000+ and 100,000+ rows, coverage was 98.6 and 98.4%, 50 and 66% were
certified, and 79 and 93% were within 2%.

A gateway host with an empty cache answered after 62 to 97 s (seven starts, 1.3 GB of files, 8 cores). The 30 nodes of a machine whose disk was
erased caught up on 5.7 GB in 38 s, their start included.

## Open

- **One node adds each delta's reports, and nothing replaces it for being slow.** After the zone's loss, and again for the successor's deltas, that
  node was on a machine that lost 55% of its time to the hypervisor. The groups also ignore failures, so by reading, a lost zone turns 330 reports into about
  900. One delta took 41 s. Candidates are regrouping the surviving replicas, a hedge for large deltas, and a second level of mergers.
- The controller changed once during `OPTIMIZE TABLE` without an injected fault. Its machine lost 24% of its time; the cause was not confirmed.
- Every gateway host repeats every merge of runs, which kept 1 to 2 of its 8 cores busy. Larger hosts would share that cost.
- In run 2, 812 queries timed out after 10 s. One gateway took 17 s to write a run at that time; the cause was not confirmed.
- Not measured: 4,000 queries/s, since 2,100 were already too many; a whole `OPTIMIZE TABLE`; a restart with the backoff's last change; `'key'` with queries or faults.
