# Scheduling training

**Replaced** by [synopsis-schedule.md](synopsis-schedule.md): each row is binned once, and files are added.

## Problem

Each model adds query cost, and each level of retraining costs CPU and gateway traffic. Training shares processes with
replication, and must survive a paused node.

## Policy

The policy is a pure function of a table's models, so a new controller needs no state. One quantity drives it: a merge's
*growth*, its rows over those of its largest input. Requiring 6.5 bounds how often a row is retrained whatever the window
sizes are, which fixed levels do not under bursty ingest. Simulating 30 minutes at 2M rows/s, with training at 20M rows/s,
gives at most 8 deltas and 17 windows (a running merge's inputs included), and under 2.3 merges per row.

A bug seen while every training job was failing: a planned job reserved its deltas even if it could not start, so they were
never coalesced. Only job kinds that can start are planned now.

## Choosing the growth

On 1,000 nodes, 14 to 29 windows were live. `benchmarks/training_schedule.py` runs the policy at 2M rows/s with job
durations that follow the model's bytes, as they did there: 4 MB/s. Its query cost adds 0.28 ms for a window of 20M rows,
0.53 ms for 130M and 0.35 ms for a delta, which were measured by adding models to a set, and an assumed 3 ms from 1B rows.
Ten hours, with no row limit and background windows of 2%:

| Growth: small / large windows | Windows: mean, most | Query ms: mean, most | Trainings per row | To a gateway, % of raw |
|---|---|---|---|---|
| 6.5 / 6.5, and any input may be the newest | 16.9, 32 | 20.9, 34.5 | 5.0 | 3.04 |
| 6.5 / 2.5 (chosen) | 16.1, 24 | 19.8, 29.6 | 5.6 | 3.21 |
| 4.5 / 2.5 | 13.8, 20 | 19.3, 28.2 | 6.3 | 3.62 |
| 3.5 / 2.5 | 13.5, 19 | 19.2, 25.5 | 7.1 | 3.84 |
| 2.5 / 2.5 | 12.5, 17 | 18.8, 25.0 | 7.0 | 4.04 |
| 6.5 / 2.5, first level every 20 s | 13.3, 20 | 21.8, 29.4 | 5.7 | 3.10 |

The guess that eager merging would cut query CPU was mostly wrong. It removes small windows, which are cheap, and a merged
window of 130M rows is as large as its inputs. With jobs 2.5 times as fast, the chosen row had 12.1 windows, so the speed of
a merge matters as much as any constant. A merge's newest input must hold 1/16 of its largest, so that recent rows are not
pulled into an hour-long job; a bound of 1/4 cost 0.05 points of traffic and a window more.

The final policy and sizes against the released ones, with the same durations and wire encoding:

| Hours | Windows, released: mean, most | Now | Model GB at most, released | Now | Trainings per row, released | Now |
|---|---|---|---|---|---|---|
| 1 | 16.1, 27 | 12.8, 20 | 4.5 | 3.4 | 3.3 | 4.2 |
| 10 | 32.8, 52 | 15.0, 23 | 28.2 | 7.9 | 3.5 | 5.6 |
| 131 | 252, 399 | 19.2, 28 | 347 | 11.1 | 3.7 | 8.1 |

The price is training CPU, about two cores for each training per row.

## Thread priority

Training threads share the GIL with the node's event loop. One sketch ran on 2 cores beside 4 busy loops, while another
thread timed rounds of ten 0.1 ms sleeps (one run each):

| Niceness | Sketch of 500,000 rows | p99 round | Longest round |
|---|---|---|---|
| 0 | 2.4 s | 24 ms | 38 ms |
| 5 | 2.9 s | 20 ms | 87 ms |
| 10 | 5.7 s | 11 ms | 76 ms |
| 19 | 20.8 s for 100,000 rows | 11 ms | 662 ms |

At 19, a thread preempted while holding the GIL stalls the loop for most of a second, which risks failovers. We use 10.

## Slots and heartbeats

Lock files cap training per host. A paused process keeps its `flock`, and a 2-core host has one slot, so a slot stops
counting when its file has not been touched for 5 s. For the same reason, long calls carry heartbeats instead of a timeout
sized for the largest window. With a node paused, training moved to another replica after about 5 s.

## Splitting a shard's rows

With one thread per shard, `OPTIMIZE TABLE` on 4 shards used 4 cores: 26 s for 22.5M rows. Pieces add, so a shard's range
can be split by tick. The guess of a 3x gain from 12 pieces was wrong: it took 32 s (at a load average of 45 against 26,
with 10 slots). A settled piece has a large fixed cost, and the merger adds pieces one at a time. The same rows, outside the
cluster, back to back:

| Pieces | Sketch | Fit | Add pieces | Total | Size of a piece |
|---|---|---|---|---|---|
| 4 | 6.0 s | 19.7 s | 1.6 s | 30.2 s | 70 to 85 MB |
| 8 | 3.7 s | 12.7 s | 3.7 s | 23.1 s | 57 to 68 MB |

So a job is split into at most 9 pieces of at least 2.5M rows, which only affects clusters of up to four shards. These sizes
also showed that 128 pieces in flight could take 8 GB; the merger now derives that limit from the sketches' size.
