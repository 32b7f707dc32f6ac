# The mixture's error model

**Replaced** by [intervals from the sample's residuals](design-based-intervals.md). [This code is deleted](deleting-the-mixtures.md).

## The problem

The first estimator for the [mixture format](mixture-format.md) covered 98% of the benchmark's cells, but failed on
tables that it had not been tuned on. [The error model](../docs/error-model.md) describes the terms that replaced it.

| Table | Before | After |
|---|---|---|
| `attack_dependence` | 59 to 76% covered in the worst classes; 0.88% gross misses | Coverage holds; no gross miss |
| `attack_prices`, equality on a code | 67 to 70% covered | Coverage holds; no gross miss |
| `attack_keys`, a filter on the key | 83% covered | Coverage holds; no gross miss |
| `attack_incidents`, a point mass | 82% covered | Coverage holds; no gross miss |
| `flights` | 70 to 92% covered in the worst classes | Coverage holds; no gross miss |
| `attack_periodic`, `attack_flat` | 0.28% and 0.33% gross misses | Coverage holds; no gross miss |
| `attack_tails` | 0.63% gross misses | Coverage holds; no gross miss, but up to 0.29% in an earlier run without `large_row` |

"Before" is seed 1, on which the terms were developed. "After" is `draftmark bench suite` with seed 2, in both states.
Shares are means per query.

## Each change's own gain

The figures are points of certified cells on the ad hoc mix, from single runs of seed 1, smoothed around the 2% threshold.

| Change to the budget | `freight`, 20M | `payments`, 10M | `shipments_3`, 10M |
|---|---|---|---|
| The sample's share, from 0.22 to 0.10 | +1.7 | +0.7 | +1.3 |
| The mixture's share, from 0.2 to 0.1 | -1.5, with two trees left | +1.2 | +2.2 |
| A key gets its full allowance from 30,000 rows instead of 8,000 | +1.0 | +1.6 | +1.5 |
| More time buckets per bin level | +0.4 | +0.9 | +0.4 |
| More entries for the totals | -0.5 | +0.5 | +1.4 |
| A larger share for the counts (rejected) | -1.4 | -0.6 | +0.1 |
| A higher priority for the table's own family (rejected) | -0.5 | -1.0 | -1.1 |
| The accepted ones together, with fewer coarse bins | 79.0 to 82.1 | 69.9 to 74.3 | 72.3 to 78.8 |

Settled models got the larger sample back, because products and comparisons of two columns depend on it.

A histogram per key without a time axis cut the cost of `key_bin` from 1.0, 1.2 and 2.4 points to 0.1, 0.2 and 0.3.
The other terms cost:

| Term | `freight` | `payments` | `shipments_3` |
|---|---|---|---|
| `trend` | 1.2 | 2.6 | 1.0 |
| `shift` | 1.8 | 1.3 | 0.8 |
| `fine_dependence` | 0.5 | 0.3 | 1.7 |
| `disagreement` | 0.8 | 0.9 | 0.5 |
| `arrival_variation` | 0.1 | 0.8 | 1.1 |
| `mixture_check` | 0.4 | 0.5 | 1.0 |
| `drift` | 0.8 | 0.8 | 0.2 |

Several constants were raised afterwards, so these costs are lower limits. Six terms changed no table's coverage and were
deleted or replaced, among them a correlation between the biases of keys and a bias for small keys.

## The sample alone

This is a delta with exact totals per key, whose encoded message takes 3.0 to 3.7% of the raw bytes. The mixture takes
up to 4%, so the comparison slightly favors it. Pairs are the certified percentages of cells with 10,000+ and 100,000+ rows.

| Table | Sample | Mixture |
|---|---|---|
| `freight`, 20M | 42 / 93 | 77 / 95 |
| `shipments_3`, 10M | 41 / 95 | 80 / 92 |
| `payments`, 10M | 29 / 75 | 75 / 96 |
| `wide`, 20M | 57 / 99 | 84 / 97 |
| `lineitem`, 5M | 63 / 100 | 97 / 100 |
| `flights` | 60 / 100 | 67 / 100, but at 10.7% of the raw bytes |

The mixture wins on medium cells. On the largest, the sample is often better, because the bias terms do not shrink with
the row count.

## Wrong guesses

- **Agreement with the sample justifies a narrower interval.** Only for errors that the sample can detect. It shares the
  model's fine bins, so it confirmed their errors, and it also shrank the variance of deltas that it had never seen.
- **A column's variance over time predicts drift within a bin.** Adding it cost 2 to 6 points. The drift is now measured.
- **A change in the components' weights is a change in dependence.** The first `mixture_drift` mostly measured changes
  of the marginals, which calibration removes. It cost 2 to 4 points.
- **The totals at the level of the counts are redundant in the regression.** Without them, 4 to 20% were gross misses.
- **An estimate of 1,000 rows shows that a group exists.** One such group was empty. The threshold is now 6,000.
- **The regression knows which rows caused a change of the totals.** It divides the change by variance. In `payments` the
  failing rows had changed, and an hourly mean of 1.233 was shown as 1.104 ± 0.014. `attribution` costs 0.1 points.
- **A mixture's moments are consistent.** The correlation terms made one sum of squares negative in `wide`, and a mean
  missed by 37 half-widths. A general floor on the variance cost up to 1 point, so only impossible moments are replaced.
- **A delta's pseudo-points cover the bias of its prior.** Large values are sampled with certainty, so they raise the
  prior but not the variance: a sum of 0 was shown as 6,400 ± 1,000. The prior's shift is now part of the variance.
- **Caching or prefetching makes windows cheaper.** On the basic mix over four windows, a cache of prepared filters per
  model hit 15% of the time and saved nothing measurable. Prefetching the next keys' profiles was no faster.

## Open

- On the ad hoc mix, `freight` takes about 8 ms on average and 31 to 37 ms at the 99th percentile, on a machine with a
  load of 25 to 60. `payments`, `wide` and `shipments_3` take 3.5 to 5 ms. A calibrated key costs 30 to 40 µs, a scaled
  key 200 to 400 ns, a small key 50 to 110 ns, and a filtered window 1.2 ms before its first key.
- A correction per key for a lagged timestamp could recover up to 2.3 points of the largest cells of `shipments_3`.
- At 0.5% of the raw bytes, cells under 10,000 rows with a filter on the key cover 93% in `attack_keys`.
- On a cluster, `payments` with 2M rows and seed 42 had 0.22% gross misses while streaming: the sum and the mean of
  `margin` in one hour, under two filters. Seed 41 had none. The cause is unknown.
