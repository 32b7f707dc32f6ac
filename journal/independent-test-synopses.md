# Independent test of the synopses

The claims under test: each query's interval holds at the stated rate over redraws of the sample, no group is missing,
a group without `may_be_empty` has a row, a zero-width interval is exact, and the only error is `needs_exact`.

## Method

`python -m benchmarks.planted_tables FIRST_SEED END_SEED` generates tables of 0.3M to 2M rows. Each has six of fifteen
planted structures and one of five arrival orders. Its queries are aimed at those structures, and judged against DuckDB
at 95%. The tables, the queries and the first run came before any reading of the estimator or of its journal entries.

Each query is answered on three draws of the sample. A query with a gross miss (over 2% and three half-widths), or with
a cell that misses twice, gets 30 new draws. It is a systematic miss if those alone reject the rate at 1e-4.

## First results, at f19a216

Seeds 0 to 31 with `--queries 200 --states settled streaming many_hosts deltas`: 6,400 queries and 5.8M cells. The
figures are the mean percentages per query of cells that are covered / certified.

| Class | Queries | 1+ rows | 100+ | 10,000+ | 100,000+ |
|---|---|---|---|---|---|
| `COUNT` | 670 | 99.96 / 6 | 99.53 / 10 | 98.15 / 43 | 98.60 / 97 |
| `SUM` | 1,014 | 99.86 / 6 | 99.56 / 11 | 98.60 / 40 | 98.83 / 77 |
| `AVG` | 998 | 99.96 / 13 | 99.74 / 19 | 98.87 / 46 | 98.92 / 85 |
| Linear arguments | 348 | 100 / 0 | 99.89 / 7 | 99.24 / 25 | 99.41 / 52 |
| `CASE`, `FILTER`, `ABS` | 321 | 100 / 7 | 99.87 / 13 | 99.89 / 24 | 99.44 / 48 |
| Products and quotients | 347 | 100 / 0 | 99.93 / 1 | 99.18 / 9 | 98.29 / 40 |
| Ratios of aggregates | 344 | 99.99 / 3 | 99.97 / 6 | 99.86 / 14 | 100 / 49 |
| Joins | 334 | 99.59 / 5 | 99.81 / 6 | 98.26 / 19 | 98.09 / 36 |
| Percentiles | 331 | 100 / 11 | 99.94 / 18 | 99.22 / 36 | 99.23 / 51 |
| Deviations | 345 | 100 / 6 | 99.95 / 9 | 99.77 / 17 | 98.38 / 69 |
| `MIN`, `MAX` | 344 | 100 / 49 | 100 / 59 | 100 / 66 | 100 / 80 |
| Distinct counts | 301 | 100 / 34 | 100 / 58 | 100 / 85 | 100 / 93 |
| `HAVING` | 338 | 99.99 / 14 | 99.57 / 16 | 98.91 / 49 | 99.17 / 81 |
| Top 10 | 365 | 100 / 6 | 99.15 / 14 | 98.92 / 44 | 98.99 / 84 |
| **All** | 6,400 | 99.95 / 10 | 99.73 / 16 | 99.02 / 38 | 98.99 / 70 |

- Gross misses were 0.0078% per query, or 13 cells. All were averages or ratios.
- 33 queries were repeated. None was a systematic miss: the worst cell missed in 5 of 30 draws.
- No certain claim was false. The 72 refusals were all `COUNT(DISTINCT)` of a column that the models do not list.

## After reading the estimator

These runs used the same commit, and found no systematic miss, false claim or error.

| Run | Queries | Covered / certified, 10,000+ rows |
|---|---|---|
| The states `altered`, `merged` and `deleted`: added columns, different structures and sample levels, coarsening, repeated rounding and subtraction. Seeds 100 to 111, two draws, at most 500,000 rows | 2,400 | 98.98 / 29 |
| `tests/sweep` on the synopses, seven seeds on 1, 3 and 41 hosts. Three had `NUMBA_BOUNDSCHECK=1` | 5,040 | Certain claims only |

A run with ten times the byte budget was meant to test early stopping, but most of its answers were exact. With two or
three times the budget, and either a target of 5% or a budget of 10,000 sampled rows, 1,600 queries gave 98.97 / 36 and
no failure. That run came after the fixes below, as did 3,150 queries on seeds 400 to 420 in all seven states, with two
draws and at most 600,000 rows: 99.24 / 36, no gross miss and no failure.

## Finds

All came from tests aimed at the code. `tests/synopsis/test_planted_finds.py` has each.

| Find | Cause | Fix |
|---|---|---|
| The largest of many similar groups is covered in 10 to 60% of draws | The selection; see below | A miss rate by the listed share of the contenders |
| After sentinels of 1e15 to 3.4e38 are deleted, `SUM` and `AVG` are wrong with zero width: 1e25 for 1.3e7 | The sums had lost their digits to the deleted values, and the rounding bound saw only the remaining ones | A subtraction adds that rounding to the grids' noise. If it exceeds 0.1% of a typical value in each row, the column loses its sums |
| A filtered `MAX` of a column with 9999-12-31 23:59:59.999999 raises "out of range" | float64 rounds the estimate beyond the type | A time whose interval overlaps the type's range is clipped |
| `STDDEV` of integers near 2^60 that differ by under 100 is 0 with zero width | It lacked the allowance for rounding of the other aggregates | It has it |
| `SUM` of doubles near 1e160 is NaN; near 1e-170, 40% are covered | Variances overflow or underflow, and `np.isfinite` fails in a kernel that may reassociate | Open. Use the hard limits alone beyond 1e±140, and `abs(x) < inf` |

## Intervals of selected groups

Each group's interval holds, but `ORDER BY ... LIMIT` and `HAVING` list the groups whose errors favor them. A test of
single cells cannot see that, since each draw lists other groups. The first run's top 10 hid it too, as its groups were
skewed. The benchmark now also tests each query's pooled misses.

Let R groups be listed among m contenders, which are the listed groups and those whose intervals reach the cut. Each
side of an interval misses at a quarter of the stated rate a, and a cut gathers one side's misses from all contenders.
So the listed groups miss at up to (m / R + 1) a / 4. If m exceeds 3R, `GroupSelector.adjust_for_selection` therefore
asks for a second estimate with the rate 3aR / m. This is the false coverage rate of Benjamini and Yekutieli, but m
depends on the draw, so the rule rests on these measurements and not on their proof.

`COUNT(*)` under two filters, over 30 draws:

| Table | Selection | Covered before | After | Width |
|---|---|---|---|---|
| 1,000 equal groups, 600,000 rows | Top 1 | 33% | 100% | 1.79x |
| | Top 10 | 87% | 100% | 1.69x |
| | `HAVING`, about 13 pass | 90% | 100% | 1.61x |
| 200 equal groups, 2M rows | Top 1 | 60% | 100% | 1.77x |
| | Top 10; bottom 10 | 93%; 93% | 99.7%; 100% | 1.37x |
| | `HAVING`, about 8 pass | 91% | 99.6% | 1.37x |
| 5,000 Zipf groups, 2M rows | Top 10 | 98% | 98% | 1x |
| | Top 100 | 99.5% | 99.8% | 1.08x |

A threshold of 2R gave the same coverage with up to 9% more width. Counting all groups in m would need no second
estimate, but would widen every top 100 of 18,000 lanes; it was not built. On `freight` at 10M rows, the certified share
of the standard mix's top lanes with 10,000 to 100,000 rows fell from 82.5 to 82.1%. A third of that mix's selections, or
6% of its aggregations, needed the second estimate.

[Selections in other stages](selection-in-outer-queries.md) follow the same rule.
