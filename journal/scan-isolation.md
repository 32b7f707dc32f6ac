# One user's exact queries beside the estimates of others

## Problem

An adoption review found that four exact queries of one reader took another user's answers from 8 of 8 within 2% to none. The p99 of
estimates may also rise by at most 1.3 times while exact queries saturate the hosts.

All runs have three nodes, one gateway and the clients on three cores of a loaded Sapphire Rapids host, and 20M `freight` rows. Unless noted,
each is one run. The quiet p99 alone varied between 137 and 523 ms, so the p50 and p90 are the better guides.

## Wider answers

One analyst sent 50 `auto` queries, 60 ms apart, beside four loops of another user's exact queries.

| Change | Answers that met `max_error`: quiet | Beside scans |
|---|---|---|
| None | 41 | 18 |
| Only estimates count as contention | 44 | 38 |
| Exact queries are also paced for a lone analyst | 43 | 42 |

Exact queries overlapped in the backlog and shared watermark reads, so the gateway took itself for contended and stopped broad refinements.
The last four answers were presumably lost to scans that took longer on saturated cores, which raises the predicted cost of the next ones.

## Slower answers

`benchmarks.scan_isolation` sends 30 or 40 estimates a second, with and without 16 loops of exact queries. Times are in ms.

| Option | Mode | p50, quiet; beside scans | p90 | p99 | Scans/s |
|---|---|---|---|---|---|
| Niceness 5, as before | `model` | 15; 24 | 64; 107 | 184; 274 | 17 |
| The same | `auto` | 16; 29 | 54; 116 | 155; 301 | 19 |
| The same, with one loop | `model` | 17; 21 | 67; 160 | 153; 417 | 9 |
| `SCHED_IDLE` for the scan threads | `model` | 12; 19 | 45; 66 | 137; 122 | 19 |
| **Half of the scan threads** | `auto` | 15; 18 | 60; 63 | 299; 164 | 10 |
| The same, also for a lone analyst; the quiet phase had a stall | `auto` | 24; 16 | 1,299; 58 | 2,048; 211 | 11 |

- **Niceness is not enough.** Linux's autogroup compares it only within a session, and a gateway that wakes finds no idle core. Its event loop
  waited 480 ms in 2 s for a core, against 110 ms when quiet.
- **Fewer concurrent queries would not help:** one query's six shards already take every core.
- **`SCHED_IDLE`** keeps the throughput, but was rejected unmeasured under ingest. A thread of weight 3 that holds the GIL would stall its node's
  event loop whenever training takes its core.
- **Chosen:** for 3 s after another user's estimate, or while estimates overlap, a gateway's exact queries have at most half as many pieces in
  flight as the cluster has scan threads. Users share those slots fairly. It halves the throughput of saturating scans on three cores.
  The limit is per gateway, so many gateways can still fill the nodes. That case was not measured.

Two of about 20 phases had a stall of about 2 s, without a refusal: one beside scans before the change, and one quiet. No process logged
anything, and other work shared the host's disk. The cause is unknown.

## `auto` against `exact`

On the idle cluster, 200 queries of `payments`, `freight` and `shipments_2` ran in both modes. 67 answers were wide, and one of those was also
later than `exact`: its scan, which usually takes about 45 ms, was abandoned after 267 ms while `exact` took 213.

## Audits

Each gateway had its own budget of up to 0.08 cores. The 24 gateways of a large host could so take 1.9 cores of the nodes, which is 1 µs a row at
2M rows/s (computed). Dividing the budget would also divide the evidence against a class among 24 processes. One gateway of a host now holds a lease
in shared memory, and keeps it while it has answers to audit.

Refinement still has a budget per process, of 0.4 to 1 core under contention. Only drill-downs use it on a large table, and none at the minimum effort.

## Details of version 0.5.0

### Exact scans

Beside 16 loops of another user's exact queries on those cores, 40 estimates a second had a p50 of 18 ms instead of 15, and a p90 of 63 instead
of 60. None was refused ([`benchmarks.scan_isolation`](scan-isolation.md)).
