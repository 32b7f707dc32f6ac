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

## Details of version 0.5.0

These supplement [the manual](../docs/watermarks.md).

1. The controller issues a *tick* through the coordinator, and each shard closes it through its replicated log. A shard
   stamps new rows with its last closed tick plus one.
2. The shards sample and total the new rows. For each table, a node other than the controller adds their reports into one
   *delta* model. Later, a [window](../docs/training.md) replaces a run of deltas.
3. The controller stores a *manifest*, which lists every table's model files, and lets gateways load it. It waits at most
   2 s, and only for gateways that reported in the last 2.5 s.
4. It stores the tick and the manifest's checksum on [a few nodes](../docs/coordinator-recovery.md#what-the-nodes-keep), and publishes
   them in one small coordinator key.
5. Each query is answered from a view that a majority of coordinator members show, and at least as new as a majority read that
   was sent after the query arrived. Gateway processes that one command forked share those reads.

Each gateway also reads the issued tick every second and records when it sent the read. A watermark past that tick covers
every row acknowledged before that moment, which decides between `complete` and `stale`.

| Situation | Interval between ticks |
|---|---|
| A query waits for a watermark (`min_watermark`, `exact`, the Python client after an insert) | 0.1 s, or 25 ms without new rows; 1 s at 1M rows/s; 2 s at 1,000 shards |
| New rows, nobody waits | 0.25 s; 2 s at 100,000 rows/s or 100 shards |
| Idle | 2 s; 6 s after a minute without rows |

Model and plan files are named by their checksum and live in `models/` on two or three nodes (the manifest on up to four), in different zones and on different hosts where possible.
Every 3 s, the controller checks that two hosts have each file, and each read verifies the checksum. Gateways with the same cache
directory download and lay out a file once; while its disk is slow or full, each keeps its own copy. Unused files are deleted after 60 s on nodes.

Rows also expire while a shard lags. A table that is `retraining` starts that work again if it would delay them. After the shard
returns, its expired rows can share a model with newer ones. The table's answers are `stale` until that model is retrained.

Rows can arrive after the controller has chosen their tick, until their shard has closed it. Expiry waits for that delay, typically 0.25 s.

No single wall clock ages rows. Where ticks advance over 2 s more than the controller's monotonic clock, the excess is not
ingest time. The time across a reboot, or between controllers on different hosts, counts if two hosts' clocks agreed both before
and after it, and only for the rows from before it.

| Shard primary or controller | The watermark waits for the failover. Answers stay `complete`. |
| One cut link | Calls go through a third node after about 3 s. Answers stay `complete`. |
| One slow disk | A file is published once two other nodes have it, and a gateway keeps new files in memory. Answers stay `complete`. |
| The controller is draining, has a slow disk, publishes nothing for 40 s, or reaches fewer nodes than another candidate for 10 s | It hands over to a node that is strictly better, if there is one. Training jobs continue. |

### From a row to an answer

The controller issues a *tick* every 0.25 to 2 s while rows arrive, sooner if a query waits for one, and every 2 to 6 s while the cluster is idle.
Each shard closes the tick, its rows become a [model](../docs/training.md), and the controller publishes a *view* of all models at that watermark.
A gateway answers from a view that is at least as new as a majority of the coordinator showed after the query arrived.

### Training states

All tables share the watermark, so a tick waits for each table's delta until that table is `behind`.
From then on, no tick waits for it.

A delta of 500,000 values or more took over 5 to 7.5 s. For a smaller one, or in a cluster with one table, the limit is 20 s.

A model was lost, could not be built or has an older format; the table has over twice the keys of both the default and the configured limit; or `recover-shard` ran.

### Files and retention

Model and plan files live in `models/` on two or three nodes, in different zones and hosts where possible. Each read verifies a file's checksum.

With `retention`, a window spans at most an eighth of the retention period (or one tick), and leaves the view when its
last row expires. Its rows, like those of a dropped table, are deleted one to two minutes later. An answer covers
exactly the rows stamped after its `retained_since`, which is the start of 1970 until the first window leaves. An `as_of`
covers the rows of its own answer, also for a minute after some of them have expired. After that minute, or once all have expired, it is refused.

Rows also expire while a shard lags. After the shard returns, the table's answers can be `stale` until its models have lost those rows.
No single wall clock ages rows: a jump adds no age, and the time across a reboot counts only if two hosts' clocks agreed before and after it.

### Failures

| Failure | Effect |
|---|---|
| A gateway is paused, or loads one table slowly | Publication waits for up to 2 s. The gateway loads the current view before it answers. |
| Every copy of the manifest is lost during a controller change | A gateway sends its own copy. If none has one, every table is rebuilt from its rows, which needs all shards. Expired rows stay expired, and the others expire up to one retention period later. |
| `recover-shard` | The models that span the shard are rebuilt from the rows that remain. This needs all shards. |

### Limits

- A gateway measures the 30 s by its own clocks and by etcd's, since a suspension can stop its own. A large forward step
  of any of them makes answers `stale` for a second or two.
- A corrupt copy of a model file is found when it is read, not before.
- Ticks follow the median of up to seven hosts' wall clocks, and never go back. After the only clock, or most of them,
  were ahead, the watermark stays ahead and advances at half speed until the clocks reach it. Rows still expire on time.
- Each table with new rows adds about 6 ms to a tick on 3 nodes. Hundreds of such tables therefore delay visibility by seconds.
