# Dividing a budget of sampled rows

**Problem.** A busy gateway reads about half a million sampled rows a query, and the one-host run needs 43 / 75 certified and 80 / 95
within 2%. The allocation gave each cell a part that grew with its size, so under a tight budget most cells ended just short of 2%.

**Decision.** After a small first round, a knapsack chooses how many octaves each cell reads next. Under load, rows also have a price.
The regression of the models' errors now corrects by a ratio. **A busy gateway needs a budget of at least 1.5M.**

[The regression](error-regression.md) was replaced later.

A figure is "certified; within 2%", and a pair is for cells with 10,000+ / 100,000+ rows. The table is `freight`, with 400M rows
streamed on one host, unless stated. Each figure is one draw of the sample. Neither change affects nodes or traffic.

## Results

Seed 11, which no tuning used at this size; 400 ad hoc queries. Coverage is 99.2 to 99.4 before and after, and 98.0 or more for the sample alone.

| Budget | Before | Mean rows read | Now | Mean rows read | Sample alone |
|---|---|---|---|---|---|
| 0.5M | 46.3 / 67.6; 82.8 / 92.7 | 0.30M | 46.3 / 68.5; 82.8 / 93.3 | 0.23M | 30.3 / 38.4; 59.9 / 77.0 |
| 1M | 49.4 / 72.9; 84.5 / 94.8 | 0.50M | 49.6 / 74.9; 84.9 / 95.7 | 0.39M | 34.9 / 45.2; 64.8 / 83.5 |
| 1.5M | 50.6 / 75.1; 85.3 / 95.6 | 0.66M | 50.8 / 76.8; 85.7 / 96.5 | 0.50M | 36.7 / 48.3; 67.3 / 86.3 |
| 2M | 51.0 / 76.1; 85.8 / 96.0 | 0.76M | 51.4 / 78.1; 86.1 / 96.6 | 0.59M | 38.0 / 50.4; 68.6 / 87.9 |
| 4M | 52.0 / 78.6; 86.8 / 97.2 | 1.07M | 52.1 / 80.2; 87.0 / 97.4 | 0.82M | 39.6 / 53.9; 71.2 / 90.6 |
| 20M | 52.7 / 81.3; 87.2 / 98.0 | 1.62M | 52.6 / 81.3; 87.2 / 97.9 | 1.47M | 40.4 / 56.2; 72.7 / 92.1 |

So the same certified share of large cells takes 35 to 45% fewer rows. A query took 3.5 to 3.9 ms of CPU up to a budget of 2M, from SQL
text to table, against 4.2 to 5.1 ms before. That is one run each, on a loaded Intel host.

Settled tables of 20M rows, seed 31, at the full budget: `freight` went from 74.6 / 99.7; 97.5 / 99.8 to 74.7 / 99.7; 97.4 / 99.8, and
`shipments_2` from 74.4 / 98.1; 95.4 / 99.9 to 74.3 / 98.1; 95.8 / 99.9. The other two tables were not run again.

### 4 billion rows on 500 hosts

**The share within 2% still misses the required 85 at the default budget.** Seed 11 also chose the last options of the tables below.

| Budget | Mean rows read | Result | CPU, ms: mean; p99 |
|---|---|---|---|
| 1.5M | 0.7M | 48.1 / 62.0; 75.6 / 89.5 | 5.5; 19 |
| 6M | 2.5M | 53.6 / 74.2; 81.5 / 95.2 | 12; 73 |
| **20M, the default** | 6.3M | 55.6 / 78.8; **84.1** / 97.0 | 29; 141 |
| 40M | 8.6M | 55.9 / 79.9; 84.7 / 97.5 | 35; 237 |
| None | 10.9M | 56.1 / 80.4; 85.1 / 97.7 | 39; 316 |

Coverage is 99.1 or more. The sample alone gives 48.7 / 60.3; 74.3 / 91.3 at 20M. The stream ran with `--one-reporter`, so its traffic was not
measured again. About 0.4 points come from a corrected simulation: it had rounded windows up beyond a file's limit, which thinned the newest
plan's sample from 3.0 to 2.7%. The largest remaining losses are lanes without bins (8.7 points with all queries by lane), and queries by
pair (3.0), most of which have no sums.

## Where the misses are

Seed 7, before the changes, in points lost of the certified share of 100,000+ rows.

| Budget | By carrier | Time | Category | Lane | Others | One filter | Two | Three or more |
|---|---|---|---|---|---|---|---|---|
| 1M | 10.8 | 5.2 | 5.2 | 4.3 | 2.0 | 4.0 | 14.8 | 8.6 |
| 20M | 6.0 | 2.7 | 2.9 | 2.2 | 2.0 | 1.6 | 7.8 | 6.4 |

With the whole sample, three quarters of the loss is in cells of 100,000 to 200,000 rows. Nine tenths is under two or more filters, whose
joint pass rate no grid has. So no allocation reaches the goal of 65 / 92.

**Roofline.** An oracle that knows the octave at which each cell is certified, reads it once, and ignores cells below 100,000 rows certifies
72.9% with 0.14M rows a query, 78.7% with 0.22M and 84.6% with 0.48M. The knapsack reads about three times as many: it also serves smaller
cells and the share within 2%, and each round reads the earlier rounds' rows again.

## The options

On seed 7. The old allocation gave 48.0 / 72.6; 84.5 / 94.7 with 0.52M rows. These rows have the old regression.

| Variant | Mean rows read | Result |
|---|---|---|
| Knapsack for the certified share, with a weak term for the error | 0.56M | 49.2 / 77.7; 82.3 / 94.0 |
| ... that term three times as strong | 0.57M | 48.7 / 76.2; 83.5 / 95.3 |
| ... twice the budget, with a price for each row | 0.58M | 50.2 / 78.1; 84.1 / 96.2 |
| **The term grows with the root of the rows; a price; priorities by the root of the size** | 0.54M | 49.4 / 77.7; 84.7 / 96.1 |
| ... a first round of 4 to 15% of the budget; a margin of 5%; two rounds or three | | Each within 0.6 points |
| ... larger pilots | | 0.5 more within 2%, but 0.4 fewer certified at 20M |
| ... signed sums measured against their magnitudes | | Within 0.3 points |
| ... priorities by the upper bound of the size | | 0.7 fewer certified |
| **The first round admits cells by the root of their size, not by their size** | 0.53M | 0.4 fewer certified; at 4 billion rows, 0.4 more within 2% |

### The regression

These are replays of recorded cells, within 2% of 10,000+ rows, at budgets of 1.5M and 20M.

| Variant | Seed 7 | 4 billion rows, 20M |
|---|---|---|
| Before | 84.9; 87.6 | 82.9 |
| The predicted error is applied as a ratio. Before, a doubled count was corrected by only 67%. | 85.3; 88.1 | |
| ... regressors for the shift of the value's mean under each filter | 85.7; 88.6 | |
| **... their products, log pass rates, one set of regressors for all targets, 200 fitted cells** | 86.1; 88.9 | 83.0 |
| ... **the variance of the intercept of cells without bins** | | 83.2 |
| ... each stratum's exact means of the filtered columns (not built: it reads further moments) | 0.2; 0.1 more | 0.5 more |
| ... random Fourier features, a Poisson term, SUM as a product, the means within cut bins | Each within 0.2 | |

**Most of this gain was specific to seed 7.** On seed 11 at the full budget, where the allocation does not matter, it is 0.0.

## Failures and wrong guesses

- The price first followed the budget that a pass had left. Expressions and batches divide the budget, so an idle gateway left rows
  unread. Only `Effort.reduce_budget` sets it now.
- The old allocation exceeded its budget by up to 40%, since it rounded up to whole runs. Within the budget, a top-5 query of identifiers had
  more contenders, was repeated with a smaller miss rate, and was then refused. A repeated query now reports its selection error instead.
- Estimates depended on the quantile through intervals that hard limits had clipped. `HAVING` then listed different groups in a subquery.
- Not built: a higher sampling rate for a cell's slices without bins, runs of half an octave, and rounds that keep their sums.

## Details of version 0.5.0

### The budget of sampled rows

A query has a budget of sampled rows (`allocation.py`). A first round reads a small part of it. Cells that miss
`max_error` are read again at a higher rate, at most twice. A tight budget goes to the larger cells and to those that can still meet
`max_error`, and the smallest cells keep their hard limits. So a group's interval can differ between queries that list different groups.
