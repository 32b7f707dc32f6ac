# Independent tests of the fixes of wrong answers

Each [known bug](known-bugs.md) from 2.1 to 2.28 got new inputs at 43fdf67. They ran on two real clusters: 3 nodes on one host, and 42 nodes as 42 hosts of one
machine. The auditor was off. Each fix was read in its journal file, and twelve also in the code.

Most statements ran in `model` and `auto` on both clusters, on a table of 2.5M rows and 25,000 lanes, settled and streaming. They were
compared with `exact`, and the settled `exact` of one host with PostgreSQL 15. *Held* means no false certain claim, missing group, internal error or difference
from PostgreSQL, and interval misses in at most 8% of a statement's cells, or single narrow ones in a result of up to 12 cells.

| ID | New input | Result |
|---|---|---|
| 2.1 | Rare lanes that are negative, cheap, heavy, mostly returned, or only in the first week; by lane, carrier, hub and week; `HAVING`; bottom-N | Held. One hub of 300 missed by 11 half-widths, without `max_error_met`. |
| 2.2 | Batches of 500,000 rows alternating with 40 rows that have NULLs and negatives in three measures (42 hosts) | Held |
| 2.3 | Added boolean, numeric and date columns, and two reused names; with 0, 5 and 60,000 new rows; then as group columns | Held. On 42 hosts, 9 of 110 statements got `overloaded`. |
| 2.4 | A date that one carrier sets 40 days later and one hub lacks; a timestamp that one status and one carrier lack | Held |
| 2.5 | Keys at multiples of 37; `NOT IN`; lists of absent keys; a join on every third date; dates on four weekdays | Held |
| 2.6 | Negative outliers in products, quotients and a bottom-N | Held |
| 2.7 | The expression in `FILTER`, in `CASE`, under `SELECT DISTINCT`, and on timestamps | Held |
| 2.8 | Joins on `isodow`, month and date, in three zones, and on a second timestamp | Held |
| 2.9 | First NULLs, empty texts and negative ids in the later half of 24 batches | Held. Whether a window was extended or retrained was not checked. |
| 2.10 | `%`, `ceil`, products, running sums and comparisons of sums with scale 3, over 301 and 25,000 groups | Held. The float analogue [failed](bugs/float-totals-cancel.md). |
| 2.11 | A rare key with a large negative rate, as a divisor, and one of 2,100 integer keys; `CASE` on two texts | Held |
| 2.12 | Late-evening carriers by hour in Kathmandu and Chicago; lanes that run once a day | The lanes [missed](bugs/lane-timetables.md). |
| 2.13 | `DROP` of the *joined* table under a join, `NOT IN`, a scalar subquery and a preview; 8 rounds in `model` and `exact` | Held |
| 2.14 | Two left joins, a further `ON` condition, joined subqueries, `FILTER` | Held |
| 2.15 | Shares by day under a filter; sums under two filters and a time range | Held |
| 2.16 | `paid > total`, `=`, `IS DISTINCT FROM` and a difference, where 3% overpay | Held. Floats [failed](bugs/cube-ignores-float-rounding.md) in a cube. |
| 2.17 | A leader of about 30 rows, with `OFFSET`, filters, a negated sum and a product | Held |
| 2.18 | Sentinels by group, dates in 2199; rare small divisors, and rare long durations | The last two [failed](bugs/rare-small-divisors.md). |
| 2.19 | Two dependent filters by carrier and hub; a tariff with steps by weight | The tariff [failed](bugs/tariff-step-at-filter-bound.md). |
| 2.20 | Groups that dependent NULLs, time or an impossible comparison leave empty; percentiles; `BOOL_OR` | Held |
| 2.21 | Five hosts, two *killed*; text keys in `IN`, `OR` and a subquery, at three watermarks on two gateways | Held |
| 2.22 | `CUBE` over join keys, two aliases of a column, `x` and `x + 0`, repeated empty sets | Held |
| 2.23 | Values near -2^62 under `MIN`, negation and a filter; `MIN`, `AVG` and `BOOL_OR` of rare branches | Held |
| 2.24 | Windows over `OFFSET`, a limited CTE and `HAVING` | Held; `model` refused those with `OFFSET`. |
| 2.25 | Distinct booleans and texts, windows on joined columns, top-N by `CASE` and `coalesce` of an identifier | Held |
| 2.26 | Month and day steps in Santiago, midnight in the Azores and St. John's, other date formats, a quoted CTE | Held. `to_pandas` was only read. |
| 2.27 | In Chromium, checks of `ROLLUP`, `UNION ALL`, a filtered rank, after `DELETE`, and after a column was replaced | The last [failed](bugs/console-checks-replaced-column.md). |
| 2.28 | Retention shortened and lengthened under ingest; a one-key query, a preview, and a subquery with its own retention | Held: each `as_of` gave its rows or was refused. |

## The sweep

`python -m tests.sweep.runner SEED SEED+1 HOSTS` had no failure in 181 tables and 65,540 checked answers. Hosts are simulated. Each seed is a base plus the host
count, in steps of 100.

| Hosts | Seeds | Checked answers |
|---|---|---|
| 1 | 310001 to 312201 | 8,381 |
| 31 | 320031 to 321731 | 6,517 |
| 32 | 310032 to 312332, 330032 to 331032 | 12,856 |
| 33 | 310033 to 312233, 330033 to 331033 | 11,962 |
| 40 | 320040 to 321840, 330040 to 331040 | 10,816 |
| 41 | 320041 to 321841, 330041 to 331041 | 11,063 |
| 66 | 330066 to 331066 | 3,945 |

Its generator, with about 160 more templates, also ran on the real clusters: 19 tables and 10,941 answers on one host, 15 tables and 4,977 answers on 42. One
answer had a false claim, from [float totals that cancel](bugs/float-totals-cancel.md). Of 5,533 exact results, two differed from PostgreSQL's, probably by its own
rounding: a variance near 1.8 × 10¹², and a sum of `REAL`. Its check of [float ties](bugs/sweep-reports-float-ties.md) accepted wrong values.

About 9,800 random queries of the brief's forms, on 4M rows with timetables and tariffs, missed 0.2% of their cells per query.
