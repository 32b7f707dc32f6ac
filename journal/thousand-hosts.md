# 1,000 hosts with the synopses of 0.5.0

**Question.** Do 1,000 nodes with their own host ids keep the four promises and a p99 under 300 ms at 2M rows/s and 4,000 queries/s, on at
most 64 gateway cores and 200 GB of `freight`, through a paused server, a lost controller, a lost zone and a retraining?

One machine cannot answer it. 1,200 queries/s beside that ingest already fill 32 cores, the nodes need over 100 GB of memory, and the
synopses have run on at most 64 hosts, all over loopback.

**Smallest cluster.** The product treats a host id as a server, so several nodes share each machine (`benchmarks.scale.hosts`). A few
machines first give the CPU time and memory of a node, and those give the number of machines.

## Setup

33 virtual machines of 8 cores and 32 GB ran the 1,000 nodes, in three zones. Three of 4 cores ran etcd 3.4.23, eight of 8 cores the 64 query
gateways, two the ingest gateways and four the clients. Every connection had TLS, through tunnels with round trips of 2 ms that use the machines'
own cores. The machines differed in speed by a factor of two, and some lost up to half of their time to the hypervisor. The table was `freight`,
seed 9101, under `'arrival'`. Each run was made once, with three or four `exact` queries always running beside the load.

## Faults and fixes

| Symptom | Cause | Change | Result |
|---|---|---|---|
| On 90 nodes, most kept 500 to 800 MB after their first window | A report's grids follow its plan, not its rows, so the estimate never reached the threshold for `malloc_trim` | Nodes trim every 15 s, like gateways | The median node kept about 350 MB, on 1,000 |
| A merger was unreachable for three minutes, until it was killed. One insert took 63 s. | After a stall, its listen queue had 4,097 connections, 3,683 of them closed by their clients. It made a TLS handshake with each, one per loop iteration, while 523 peers timed out, looked for detours and connected again. | RPC uses the HTTP server's batching listener, which skips closed TLS connections | Not seen again |
| `OPTIMIZE TABLE` made answers stale, with rows visible after 32 s | It learned controls, so each tick had two deltas. Both had the same merger, and took 4.5 to 6 s on its GIL instead of 1.2. | The successor has the next merger | 1.0 to 2.4 s each |
| Retraining 4 billion rows would have taken over 20 minutes | Each job's merger decodes 330 reports, for 70 to 120 s, and 2 or 4 jobs ran at once | One job per 128 hosts | With one per 64, deltas took up to 10 s and two nodes were killed for lack of memory, at 30 nodes a machine |
| After a zone's loss, the last 40 of 667 elections took 6 to 11 s | A root host probed its etcd member every 6 to 12 s, a rule from when every host watched | Every 1 to 2 s, and a quick first retry | 6 of 660 took over 6 s |
| After a restart of all processes, 452 nodes served after 4 minutes, and etcd stayed saturated | See below | | All served after 100 s |
| With a lagging shard, no watermark for 85 s | The delta then had 3 s, and started again whenever one of 2,000 shards missed a probe of 3 s | The timeouts grow with the shards, and a finished delta is kept | Only a unit test has a lagging shard since |
| A gateway's runs filled 24 GB of disk in the backfill, and each process then kept a copy | All due merges started at once | [A limit on their outputs](synopsis-store.md) | |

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
