# Wrong answers from models

## Problem

On tables that it was not tuned on, version 0.2.0 gave confident wrong answers. The leaf format was due to be replaced,
so each fix had to be small: a hard limit, a term that widens only where training found evidence, or a refusal. Several
needed a new measurement, so the model format went from version 1 to 2.

Coverage is in % at 0.95, per query, on 150 queries a class and 4M to 8M rows, with larger versions of the tables in
`tests/model/awkward_tables.py`. The fixes were designed on these tables and this seed. Cost is the loss of certified
cells with 10,000+ rows, in points, on 50M rows of `freight` (400 queries of 0.2.0's standard mix, seed 2, 32 shards),
measured by switching one term off. Pairs are settled / streaming.

| Fault | Before | Cause | Fix | After | Cost |
|---|---|---|---|---|---|
| Time range over rounded times | 78 / 78 | Neighboring buckets say nothing about bursts within one | Count 32 slices per bucket, and store the worst error of any cut | 100 / 97+ | Under 0.1 |
| The same, a job every minute | 73 / 93 | The same | The same | 100 / 97+ | |
| `b = 37a mod 100`; as doubles | 79 / 81; 55 / 62 | Cells average the function away | Test a row sample for dependence within cells | 100 / 100 | 0 |
| A function of two columns | 83 / 79 | The same | The same test, within strata of a third feature | 100 / 100 | 0 |
| A brief dependence | 57 / 71 | Pair drift was one average per leaf | Also store the largest burst | 97+ | 0 |
| A brief change to a rare text | 91 / 97+ | Probe cells are too coarse | Compare a window's share with its neighbors' | 97+ | 0.8 / 0.3 |
| A brief change in 3% of one key's rows | 86 / 87 | It is 2.5 standard errors of its window | Carry the change, or its noise, into the joint share | 95.8 / 92.7 | 0 |
| `far_tail`, 10,000+ rows, 96 queries | 99.7 / 97.4 | See below | Widen by the cell's own drift | 100 / 100 | 0.2 / 0.1 |
| Two filters that both follow time | A gross miss | Time confounds the odds ratio | A term in the product of both shifts | None | 0 |
| `AVG(delay) WHERE delay > 0` on `shipments`, one query | 100 / 87.5 | Sampling favors large values, so the assumed covariance was too large | Sum the covariance in the point scan | 97+ | CPU, below |

Together the certified share went from 75.3 / 50.8 to 74.2 / 50.7, and with 100,000+ rows from 87.3 / 73.0 to
87.1 / 73.6. Models grew by 0.3 / 2.1%. On 12M streaming rows, pieces grew by 4% and training CPU by 3%.

The far tails were first blamed on the samples. The cause was in the leaves: full loads of exactly 20,000 kg are a
quarter of the last window cell, and do not follow the daily cycle of its other rows. The interpolated slope had the
wrong sign.

## Faults with one right answer

| Fault | Fix | Rejected |
|---|---|---|
| A filter on one of three group columns | Samples: one ratio per group, not a prior per combination. Leaves: rake the combinations' means to each value's total, in training. | Raking at the first query: an estimated 12 ms per model and weight in the gateway |
| Values beyond 2^53 | Round values down to multiples of 64 and bounds up; refuse the comparisons that this can change. Summaries keep exact extremes. | Refusing every timestamp column with a 9999 in it |
| Cancelling totals | Add the rounding of float64 | |
| Grouping by an id | Refuse when over 5% of the rows lie in bins of more than 32 values | Widening: the intervals already covered, and only the ranking was wrong |
| One key's sentinels | Scale float32 tables by each key's own knots; limit a sum by its count times the filter's range | |
| A row dated 1970 or 9999 | Summaries list up to 64 extents of a timestamp column, and axes skip the gaps | |
| No shapes under a group column of 200,000 values | Reserve a quarter of the budget for shapes | |

Exact `MIN` and `MAX` per key were not built: they would add an estimated 50% to the totals of a `freight` delta.

## Marking and top-N

A group is unmarked if its count stays positive at 4.5 standard deviations and, under 3,000 rows, 2.5 times its misfit.
A factor of 1.5 for all sizes marked 1.3% of the large streaming groups, because it also scaled parts that are hard
limits. With no factor, one empty group of `attack_coarse_times` was unmarked. The chosen rule marks 0.7 / 0.4%.

The limit of 1% is missed where the interval itself reaches zero: four or more filters, rare text values that share a
pair cell, and hours of the day over a year. The worst table is `attack_flat`, with 24%. That needs a finer model.

A top-N drops a group once its upper bound is below the N-th largest lower bound. Using the smallest lower bound of the
listed groups would stop all pruning whenever one of them is wide.

## CPU

Mean ms per query, three runs each, side by side on a busy host.

| | Version 0.2.0 | Now |
|---|---|---|
| Settled | 2.54 to 2.79 | 3.10 to 3.21 |
| Streaming | 3.29 to 3.57 | 4.48 to 5.00 |
| Streaming, top 100 lanes | 5.9 to 6.5 | 9.7 to 10.9 |

In a streaming profile, the covariance adds about 0.3 ms, the bounds of the top-N search up to 0.2 ms, and the leaf
kernel 0.1 ms. Skipping the covariance in queries without an `AVG` is untried.

## Guards

Intervals have about tenfold slack, so a coverage test notices few single constants. The guards therefore also compare
the mean width of each class with a recorded value. For mutation, a copy of the kernels read their constants from
memory, so one compilation served all. Over four runs, between which tables were added and changed, zeroing 70 of 74
constants failed a test; 6 of them failed a coverage test first. `_MIN_TAIL_CUT` changed nothing and was deleted. The
survivors are `_SHIFTED_RESIDUAL_MISFIT`, `_SENTINEL_WIDTH_RATIO`, `_SPARSE_LUMP` (a threshold, whose zero only widens)
and `_MIN_POSITION_SHARE` (a guard against rounding).

The property test found that a sampled sum's hard limit lacked the rounding beyond 2^53. It then passed 1,000 more seeds.

A first guard failed on one sample with 89%, although the estimator was right: all queries of a class share the errors
of their sample. Rates of samples are now tested over 30 independent ones.

## Percentiles of tied values

A sampled 90th percentile of integers was 17 [17, 17] for a truth of 18. Both bounds of the rank fell among equal values, so an
ordinary 5% miss looked like an exact answer.

| Option | Result |
|---|---|
| Always widen to the adjacent values | A median that 99% of the rows share would never be certified. |
| Where the bounds are equal, bound the rank by 7 standard deviations | Chosen. In the test, 300 groups with an even split all get width, and 100 with a share of 99% keep none. |

A cluster test also had one zero-width miss, on `shipments_3` with 100,000 rows, and its report did not name the cell. It did not
recur in about 25 runs of that test's workload, 36 on other seeds, or 68 retrainings. The likely cause is its 99th percentile of
`piece_count`, whose intervals ranged from [24, 26] to [26, 28] around a truth of 26, but that is unconfirmed. The report now
lists such cells.

A second search replayed that workload offline 132 times, with random tick boundaries, hosts, sample seeds and windows, and 12 times
with other seeds and 7.5 times the queries. No interval of zero width missed, no group was missing, and coverage per query was at least 98.3% where it was
read (115 replays). The percentile queries alone did not miss in 86 more replays, even without the rule of 7 standard deviations. So the cause remains
unconfirmed.
