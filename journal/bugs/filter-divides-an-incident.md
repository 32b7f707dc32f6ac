# A filter that selected or excluded the rows of an incident divided it in proportion

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the independent test of answers (a brief incident) and the independent review of answers (one of 900 equally frequent cities).

**How it showed.** With `max_error_met` true: 23.68 ± 0.17 for 21.69 without the origin that had an incident of two hours, and 23.58 ± 0.14 for 22.69
without a city on the day of its incident. By carrier, 27 of 50 cells missed without a lane.

**Cause.** The totals have fine buckets but no bins, and the series have bins but coarse buckets. All but 15 of the cities shared one bin, so its change
looked like a common one. The estimate gave the incident to both sides by their rows, and no term allowed for one side holding it.

Separately, a sample that had none of an incident's few rows could replace the nearly exact totals: 22.56 ± 1.0 for 23.73 without an unrelated city.
Its variance came from the values of all time.

**Fix.** Incidents are found in the totals. In their time groups only, a bias allows for the part that one side of a filter can
hold, from the series, the values' own totals, or their rows and the column's extremes. The table's cell expects the incident's squares. No estimate is corrected,
so these answers are now wide, and `auto` scans.

On 812 queries around planted incidents (2M rows, three seeds, 1 and 40 simulated hosts), the share of missed cells fell from 11.4 to 2.7%, and that of
misses by over two half-widths from 6.0 to 1.1%. On a real 42-host cluster, none of the review's queries on incidents missed more than 1 of 30 cells.

**Failed attempts.**

| Attempt | Result |
|---|---|
| Only adjacent buckets as the baseline | A daily cycle of 20% hid an incident of 8%: a miss by 17 half-widths. |
| The column's deviation as the noise of a bucket | The incidents themselves inflate it. |
| An unweighted spread of the buckets | Training gives incidents most of the fine buckets. |
| Levels with under 12 buckets | A price step looked like an incident on most days. |
| Only the incident's own buckets | The other hours of its bucket of series missed, on 58% of one query's cells. |

**Open.** An incident within three standard deviations of its bucket's total is not found. One such row moved an hour's mean by 3%, and the answer without its origin missed by 11
half-widths. Allowing for every deviation of that size would widen such hourly answers from ±0.3% to about ±2%. A cell of a few rows of the incident's own value can miss by many
half-widths, without `max_error_met`, if one extreme row is most of it.

**Cost.** Against 43fdf67, with the fixes of [merged keys](merged-keys-smooth-the-table.md), of single numbers and of sparse measures: on six suite tables (seed 71, 1M to 2M rows,
1 and 64 hosts, both states, the same models), the certified share of large cells fell from 49.2 to 49.0%, and by 0.5 points at most. On three tables from a 42-host
cluster, 519 of 2,059 ordinary queries were certified before and after. The widest 1% of the changes begin at 1.03 times on plain data and 1.35 times on `freight`. The median
CPU per query is unchanged, and its 95th percentile rose from between 4 and 6 ms to between 6 and 13 ms.

**Tests.** `tests/model/test_incidents.py`, and the two tests of excluded values in `tests/model/test_unmeasured_structure.py`. An incident within the noise is expected to fail.

An independent test of 260 random filtered queries on six hosts found no error, lost coverage or change of the median width. It did not repeat this bug's table.

**Cost on the main job.** With these terms, at 36dfd8d, the gateways took 31.6, 28.7 and 31.3 ms of CPU per query, against 14 for 0.3.0 and 21 before them. Two of three runs
then failed 52 and 35 of 6,000 queries, with a p99 of 1.7 and 0.8 s. A profile ascribed most of the rise to this term, which computed the same bounds for each tier of keys.
They are now computed once for each pair of levels; on 300 queries, its results have the same bytes. That gave no measurable gain on the main job:
[three more runs](../benchmarks-of-the-mixtures.md#against-030) all failed queries. The terms stay, since without them answers are wrong with `max_error_met`. The overload is open.
