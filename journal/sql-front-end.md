# The SQL front end

## Problem

Dashboards send general SQL, and the models answer one thing: filtered aggregates of single columns, grouped by columns and buckets. Whatever lies between must be translated exactly or refused by name, in well under 1 ms of the gateway's 4 ms.

## Parsing

sqlglot (compiled) parses a typical query in 117 µs, so it is used for SELECT and converted at once into our own tree, with an allow-list for every node and argument. Probing it showed four things that an allow-list alone does not catch:

| Finding | Response |
|---|---|
| It backtracks exponentially. 22 levels of `date(`, `int(`, `array[` or `a JOIN`, under 200 bytes each, did not finish in 5 s. | Its `max_nodes` counts discarded nodes too, so a budget of 8 nodes a token makes parsing linear. |
| Its function nodes are built for transpiling. `to_char(ts, 'YYYY')` arrives as `%Y`, and the origin of `date_bin` as a keyword. | Supported function names are marked in the token stream, so they parse as anonymous calls. Subclassing the parser to clear its function table failed: compiled classes cannot be subclassed. |
| It drops empty list items: `SELECT a,, b` parses as `SELECT a, b`. | Checked on the tokens. |
| It tokenizes everything after `EXPLAIN` and `OPTIMIZE` as one string. | That string is tokenized again. Table and user statements, which have our own grammar, use a small token reader. |

A parser of our own would be about as long as the converter and would refuse by construction. It was not built, because the library handles PostgreSQL's precedence and quoting.

## Translation

- **Filters** compile to two-valued predicates by asking for the rows where a condition is true, or false. NULL logic then needs no code in models or scans.
- **Filters on computed values** are inverted by bisection over the column's ordered values, using the operators themselves. Solving algebraically is wrong for doubles: `0.3 / 0.1` is below 3 and `0.3 * 10` is not, and decimal data sits exactly on such edges. Bucket edges are found the same way, and a bucket key keeps `scale` apart from `width` for this reason.
- **Bisection was too slow for time.** `ts::date >= ...` took 1,153 µs to plan. Reading the bound from the bucket edges took it to 413 µs.
- **Zone conversion is not monotonic,** so a bound on a wall clock can have three preimages. They are computed from the zone's transitions, which are found by probing `zoneinfo`.
- **Filters on periodic fields** (`extract(hour ...) BETWEEN 9 AND 16`) become lists of time ranges, after one aggregation by day finds the range of the data. The alternative, a new kind of condition, would have needed support in every model kernel.
- **A group key must be an injective function of a key that models know.** Merging groups afterward would need intervals for merged averages and percentiles. `CASE` keys become disjoint aggregations instead. "Group others" has a trap: a top lane that is itself named `Others` must join that group.
- **TIMESTAMP against TIMESTAMPTZ.** Treating every column as an instant is simpler, but then `ts AT TIME ZONE 'UTC' AT TIME ZONE 'America/Chicago'`, the correct PostgreSQL for a `TIMESTAMP` column, shifts the wrong way. So the schema records the declared type.

## Checks

- 3,200 generated queries in two session time zones agreed with DuckDB; 800 more run in the tests. The first 800 found no fault, and the fixtures found one: Metabase's Sunday week with two date casts was refused.
- 459 fixture and generated COUNT, SUM and AVG queries gave DuckDB's answers through the models of an unthinned table.
- 74,719 randomly mutated statements raised no internal error.
- Hand-written cases found what generation did not: `AM` matched the start of `America/Chicago` in a literal, and bucket indices overflowed at -2^63.

## Speed

CPU times on a shared machine with a load average of 27 to 80, where repeated runs differ by up to 1.6x. Gains below that are not claimed.

| Change | Before | After |
|---|---|---|
| Sort a numeric first key with NumPy, and use Arrow only for ties and text (18,000 groups, with HAVING) | 4,087 µs | 1,081 to 1,510 µs |
| Several small changes together: `COUNT(*)` without constant folding, a dtype table, `array_take` (parse, plan and finish of a top 100) | 833 µs | 450 to 653 µs |

No step dominates the rest. Caching the syntax tree by the statement's shape could save most of the 170 µs of parsing, 4% of the budget, and was not built. Sorting 18,000 text keys still takes 3.9 ms in Arrow.

## Details of version 0.5.0

### Statements

A column may be [generated](../docs/changing-tables.md#generated-columns), and a table may have a [`PRIMARY KEY`](../docs/primary-keys.md). `(LIKE u INCLUDING ALL)` copies a definition. Every table is in the schema `public`. A name may also have a database before that, which over the PostgreSQL protocol must be the session's if the statement deletes.

### Queries

| Clause | Accepts |
|---|---|
| Arguments of aggregates | Any expression of a row's columns. The models answer a linear combination of columns (`cost - 2 * weight + 1`) in `SUM` and `AVG`, a monotonic function of one column in `MIN` and `MAX`, and a `CASE`, `COALESCE`, `ABS`, `GREATEST` or `LEAST` of those; in other aggregates, `a * column + b`. Anything else, such as `weight * distance`, is a row expression. |

The models answer a comparison of a constant with a column, a monotonic expression of one (`weight * 2.2`, `ts::date`), `lower()` or `upper()` of one, a calendar field, or a `CASE` of those. Anything else, such as `cost > revenue`, is a row expression.

Expressions, ordinals and aliases. A key is a column, a time bucket, a calendar field, or arithmetic on one numeric column, such as `floor((x - origin) / width)`, `round(x)`, `n % 7` or `width_bucket`; a one-to-one or [text function](../docs/sql.md#text-functions) of one of those; or a `CASE` or condition whose other results are constants. `ROLLUP`, `CUBE`, `GROUPING SETS` and `grouping()` run one aggregation for each set.

Grouping by the raw values of a timestamp or floating-point column needs a scan. So does a key other than `floor((x - origin) / width)` or an integer division, unless it is increasing with at most 2,000 values, or its column spans at most 100,000 integers.

### Limits

Past 5,000,000 it takes 4, 16 or 64 more scans, each of a hash partition of the values.
