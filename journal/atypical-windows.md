# Atypical windows

**Problem.** A sum of synopses has the worst of its inputs: the largest limit of each column, the widest buckets, and only the stratum sets and sampled columns that all have.
Gateways add all windows of a plan. So even with [bounded samples](bugs/large-values-thin-the-sample.md), [grids](bugs/late-rows-fill-dense-grids.md) and
[dictionaries](bugs/unbounded-text-dictionaries.md), one drifted window would degrade the others.

| Option | Result |
|---|---|
| Limits by time range inside a synopsis | Small strata have one bucket, so the new rows still enter the residuals of old ones. It needs a new format. |
| Renew the plan at once | The drifted window already has the old plan. A pilot of all rows hardly sees a short burst, and each plan reads up to 4 billion rows. |
| **Label the file, and do not add it to others** | Chosen. No model format changes. |

The merger compares each fitted file with its plan (`model/fitting/drift.py`), and the view records a `PlanFit`. Sums and subtractions inherit the worst label.

| Label | Meaning | Effect |
|---|---|---|
| Atypical | Its sizes were divided by over 4, a text lost its strata or sample, or its buckets were widened | Gateways allow two more families of runs, and nodes keep up to 16 such runs apart. The deltas before the first atypical one get their own window. |
| Degraded | Its sampling rate is under half of today's, or a deletion removed 1% of an atypical file | Likewise. One at a time is fitted again, while its file stays in use. |
| Unknown | 0.5.0 built it | After `finalize-upgrade`, a job decodes and labels it. One beyond today's limits is degraded. |

Divided sizes, a sample over 1.5 times the planned one, and a lost text also expire the plan. As before, it first serves an eighth of the table's rows.
Scattered times expire nothing, since no plan fits them, and neither do huge values that the pilot already had.

The first design inspected old files by adding each alone. That thins it to the rate of today's table, which would have widened old rows at every upgrade.

The label is a trailing field of `ModelRecord` and a new key of `BuildResult`, both of which 0.5.0 ignores. A cluster that 0.5.0 had left at ±20.7% was back at its earlier ±1.7%
within 15 s of `finalize-upgrade`; only the window of 200,000 rows was fitted again.

**Cost.** Up to two more runs, about 1 ms a query each, and only for a table with such a window. In simulated streams of 2M rows without drift, no window of `freight`, `payments`, `wide`,
`ad_bids` or `cdn_requests` was labelled. With many separate episodes, the smallest neighboring families are added, and share their widths until `OPTIMIZE TABLE`.

**Open.** A burst like those in its plan's pilot is typical. The independent test sent three bursts of 20,000 costs that were 1,000 times larger to a table of 4M rows. The second
renewed the plan, so the third was added to its neighbors, whose sums went from ±10% to ±45% (0.5.0: ±48%). Allowing more families did not help. The label would have to compare a window's
limits with its neighbors', which the view does not record.

## A drifting feed

Three nodes with 12M rows got 40,000 rows/s for six minutes, with default settings but no learning. Every 36 s, the drift changed: surcharges, a unit 1,000 times smaller, late rows,
distinct payloads, trip numbers, sentinels and NULLs. None of 3,600 queries was refused, and no node passed 910 MB. The half-widths of a count, a sum and an average over the first rows
stayed the same to three digits.

In a first run, the late rows fell into the queried time range, and one window had both them and the costs in the smaller unit. The sum's half-width then rose from 8% to about 70%, since
any unsampled late row could have had such a cost. The count and the average rose by under a tenth.
