# 60 TB within a budget

## Problem

A window held at most 4B rows, so 940B rows meant 235 windows or more and about 290 GB on each gateway host. The merger took
12 GB for one window, and nothing limited the total.

## Options

| Option | Verdict |
|---|---|
| Evict models from the gateway, and fetch them on demand | Rejected. A fifth of the queries have no time range, and would fetch everything. |
| Keep 4B-row windows and shrink the old ones | Rejected. Each window has a fixed cost of about 8 MB, and of milliseconds per query. |
| A few equal windows that fill the budget | The best accuracy for old rows, but every query over a long range pays for all of them. Not built. |
| Geometric windows without a row limit, each of at most 1.5 GB | Chosen. Recent rows, which most queries read, keep the most bytes. |

The first plan let one window take its share of the 32 GB. The merger's sums are 2.9 times the model, and every host sends
a piece of up to that resolution, so 13 GB would have needed a merger partitioned by key. The 1.5 GB limit avoids that, and
one 60 TB table then takes 8 to 11 GB. The budget matters for several such tables, or for small gateway hosts.

The controller lowers one common limit until the windows' demands fit. A window records the limit that it was trained
under, because one that cannot shrink further would otherwise be retrained forever.

`OPTIMIZE TABLE` into one window would take an hour on such a table, and squeeze the recent rows into the same 1.5 GB. So it
joins models up to 8B rows, and larger merges are always trained as settled. Merges of 10B rows or more have their own
slots, or an hour-long one would stop those of 850M rows.

## Sizes

The square-root rule gave 0.42% of raw at 5B rows, against a goal of 0.3%. The size now grows with the power 0.27 between 1B
and 5B. A settled 5B-row model was not built from real rows. As a proxy, a settled 100M-row model was cut by the same
factor, 0.69 (seed 3, 150 queries): the 10,000+ cells within 2% went from 97.8 to 97.6%, the 100,000+ cells stayed at 98.8%,
and the median half-width of the former rose from 0.35 to 0.42%.

One background window of 130M rows in 80 pieces (seed 7, 150 queries; single runs):

| Share of raw | Within 2%: 100 to 10,000 / 10,000+ / 100,000+ rows | Query ms | Pieces, % of raw |
|---|---|---|---|
| 2% | 46.9 / 93.4 / 99.2 | 2.7 | 8.4 |
| 1% | 38.6 / 93.1 / 99.1 | 2.0 | 6.8 |
| 0.5% | 29.2 / 92.5 / 98.9 | 1.8 | |

Carriers did not change at all: their pieces, not the budget, limited them, and 1,137 of 2,000 had no shape. A cell of 2,600
rows in this window is one of 100,000 in a 5B-row table, so that band was used to compare allowances, in 40 pieces:

| Piece allowance | Share of raw | Within 2%, 2,600+ rows: all / carrier / lane | Sent by hosts, % of raw |
|---|---|---|---|
| 15% of the key's raw bytes | 2% | 86.1 / 81.5 / 93.5 | 9.4 |
| More for small keys (`host-pieces.md`) | 2% | 92.5 / 91.5 / 93.3 | 11.3 |
| The same (chosen) | 1.5% | 92.1 / 91.3 / 92.3 | 10.6 |
| One pool of 18% of the window, divided by rows to the power 0.4 | 1.5% | 93.3 / 93.1 / 92.3 | 9.1 |
| 15% assured, and the rest of a pool of 28% (commit "Pool the piece allowance across keys") | 1.5% | 94.3 / 94.7 / 92.0 | 12.9 |

The plain pool looked free, but under `'arrival'`, where every key is in every piece, a pool of 20% cut the 10,000+ cells from
93.0 to 85.2%. The assured form lost nothing there, but merges wait for its extra traffic.

## A trillion rows

Tests and experiments multiply real pieces by a power of two (`benchmarks/scaled_models.py`).

| Quantity | Finding |
|---|---|
| 32-bit time prefixes | **A wrong answer.** Past 4.3B rows of one key, a bucket with a few rows rounds to zero, which counted as proof of no rows, and its group vanished. The rounding allowance now applies there too. |
| Quantiles | Unbounded: 8 million for the table alone. Now at most 250,000 for it, and for all other keys 4M per sketch and 8M per window. |
| Outlier points | Up to 0.1% of the rows. The limit now leaves about 1M rows per column in the tail, as far as the quantiles resolve it. |
| float32 tables in a piece | 145,000 additions, which is 10B rows, erred by at most 2e-5 in a numeric test. Unchanged. |
| float32 range | Weights are scaled to 2^61, so 2^40 rows fit. |
| Row counts, totals, time profile, record offsets | Already 64 bits |
| Heartbeat timeout | It grew without bound with the rows. Now at most 60 s. |

## The merger

| Change | Measured |
|---|---|
| Sketches are merged as they arrive | 496 sketches, 3.7 GB compressed, peak at 3.4 GB. They were all kept before. |
| Quantiles sorted in padded blocks, grids fitted in threads | Sorting 2.2 to 0.4 s and planning 5.0 to 3.5 s, for 130M rows. Most of the rest is page faults. |
| Records written in threads; the sums freed before the file is packed, with one copy instead of two | 878 MB in 4.3 s, for 10.5 CPU s |
| Pieces decode in independent slices, on four threads, from a reused buffer | 16 pieces of a 3.8B-row window, three alternating runs: 31.4 to 32.9 s before, 15.3 to 15.6 s after |

The last change was first dismissed, because the locked part seemed faster than the network. Then 80 pieces took 130 s on
the cluster. Its CPU time fell only from 61 to 58 s, so the guess that page faults dominate was wrong; the gain is the threads'.

The peak is 5.4 GB at 3.8B rows and 7.9 GB at 1.06 trillion, without the pieces that wait in the node. The longest stall of
another thread was 23 ms on the window of 130M rows.

## Left open

- Errors and coverage of windows past 7B rows are unknown. `docs/capacity.md` has only widths, from scaled models.
- The largest merges send 500 to 1,000 pieces to one process, and a failure of that process restarts them.
- A window has at most 4,096 time buckets. Years of history in one window would not resolve hours.
