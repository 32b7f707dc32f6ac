# The SQL layer's cost per query

**Problem.** From SQL text to the estimator's call, and from its arrays to the result table, a query of the mixes took
0.8 to 1.2 ms with evicted caches, and over 2 ms in a loaded gateway. The aim was 0.4 ms. **It is about halved: the ad hoc
mix is at the aim on a quiet core, and the standard mix misses it.**

## Method and roofline

Recorded estimates of 4M `freight` rows pass through parsing, planning and `QueryRunner`, with the view, metrics and
result cache stubbed. Writing 8 MB evicts the caches before each query and in place of the models. 5,500 earlier queries
fill the template cache. `benchmarks/sql_overhead.py` does the same without the gateway's part.

With cold caches, the cost is the number of distinct functions that run, not their work. In µs:

| A kernel call | `all`, `arange` or `packbits` | `Array.from_buffers` | `Table.from_arrays` | The first Arrow `take` | An Arrow `cast` | A Python function |
|---|---|---|---|---|---|---|
| 4 to 5 | 5 to 7 | 9 | 14 | 26 | 45 | 1 to 3 |

A result of 18,000 groups and two aggregates has 0.9 MB, or about 0.07 ms at one core's bandwidth.

## Changes

| Change | Its own gain, in µs |
|---|---|
| Comparisons of columns bind their literals directly into ranges (`column_comparisons.py`) | Planning, median: 240 to 60 |
| A plan of one aggregation skips the stepwise executor (`single_scan.py`); output formats are part of the cached plan; kernels compute masks, errors and rank errors | Finishing, ad hoc: 630 to 330; standard: 880 to 460. Not timed apart. |
| Small results of plain columns skip the limits on time and bytes; a query's shape takes one pass | Before estimation: about 100 to 75 |
| SUM and AVG of NUMERIC and REAL are rescaled in a kernel (`scaled_cells.py`) | Finishing on `lineitem`, ad hoc: from 0.9 of the old time to 0.45 |
| The relative errors are vectorized for columns without NULLs | 18,000 groups, warm: 350 to 106; it was 430 |
| Templates of conjuncts replace the second `WHERE` parser (`filter_templates.py`) | None on the mixes. Filters with `IS NULL`, `NOT IN`, `LIKE`, functions or `now()` now skip sqlglot too. |

Mean thread CPU in µs, old and new alternating, on Sapphire Rapids cores of a busy host:

| Mix | Old | New | New, third run: parse, plan, before estimation, after it |
|---|---|---|---|
| Standard | 1,127, 1,203, 1,161 | 579, 564, 760 | 163, 147, 82, 368 |
| Ad hoc | 828, 988, 887 | 357, 355, 401 | 62, 66, 61, 212 |
| Standard and ad hoc on `lineitem`, one run | 1,991 and 1,807 | 923 and 898 | |
| The same on `freight` without `allow_wide`, one run | 1,621 and 1,470 | 1,118 and 860 | |

## Why the answers are the same

- A conjunct's shape is parsed between two marker conditions, with markers as its literals. It is a template only if it
  comes back as one operand with all markers in order, so precedence and literals that the parser interprets need no rules.
  30,000 generated and mutated filters, 12,535 of them from templates, gave the general parser's tree or error.
- Direct binding declines what it cannot prove equal: casts of the column, lists of REAL or times, empty ranges, errors.
- 34,000 statements ran on the old and the new code: 20,000 plans and 2,000 results of the mixes on five tables, and 12,000
  generated queries on estimates with NULLs, ties and infinite bounds. All tables, errors and miss rates were equal.
  One query, sorted by AVG of a NUMERIC, gave refinement other contenders, or another order of them.

## Wrong guesses, and what is left

- One kernel for the whole result looked necessary. But a result without ORDER BY already shares the estimator's buffers,
  so it would have saved only a few calls of 5 µs, and duplicated the selection rules. No function now exceeds 50 µs.
- The first templates of conjuncts lost `reads_clock`, so a cached answer would have kept an old `now()`. The comparison
  with the general planner caught it.
- Template misses are 13% of the standard mix after 5,500 queries, and add about 120 µs to its mean. Templates of select
  items would halve that.
- A top 100 of 18,000 unpruned groups takes about 0.35 ms for each estimation. `HAVING` (1.7 ms) and a sort by a text key
  (5 ms) of as many groups still use the evaluator and Arrow.
- **The second estimation of a top N remains**, in 55% of those queries here. Its miss rate depends on the contenders of the
  first. Starting at the worst rate would widen the intervals of clear leaders, and a rate from earlier queries would make
  answers depend on history. Scaling the bounds afterwards would ignore the groups that were pruned at the narrower ones.
  The remedy is for the estimator to keep its sums, and bound them again at another quantile.

## Details of version 0.5.0

These supplement [the manual](../docs/sql.md).

### Cost

`python benchmarks/sql_overhead.py` gives these CPU times on one core of a shared Intel Xeon machine under load. The query has four filters, a `COUNT` and an `AVG`, and the times exclude the models and the template cache.

| Query | Groups | Parse | Plan | Finish |
|---|---|---|---|---|
| Top 100 | 100 | 0.30 ms | 0.24 ms | 0.13 ms |
| Top 100 | 18,000 | 0.31 ms | 0.25 ms | 0.37 ms |
| Unordered | 18,000 | 0.31 ms | 0.24 ms | 0.11 ms |
| A ratio for every group | 18,000 | 0.30 ms | 0.26 ms | 1.0 ms |
| `HAVING`, sorted by an aggregate | 18,000 | 0.45 ms | 0.44 ms | 1.7 ms |
| Sorted by a text key | 18,000 | 0.42 ms | 0.30 ms | 5.3 ms |

A gateway process caches 4,096 statements of up to 2,048 characters without their `WHERE` clause, and 4,096 conditions without their literals. A statement whose clause joins such conditions by `AND` is then parsed and planned in about 0.12 ms.

The exact scan of rows in memory takes 13 to 34 ns a row with at most one group key, about 80 ns with two, and about 1 µs for a percentile of mostly distinct values.
