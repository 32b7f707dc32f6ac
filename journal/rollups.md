# Rollups beside the mixture

**Replaced** by [intervals from the sample's residuals](design-based-intervals.md). [This code is deleted](deleting-the-mixtures.md).

## Problem

Analysts' own queries on wide tables had 74 to 79% of their large cells certified, against a target of 90%. Listing the
lost queries (seed 1, 20M rows, 45 judged queries a table) showed that few were the mixture's errors.

| Cause | Queries lost, `shipments_3` | `ad_bids` | Fix |
|---|---|---|---|
| Products, and differences with NULLs | 1 | 1.6 | Product cubes |
| Comparisons of two columns | 0 | 2.5 | Comparison cubes |
| `MAX` by category in a week | 1 | 1 | Extreme cubes |
| Distinct counts | 1 | 1 | Sketches; a rewrite of the `SELECT DISTINCT` subquery |
| Top-N of an identifier | 1 | 1 | Frequent values |
| A quarter of the lanes, as a join selects them: ±3.2% | 2 | 0 | The cost of many keys had outweighed their exact totals in the choice of family. |
| Percentiles, quotients, margins in a time range, two or more range filters | 3.9 | 3.4 | None |

The guess that products and comparisons were most of the loss was wrong: they were a quarter.

## Options

- **Derived columns in the mixture** would serve every filter. They were not built: training grows with columns times
  measures, and ten measures have 45 pairs.
- **Cubes** serve only filters on two small columns, but are exact, additive, and independent of the error model. A
  window knows a sampled value only by its bin, so no control variate could have fixed `a = b` (±22%).
- **Sketches that nodes compute on first use** cost training nothing, but `model` mode could not use them, and each query
  would fan out to every shard. Sketches in windows avoid both. Deltas have none, since 8 KB per column, host and tick
  would be 1.6% of the raw bytes at 500 hosts. So under heavy ingest, a count that includes the newest rows is scanned.

## Cost

CPU per row on a loaded machine, single runs:

| | `shipments_3` | `ad_bids` | `freight` |
|---|---|---|---|
| Each row added to every cube | 2.8 µs | 3.6 µs | 0.33 µs |
| Added to joint cubes of up to 2,000 cells, from which pairs are derived | 1.3 µs | 1.6 µs | 0.23 µs |
| Sketches of a settled window | 0.54 µs | 0.72 µs | 0.11 µs |

Settled training took 18 and 23 µs a row on the wide tables before, and their reports grew by 15% and 7%. Background
windows therefore have no cubes, and no sketches of group columns. Skipping each dimension's most frequent value and
recovering it by subtraction was rejected, because sums that should be 0 would not be.

## Result, on seed 2

20M rows, settled, `bench suite --mix own`. The baseline is 51de788.

| | `shipments_3` | `ad_bids` |
|---|---|---|
| Certified per query, 100,000+ rows | 78.8 to 92.3% | 77.9 to 92.2% |
| Within 2% per query, 100,000+ rows | 87.6 to 98.0% | 87.9 to 98.0% |
| Refused statements | 6 to 2 | 1 to 0 |
| Coverage per cell at 0.95 | 99.73%, unchanged | 99.91%, unchanged |
| Model bytes of raw bytes | 3.79 to 3.80% | 3.75 to 3.76% |
| Mean CPU of an answer | 7.4 to 8.1 ms, with four more answers | 10.6 to 5.5 ms |

In background windows, sketches took 155 of 7,030 ns a row on `shipments_3` and 370 of 9,830 on `ad_bids`, where two of the
five sketched columns were of little use (`city`, `deal_code`). Background windows therefore sketch only three columns
named like identifiers. `freight`, `payments` and `wide` have none, and pay nothing. The library has no vectorized update,
so each value that a 65,536-entry cache does not recognize costs a Python call.

## Found in review

- A host's sketches used 8 bits a register, twice the planned bytes. Only merged ones were compact.
- A truncated dictionary with few values could become a dimension, with one cell for all unlisted values. A check of the
  other models refused such filters by chance; the layout now excludes the column.
- Rows with NULL counted as unseen values, so every window from before `ADD COLUMN` forced a scan.
- On a cluster with 31M rows, the estimated top 20 customers by revenue had three wrong members, with `max_error_met`
  false. Before the rollups, `auto` had scanned that query in 0.3 s, since the models refused it. It now does so again
  unless the estimates meet `max_error`.

## Sketches by a group column

At first the daily sketches were divided by the smallest group column if bytes remained. 90 days of 40 carriers would take
29 MB, so that never served `shipments`, whose distinct shipments by carrier took five scans and 11 s.

| Layout | Result |
|---|---|
| Separate sketches by month and key, in up to as many bytes again | 1 MB a column for the carriers. Sketches took 700 instead of 190 ns a row of settled `shipments_3`, on a more loaded machine. Seed 4: `shipments_2` 90.8% certified, but `ad_bids` 89.6%, because its weekly count of campaigns by format had used the daily ones. |
| By day if that fits, else by month, else without time | Chosen |

Reports now merge in the buckets of their layout. Before, a merge chose its own finer buckets, in which two hosts' sketches of
one layout bucket stayed apart if their first rows differed by a day.

On the unused seed 5, at 614c5ba, the certified shares are 90.9, 93.8 and 93.7% on `shipments_2` to `shipments_4`, and 93.8% on `ad_bids`. They include changes to the mixture since the baseline. `shipments_2` had 89.9% on seed 3 without these sketches.
