# An independent test of model answers on clusters

The synopses had just replaced the old error model. This test was written from the README and the user docs, without sight
of the estimator, its tests or its benchmarks. It found no systematic miss and no false proof. It found three kinds of
answers that are too wide or too slow to use.

## Method

[benchmarks/cluster_answers](../benchmarks/cluster_answers) has four tables of 3,000,000 rows, and 376 queries: 152 aimed
at the structure, 24 of those repeated with the selection in an outer query, and 200 random ones.

| Table | Planted structure |
|---|---|
| `payments` | 15 values of 2e7, transfers that cancel, NULL patterns, an incident of eight minutes, a step, filters that depend on each other in five groups, rare small divisors and long durations |
| `telemetry` | Drift, late rows, a backfill, groups that are late, brief or daily, a Pareto tail of index 1.1, almost constant and almost zero columns |
| `auctions` | Near ties among 300 groups, a checkerboard of two columns, a three-way interaction, rare refunds, a join with rare large multipliers |
| `meters` | Runs of 2,000 identical rows, patterns in the row index, large offsets, point masses one ulp apart, NULL keys, timestamps in 1970 and 2096 |

```sh
draftmark cluster up --directory hosts-64 --nodes 64 --hosts 64 --gateways 1
python -m benchmarks.cluster_answers.runner --directory hosts-64 --output-directory results --table payments --placement key
python -m benchmarks.cluster_answers.report results
```

- Each table is loaded into clusters of 3 and 64 nodes, one node per simulated host, with both placements. Both clusters and
  the clients shared seven cores, so times are those of a saturated machine.
- Each load is queried in `model` mode in five states: streaming, just after ingest stops, after a `DELETE`, after
  `OPTIMIZE TABLE`, and under 60 concurrent clients. The first four use a `timeout_ms` of 10,000, for full effort.
- The truth is DuckDB's. While streaming it is `exact` at the answer's watermark. `exact` equalled DuckDB on every query of
  the four tables on 3 hosts at b04b06e, and of `auctions` on 64 hosts at 0272cfe.
- Coverage fails if a table is under 95%, or if a class and band, or a query pooled over its loads, is under 95% in a
  one-sided binomial test at 0.001. A cell is *certified* if both bounds are within 2% of the estimate. A *gross* miss is
  over 2% and three half-widths.
- Three tables, their queries and the test were fixed before the first run. `meters` and the outer selections were added
  after the first results, and fixed before their own.
- One check was corrected after its first result. It took a NULL estimate with equal bounds for a wrong zero-width interval
  when the truth was NULL. [Those bounds](../docs/intervals.md#groups-and-null) describe the value if it has one.

## Results

| | b04b06e | 0272cfe |
|---|---|---|
| Loads | 13, and two states of another | 16 |
| Queries sent | 6,060 | 7,520 |
| Cells | 4,538,973 | 5,337,817 |
| Failures of the coverage test | 0 | 0 |
| Gross misses; their mean share of an answer's cells | 2; 0.000006% | 4; 0.00001% |
| Zero-width intervals; wrong ones | 406,939; 0 | 546,253; 0 |
| Missing groups, unmarked empty groups, wrong NULLs | 0 | 0 |
| Answers with `max_error_met`; wrong ones | 660; 0 | 831; 0 |
| Of those, selections; off by over 2% | 18; 0 | 24; 0 |
| `needs_exact`; `limit_exceeded`; `timeout` | 169; 3; 1 | 258; 6; 0 |

The run at b04b06e had 24 concurrent clients. The tables below are of 0272cfe, and give coverage (certified share) in percent,
by the group's rows. States and cells share samples, so they are not independent trials.

| | 1 to 999 | 1,000 to 9,999 | 10,000 to 99,999 | 100,000+ |
|---|---|---|---|---|
| `auctions` | 99.97 (11) | 99.54 (12) | 99.08 (38) | 99.34 (53) |
| `meters` | 99.75 (33) | 99.50 (43) | 99.35 (45) | 99.25 (80) |
| `payments` | 99.93 (15) | 99.70 (18) | 99.55 (37) | 99.34 (65) |
| `telemetry` | 99.90 (14) | 99.59 (28) | 99.46 (57) | 99.71 (59) |
| Aimed `COUNT`, `SUM`, `AVG` | 99.87 (27) | 99.53 (43) | 99.29 (53) | 98.84 (83) |
| Random `COUNT`, `SUM`, `AVG` | 99.97 (5) | 99.58 (17) | 99.33 (50) | 99.54 (86) |
| Expressions | 99.91 (0) | 99.79 (0) | 99.62 (9) | 99.62 (29) |
| Joins | 100 (0) | 98.16 (0) | 98.29 (19) | 99.74 (58) |
| Percentiles | 100 (0) | 99.40 (5) | 98.94 (39) | 99.05 (57) |
| Extremes | 100 (27) | 100 (57) | 100 (61) | 100 (56) |
| Deviations | 99.99 (1) | 99.92 (13) | 99.60 (4) | 98.75 (28) |
| Distinct counts | 100 (0) | 100 (28) | 100 (36) | 100 (36) |
| Top groups | 100 (5) | 98.91 (5) | 99.36 (26) | 100 (78) |
| `HAVING` | 100 (2) | 99.27 (5) | 99.23 (7) | 94.74 (68), 36 of 38 cells |
| Outer selections | 100 (2) | 99.05 (4) | 99.31 (21) | 98.47 (76) |

| Groups of 10,000+ rows | Streaming | Stopped | Deleted | Optimized | Overloaded |
|---|---|---|---|---|---|
| 3 hosts | 99.45 (48) | 99.49 (52) | 99.45 (53) | 99.45 (58) | 99.56 (57) |
| 64 hosts | 99.18 (21) | 99.26 (30) | 99.37 (54) | 99.38 (51) | 99.45 (49) |

The placements differ by at most 0.3 points of coverage. Overload changed the widths of 784 of 1,462 answers, by a median of
2%, and their groups of 10,000+ rows were covered at 99.48%. A larger reduction of effort was not reached.

All gross misses are `percentile_disc(0.9)` of an integer from 1 to 20, whose distribution has a step at exactly 0.9:
17 [17, 18] for 19. They are three groups in two loads, and that query covers 99.6%.

## Redraws

Six further loads of `meters` and nine of `payments` on 3 hosts, at b04b06e, had no failure and no gross miss. Over all loads,
one cell missed four times, of 16: a count of `payments` over 27 hours. It had been chosen among 828,000 cells, so it
was loaded again: 42 of 43 new samples covered it. Those were queried at once after the insert, with wider intervals.

Single runs of other tables at b04b06e, which the package does not include, found no false claim either: magnitudes from 1e-200 to
1e150, integers near 2^63, an added column, three deletions that remove values of 1e18, a change of `group_columns`, and fully
periodic rows (98.8% of 31,320 cells).

## Wide and slow answers

The first three repeat on simple tables of 2,000,000 rows, at both commits. Their figures are of 0272cfe. Every interval holds.

| Case | Answer |
|---|---|
| A difference of two large, correlated columns under a filter. `opening` is uniform up to 1e6, and `closing` is about 9 more. | After `OPTIMIZE TABLE`, `AVG(closing - opening)` of a group is 235 [-8,837, 9,307] for 9.03. That of the table is 15.4 ± 4,253 for 9.00. `auto` scans. |
| 220 timestamps in 1970 and 2096, before `OPTIMIZE TABLE` | A filtered query of 338 hours takes 6.1 s, and fails with `limit_exceeded` for over 1,000,000 groups. At b04b06e `auto` answered it. |
| On 64 hosts, while the rows are in deltas, ten values of 2e7 in one group | The unfiltered sum of another group, whose values are about 9, is 371,024 [356,186, 686,287,510] for 361,191. It is ±0.12% 13 s after the insert. Just after ingest, the median half-width of such sums of 10,000+ rows is 6,700% in `payments`, 1,100% in `telemetry` and 20% in `auctions`. On 3 hosts it is at most 0.01%. |
| `COUNT(DISTINCT identifier)` | Without filters or groups, it is refused while streaming, just after ingest and after a `DELETE`. By a group column of 3 to 6 values, it is refused in every state. |
| The top ten of an identifier | Refused for a text, in an outer query, and at times on 64 hosts before the rows are in windows. |
| Three distinct counts by 100 groups, of columns with up to 3,000 values | Up to 6.1 s, and one `timeout` at b04b06e |
| The first query after one insert of 3,000,000 rows, at b04b06e | Up to 6 s. Once it was `unavailable` after 10 s, when a delta was late on the saturated cores. |

## On the final estimator

The test ran again at a141ab3b, unchanged: all four tables with both placements, on 3 and on 64 hosts. Both clusters shared ten
cores with other checks. It found no systematic miss and no false proof. `exact` was not compared with DuckDB again.

| | a141ab3b |
|---|---|
| Loads; queries sent; cells | 16; 7,520; 5,198,607 |
| Failures of the coverage test, also for each cluster alone | 0 |
| Gross misses; their mean share of an answer's cells; of an aimed answer's | 1; 0.00005%; 0.0001% |
| Zero-width intervals; wrong ones | 521,198; 0 |
| Missing groups, unmarked empty groups, wrong NULLs | 0 |
| Answers with `max_error_met`; wrong ones | 885; 0 |
| Of those, selections; off by over 2% | 74; 0 |
| `needs_exact`; `limit_exceeded`; `timeout` | 243; 0; 0 |
| The lowest coverage of a class and band | `HAVING`, 100,000+ rows: 35 of 36 cells. The next is 98.38%. |

| Groups of 10,000+ rows: coverage (certified share) | Streaming | Stopped | Deleted | Optimized | Overloaded |
|---|---|---|---|---|---|
| 3 hosts | 99.38 (48) | 99.52 (50) | 99.27 (52) | 99.54 (56) | 99.56 (56) |
| 64 hosts | 99.14 (17) | 99.19 (20) | 99.33 (52) | 99.42 (50) | 99.41 (50) |

On 64 hosts, the certified share fell from 21 to 17% while streaming, and from 30 to 20% just after ingest. The cause was not traced.
Those states depend on how many rows are still in deltas, and so on the machine's load.

Two suspects were loaded again with `--redraw-count`, half of the times on each cluster. Both were chance.

| Suspect | New samples |
|---|---|
| Two queries of `telemetry` covered 17 of 20 counts. All their misses were in three states of one load, which share a sample. | 23 and 24 of 24 covered |
| The gross miss: a median of 9,621 rows of `meters`, 0.3 [0.3, 0.309] for 0.334. Nearly half of the column's values are 0.3. | 81 of 84 covered. Two of the misses were gross. |

Those 108 loads had 3.2M cells, no failure of the test and no false claim. Seven cells were gross misses: four medians, and three
totals of groups of under 140 rows.

## Wrong guesses

Runs of identical rows and patterns in the row index were expected to break a sample that depends on a row's content or
position. Deleting values of 1e18 was expected to leave rounding errors under zero-width intervals. Neither happened.
