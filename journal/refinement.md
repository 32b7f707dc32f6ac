# Refinement: what to scan, and when not to

**Problem.** About three in four queries of the standard mix have a cell wider than 2% at 20M rows. Scanning for all of
them would make the engine an exact one. Scanning for none leaves drill-downs useless: 18% of lane drill-downs and 3% of
incident queries met 2% from the models.

All figures: 20M freight rows, settled, three nodes and one measured gateway on a 32-core VM that other work kept at a
load of 20 to 60. Read them as ratios.

## Unit of refinement

Considered: single cells, groups, or values of the first group column. Storage prunes only by that column and by time,
so a finer unit reads the same rows. With whole keys, merging is "drop these keys, append the exact groups", with no
join, and empty groups vanish by themselves.

## First policy: scan whatever fits in half of the timeout

60 queries per class, one at a time.

| Class | Policy | Met 2% | p50 ms | p99 ms | Node CPU ms per query |
|---|---|---|---|---|---|
| All lanes | first | 10% | 256 | 335 | 256 |
| | final | 10% | 42 | 212 | 13 |
| Top 100 lanes | first | 60% | 129 | 274 | 270 |
| | final | 30% | 29 | 157 | 19 |
| By carrier | first | 17% | 21 | 275 | 188 |
| | final | 23% | 17 | 171 | 49 |
| Lane drill-down | first | 97% | 37 | 263 | 53 |
| | final | 100% | 39 | 202 | 38 |
| Incident | first | 92% | 53 | 264 | 145 |
| | final | 100% | 45 | 123 | 50 |

The wrong guess was that refining some of the wide groups is better than none. For 18,000 lanes it spent the whole
timeout and the answer still missed. 43 of 294 scans were late, and so were pure waste. The final policy refines all wide
groups or none, and caps scans that no key narrows; none of 133 scans was late. The two changes were not timed apart, the
load was lower in the second run (40 against 55), and the scan code changed between them. The price is the top-100
class. Partial refinement remains for users who raise `timeout_ms`.

The cost model is a prior (40 ns a row, plus a row group per segment and key) times a factor learned per table. A
factor above 1 decays, since otherwise one slow minute would forbid the scans that could correct it.

## Rationing

A query rate is the wrong signal for load: one client that sends 10 ms drill-downs back to back makes 100 a second and
harms nobody. The gateway counts arrivals that find another query pending. Long exact scans and waits for a watermark do
not count as pending.

Open loop, 50 queries/s, 500 queries, three alternating runs, p99 in ms:

| `model` | `auto` | `auto`, a node paused |
|---|---|---|
| 637, 121, 129 | 226, 159, 137 | 155, 140, 144 |

Between 0 and 4.6% of the queries read rows. The p99 is set by the 18,000-lane queries and by the machine's noise.

100 drill-downs one at a time, three sets, a different node paused for each:

| | Met 2% | p50 ms | p99 ms |
|---|---|---|---|
| Healthy | 100, 100, 98% | 26, 27, 25 | 137, 157, 260 |
| Paused | 100, 100, 99% | 30, 27, 25 | 197, 191, 229 |

## Selection bias

Replacing an interval with the exact value cannot lower overall coverage. It could lower that of the answers left alone,
if narrow intervals were the overconfident ones. Mean coverage per query over 200 queries at 0.95: 99.6% in `model`
mode, 99.6% in `auto`, and 99.5% for the 151 that were not refined. The auditor samples only unrefined answers, so it
watches this conditional coverage.

## Drill-downs under load

Three faults kept a busy gateway from refining, or made its scans late:

- One deadline of 90 ms served every load. It protects a p99 of 100 ms, which matters only near capacity. Under 40%
  utilization the deadline is now 200 ms.
- The cost of a key ignored the time range, although the range prunes whole segments. A second model count now scales it.
- Scans were planned for two shards in parallel even if the key is on one. The routing maps now give the count.

Round-robin traffic also seldom overlapped within one process, which then spent whole timeouts on broad scans. Overlaps
anywhere on the host now count. The changes were measured together: four processes, 160 queries/s, 26M rows on four
shards, a host load of 50, three alternating runs of 160 drill-down and incident queries.

| | Within 2% | p99 of drill-downs, ms | p99 of all, ms | Queries that read rows |
|---|---|---|---|---|
| fcf21cb | 137, 136, 140 | 131, 135, 112 | 104, 94, 76 | 5.5% |
| Now | 154, 154, 157 | 204, 172, 174 | 106, 79, 85 | 6.5% |

At 400 queries/s, about 70% utilization, 4.0% of the queries read rows. Larger shards were not measured, and will refine
less: a key costs one row group of every segment in its time range. On stored segments, reading took 22 ms of a one-lane
scan and aggregating 7.6 ms, so the next gain is in the row groups' size and encoding.

With 38M rows, six processes and 400 queries/s under `draftmark bench load`, utilization was 55% and only 2.0% of the
queries read rows, so most wide drill-downs stayed wide. The 90 ms deadline keeps that run's p99 at 97 ms.

## Details of version 0.5.0

These supplement [the manual](../docs/refinement.md).

In `auto` mode the gateway finds the groups that keep an answer from [meeting `max_error`](../docs/answers.md#max_error_met):
listed groups that are wide or may be empty, and **contenders**, which `HAVING`, `LIMIT` or `OFFSET` may have left out
wrongly. It predicts the cost of an exact scan and runs the first of these that it can afford:

1. The whole query. A filter on the table's placement column narrows it to the shards and row groups of those keys,
   and a time range skips segments. This covers drill-downs and small tables.
2. For a query grouped by the placement column, only the keys of those groups.
3. The same without the contenders, or, if `timeout_ms` is over 300, with the strongest of them.

The prediction uses the row counts and time bounds of the segments of three shards, and is corrected by measured scans.
Where cores would be idle, a shard's segments are divided among its three replicas, for `exact` too.

On a table of up to 8,192 rows, any width counts as too wide, such as the rounding of a total beyond 2^53.

Exact values can change the selection, so this repeats up to 3 times, or 12 times if `timeout_ms` is over 300.

The models' plan splits `SUM(a - b)` into two totals. If those are floats and a refined answer still misses `max_error`, the gateway
scans the whole query as `exact` would, within the same time.

Refined groups have zero-width intervals, apart from such totals, and those that turn out empty disappear. `rows_scanned` and `max_error_met`
report the outcome. A slow replica is hedged to the others. If the scan fails or is late, the model's answer is returned.

A **drill-down** is a query that names values of the placement column, such as `lane = 'CHI-DAL'`.

| Situation | The scan ends | Largest scan, except for drill-downs | Budget per gateway process |
|---|---|---|---|
| `timeout_ms` over 300 | after 85% of the remaining time | what fits | none; runs at low priority |
| Default timeout, queries rarely overlap | after 85% of the remaining time | 60 ms, on up to 8 cores; more after a [slow model](../docs/refinement.md#longer-scans) | 2 cores |
| Default timeout, 4 overlaps of estimates on the host in 3 s | 200 ms after the query arrived; for results of up to 1,000 groups | 20 ms of CPU, if that covers the whole table | 1 core |
| The same, event loop over 40% busy | 90 ms after the query arrived | the same | 0.4 cores |
| The same, event loop over 90% busy | no scan | | |

For 3 s after another user's estimate, and while estimates overlap, a gateway's low-priority scans, `exact` included, use half of the
cluster's scan threads.

So a busy gateway refines only drill-downs and small tables, and only if the scan is predicted to end in time. One scan
may take a quarter of the remaining budget, which leaves the last of it to the cheapest scans. Lower `timeout_ms` to
keep refinement out of the latency tail, and raise it to insist on `max_error`. If not all wide groups fit even then, the keys with the fewest rows are refined.

An `exact` drill-down also scans only the shards of its keys. If a table has had no new row for 3 s, `exact` scans it
while it waits for the next watermark, and again only if that watermark changes the table.

Each node scans with two threads for default refinement, and two lower-priority threads for exact queries, long
refinement and audits. Each pool has up to six more threads for users who have no scan running. A scan stops at its deadline or when its client disconnects.

An audit of over 10 CPU seconds uses the cluster's budget instead, which is `audit_cores_per_shard` for every shard. One
gateway spends it, until that gateway leaves it unused for a minute. Past 0.5 CPU seconds per shard, an audit's chance to
be chosen falls in proportion to its cost.

When a class covers significantly less than its stated confidence, its error terms are multiplied by 1.5, on all
gateways and across restarts, repeatedly and up to 64. A class is never narrowed. Six audits in a row that miss entirely
are enough. An honest class averages at least 10,000 audits between false alarms.

Limits:

- Audits are rare by design: on three shards, a scan of one CPU second is followed by 67 s of idling. They catch a class
  that is persistently wrong, not a single bad answer.
- An audit starts at most 20 shards a second. A new gateway starts no audit of 1 to 10 CPU seconds until its budget
  has accrued that much.
- `audits_total` counts a sampled answer as `no_budget` if it is skipped for either budget, and as `too_costly` if its
  check is predicted to take over 60 CPU seconds per shard.
- A group that the model did not list is not sampled.
- Measured coverage is per gateway, and restarts with it.

### Refinement

| Situation | What is scanned | Budget per gateway process |
|---|---|---|
| `timeout_ms` over 300 | Whatever fits into 85% of the remaining time, at low priority | None |
| Default timeout, queries rarely overlap | Drill-downs, and scans of up to 60 ms on up to 8 cores | 2 cores |
| Default timeout, busy gateway | Drill-downs and small tables, for up to 1,000 groups, until 90 to 200 ms after the query arrived | 0.4 to 1 core |
| The same, over 90% busy | Nothing | |

### Slow models

While queries rarely overlap, a scan replaces a model computation that has used 100 ms of CPU and as long as the scan would take. Such a gateway
also scans instead of returning a wide answer, if that takes at most twice as long as the query already has. Without `timeout_ms`, this can take up to 10 s.

#### Visible errors

Without `allow_wide`, an answer with a [visible error](../docs/answers.md#visible-errors) is refined again, at low priority, until 10 s after the
query arrived. If the whole query does not fit, only the groups with such errors are scanned. A `timeout_ms` replaces those 10 s, and at 300 or less
rules this step out, as does a gateway that is over 90% busy. An error that remains refuses the answer.
