# Accuracy at 60 TB

**Problem.** Nobody had measured 940 billion rows on 500 hosts, within a gateway's 16 GB.

**Decision.** `benchmarks.large_table` simulates it. Its first run showed that such a table lost nearly all of its grids, through
three limits that assumed that files share no buckets. They are corrected.

## Method

The table has 2,350 copies of each of 400M `freight` rows. Grids are multiplied, and each copy is sampled independently, so the sample has
its real size and variance. Plans, limits, the byte format, the choice of runs and their reduction are the product's.

- A cell has the irregularity of its generated rows, and not of 2,350 times as many. That adds to the models' errors. The smallest scored lanes
  have a few hundred generated rows in a day, so **the figure by lane is pessimistic**, by an amount that was not measured.
- 50 fits stand for 1,880 windows. The controller's additions are not simulated. By their limits, about 130 files would remain, and take about
  1 GB more than the 50, since each repeats the buckets that it touches (computed).
- The newest 500M rows, or 0.05%, would be deltas, which have no bins.

**The check** was small: 20M rows under a budget of 100 MB, once generated in full and once as four copies of 5M. The certified shares were
22.6 / 16.9 and 22.2 / 16.6, and by lane 11.4 and 8.6 were within 2%. The copies got up to half as many sampled rows again, since they have
fewer distinct strata. It does not test a multiplicity of thousands. `tests/model/test_large_tables.py` checks the copies' inclusion probabilities.

## What was wrong

| Limit | Effect | Now |
|---|---|---|
| A plan divided 280M values among its 1,570 windows. | 0.18M values a window, although windows share their buckets | It divides them among at most 48. |
| A file had its rows' share of the table's values. | Each window was coarsened at once. | A file may have a twelfth of them. |
| Each input of an addition had its rows' share of the sum's limit. | Additions would have coarsened again. | Only the partial sum is reduced. |
| Coarsening dropped bins whose buckets were wider than it would have chosen. | 7 lanes kept bins | It keeps them, in their buckets. |

| Seed 7, budget 20M | Certified: 0.1%+ / 0.01%+ of the rows | By lane, within 2% | Gateway, GB | CPU, ms |
|---|---|---|---|---|
| Before | 87.9 / 65.9 | 33.1 | 5.9 | 34 |
| ... with windows of 9 billion rows | 90.6 / 71.0 | 37.6 | 7.8 | 29 |
| **With the four changes** | 95.7 / 83.2 | 41.8 | 6.4 | 15 |

The changes were not measured separately. The estimator also became faster between the first row and the last.

On seed 11, which no tuning used, the result is 96.1 / 83.9 and 46.7; [the benchmarks](../docs/benchmarks.md#60-tb) divide it by age. The
sample alone was not scored.

## Bins for the small lanes

Commit 503a77c3 gave the strata whose steps have under 12 bins a *base resolution* of 12 bins in about 12 buckets a plan, from the traffic that the gateways' limit
leaves unused. **It was removed again:** it gains 13 points by lane, which still misses 80, and takes a certified share below its required 95.

| Seed 7, budget 20M | Lanes with bins, newest plan | Files, GB | Gateway, GB | Certified: 0.1%+ / 0.01%+ | By lane, within 2% |
|---|---|---|---|---|---|
| Before [the new regression](error-regression.md) | 2,100 | | 6.4 | 95.7 / 83.2 | 41.8 |
| **With it** | 2,100 | 1.29 | 6.4 | 95.7 / 83.1 | 43.9 |
| ... and the base resolution | 9,400 | 1.43 | 6.9 | 94.9 / 82.1 | 57.2 |
| ... and files of up to 48M grid values instead of 24M | Not recorded | 1.62 | 7.0 | 95.7 / 78.3 | 55.9 |

On seed 8867, which no tuning used, the product has 95.6 / 86.8 and 46.3, in 8.2 GB. The gateway's memory is not what limits these:

- **A file's grids are dense in time.** Late rows are 1% of `freight`, but give a window of three minutes the buckets of 12 hours. With the base resolution, a window
  of the newest plan had 22M to 28M values, and one of the plan before had 134M. Coarsening them to the file's limit then took the largest lanes' bins.
- A larger limit needs more memory in every merger. Its larger files also made the gateway merge half of the rows into one run, whose sample then halved.
- A plan's duration is extrapolated from the newest 4 billion rows, late ones included. The base buckets of two consecutive plans were 2 and 24 hours wide.
- **The simulation probably cannot show 80.** The median scored lane has about 700 matching generated rows in a day. Their Poisson noise in the cut bins and buckets alone is
  about 1.6% of a count, and more of a heavy-tailed sum (computed). Ten times the generated rows would take about two hours of CPU.

So the next steps are sparse buckets for late rows, a division of the gateway's budget by the runs' rows, and a larger simulation.

## What remains

- **The figure by lane misses by far.** The lanes with 95% of the rows are about 10,000, and the smallest have about 100 sampled rows a day.
  Only 2,100 lanes have bins, and half of those have four for each column. The ladder spends its values on time buckets of the largest lanes.
  A set of 32 bins for each lane and day would take about 40M values a day. A plan that follows the workload could choose that.
- The gateway uses 6.4 of the 11.2 GB at which it aims. It merges the newest files into one run, whose limit then halves their sample.
- The sample gets only half of the files' bytes, since its rate reserves one entry a stratum for each window, which additions remove.
