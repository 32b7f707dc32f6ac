# The baseline

Commit **a430663** is the first that answers the core SQL from models on a running, replicated cluster, with the checks
below. Later gains are measured against it.

## Checks

32 nodes and 4 gateways on one busy 32-core host, with the embedded coordinator and 200M freight rows (12.8 GB raw).

| Check | Result |
|---|---|
| `bench verify`, 60 queries, right after the load and while windows were still being trained | `exact` equalled DuckDB. `model` read no rows, missed no group and covered 100.0% of 192,327 cells (99.9% of those with 100,000+ rows). |
| Accuracy in that state, within 2% | 86.2% of the cells with 10,000 to 100,000 rows, and 96.4% of larger ones |
| Model size | 2.1% of raw, with no points once the deltas were trained; a third points just after the load |
| 200 queries/s while 500,000 rows/s arrive, 30 s | 6,000 of 6,000 complete; p50 21 ms, p99 244 ms; coverage 97.6 to 100% by class, against `exact` at each watermark |
| SIGKILL of every process, then `cluster up` | Ready in 10 s, with the same count (217,500,000) and sum |

`bench verify` needs an idle table, so the comparison with DuckDB under ingest was made later, at b8606e1. With 300,000
rows/s arriving, 30 `exact` queries `as_of` the 200M-row watermark equalled DuckDB, and `model` covered 100.0% of the 93,050 cells of
15 queries. Models were 2.2% of raw, 3% of that points.

Settled, at 100M rows and without a cluster, it had 97.2% and 99.5% of the 10,000+ and 100,000+ cells within 2%, from
3.0% of the raw bytes (seed 1, which was tuned on).

## Speed

One otherwise idle 32-core AMD EPYC VM runs 32 nodes, the gateways and the clients. Each run loads 150M rows, then sends
400 queries/s for 36 s under 2M rows/s, with one node paused for 12 s. Three runs each.

| Gateways | Load, M rows/s | Gateway CPU per query, ms | Complete answers/s | p50, ms | 100,000+ cells within 2% |
|---|---|---|---|---|---|
| 10 for both queries and ingest | 5.1, 6.3, 6.9 | 30.4, 29.3, 29.9 | 320, 338, 383 | 2,081, 1,796, 1,025 | 75, 56, 91 |
| 11 for queries, 3 for ingest | 5.3, 5.8, 6.4 | 29.8, 30.5, 27.7 | 331, 387, 393 | 2,143, 1,258, 411 | 68, 67, 78 |

The gateways were saturated, and refused 2 to 20% of the queries, so p99 is infinite.

## What the accuracy under load showed

With 150M rows for 84 hours, 2M rows/s is more than an hour of event time a second. The deltas then hold the last day,
which is what most queries ask about. Without a cluster, on 100M rows of which the last 24M are deltas:

| Change | 10,000+ within 2% | 100,000+ | Compressed bytes, % of raw |
|---|---|---|---|
| None: 0.6% sample, background windows at 2% | 72.8 | 89.2 | Deltas 0.85, windows 1.27 |
| 1.5% sample | 78.0 | 93.7 | Deltas 1.25 |
| Background windows at 4% | 75.2 | 89.5 | Windows 2.76 |
| Both | 81.2 | 94.3 | |
| Both, and only 16M rows in deltas | 83.1 | 95.5 | |

The guess was that coarse young windows were to blame. The sample was, and it is the cheaper one to raise, so it became
2%.

## Version 0.2.0

`benchmarks/throughput.py` on an idle 32-core machine, old and new alternately, three runs each. Unlike the earlier
comparison, it settles the loaded rows before the queries start, which removed the tail of the first 12 s for every commit.
So the earlier p99 of 700 ms was the backlog's, and 0.1.0 already met 300 ms without it.

| Queries/s | Commit | Gateway CPU, ms | p99, ms | Failed | Node cores |
|---|---|---|---|---|---|
| 400 | a430663 | 30.3, 24.3, 27.3 | 1,122, 228, 326 | 0 | 12.2, 11.9, 12.2 |
| 400 | 44b6425 | 11.9, 10.8, 14.7 | 181, 141, 234 | 0 | 13.0, 12.0, 15.5 |
| 400 | 0.1.0 | 17.7, 16.0, 16.0 | 183, 138, 137 | 0 | 10.8, 9.9, 9.5 |
| 400 | 89d0172 | 11.4, 10.1, 10.4 | 162, 114, 137 | 0 | 11.6, 10.4, 11.2 |
| 1,000 | 0.1.0 | 17.8, 17.5, 17.5 | Over 1% failed twice; 1,049 | 2,880, 3,072, 0 | 10.3, 10.5, 9.6 |
| 1,000 | 269e07a | 12.5, 11.4, 11.1 | 627, 302, 363 | 0 | 12.4, 12.2, 12.7 |

Against 0.1.0, gateway CPU is 0.65x, and p99 at 400 queries/s is unchanged. Nodes take 1 to 2 more cores; the likely causes,
not separated, are the copies between nodes, the wire encoding, more merges and more refinement.

The goal of 4,000 queries/s at 11 ms needs 44 gateway cores at full utilization, beside 12 for the nodes and about 6 for
ingest gateways and clients. On 32 cores the roofline is therefore about 1,200 queries/s, and it would take the 4 ms goal to
reach 4,000. About 4 ms of the 11 are interpreted code outside the models, with no hot spot; half of the rest is leaf
integration, which waits for gathers (`leaf-vectors.md`).

The same floor decides the goals against the peers. Draftmark takes 7.9 ms a query at 1B rows in their process: 611x and
663x less than exact DuckDB and ClickHouse, and 28x less than `SAMPLE 0.01`. The goals of 1,000x and 50x need 4.8 and
4.4 ms. Alone in a process, the same queries take 4.6 to 5.5 ms; the cause of the difference was not isolated. Queries
over all lanes are a tenth of the mix and about 40% of its time.

## Mixture models

a430663 and 236fb6b ran alternately; [docs/benchmarks.md](benchmarks-of-the-mixtures.md#against-earlier-versions) has the figures. The ratio
of the medians of gateway CPU is 0.73, but it flatters the new commit: the hypervisor withheld four to five cores in two of the baseline's
runs and in one of the new ones. The undisturbed pair has 0.87, and the ranges overlap. The clear gain is accuracy under ingest.

The peers ran on 100M rows, since 1B need 40 GB of disk and over an hour of training CPU. Three runs with their files in tmpfs were
discarded: ClickHouse took 1,084 to 1,557 ms there, against 614 to 662 from a disk's page cache. Draftmark took 5.3, 7.1 and 7.2 ms in
those, and 8.6 ms in one run of 1aed10c.
