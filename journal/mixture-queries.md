# Answering queries from mixtures and deltas

**Replaced** by [intervals from the sample's residuals](design-based-intervals.md). [This code is deleted](deleting-the-mixtures.md).

## The problem

The mixture answered one conjunction and one grouping from one settled model. The leaves answered any boxes, groupings and
aggregates from many windows and deltas. Commit 3823c20 is the last that has the leaves, their SIMD kernel, their experiments
(`large_window`, the sampled residual correction) and the deltas' earlier estimator.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| How do models merge? | Intervals per model; one array of additive sums | The array. Biases add linearly and variances in quadrature, and all samples test a group together. |
| A grouped column that no key determines | A filter per value; the sample | Filters up to 1,024 parts, then the sample. The prototype refused past 512. |
| Selecting pairs | A pass over all; an index per column | The index, built when a view first has the file. |
| Planning deltas | One by one; as one run with summed keys | The run. Its sums are extended from the previous view's. A time range that omits most deltas still plans them singly. |
| MIN, MAX, percentiles, STDDEV | 40 thresholds of two passes each; the points | One pass for the count, and one over the points. Small groups are as wide as their few points imply. |
| Row expressions | Point values at bins' means; interval arithmetic on bins | Intervals. At the means, `a = b` is false in every row even if the columns are equal. |

## Results

Offline models on 8 simulated hosts: 4 windows and 10 deltas, seed 1, 200 queries per mix. The deltas' variance margin
was chosen on the guard tables. Pairs are cells with 10,000+ and 100,000+ rows, as means per query.

| Streaming | Certified, ad hoc | Certified, standard | Coverage | Marked, of groups with 10,000+ rows |
|---|---|---|---|---|
| `freight`, 50M, leaves in 53 MB of windows | 33 / 58 | 44 / 68 | 99.9 to 100 | 2.5 to 3.9% |
| `freight`, 50M, mixtures in 68 MB | 59 / 84 | 61 / 84 | 99.6 to 99.7 | 0 |
| `many_to_many`, 20M | 51 / 79 | 57 / 90 | 99.8 | 0 |
| `shipments`, 20M, three group columns | 73 / 82 | 61 / 81 | 99.5 to 99.6 | 0 |

CPU of `estimate_groups` in ms, mean / p99, on a 32-core Xeon with a load average of about 40. At a load of about 15 the
leaves took 4.0 and 3.2 ms.

| | Ad hoc | Standard |
|---|---|---|
| `freight`, leaves, three alternating runs | 5.9 / 48, 6.2 / 51, 6.1 / 52 | 4.7 / 45, 4.8 / 46, 5.0 / 48 |
| `freight`, mixtures | 9.6 / 33, 9.8 / 34, 11.1 / 39 | 12.6 / 57, 14.1 / 57, 15.3 / 65 |
| `many_to_many` | 9.0 / 30 | 10.8 / 45 |
| `shipments` | 5.9 / 18 | 6.3 / 25 |

**The target of 4 / 25 ms is missed, and on `freight` the mean is 1.6 to 3.1 times the leaves'.**

The roofline of a by-lane query is about 1.3 ms at the measured 12 GB/s: 4.5 MB of groups written and read, 2 MB of
strata, and about 4 MB of totals and samples. That of a total is about 0.2 ms, for the samples and points. They took 14 and
3.4 ms in an earlier, quieter run. In that run an ad hoc query's 6.7 ms were:

| Stage | ms |
|---|---|
| `add_cells`, 2.7 calls | 3.0 |
| Deltas | 0.8 |
| The windows' samples | 0.6 |
| Planning | 0.7 |
| Bounds, NULL marks and keys | 0.7 |

So the bottleneck is about 1.1 ms per window, part and summed column, of which about half does not depend on the keys. The leaves
integrated all windows in one kernel call. Windows have different structures, so nothing of that work is shared. The leads
are one kernel for `add_cells`, one call for several columns and parts, and fewer windows.

## Each change

Single runs under varying load, so differences under 20% mean nothing.

| Change | Before | After |
|---|---|---|
| Deltas as one run: the point scans' and totals' ms per standard query | 2.0 | 0.7 |
| Registers for a single group, 568,000 points, ms (leaves: 3.3) | 7.5 | 3.4 |
| The index on combinations: one carrier by lane on those deltas, against the leaves' code, ms | 32 | 2.3 |
| Each delta keeps its sums by key: preparing a view of 27 deltas after a new window, ms | 687 | 105 |
| Deltas that are planned singly read those sums. Their second scan was 8% of a live gateway's CPU, with that of combinations. | | Not measured |
| Text as a lookup instead of ranges: by status, likewise | 15 | 5.2 |

## Failures and wrong guesses

- **Screening top groups by their samples.** It left 15.5 ms for 15.4, since the hundredth lane under a filter is too small
  for a sample to exclude the rest, and it dropped contenders with wide intervals. Hard limits prune about half of the
  standard mix's top-100 queries.
- **Vector additions and prefetching in the grouped scan of points.** No measurable gain.
- **Skipping the sample of a window whose totals are exact.** The evidence saw an empty sample, and 2% of the large cells
  became gross misses. Such a window must enter as an independent estimate.
- **A larger margin for deltas fixes the streaming guards.** One class stayed at 88.5% from 1.2 to 1.8. The sample's gain
  was shrinking the deltas' variance too, which is now kept apart.
- **Residuals of the sample bound a product of heavy tails.** They covered 92.6% in an independent check. The pseudo-points now grow toward the
  expression's value at the columns' extremes.
- **Pruning can keep intervals unchanged.** Groups share evidence, and the first 48 keys are always calibrated, so the test
  now requires the same contenders and overlapping intervals.
- **`@` is a cheap dot product.** Past 10,000 items it starts BLAS threads: a test file took 200 s instead of 10.
- **A sum's positive and negative parts are independent.** Not as ratios to one count: up to half of the variance was
  missing.
