# Scanning live deltas

**Replaced** by [intervals from the sample's residuals](design-based-intervals.md). [This code is deleted](deleting-the-mixtures.md).

## The problem

At 2M rows/s, deltas took 33% of a gateway's CPU, and top-N queries 21%. Each delta and each summed column was a separate
scan of float64 values, with scalar selection and two lookups per category. Commit 5c372b4 has that code.

## Method

Each table has 22 ticks of 256 MB of raw rows on 8 simulated hosts, seed 1: two windows, then 10 deltas. The CPU figures are
those of `estimate_groups` **on the 10 deltas alone**, planning and bounds included, for 150 queries per mix. A query counts
with the faster of two runs. The 32-core Xeon was shared, and the same code varied by 50% between runs.

## Result

Mean ms in three alternating runs, then the highest p99:

| Table | Points | Standard, before | Standard, after | Ad hoc, before | Ad hoc, after |
|---|---|---|---|---|---|
| `freight` | 940,000 | 8.4, 9.1, 7.6 / 44 | 4.2, 4.7, 4.9 / 23 | 5.0, 5.2, 4.9 / 22 | 3.9, 4.5, 3.5 / 19 |
| `many_to_many` | 940,000 | 6.1, 6.1, 6.2 / 34 | 3.6, 3.8, 3.7 / 21 | 4.5, 4.7, 4.4 / 20 | 3.4, 3.5, 3.7 / 15 |
| `shipments_3` | 370,000 | 2.4, 2.7, 2.4 / 8 | 2.2, 1.8, 1.6 / 6 | 1.9, 2.6, 1.9 / 8 | 1.8, 1.5, 1.4 / 5 |
| `shipments_4` | 370,000 | 5.1, 5.5, 4.9 / 24 | 1.9, 2.2, 1.6 / 6 | 3.7, 4.3, 3.5 / 10 | 1.3, 1.8, 1.2 / 5 |
| `ad_bids` | 250,000 | 2.0, 2.4, 1.9 / 6 | 1.3, 1.3, 1.9 / 5 | 1.6, 2.0, 1.8 / 5 | 1.3, 1.3, 1.7 / 3 |
| `wide` | 200,000 | 2.0, 1.9, 2.4 / 9 | 1.2, 1.2, 1.7 / 4 | 1.9, 1.8, 2.1 / 4 | 1.1, 1.1, 1.6 / 3 |

**The aims of 1 ms for all deltas and 0.5 ms for planning and bounds are missed.** About 1 ms of every query is interpreted
code, spread over dozens of functions.

With both windows, whose kernel became faster in the same period, one run gave this mean / p99 in ms. **The target of 4 / 25
is missed on `freight` and `many_to_many`.**

| Table | Standard, 5c372b4 | Standard, cd32b7a | Ad hoc, 5c372b4 | Ad hoc, cd32b7a |
|---|---|---|---|---|
| `freight` | 12.5 / 66 | 8.5 / 51 | 8.6 / 29 | 7.0 / 23 |
| `many_to_many` | 10.4 / 56 | 6.7 / 39 | 8.4 / 30 | 6.5 / 22 |
| `shipments_4` | 7.4 / 27 | 3.3 / 12 | 5.9 / 19 | 2.4 / 8 |
| `ad_bids` | 3.7 / 19 | 2.6 / 10 | 3.2 / 11 | 2.6 / 8 |

The roofline of the scan on `freight`: a query reads about 5 columns of half the points, which is 10 MB in 32-bit words. One core
read 5.7 to 6.8 GB/s, so that takes about 1.6 ms. The scan took 2.3 ms, against 6.1 before. Another 2 ms follow the groups:
18,000 lanes of 240 bytes per pass, each with a scalar ratio estimate.

## Each change

Single runs, so differences under 20% mean little.

| Change | Measure, ms | Before | After |
|---|---|---|---|
| One call for all deltas and columns; 32-bit words with shared codes; filters into bit masks | Scan per query, `freight` | 6.1 | 3.0 |
| The same, with the limit on sums by key applied per group column | Scan per query, `shipments_4` | 5.1 | 0.8 |
| Vector gathers and scatters; one addition per column, since a value is NULL, positive or negative | A sum of almost all points by carrier | 14.8 | 8.9 |
| Blocks of 512 points instead of 1,024 | The same | 8.0 | 6.3 |
| Top-N keeps only contenders; counts of values share the scan; excluded points are subtracted. Not measured separately. | Standard mix on `freight`, mean / p99 | 7.2 / 33 | 6.3 / 27 |
| Weighted quickselect instead of three or more sorts | A percentile by status | 604 | 149 |
| The mean rank and the reference distribution from thinned points | `MAX` under a filter | 500 | 109 |
| All binary searches of a block advance together | `IN` with 1,000 numbers | 58 | 15 |

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Where are words and sums by key built? | In the file; in each process | In each process. They would add about 10 MB to a 14 MB file, and shared codes differ between processes. A new delta still costs each process 17 to 47 ms, as before. |
| Which 32 bits? | float32; the upper half of the float64 | The upper half. It has the whole range, keeps the order, and rounds toward zero, so a sum of points stays a lower limit. |
| Sums by key of a range of deltas | Prefix sums; one kernel over the deltas | The kernel. Exact totals would lose digits in the subtraction. |

## What limits accuracy under ingest

The certified share of the ad hoc mix, per query, for cells with an estimated 10,000+ / 100,000+ rows, on windows and deltas
together. Error terms were scaled inside the estimator. Deltas hold 45% of the rows, as early in a throughput run.

| Table | As it is | Windows without error | Deltas without the margin of 1.5 | A third of the deltas' variance | Deltas without error |
|---|---|---|---|---|---|
| `freight` | 32 / 47 | 38 / 54 | 36 / 54 | 43 / 66 | 80 / 88 |
| `shipments_4` | 24 / 34 | 31 / 40 | 26 / 38 | 31 / 50 | 66 / 75 |
| `ad_bids` | 29 / 48 | 34 / 50 | 31 / 51 | 36 / 63 | 76 / 86 |
| `wide` | 32 / 59 | 35 / 62 | 36 / 67 | 42 / 78 | 88 / 96 |

So deltas are the limit, and three times the points would not reach 55 / 75. Rows must enter windows sooner. A window's pass rates
as the prior of the deltas' strata were not tried. With fewer rows in deltas, [windows are the limit](streaming-accuracy.md).

## Failures and wrong guesses

- **A margin of 1.2 for variances that rest on many points.** The suite's test of coverage passed on 18 tables of only deltas.
  But at 100,000+ rows, several attack tables covered only 87 to 94% per query, as all queries share one sample. The margin of 1.5
  [holds](streaming-accuracy.md#coverage-of-deltas) on these tables.
- **The scan waits for memory.** With the data in the first cache level, scalar additions still took 3 ns per point and weight.
- **A model occurs once in a view.** Two ticks with identical rows have one digest, and so one object. Listing the deltas from a
  dictionary counted 100 rows for 200. The model tests passed, and a cluster test caught it.
