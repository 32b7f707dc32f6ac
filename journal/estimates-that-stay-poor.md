# Four recorded weaknesses of estimates that remain

## A filtered difference of similar columns

`AVG(z - x)` is estimated as two totals, whose errors do not cancel. The alternative is to estimate the row expression from the
sample. On 1M rows with `x` uniform up to 100,000 and `z - x` about 9, for two of five groups:

| Filter passes | Truth | Two totals | One row expression |
|---|---|---|---|
| 37% | 9.02 | -3.29 [-1,089, 1,088] | 8.17 [-46, 64] |
| 37% | 9.04 | 0.63 [-1,124, 1,122] | 7.40 [-47, 65] |
| 5%, and a time range | 8.99 | -147 [-8,847, 8,611] | 6.06 [-633, 652] |
| 5%, and a time range | 9.16 | 51.2 [-9,221, 9,284] | 9.28 [-655, 673] |

The expression is 14 to 20 times narrower, and still useless: the columns' extremes allow an unsampled row a difference of 100,000.
It would also lose the grids for columns that do not cancel, and the planner does not know which do. Only stored extremes of the
difference help, and a generated or learned column has those. Not built. `tests/model/test_rounded_bounds.py` has the expected failure.

## A miss repeats, because a table keeps its sample

Independent misses need independent samples. Dividing the sample into k parts widens every interval by about √k, and the misses
of each part still repeat. Drawing again means training again. Neither keeps the brief's precision and cost, so the rate stays one over the draw.
A miss that dominates a query class is widened away by the auditor, and that widening [now ends](auditor.md#ending-a-widening) with its cause.

## Sketches have a fixed hash

Of 1,000 sets of 60,000 consecutive integers, 9 missed, each by under 1.1% beyond a bound. That is within the stated 5%, but the
same set misses in every table. A salt for each table would change which tables miss, not how long a table does: all its sketches must
share the salt to be added. It would also be a new model format. Not built. `tests/model/test_distinct_counts.py` has the expected failure.

## Percentiles at a step

`percentile_disc(0.9)` of uniform integers from 1 to 20 did not miss in 2,000 cells of 200 draws, nor in 1,000 cells with the step at exactly
0.9. The recorded 3 misses in 84 draws are within the stated rate. The interval bounds a *rank*, so a miss at a step is as
large as the step. Only always including the next distinct value would prevent that, and every percentile of a discrete column would pay for it.
