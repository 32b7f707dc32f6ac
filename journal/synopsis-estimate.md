# The precision of answers from synopses

**Problem.** [The first comparison](synopsis-comparison.md) missed three required figures, and a busy gateway can read only
about 1M sampled rows a query.

**Decision.** No mixture. Five small changes to the estimator, and half as many grid values again on many hosts, meet the
certified shares. **The share within 2% at 4 billion rows is 84.9, where 85 is required, and needs a budget of 20M rows.**

[The allocation](budget-allocation.md) and parts of the regression were replaced later.

A figure is "certified; within 2%". A pair is the percentage of cells with 10,000+ / 100,000+ rows, mean per ad hoc query.
Each is one draw of the sample. Between two draws or two plans, the share within 2% moves by about half a point.

## Results

The estimator is that of 175c176 with the changes below. "Sample alone" has of the grids only each stratum's row count.

| `freight`, 400M rows, streaming on one host, seed 23 (new) | Mean rows read | Before | Now | Coverage | Sample alone |
|---|---|---|---|---|---|
| Budget 0.5M | 0.28M | 47.2 / 71.7; 82.9 / 94.1 | 48.3 / 73.0; 84.4 / 94.6 | 99.4 / 99.2 | 30.7 / 38.9; 62.5 / 75.7 |
| 1M | 0.47M | 50.2 / 76.9; 84.6 / 96.3 | 51.0 / 78.0; 86.4 / 97.0 | 99.4 / 99.2 | 35.7 / 46.1; 67.1 / 81.5 |
| 2M | 0.72M | 52.1 / 80.6; 86.1 / 97.4 | 52.8 / 81.3; 87.4 / 97.4 | 99.3 / 98.9 | 38.9 / 50.7; 70.4 / 85.5 |
| 20M | 1.49M | 53.8 / 85.7; 87.2 / 98.6 | 54.5 / 86.3; 88.5 / 99.0 | 99.3 / 99.1 | 42.5 / 59.8; 74.7 / 93.0 |

Seed 7 is harder: 47.5 / 72.7; 84.5 / 94.8 at 1M, and about 50 / 77; 86 / 96 at 2M. So 43 / 75; 80 / 95 needs a budget of
2M to be safe. These are the stream's last instant, with 4% of the rows in deltas, and a plan of at most 200M values.

| `freight` on 500 hosts, seed 11 | Mean rows read | First comparison | Now | Coverage | Sample alone |
|---|---|---|---|---|---|
| 4 billion rows, budget 1M | 0.72M | | 45.3 / 55.8; 74.6 / 87.2 | 99.6 / 99.4 | 36.3 / 39.9; 56.8 / 66.6 |
| 2M | 1.29M | 44.4 / 52.2; 74.1 / 85.2 | 48.3 / 61.4; 76.9 / 89.9 | 99.4 / 99.2 | 40.4 / 45.0; 61.0 / 71.9 |
| 6M | 3.31M | 50.3 / 64.9; 79.2 / 91.2 | 52.9 / 71.2; 81.7 / 94.2 | 99.1 / 99.0 | 45.4 / 52.1; 66.4 / 80.3 |
| 20M | 7.17M | 53.2 / 73.4; 82.4 / 95.5 | 55.3 / 77.1; **84.9** / 96.6 | 99.3 / 99.1 | 47.3 / 56.0; 71.6 / 85.2 |
| 400M rows, budget 1M | 0.60M | | 44.1 / 66.0; 77.5 / 92.1 | 99.0 / 99.0 | 33.5 / 42.4; 64.1 / 79.0 |
| 2M | 0.91M | | 45.6 / 70.2; 80.0 / 94.5 | 98.9 / 98.8 | 36.7 / 47.1; 67.4 / 82.9 |
| 20M | 1.96M | 46.4 / 74.8; 81.0 / 96.6 | 47.2 / 75.9; 81.8 / 96.9 | 98.9 / 98.8 | 40.1 / 55.9; 72.5 / 91.3 |

- The first comparison also lacks the skipping of cells that a budget cannot afford, which is most of the gain at 2M.
- **The 4 billion rows are a proxy.** The grids of the last two plans, with 86% of the rows, were fitted again from all their
  rows and rounded once. The sample, the deltas and the oldest grids are those of the first stream. With all its old grids, and
  without the last change of the estimator, the budget of 20M gave 54.3 / 75.1; 82.8 / 96.3.
- One reporter's reports grew from 2.12 and 2.03% of the raw bytes to 2.56 and 2.54% in those plans. So all traffic is about
  5.3% (computed), without sketches and exact totals. The gateway's memory grew from 11.6 to 11.9 GB.
- The 400M rows have the old grids. There the models add 20.0 certified points, which is just the requirement. The finer grids
  raise the traffic at that size from 7.6 to about 8.1% (interpolated).
- **Seed 11 is not clean at 4 billion rows.** Its first result prompted the last change, which was tuned on half of its queries.

| Four tables of 20M rows, seed 11 | First comparison | Now | Coverage | Sample alone |
|---|---|---|---|---|
| Settled | 70.1 / 98.2; 95.1 / 99.7 | 71.2 / 98.6; 95.6 / 99.8 | 97.9 or more | 37.6 / 89.3; 83.3 / 99.1 |
| Streaming on 32 hosts | 61.9 / 97.1; 92.3 / 99.3 | 62.9 / 97.8; 93.2 / 99.7 | 98.4 or more | 34.6 / 84.0; 80.2 / 97.0 |

These have the same files. Of their 32 figures, one fell: `ad_bids`, streaming, from 92.7 to 92.6 within 2%.

## The changes

On seed 7 with 400M rows, unless stated.

| Change | Why | Gain |
|---|---|---|
| Strata are chosen by rows times parts | `GROUP BY service WHERE carrier = ...` read the whole table's sample. | One host, 2M: 0.7 / 0.6; 1.3 / 0.5, with 6% fewer rows |
| A prior weighs rows by the summed value | An additive prediction is not 0 for the large values that one filter excludes. | One host, 3M: 0.4 / 0.6; 0.3 / 0.1 |
| The estimate moves to the exact range that certifies it | The old margin gave up half-widths from 1.9 to 2%. | 0.4 / 0.6 certified |
| The regression of the models' errors, below | | 500 hosts: 1.5 / 0.6 within 2% at 1M, and 1.0 / 0.2 at 20M |
| It fits a systematic sample of 320 cells, weighted by precision | The most precise of thousands of cells all have fine bins. | 1.1 within 2% by lane and by carrier, at 4 billion rows |

Before the last change, the estimate took 0.29 to 0.70 ms a query, and the old one 0.60 to 0.74, on a loaded host. The other
changes were not timed separately.

The sizes of rows now come from a capped mean, so that three sentinels of 1e9 no longer raise the bound on a residual 200 times.
On the four tables, it changes no factor by more than 6%. Their effect on the grids is in [the coding](synopsis-coding.md#sentinels).

### The regression

Within 2%, for 10,000+ rows, as the mean of 500 hosts at 1M and 20M, and one host at 1M. These are replays of recorded cells.

| Variant | Within 2% |
|---|---|
| The old regression | 80.5 |
| Each cell's own leverage; an unread cell is scaled by its integral, not by its hard limits | 81.0 |
| ... a spread that grows with the share of rows without bins | 81.1 |
| ... or that follows the residuals' variance; the cell's size | 80.6 to 80.8; 81.0 |
| ... or a regressor for the pass rates of the cell's binned slices | 81.3 |
| ... or coefficients with a prior spread of 0.4 instead of 0.2 | 81.2 |
| ... or SUM as the product of the estimates of COUNT and AVG; smooth functions of time | 81.1; 81.0 |
| **The spread by bins, that regressor, and a prior spread of 0.7 to 0.8** | **81.6 to 81.7** |
| ... that regressor as a fixed offset; a prior spread learned from the query | 81.0; 81.4 to 81.5 |
| ... 200 or 500 fitted cells instead of 1,500 | 81.7 |
| ... **only cells with a standard error below 10% are fitted**, instead of 30% | 81.8 |
| ... each stratum's exact means of the measures | 0.1 to 0.4 more |

With 30%, a few noisy cells moved the estimates of independent filters: their error rose from 1.02 to 1.17 Poisson deviations.
With 15% it is 0.83. The strata's means gain more at 4 billion rows: 1.2 points by lane and by carrier, or 2.4 with their products
and 9,000 fitted cells. They need further reads of the totals, and are not built.

## The grids and the sample

A proxy coarsens one fine fit to each plan. It agrees with the full simulation on one host within 0.2 points.

| 500 hosts, budget 20M | Reports, % of raw | Result |
|---|---|---|
| `report_share` 0.02 | 2.72 | 46.6 / 77.6; 80.9 / 97.8 |
| ... deltas with sums by stratum and with pairs. They take 12.0% of raw instead of 1.2. | 2.72 | 47.1 / 77.9; 81.2 / 97.8 |
| ... no deltas at all, as a bound | 2.72 | 47.4 / 78.7; 81.7 / 97.8 |
| 0.035 (**0.03 was chosen**, for the limit on traffic) | 3.40 | 47.6 / 79.3; 82.7 / 97.9 |
| ... exponent 0.7 | 3.19 | 46.8 / 77.9; 82.4 / 97.8 |
| ... pair weight 0.3 | 3.42 | 47.7 / 79.6; 82.5 / 97.7 |
| ... half the buckets of the totals | 3.47 | 47.5 / 79.1; 81.8 / 97.8 |
| ... table weight 4, category weight 0.5 | 3.43 | 47.7 / 79.0; 81.4 / 97.7 |

`max_value_count` rose from 200M to 280M, since it would otherwise bind at 4 billion rows.

| One host, budget 1M | Grid values | Result |
|---|---|---|
| **`grid_share` 0.004** | 78M | 47.5 / 72.8; 84.3 / 94.8 |
| ... no deltas at all, as a bound | 90M | 48.1 / 74.3; 85.2 / 95.2 |
| ... size weight 0.5; 1; 5, each a new sample | 78M | 47.6 / 72.6; 84.2 / 94.5, and 47.6 / 72.7; 84.3 / 94.7, and 47.3 / 72.5; 83.6 / 94.5 |
| 0.008 | 124M | 48.2 / 73.5; 85.1 / 95.0 |
| ... half the buckets of the bins | 103M | 47.7 / 73.5; 85.1 / 95.2 |
| ... twice those buckets | 111M | 47.6 / 71.7; 83.5 / 94.9 |
| ... exponent 1.1 | 112M | 48.0 / 73.6; 84.4 / 95.1 |
| ... pair and category weights 0.3 | 123M | 48.6 / 73.7; 85.6 / 95.2 |
| 0.016 | 229M | 49.2 / 74.2; 86.4 / 95.4 |

Doubling the budget of sampled rows gains more certified cells of 100,000+ rows than three times the grids' memory.

## Failures and wrong guesses

- **That a model learned on the gateway from the sample would win.** As a stand-in for a mixture with weights for each key, the
  key's sample of all time was calibrated on its exact means in the time range. By lane and by carrier, that was within 2% in
  64.6 and 48.2% of the cells, against the estimator's 68.6 and 59.8; their average had 66.4 and 53.5. It lacked the bins, and
  read a fifth of the largest keys' rows. No mixture was built, so one with component counts from every row is still untested.
- That better coefficients would matter. Fitted to half of the whole sample, which is not honest, they gain 1.2 / 1.0; 1.0 / 0.2.
- That the deltas' missing sums cost much. Without any delta, the gain is at most 1.5 points.
- That uniting the old plans, which leaves few strata with bins, costs much. Keeping all four gains 0.2 / 0.3; 0.4 / 0.0.

Not measured: sample rates by stratum, and the cost of having no bins for columns that follow time.

Queries by carrier under two or more filters have the largest part of the remaining misses, 5.5 of 19.4 points at 400M rows.
Those by pair have 4.0. Bins of one column at a time cannot describe the first, and most pairs have no bins.
