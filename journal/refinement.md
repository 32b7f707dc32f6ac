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
