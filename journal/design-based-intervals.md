# Intervals from the sample's residuals

It replaces the error model of 0.4.0. The code is `model/estimation`.
[Fitting](synopsis-fitting.md), [coding](synopsis-coding.md), [general SQL](synopsis-general-sql.md) and
[speed](synopsis-query-speed.md) have their own entries, and [the comparison](synopsis-comparison.md) has the results.

A pair is the percentage of cells with 10,000+ / 100,000+ rows, mean per query, on 300 ad hoc queries of seed 7. Every
figure is one draw of the sample, so differences below about half a point mean nothing.

## The problem

The intervals of 0.4.0 come from about 70 terms and 57 constants, each an assumption about the data. Pooled coverage is
99.8%, but `SUM(cost) WHERE cost BETWEEN 0 AND 1000 GROUP BY lane` misses in 25 of 60 lanes, by up to 29 half-widths. Each
fix added a term, and the terms took a query from 20 to 33 ms.

Earlier prototypes, on other queries:

| Prototype | Certified | Within 2% | Lesson |
|---|---|---|---|
| Marginals as controls, 3% sample, four tables of 20M rows | 55 / 90 | 87 / 99 | Honest without a tuned constant |
| The same with 10 to 14% of the rows, at z = 1.96 | 74 / 99 | 95 / 100 | Spare bytes belong in the sample |
| The same at 4 billion rows, 2M; 8M sampled rows a query | 48 / 66; 55 / 80 | 70 / 82; 79 / 93 | The budget binds. Its regression took 250 ns a row. |
| A mixture trained once on 500 hosts, 1 billion rows | 60 / 75 | 85 / 94 | Its fitted error model covered 80 to 87% in some classes |
| A learned error model | | | Over 100 times as many answers with a gross miss |

## The estimator

1. The grids resolve every slice that they can, and give hard limits for the others.
2. Each row of an unresolved slice has a *prediction* of whether it matches: a linear function of its time buckets and of its
   bins of the filters. The grids give the exact total of prediction times value.
3. The sample's weighted residuals, match less prediction, make that total unbiased, and give its variance V.
4. The interval accepts each distance d with d² ≤ z² (V + b d). b bounds the weighted residual of any row that the sample may lack.
5. The estimate is the models' integral, moved toward the unbiased total, and clipped to the interval.

Coverage depends on z, and on one safety factor: z is that of half the miss rate, because all queries share one sample.

## Decisions

**The coefficients come from a pilot, which then counts as a census.** The prototype regressed on all sampled rows, with
a jackknife. That is biased, and its biases add over strata. Here the rows of the highest levels, at most an eighth and
512, correct the coefficients of independent filters by a ridge regression. Given the pilot, the other rows are again a
Poisson sample, so the total is exactly unbiased whatever the regression learns. The main scan then has fixed coefficients,
and only nine sums. The cost is up to 14% more variance in small cells (computed). One prediction serves COUNT, SUM and
AVG, so that the residual of an average is the prediction's error times the distance from the mean.

**b is derived for each slice, and separately for each side.** The prototype's b was one weight times the largest value,
which a row that fails several filters exceeds.

| b | `freight` 20M, half-width within 2% | `shipments_2` |
|---|---|---|
| True, from the signs of the coefficients alone | 60.4 | 71.9 |
| **True, from the states of time and bins that the slice's rows can have** | **63.3** | **75.1** |
| 0, which is not honest: the most that any bound could give | 68.5 | 78.8 |

`tests/model/test_interval_rule.py` computes the exact coverage of the rule for 6,936 populations with two sizes of
residual, of either sign, at rates from 0.001 to 0.9. The lowest is 97.8% at 0.95, and 99.6% at 0.99.
`test_redraws.py` checks 11 aimed queries over 100 redraws in three states, with and without a budget and early stopping.
The mean miss rate was 0.4 to 0.6%, and the worst cell missed 6 times. With b = 0, it fails in all three states.

**Sampled rows are exact.** The prototypes priced 16 bits a number, which lets a rounded value decide a filter wrongly.
Lossless coding turned out smaller (12.1 bytes for `freight`, against 15.5), and lets the scan's own evaluators run on the
sample. In memory, a column is an order-preserving integer of 1 to 8 bytes, so a bin is a range of the same codes.

**A window reports all strata at once.** The alternative closes each stratum's buckets on its own schedule, which leaves
open buckets as state on one server, and a watermark for each stratum. With windows, a report is a function of a range of
rows, and any replica can repeat it. The price is that the newest 4 to 12% of the rows have only counts on many hosts.

**Each stratum set has its own order of the sample:** by stratum, then level, then time. A cell reads a contiguous time
range at its own rate. A scatter from one order would need each stratum's own bins and coefficients for every row.

**A tight budget favours large cells.** A cell's share grows with its matching rows. These are the queries by lane and by
carrier on 400M streamed rows, with a budget of 1M rows, which resembles 10M at 4 billion rows:

| Share of a cell with n matching rows; the first round's part | Certified | Within 2% |
|---|---|---|
| n up to 5,000, then constant; 40% | 3.3 / 14.4 | 45.0 / 55.6 |
| n² up to 5,000, then constant; 40% | 3.4 / 15.3 | 48.9 / 59.1 |
| ... and the later rounds go to the cells that are cheapest to certify | 4.2 / 23.1 | 47.6 / 57.9 |
| n², then n^0.5; 30%, and half of the rest to the cheapest | 4.9 / 29.0 | 49.3 / 71.3 |
| **n², then about n^0.7; 15%** | **5.1 / 29.3** | **53.1 / 76.8** |

On all queries at 4 billion rows (seed 11, budget 6M), that took 47.9 / 55.0; 76.2 / 82.8 to 50.3 / 64.9; 79.2 / 91.2.

**Early stopping rereads.** A cell that misses `max_error` is read again at the level that its V and b predict, at most
twice. Stopping on the observed width is the one step that is not exactly unbiased; the redraws above include it.

## The estimate: no mixture so far

The plan was to keep 0.4.0's mixture for the estimate. These were tried first, since they need no training and no traffic.
Within 2%, on `freight` with 400M rows and untuned resolutions:

| Estimate | Settled | Streaming on 500 hosts |
|---|---|---|
| The integral with independent filters, clipped to the interval | 72.3 / 85.3 | |
| The unbiased total | 83.6 / 95.8 | |
| Shrunk toward the integral, with a shift and a spread learned across the query's cells | 86.0 / 95.9 | 78.2 / 92.3 |
| ... with a prior spread of 1.5% instead of 5% | 86.5 / 96.2 | 78.3 / 92.4 |
| **... and the shift regressed on each cell's cut shares and pairwise odds** | **87.2 / 96.0** | **78.7 / 92.5** |
| ... on those of both counts and sums, with a spread that follows the cut share | 87.3 / 95.7 | 78.4 / 92.3 |
| ... on a quadratic of each stratum's exact means of all measures | | 79.9 / 93.0 |
| The fourth row, with the integral's error measured in a time range six times as long | 86.6 / 96.2 | 79.3 / 92.2 |
| The fourth row, with pass rates borrowed from the cell's slices that have bins | | 78.4 / 92.4 |

The regression on the strata's means is the best lead for strata without bins. It needs further reads of the totals, and is
not built. The longer time range doubles a query's cost for at most one point. What remains is cells of 10,000 to 30,000
rows under two or more dependent filters, whose totals have a standard error of 3 to 9%. By the earlier study's noise limit,
a perfect mixture would gain about seven points there; a real one was not measured with this estimator.

At 4 billion rows this estimate misses the required share within 2% even without a budget (83.6 against 85), so a better
model of the estimate is still needed there. See [the comparison](synopsis-comparison.md).

## Wrong guesses

- That sorting out the unbinned slices' pass rates would matter. It gained nothing, since a stratum that lacks bins in one
  synopsis mostly lacks them in all.
- That the time ranges of a group could be divided freely. Two ranges of one cell must not share a bucket as a control, or a
  row's residual would count twice. One range per bucket of the table, as a first version of the grouping made, therefore
  removed the controls, and cost 4 to 6 certified points without breaking any test.
- That an equal cap for all cells of 5,000 rows or more was near the best allocation. It was 8 and 21 points within 2% from it.
- That numba would vectorize the accumulation. See [speed](synopsis-query-speed.md).

## Details of version 0.5.0

### Top groups

With `ORDER BY` a `COUNT` or `SUM` descending and a `LIMIT`, a group is dropped once its upper bound is below the leaders'
lower bounds (`top_groups.py`). That bound is a hard limit, or comes from one scan of the sample at a miss rate that is divided
by the `LIMIT`. If too many groups remain, only the likeliest are estimated, and `max_error_met` allows for the others.

`GROUP BY customer_id ORDER BY SUM(revenue) DESC LIMIT 20` works although the models do not list all values of that integer
column. The values with the largest sampled totals become a filter. The models refuse the query if the upper bound of any
other value reaches a leader's total. Unless the answer meets `max_error`, `auto` scans the whole query if that fits the
timeout and the [scan budget](../docs/refinement.md#queries-that-models-refuse).

### Approximations

| Step | Evidence |
|---|---|
| The normal quantile | The rule's exact coverage is at least 97.8% at 0.95, over 6,936 skewed populations (`test_interval_rule.py`). |
| A cell stops reading once it meets `max_error`, which depends on its sample | `test_redraws.py` checks single queries over 100 samples, with and without that. |
| The prior prediction of an expression or `OR` comes from 2,000 rows of the same sample | At most 0.5% of 400 draws missed, with 4 to 100 sampled rows. |
| A hard limit of a rounded sum includes 6 standard deviations of the rounding | Any data exceeds that with a probability under 2 × 10⁻⁸. No proof uses such a limit. |
| A sketch's fixed hash acts as a random one. Equal sets of values get about the same error, in every group and after `OPTIMIZE TABLE`. | `test_distinct_counts.py` checks the rate at 0.95 and 0.99. |
| A sum is exact if float64 can have changed it by under 10⁻¹⁰ | An exact scan has such an error too. |
