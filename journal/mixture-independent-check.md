# An independent check of the mixture models

**Replaced** by [intervals from the sample's residuals](design-based-intervals.md). [This code is deleted](deleting-the-mixtures.md).

The checker read none of the models' code. The new suite table has [its own entry](ad-bids-first-result.md).

## Method

Eighteen new tables of 10,000 to 5M rows were inserted into a three-node cluster with default settings, in 25 steps. Each class of
queries had about 160 random queries between the steps, and 160 after `OPTIMIZE TABLE`, in `model` mode. A quarter were repeated in
`auto`. DuckDB on the acknowledged rows was the truth. Coverage is the mean per query at confidence 0.95. A class's queries share one
table, so they are not independent. The scripts are not in the repository.

Each answer was also checked for missing groups, unmarked empty groups, marked groups with 10,000+ rows, zero-width misses, values in
place of NULL, and a true `max_error_met` beside a wrong cell or a wrong selection by `LIMIT` or `HAVING`.

## Coverage of each kind's worst class, streaming / settled

| Kind | New input | First, a5c2bb6 | New seed, 47d8b69 |
|---|---|---|---|
| Some of four group columns | An amount that is nonzero for two operations, and 12 times larger in one channel | 99.0 / 97.6 | 99.8 / 99.5 |
| Rankings, `HAVING` | 14 incidents, each in eight mid-sized keys | **88.2 / 49.7** | 98.4 / 94.8 |
| Groups that do not exist | One key's far tail by hour | 98.0 / **93.1** | 99.8 / 100 |
| A brief change in a large key | 2 to 20 minutes; also the hour beside it | 98.1 / 95.6 | 100 / 99.4 |
| Fine dependence | `613 * a mod 1000`, a sine, exclusive or | 98.1 / 98.8 | 98.8 / 96.9 |
| Filtered `AVG`, far tails | Taxi fares with Pareto surges | 99.0 / 97.7 | 100 / 99.3 |
| A time range alone | Bursts, cron jobs, midnight and five-minute timestamps, the last seconds | 98.4 / 99.8 | 99.7 / 99.7 |
| Totals beyond 2^53 | Ledgers that cancel, `AVG(flag - 2^60)` | **81.9 / 75.6** | 99.4 / 100 |
| Identifiers | 300,000 Zipf players, 20,000 product codes | 96.7 / 96.7 | 99.4 / 98.2 |
| Sentinels | -3.4e38, 1e150, 2^63 - 1, -9999 | 98.2 / 99.6 | 99.9 / 99.6 |
| An average of no values | NULL by category, key, range, day and pair | 100 / 100 | 100 / 100 |
| `MIN` and `MAX` of times and offsets | | 100 / 100 | 100 / 100 |
| The prototype's failures | Truncated and shifted dates, determined columns, small cells, groups emptied by a range | 98.8 / 99.1 | 99.2 / 99.6 |
| Drift | Price steps by key, app versions, three-way interactions | **94.9** / 97.4 | 97.4 / 96.3 |
| Products, comparisons, durations | | 95.9 / **92.6** | 98.8 / 97.5 |
| Extremes, percentiles, joins, window functions, `ROLLUP` | | 98.4 / 98.7 | 99.1 / 99.2 |
| After `DELETE` and new group columns; then settled | | 97.0 / 98.6 | 98.0 / 95.7 |

The ranking class covered 96.7% and 99.6% settled on two other seeds after its fix.

## Faults that were found and fixed

| Input | Got | Truth |
|---|---|---|
| A mid-sized key's count during its incident | 5 [1, 38] | 192 |
| `AVG` under filters on the third and fourth group columns, settled | 4,111 ± 0.8% | 3,126 |
| `AVG(flag - 2^60)`, from models and from refinement by keys | 24 [24, 24], `max_error_met` true | 1.45 |
| `SUM` of a column or product that is NULL in every matching row | 0 [0, 0] | NULL |
| `AVG(fare * (1 - tip / 100))` with heavy tails | 28.6 ± 1.4%, `max_error_met` true | 25.1 |
| A count by app version, which is nearly a function of time, streaming | 46,737 ± 1.2% | 48,985 |
| `SUM` of a signed column by the third group column, filtered on the fourth, streaming | 1,295 [1,202, 1,387] | 0 |

The last appeared in one random query of 160, so its class still covered 99.8%. Four statements of that form, repeated on three seeds,
covered 89.3% at 87acc80 and 99.8% at 07cb53c. Only that table was rerun after this fix.

No run had a missing group, an unmarked empty group, a wrong selection under `max_error_met`, an internal error or a failed training.

## Tables that nobody had seen

The fixes were made with those generators in hand, so only the seeds of the recheck were new. Eight further tables of 2M rows came from
random dependency graphs over 16 columns, and ran once at 1d34eb8, with 400 queries of zero to three filters per table and state.

| | Streaming | Settled |
|---|---|---|
| Coverage, worst table | 98.7 | 98.7 |
| Gross misses, pooled, per cell; per query | 0.006; 0.005 | 0.06; 0.01 |
| Gross misses per cell in the one table that had any | 0.06 | **0.53** (13 cells of two queries) |
| Certified, 10,000+ rows, per query | 40 | 70 |

## What remains, at 1d34eb8

- `model` refuses to group by an identifier. It also refuses nearly every filter, `MIN` and `MAX` that involves values beyond 2^53.
  `auto` scans these.
- On 1M settled rows, about 20% of the large cells of products are certified, and under 10% of those of comparisons of two columns.
- With one client, `auto` met `max_error` in 70 of 70 hard queries. With four busy clients on an overloaded host it met it in about
  half, and skipped scans even of 10,000 rows.
