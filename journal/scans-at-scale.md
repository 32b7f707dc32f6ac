# Refinement and audits at 60 TB

## Problem

The planner charged a key 5% of a shard's rows, assumed at most four parallel scans, and skipped any audit of over 60 CPU
seconds without counting it. On a simulated 60 TB it refined no drill-down within the default timeout.

## Roofline

A shard of 500 has 1.9 billion rows. Scanning them takes 10 to 30 s of one core, so only drill-downs can be refined. A rare key
has one row group in each segment, which is about 0.1 ms of reading and unpacking. The interpreter adds over 1 ms, so the
number of segments is what counts.

## Compaction

One lane with two filters, grouped by carrier. A store lists real segments many times over, so they are in the page cache.
Three runs, in thread CPU on a loaded host.

| Segments | ms a segment | Segments of a shard at 60 TB | One lane's history |
|---|---|---|---|
| Parquet | 2.3 to 2.9 | About 7,000 | 16 s or more (computed) |
| Bit-packed, merged up to 64 MiB | 1.5 to 1.8 | 1,700 | 2.6 s (computed) |
| Also compacted to 512 MiB (chosen) | 1.4 to 1.7 | 271 | 0.43 to 0.50 s for 300 |

Compacting 6M rows took 187 ns a row and 416 MB. At 2M rows/s that is 1.1 cores in the whole cluster. The newest 32 segments
are left alone, so a small table never pays, and recent time ranges still prune finely. A third level would need a merge
that does not hold a whole column, and would make retention and deletions rewrite more.

## Costs

Counting rows in the models misses late events: 1% of freight's rows are up to 12 hours late, so a time range also reads the
next 12 hours of segments. It also cost up to two model queries. A gateway now asks three fixed shards for their segments' bounds,
in at most 64 spans, at most every 5 s. Putting those in the view would have grown the controller's work with the shards.

| Scan | Predicted | Measured, three runs |
|---|---|---|
| One lane in 300 segments of 6M rows | 0.38 s | 0.43 to 0.50 s |
| Four columns of 60M rows | 0.91 s | 0.99 to 1.05 s |

## Parallel scans

A shard's ticks are divided at segment boundaries among its three replicas. Threads within a node were not built: a key's
scan holds the GIL, servers may have one core, and the parts would have needed a second mechanism for fair shares, byte
budgets and hedging. A part is an ordinary request, so those apply unchanged. Its gain was not measured by itself.

## Audits

The median audit at 60 TB costs 700 CPU seconds, and a gateway's budget is 0.08 cores. A class is widened after six misses
on one gateway, so dividing a larger budget among 64 gateways would detect nothing for weeks. One gateway at a time
therefore spends 0.005 cores per shard, through one coordinator record.

Taking answers as they came gave 68 audits a day, since scans of the whole history used the budget. Accepting them in inverse
proportion to their cost gives 520 to 730. That choice depends on the query and not on its error.

Not built: auditing a sample of the shards. Its own error under heavy tails would raise false alarms, and a class is never
narrowed again.

## Result

`python -m benchmarks.scans_at_scale`, before and after, in percent. Sizes, segments and costs are **simulated**; the planner,
the refiner and the merge policy are the real ones. Each side uses its own cost model.

| Table | Placement | Drill-downs refined: light load | Timeout of 2 s | 10 s | Answers that can be audited |
|---|---|---|---|---|---|
| 200 GB | `key` | 58; 75 | 83; 100 | 95; 100 | 81; 100 |
| 200 GB | `arrival` | 0; 0 | 51; 100 | 95; 100 | 70; 100 |
| 6 TB | `key` | 18; 51 | 58; 96 | 68; 100 | 40; 100 |
| 6 TB | `arrival` | 0; 0 | 0; 99 | 5; 100 | 5; 100 |
| 60 TB | `key` | 0; 12 | 15; 45 | 35; 76 | 8; 100 |
| 60 TB | `arrival` | 0; 0 | 0; 73 | 0; 96 | 0; 100 |

**Missed:** under `arrival`, nothing is refined within the default timeout on 500 shards. The planner assumes 0.3 ms of the
gateway for each request, which was not measured. At 60 TB, 36 drill-downs a second of about 100 CPU seconds each would
also need 3,600 cores. Cold disks are not modelled: a key reads about eight pages of each segment, which only the measured
correction accounts for.

## Details of version 0.5.0

These supplement [the manual](../docs/refinement.md).

### Large tables

`python -m benchmarks.scans_at_scale` runs the planner on simulated `freight` tables on 500 servers, with 600 queries of the
standard mix. The sizes and costs are **simulated**, and assume that the segments are in the page cache. The mix draws
lanes by their traffic, so many drill-downs match billions of rows.

| Table | Placement | Drill-downs refined: default timeout, light load | `timeout_ms` 2,000 | 10,000 | Audits a day in the cluster's budget |
|---|---|---|---|---|---|
| 200 GB | `key` | 75% | 100% | 100% | 15,500 |
| 200 GB | `arrival` | 0% | 100% | 100% | 10,900 |
| 6 TB | `key` | 51% | 96% | 100% | 1,480 |
| 6 TB | `arrival` | 0% | 99% | 100% | 1,290 |
| 60 TB | `key` | 12% | 45% | 76% | 730 |
| 60 TB | `arrival` | 0% | 73% | 96% | 520 |

No answer is `too_costly` to audit. Under `arrival`, a drill-down needs all 500 shards, which does not fit the default timeout.
