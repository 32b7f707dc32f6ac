# An independent attack on coverage

The models were tuned on the generators in `bench/`, so those cannot show their blind spots. Someone who did not write
the models built 15 other tables and about 30 query classes, in `experiments/coverage_attack/`:

```sh
python -m experiments.coverage_attack                                  # every table; settled, streaming, deltas
python -m experiments.coverage_attack --scenarios sentinels --rows 1e6
python -m experiments.coverage_attack --scenarios prices flat --rows 8e6 --states settled
python -m experiments.coverage_attack --scenarios incidents --rows 1e6 --states shards_500 --queries 200
```

Truth comes from DuckDB. Coverage is at 0.95 and averaged per query. A class has 20 to 200 queries, so one figure is
uncertain by a few points: each failure below was confirmed from its cause, not from its rate alone. Tables have 1M to
8M rows; misfit matters more as tables grow, and nothing larger was tried. "Before" is commit a430663.
The figures come from subsets of the query classes, so the commands above draw other queries.

## What held

No crash, missing group, malformed interval or refusal of core SQL. Periodic and bursty keys, dependence that flips,
parity of three columns, almost equal columns, Pareto tails, mostly-NULL columns, text concentrated in time, coarse
timestamps, backfills, four group columns, 32 columns, sums over 1,500 small keys and 32 windows all held, mostly above
99%. Sampled deltas had 98.6 to 99.6% per table.

Wrong guesses: daily cycles in a year of data, and a step shared by many small keys, were expected to hide below each
leaf's noise test and then add up. Both are covered, because misfit adds linearly; they cost width instead.

## What failed

The failures were found on seed 1. The figures are from seed 2.

| Table and query | Before | Cause | Fix | With the fix |
|---|---|---|---|---|
| `sentinels`: 20 readings of 3.4e38 among values near 100; SUM and AVG over other rows | 66 to 94% in most classes; 367 cells wrong with zero width | A time bucket's 32-bit prefix rounds to zero, which was taken as proof of no weight | Weights always carry the rounding error | 99.7% settled and 100% streaming, with no such cell; but the intervals of that column are too wide to use |
| The same, and 2^31 - 1 among counts near 30, with a filter that excludes the sentinel | Included above | Each non-empty bin is rounded up to one CDF code, and those codes accumulate | Add the length of the run of forced codes | Included above |
| The same, on a key without a sentinel, or COUNT below the sentinel | Included above | Scaled float32 weights underflow; the last bin reaches to the sentinel but looks nearly even | Scale by 2^60 more; such a bin is one lump | Included above |
| `prices`: `code = X` and a range of a fee that depends on the code | 86.7% | Pair cells were interpolated, but sparse codes have no order | Frechet bounds for a narrow range of a multimodal feature | 96.7%, half-width from 33 to 45% |
| `prices`: `code = X` | 96.7% | A range that starts at a knot got 0.7 of its bin's lump | The whole lump, and 3 times that under a weight | 100%, same width |
| `flat`: 60 clusters; one filter, narrow ranges | 98.2 and 97.8%; on seed 1, percentiles 84% and one filter 94 to 97% | A bin across a gap has its rows at both ends, so its halves look even | A bin far sparser than both neighbors gets a lump | 100%, half-width from 0.15 to 0.16% |
| `incidents` on 500 shards: SUM of one key within a ten-minute outage | 85.5% | Buckets last hours, and the outage's heavy rows stay within the noise | 1.7 times the hidden mass under a weight | 97.0% |

The fixes were measured together on a copy of commit 6a034ac; the three for `prices` and `flat` gave the same figures
without the others. On the standard mix (`freight`, 30M rows, seed 1, 300 queries, cells with 10,000+ rows), the median
half-width stays at 0.13% and 97.2% of cells stay within 2%. No stress class widens. CPU time was not compared.
The sentinel fix failed once: a weight that rounds to zero got the share 0, which removed its rounding error again.

## Honest, but too wide to use

These are open. `auto` mode has to refine them from rows.

| Case | Half-width | Cause | Likely remedy |
|---|---|---|---|
| One value of 1e9 among values near 50; any filtered SUM or AVG of that column | 200% and more, while the error is near 0.1% | Dispersion and codes are relative to the key's total | Keep outlier rows as exact points. This would also make `sentinels` accurate, and cover sentinels like 1e308, which still underflow float32 |
| SUM with two or three filters, 30 measures | 104 and 158%; COUNT has 2 and 20% | No weighted pair tables past 16 features | Weighted tables for the pairs that queries use |
| Four or five filters | 74 to 91% on `cycles`, `prices` and `dependence` | Filters past the third have only hard bounds | A sample as a check on independence |
| `GROUP BY extract(hour ...)` for one key over a year | 150% | 365 cut buckets, whose misfits add | A 24-cell table per leaf |
| `key NOT IN (...)` over 1,500 small keys | 25% settled, 95% streaming | Sums the small leaves | Subtract the excluded keys from the table's leaf |
| STDDEV | 9 to 82%; 296% on `tails` | 40 shared thresholds | A weight for squares |

One row from 1970 in a sampled delta makes `GROUP BY date_trunc('hour', ...)` list every hour between the extremes:
501,240 groups instead of 241. Trained windows list 241. This is open too.
