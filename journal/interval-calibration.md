# Calibrating the intervals

**Replaced** by [intervals from the sample's residuals](design-based-intervals.md). [This code is deleted](deleting-the-mixtures.md).

## Problem

Summed variances cover about 10% of fleet-wide totals, because every leaf makes the same mistake. So a partial result
has a variance, which adds; a misfit bound in each direction, which adds linearly; hard limits; and a *grain*, the largest
unresolved contribution, which stands in for small-count bounds. The question was where misfit comes from when the
rows are gone.

Training measures it wherever a query can cut what a leaf stores:

| Cut | Measured |
|---|---|
| A time bucket | The balance of its two halves; the rate and the mean weight against its neighbors |
| A bin | The balance of its two halves; ties between consecutive values, which reveal point masses |
| A window | The cumulative and the peak drift of each feature over its buckets |
| A pair table's epoch | The variation of the pair's correlation over time |
| A table cell | Nothing extra: the curvature of the conditional rate across neighboring cells |

Where no table exists, the interval is the Frechet bound or the hard limit. Constants were tuned on seed 1 of each
generator and on the flights.

## Failures, in the order found

Coverage at 0.95, in %. Each fix was made for the cause shown by the worst cells; several were measured together.

| Failure | Before | Cause | Fix | After |
|---|---|---|---|---|
| Hours with 100,000+ rows; rare text | 96.7; 83.8 | 8-bit rounding was taken for independent noise, but steady windows round alike | A linear bound from the codes' norm | 100; 100 |
| 20-minute incidents, 100 to 10,000 rows | 87.8 | An anomaly within the noise of its bucket can be most of a narrow range | A floor of 1.5 standard deviations for ranges under four buckets, also without filters; peaks of the mean weight | 100 |
| Far tails, payments, per query | 92.4 | The last bin was extrapolated: 29 rows estimated, 1,628 true | In a lopsided bin, trust only the mass of each half | 99.6 |
| Three-way sums, wide table, 10,000+ rows | 69.5 | Count-only tables cannot see a weight that depends on two filters jointly | Half the Cauchy-Schwarz bound instead of a twentieth | 100 |
| Three-way, payments, 100 to 10,000 rows | 92.3 | A step inside a cell | More weight on curvature | 99.3 |
| Late events, payments, per query | 89.5 | A trend was extrapolated from the next window into a steady one | Cap the trend by the drift measured inside the window | 100 |
| A SUM outside its hard limits by 2 parts in a million | | Rounding slack was taken at the start of a bin, where the code is 0 | Take the larger end | |
| The same by 5 parts in 100,000 | | float32 sums of a weight scaled by its maximum | Power-of-two scales, and more slack | |

Wrong guess: the late-event misses were first blamed on drift hidden within a probe cell, and total variation and
shared abrupt drift were added for that. They did not move this class; the stored drift of that window was zero.

The hard-limit bugs were found by a test that widens intervals without bound, which leaves only the limits.

## Cost

On 100M freight rows, the median half-width of cells with 10,000+ rows went from 0.13% to 0.18%: with one filter from
0.52 to 0.79%, with two from 2.4 to 4.1%, with three from 6.8 to 11.5%. On the wide table, two filters went from 7% to
34%. Ordinary coverage is now near 99.9%, so intervals are about ten times the median error. They are sized for the
awkward cases, which training cannot always tell from the ordinary ones. Tightening them needs more measurement per leaf,
such as third moments for wide tables, and not smaller constants.

## After the independent attack

`coverage-attack.md` has the attack and its patch. These followed, each on seeds of that attack or of the benchmark.

| Failure | Before | Fix | After |
|---|---|---|---|
| One outlier widens or hides every other row's sum | Half-widths of 200% and more | Keep values over 100 times the 99.9th percentile as exact points | Sentinel tables: 100% covered, median half-width 0.5% |
| `code = X` and a filter that depends on the code | 89.2 | An error as large as a marginal share propagates in full | No class of that table below its rate |
| Nightly jobs by hour of day, mid-stream | 90.3 to 94.1 | Next to a nearly empty bucket, bound by the whole bucket | No class below its rate, on three seeds |
| The first and last minutes of bursty payments | 77 to 94, in one size band | Widen a cut by the square of the arrival roughness | See `docs/benchmarks.md` |

Three guesses changed nothing in their class. Flagging sparse integers as unordered did not help the codes, and 1.8 times
the time noise did not help the nightly jobs at 0.95 (it did at 0.99); both stayed. Doubling the minimum roughness was
reverted. The last fix was found on the reporting seeds, so payments is no longer a clean hold-out for that class.
