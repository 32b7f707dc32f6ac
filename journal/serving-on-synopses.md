# Serving 2,000 queries/s from synopses on one host

**The target is missed.** 1,500 queries/s had a p99 of 122 and 140 ms. At 2,000/s the host is saturated: one of the last
three runs met the p99, and training falls behind. The path outside estimation takes 3.6 to 4.9 ms on a loaded host, against a target of 1.

Full-size figures are from `benchmarks.sustained` on an otherwise idle host of 32 vCPUs: 32 nodes, 3 ingest gateways, 20M to
40M settled `freight` rows, 2M rows/s and a paused node. **The runs lasted 35 to 50 s, not five minutes,** and scored 24 or 40
ad hoc queries, too few for a share.

## Roofline

At 2,000/s, nodes take 7 to 9 cores, ingest gateways 2, clients 2.4 and the coordinator 0.1. That leaves about 18 cores, or
9 ms a query with no idle time. A query takes 8.5 to 9.1 ms at the minimum effort. 16 gateways have only 8 ms for each query, so
they refuse queries while cores are idle. The clients' p99 send delay was 41 to 165 ms at 2,000/s, and 24 to 32 at 1,500/s.
It is part of the latency. With a session for each client process (see below), it is 10 to 13 ms at 2,000/s.

| Estimation | Queries/s | Query gateways | Failed | p99, ms | CPU a query, ms | Visible after, s |
|---|---|---|---|---|---|---|
| A kernel call per synopsis; with, without offloading | 500 | 16 | 0, 1 | 180, 193 | 21, 21 | 13, 7 |
| | 1,000 | 16 | 0, 0 | 197, 287 | 13.6, 14.0 | 15, 15 |
| | 2,000 | 16 | 34%, 39% | | | 8, 14 |
| One call for all; without, with changes 1 and 2 | 2,000 | 16 | 24%, 28% | | | 15, 12 |
| | 2,000 | 22 | 0, 0 | 349, 447 | 9.1, 8.9 | 28, 25 |
| | 1,500 | 22 | 0, 0 | 122, 140 | 10.7, 10.9 | 15, 16 |

In the first three rows, sampling lagged into the idle end of a run, so their CPU times are too low.

## The profile

One gateway, three closed-loop clients, the standard mix in `auto` mode at the minimum effort, on a host at a load of 50.
Estimation took 3.4 ms, and everything else 4.6. No function has over 4% of that.

| Planning | Projection and errors | Encoding | Writing | Reading the request | Watermark | Parsing | Authentication | Collection of garbage |
|---|---|---|---|---|---|---|---|---|
| 0.74 | 0.87 | 0.25 | 0.30 | 0.30 | 0.31 | 0.11 | 0.08 | 0.02 |

The rest is dispatch, admission, budgets and the event loop. Reaching 1 ms needs a path with far fewer Python calls, from
the request's bytes to the response's. That was not built.

## Options

| Option | Its own effect | Verdict |
|---|---|---|
| 1. At the minimum effort, no refinement and no threads | Refinement attempts at 2,000/s: 7,866 to 488. CPU and p99: none beyond the noise, timed with 2 | Kept: most attempts were too costly or late |
| 2. One write for a body up to 2 MiB; one measurement of a result; a cached result schema | About 0.3 ms in the profile. None beyond the noise end to end | Kept |
| 3. A busy event loop counts toward the load that siblings see | See below | Kept |
| No offloading | The first three rows above: a higher p99, and no less CPU | Rejected |
| Running the stages of 12 queries in cohorts, for warm caches | Outside estimation: 3.6, 3.7, 3.7 ms to 3.3, 3.2, 3.5 | Rejected: it needs a backlog of 12 |
| 21 or 22 query gateways instead of 16 | From 1,500 answers/s to 2,000 | Kept: the default is 24, with those for ingest |

Option 3, three alternating runs at 2,000/s on 21 query gateways:

| | Forwarded, of 80,000 | Failed, of 70,000 | p99, ms | CPU a query, ms | Visible after, s |
|---|---|---|---|---|---|
| Without | 22,993, 30,545, 30,284 | 7,956, 536, 236 | Failed, 892, 785 | 7.4, 8.5, 8.5 | 33, 29, 29 |
| With | 5,948, 6,146, 7,332 | 0, 1,786, 20 | 395, failed, 359 | 8.5, 8.5, 8.9 | 25, 30, 18 |

## Sessions

[A later decision](steady-state.md#a-session-for-each-node) replaced this one.

Linux's autogroup gives each session an equal share of a saturated host. Each gateway has one, and all 32 nodes share one, as
the clients did. The commit "Give each local node its own session" tried the alternative, and the next reverted it. Three
alternating runs of 50 s at 2,000/s, on the default 24 gateways:

| Sessions of the nodes | Failed, of 100,000 | p99, ms | CPU a query, ms | Node cores | Visible after, s | Certified |
|---|---|---|---|---|---|---|
| One (kept) | 2,748, 0, 0 | Failed, 355, 215 | 8.0, 8.9, 8.8 | 7.6, 6.8, 6.8 | 29, 20, 24 | 38/55, 32/52, 42/57 |
| One each | 18,043, 14,007, 12,820 | Failed | 8.9, 8.9, 9.1 | 8.2, 8.4, 8.2 | 14, 14, 11 | Not comparable |

The hypervisor took 1.3 cores in the first run. **The kept option meets the rate only because training gets about 1.4 cores
less than it would take,** so a run of five minutes may well fail. A weight between the two was not tried.

## Wrong guesses, and what is left

- Reading fewer sampled rows was to absorb the load. It takes a query from 21 ms to 9 or 14, and the rest is fixed.
- Forwarding a fifth as many queries was to save 0.6 ms a query. No saving shows.
- Repeating a top-N estimate with wider intervals looked costly. It occurred in under 1% of the queries.
- **A saturated host starves the deltas.** They then arrive every 10 s or more, and in four of nine runs on 21 query gateways some answers
  were stale. In one, 2,185 queries were also refused as unavailable. The cause is the nodes' shared session.
- At 1,500/s, the interval with the paused node had a p99 of 117 and 134 ms, like the others. One user's `exact` queries, and
  the PostgreSQL protocol, were not measured under this load.
