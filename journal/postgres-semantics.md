# Agreeing with PostgreSQL

## Problem

Exact mode was tested against DuckDB, with a tolerance, so it differed from PostgreSQL wherever types or rounding decide a result: `100 * SUM(CASE ...) / COUNT(*)` was fractional, `floor(0.3::float8::numeric * 10)` was 2 as a group key, and `GROUP BY x + 1` listed 1.3 twice. `BOOLEAN`, `DATE` and `NUMERIC` columns had to be added without changing storage or models.

## Decisions

The rejected options were rejected by reasoning, unless a measurement is given.

| Question | Chosen | Rejected |
|---|---|---|
| Where are stored values decoded? | The planner binds a column as `unscale(stored)` or `decode_boolean(stored)`. Linear forms, preimages and keys then treat decoding as one more operator. | Decoding in scans and models: two implementations, and sums that are no longer integers. |
| How is a `NUMERIC` computed? | Exact vectors hold Python decimals, with PostgreSQL's choice of a quotient's scale. Estimates hold float64. | Fractions: `floor(1 / 3.0 * 3)` must be 0. Floats: `round(avg(price), 2)` of 1.00 and 1.01 must be 1.01. Decimals for estimates too: a Python object for each bound of each group. |
| What type has a `NUMERIC` result? | A decimal if its scale is fixed, and otherwise a double. | Always a decimal: `AVG(bigint)` would change type for every client, and its bounds can be infinite. |
| `INTEGER`, `SMALLINT`, `REAL` | Column types of their own. | Aliases: `SUM(integer) / COUNT(*)` is integral and `SUM(bigint) / COUNT(*)` is not, so the declared type must be stored. |
| A group expression that is not injective | `ComputedKey`: scans apply the gateway's evaluator to the distinct values, and models get edges from the same function. Float arithmetic or a zone conversion on bucket labels is instead checked for collisions at run time. | Merging groups afterwards: `STDDEV` and percentiles cannot be merged once finished. |
| `STDDEV` | Distances from one value of the group, subtracted as integers. | Chan's formula on the raw values, whose rounded mean gave 0.251 for a constant column. |
| A `SELECT` of constants | The planner, with DuckDB only for what it does not support. | DuckDB for all of them, which has its own zone data and division. |

## What failed

- The edges of a `ComputedKey` were first found by bisecting for every integer label. `round(price, -4)` has labels 10,000 apart, and was refused. Subdividing the ranges whose ends differ costs only as much as there are edges.
- sqlglot reads `INTERVAL '1.5 day'` and `INTERVAL '1.5' DAY` alike, and applies the cast of `TIMESTAMPTZ '...'::date` to the string. A marker in the string alone made it read `DAY` as an alias. Typed literals are now rewritten as tokens.
- Arrow's `utf8_upper` maps ß to ẞ, and Python's to SS. PostgreSQL leaves it.
- `IN` was assumed to cast everything to one type. PostgreSQL does so only for two or more constants, and then resolves `=` again: with `r` a `REAL` 1.1, `r IN (1.1, 2)` is true and `r IN (1.1)` is false.
- PostgreSQL is not always the more precise: its `stddev(integer)` near 7e8 has 9 digits. The test allows for that.
- Each exact query of the differential test waited about 90 ms for a new watermark, until the test set `as_of`.

## Details of version 0.5.0

### Differences from PostgreSQL

- `SUM(a * x + b)` is computed as `a * SUM(x) + b * COUNT(x)`, so with quotients, and with floats outside mode `exact`, its last digits can round differently. `SUM(real)` is added in double precision and rounded once. As in PostgreSQL, the order in which floats are added decides a comparison or a rank of totals that tie.
- A `numeric` quotient in an aggregate's argument or a preview's `ORDER BY`, as in `AVG(price / distance)`, has a double's precision. Products are exact, up to 38 digits. An average of over 16 digits keeps more of its fraction than PostgreSQL's, so its `floor` or `ceil` can differ by one.
