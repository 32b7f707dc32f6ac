# Row expressions, joins and the rest of an analyst's SQL

## Problem

Of 82 queries that an analyst wrote for a 29-column shipments table, 0.2.0 refused 19. TPC-H Q1 and Q6 were refused too.
Every aggregate and filter had to reduce to one column, and a query could read one table.

## Row expressions

`Measure.expression` and `ExpressionCondition` carry an expression tree, which scans compute with the evaluator that
already computed outputs. The rewrites to single columns stay, because the models answer those. `ComputedKey` lost its own
encoding and uses the same tree.

| Option for NUMERIC | Result |
|---|---|
| The evaluator's Decimals | Exact, but about 2 µs a row for one product. It remains the path for rare operators. |
| Arrow's decimal kernels | Not built: a second evaluator, and Q1's product needs 45 digits by its types. |
| Integers of a common scale (chosen) | The evaluator already switches from int64 to Python integers by magnitude. Q1 on 3M rows and 3 nodes takes 0.3 s. |

A quotient has no fixed scale. In an aggregate it is a float64. In a comparison, floats decide the rows that differ by more
than 1e-14 and Decimals the rest: `carrier_cost / revenue > 0.9` counts 113,839 rows, as the exact product does, where
DuckDB's floats count 113,851. `a / b = (SELECT max(a / b) ...)` would then match nothing, so a quotient is compared with a
subquery's quotient in float64.

`b <> 0 AND a / b > 1` must not fail. `match_rows` therefore evaluates an expression only on undecided rows, and storage
does not prune by expressions. If every input is a dictionary, only the distinct combinations are evaluated.

`SUM(x - 1e16)` as `SUM(x) - 1e16 * COUNT(x)` lost every digit, so mode `exact` evaluates float sums of several terms by row.

## Joins

A joined relation has one row for each key, so its columns are `lookup` calls. A scalar subquery is a lookup with a constant
key. That replaced the membership test of series limits, and gives joins between aggregated subqueries at no extra cost.

| Option for `GROUP BY region` | Verdict |
|---|---|
| Group by the join key, then add | Bounds add linearly over thousands of keys, and percentiles are impossible. |
| A `CASE` with one aggregation for each region | Tight, but `exact` would scan once for each region. |
| One lookup key, which is split into filters only for the models (chosen) | One scan, and the intervals of `lane IN (...)`. |

Only the last was built. With 3,000 lanes in 4 regions and 3.1M events, the models answer in 33 ms and the scan in 250 ms.
With a joined table of 1,000,000 rows, `exact` takes 0.4 to 11 s: key lists are Python tuples, and each chunk hashes the table
again. Converting a joined NUMERIC once for each joined row took `SUM(revenue * rate)` from 8.1 to 4.2 s. These are single
runs on a loaded machine.

The largest table is the main one. That guess is wrong for 2 orders and 3 customers, so a refusal tries the other tables.

## Intervals

- Grouping sets run one aggregation each, so a total is as tight as if it were asked for alone.
- A window's order can be uncertain. Each row gets the range of positions whose intervals reach its own. Ranks and running
  sums take the rows before that range as certain and those in it as possible. Other functions become unbounded there.
- `SUM` over a subquery's `LIMIT` assumed the estimated selection, and gave 2,178 with zero width for a true 1,314. The
  contenders now stay as rows that may exist.
- `percentile_disc` is within one row of `percentile_cont`, so above 500 rows it lies between the fractions f ± 0.002.
- `COUNT(DISTINCT)` of an identifier is scanned. A table-wide sketch would need a field in the model format.

`tests/sql/test_nested_intervals.py` builds bounds that hold for several subsets of a table and checks each query's result on
every subset. It found that the models' `COUNT(DISTINCT)` counted NULL. The comparison with PostgreSQL found
`COUNT(DISTINCT)` NULL under a contradictory filter. One difference is left, on seed 20: PostgreSQL rounds `x / 3` to a whole
number near 10^18, and the linear rewrite does not.

## Result

On 30.9M rows and one node, right after the load, all 82 queries equal DuckDB in `exact`. `model` answers 69 of them. The
other 13 need scans of up to 2.3 s, which the default timeout of 300 ms would refuse, so without `timeout_ms` such a scan
gets 10 s. `auto` then answers all 82.

## Too many points

Right after a bulk load of 31M rows, `origin_country <> destination_country` was charged 1,201 MiB for its points. That was `limit_exceeded`, for which `auto` scans only within the default 300 ms, so two of the 82 `shipments` queries were refused. It is now `needs_exact`, which gets 10 s. Thinning the points would let `model` mode answer too; it was not built, since deltas have no thinned copies.

## Details of version 0.5.0

### Joins and subqueries

The main table is the largest, unless the join needs that one's keys to be the unique ones. Any other table of up to 1,000,000 rows is scanned by each query, in every mode, and is not counted in `rows_scanned`.
