# Publishing watermarks

## Problem

Every gateway must answer from models that cover exactly the rows up to one watermark, never go back, and say truthfully
whether that watermark is recent, while controllers, shards, gateways and etcd members pause or die.

## Decisions

**The coordinator holds only a tick and a checksum.** Every query reads this key from a majority, so it must be small, and
an etcd transaction holds at most 128 keys, which rules out a key per table. The list of models is a manifest file, stored
like a model file. It omits the tick, so an idle tick writes no file. The cost is one more file that can be lost; the
controller then counts each table's rows and retrains them.

**A model covers the rows between two cuts**, where a cut is a tick plus the earlier ticks of lagging shards. A returning
shard's backlog is then an ordinary delta, and training needs no special case for partial views. The simulation found one
bug here: a table's last window never expired if it ended while a shard lagged and that shard had no later rows.

**A failed delta becomes a record without a file.** The alternatives were to stop publishing, which makes every table
stale because of one, or to skip the delta, which drops rows. Gateways refuse that table until it is rebuilt. Lost files
and a lost manifest use the same path.

**The floor needs both ends of the majority read.** The maximum is the floor for the query; the minimum is the newest view
that may be served. The simulation shows a regression if either half is removed. Repeating a plain majority read does not
confirm a view when a partitioned member with an old copy always answers first, so `read_majority` takes a minimum revision.

**Freshness uses the larger of two elapsed times.** A suspended VM's monotonic clock may stand still. In the simulation,
ignoring the wall clock gives false `complete` verdicts, and so does accepting a watermark equal to the issued tick.

**Ticks are frequent only on demand.** Each costs a log entry per shard and repeats every key's totals. Gateways report
waiting queries and acknowledged writes on their long poll. On 7 idle nodes, a 100-row insert was visible after a median of
0.08 s (max 0.15 s, 60 inserts) with a waiting query, and 0.23 s (max 0.26 s, 30 inserts) without. One insert into each of
100 tables at once took 2.4 s, which is mostly unprofiled per-table work.

**Publishing runs beside the next tick.** At first one loop did both. With a gateway saturated by ingest and the host at a
load average of 68 on 32 cores, waiting for the gateway took 1.2 to 2.4 s of each cycle, so ticks grew to 5 to 10M rows
and took longer still. No gain from the split could be shown in that noise: p99 was 10.2 s and 22.7 s before it, and 10 s
and 21.3 s after it.

**Deltas are hedged late.** In those runs, a shard's delta took 0.25 µs of user time a row, but up to 5.4 s of wall time for
630,000 rows: 3.3 s of system time (probably page faults on fresh VM memory) and 1.8 s waiting for a core. Hedging after
1.6 s then ran the same delta on all three replicas. The delay is now 2.5 s plus 2 µs a row. Two runs gave a p99 of 10.1 s
and 7.8 s, so this gain is not proven either; both changes need measuring on an idle host.

## Measurements

`docs/watermarks.md` has the runs at 500,000 rows/s; all but the controller kill predate these two changes. The worse runs, all on
a host shared with other benchmarks:

| Run | Load average | Acknowledged to visible, p50 / p99 |
|---|---|---|
| 8 nodes, 2M rows/s offered, 1.56M reached | 31 | 4.7 s / 10.2 s |
| The same, 0.96M reached | 68 | 7.1 s / 22.7 s |
| 4 nodes, 500,000 offered, 337,000 reached; all processes, etcd included, stalled for a minute or so | 66 | 5.8 s / 26.4 s; 294 answers `stale`, 8 refused |

With three of seven nodes paused, the controller's among them, answers became `partial` after 23 s and `complete` 1.2 s
after the nodes resumed. The partial answer equalled `exact` with its `as_of` and `lagging_shards`.
