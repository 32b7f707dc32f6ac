# Distinct counts of identifiers on synopses

## The problem

A sample bounds a distinct count only within the inverse of its rate, so the synopses refused `COUNT(DISTINCT user_id)`.
Version 0.4.0 had HyperLogLog sketches in a layout that a window's planner fixed. Now hosts fit rows once, under a plan
made before those rows, and files add and subtract.

## Decisions

| Need | Choice | Rejected, and why |
|---|---|---|
| Adding without a common layout | A set is a list of cells, each with its own first and last time. Cells unite if the narrowest UTC hour, day, month or year that holds them is the same. | One width for a set: one small report with stray times would coarsen the whole table's sum. |
| The byte budget | The plan limits the cells of a window, and the bytes per row of a report. A sum coarsens only at 1,024 buckets or 4,096 cells. | Coarsening sums by bytes: the first two of 500 reports would set the unit of all. |
| Rows without a sketch | In a sum, a cell without content, whose rows add to the upper bound. A synopsis without the set adds its sampled values, and the upper bound of its other rows. | Dropping the set, as with strata: one small file would end all answers. |
| The newest rows | Deltas have sketches on up to 32 hosts. | On 500 hosts: a delta of 12,500 rows has 800 KB, so each column would cost 1% (computed). |
| Deleted rows | Their own sketches become removed cells. Each distinct value in them takes one from the lower bound. | Their row count: deleting one customer would take thousands. |
| A bucket that the query cuts | It counts for the upper bound only. | Refusing, as in 0.4.0 |
| Useless answers | Refused if the upper bounds add to over twice the lower ones | |

Integers with a small range are counted from their listed groups first, like texts. Sketches then narrow those limits.

Not built: the sampled values of unsketched rows that change no register bound the new values among those rows. That would
keep a count of returning customers narrow under ingest on many hosts. Today it is refused while the deltas have more rows
than the column has values.

## Measurements

Seed 2, 4M rows, one run each on two busy cores. Bytes are shares of the raw bytes of the fitted rows. The times are
noisy: `freight` has no sketch in its reports, and its two times still differ by up to 0.24 µs.

| Fit | `freight` | `shipments_3` | `ad_bids` |
|---|---|---|---|
| Settled file: bytes | 0.009% | 0.062% | 0.079% |
| Settled: µs a row, without and with | 0.85, 1.20 | 2.33, 3.82 | 4.85, 5.97 |
| A report of 500,000 rows, of 8 hosts: bytes | 0 | 0.043% | 0.083% |
| A report of 1M rows, of 500 hosts: bytes | 0 | 0.016% | 0.013% |
| The latter: µs a row | | 5.29, 5.96 | 6.06, 7.42 |

The library takes one Python call for each distinct value of a cell and block, which is most of that time.

## Columns that are not named like identifiers

Only settled plans sketched a column such as `customer` or `account`. Version 0.4.0 retrained an idle table by itself, and nothing does
now, so its count was refused until `OPTIMIZE TABLE`. The state did not matter; the name did.

| Option | Cost | |
|---|---|---|
| Retrain an idle table | Every row is fitted twice. | Rejected |
| Sketch such columns in every streaming plan | Up to a library call a row and column, for the delta and again for the window, without a limit | Rejected |
| The same in plans made for up to 16M rows, which last until 64M | That CPU for at most 64M rows, and 0.3% of the raw bytes, which the sample loses | Chosen |

On 3 hosts with 3M rows, three such counts were within ±1.9% while streaming and afterwards, and within ±2.9% after a `DELETE` of 0.2% of
the rows. They were refused in the first seconds, while most rows were in deltas without a plan. Of four benchmark tables at 2M rows, only
`payments` gained a sketch (`latency_ms`), and its sample fell by one level, from 11.2% to 9.4% of the rows. That offline build does not
calibrate its sizes; the budget falls by 9.5% (computed).

## Wrong guesses

- I first divided 0.3% of the raw bytes between the sets with and without keys. A table of 2.8M rows then lost its 28
  daily buckets, which 0.4.0 had. The sets with keys now get 0.12% in addition.
- A report's bytes were divided by the capped cell counts, which gave the sets with keys most of them. The reports of
  `ad_bids` above had one bucket instead of 28 for three columns. They are now divided as in files, and were not measured again.

## Details of version 0.5.0

These supplement [the manual](../docs/intervals.md).

Models count the values of a group column, of a text with up to 65,536 values, and of an integer with a small range, from
the groups that they list. For up to six identifiers, windows also have Apache DataSketches HyperLogLog sketches by time
bucket and by a small group column. A query that filters or groups only by those gets their union. Each row
that no sketch covers adds one to the upper bound, and each deleted value takes one from the lower bound.

| Property | Value |
|---|---|
| Half-width at 95% | About 1.9% |
| Columns | Integers and texts that are named like identifiers. Others with 1,000 or more values get sketches until the table has 16M to 64M rows, and from `OPTIMIZE TABLE`. |
| Buckets | UTC hours, days, months or years: the finest that fit 0.3% of the raw bytes, at 8 KB a sketch. A bucket that the query cuts counts only for the upper bound. |
| By a group column | Two identifiers, by group columns with at most 64 values, within 0.12% of the raw bytes. On over 32 hosts, only after `OPTIMIZE TABLE`. |
| The newest rows | On up to 32 hosts they have sketches by time. On more hosts, and before the table's first plan, they have none until their window closes. |
| Limit | 5,000 groups |

### Distinct counts

- Sketches follow UTC hours, days, months or years, whichever fit their byte budget. For two identifiers, they also follow group columns with at most 64 values.
- A bucket that the query cuts, and a row that no sketch covers, raise only the upper bound. Each deleted value lowers the lower bound by one.
- A column that is not named like an identifier needs 1,000 values, and from 16M to 64M rows on it needs `OPTIMIZE TABLE`.
- On over 32 hosts, the newest rows have no sketches, and those by group column need `OPTIMIZE TABLE`.
