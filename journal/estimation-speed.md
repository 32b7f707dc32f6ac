# The speed of estimation, second round

The one-host run needs about 2M sampled rows of budget for its accuracy, and can spend about 2.5 ms on them.
**Estimation now takes 4.7 ms where it took 7.5, with a p99 of 16 ms instead of 31. The target for the mean is missed.**
[The first round](synopsis-query-speed.md) describes the design.

## Method

`freight` has 400M streamed rows in 8 mapped runs, of which 3 are deltas. Seed 7 tuned, and seed 11 reports. A figure is
the thread CPU time of `estimate_groups` on the standard mix: the mean of each query's median of three. A pass over 6 MB
precedes each query, and every 100th gets a new `ModelSet`.

The host is a shared Intel guest without performance counters, on which the same run took 6 to 16 ms as the load changed.
So the versions ran in separate processes on one vCPU, and took turns at each query. Without turns, one comparison showed a
false factor of 3.5.

| Seed 11 | Mean; p99, ms | Rows read | By lane | Top lanes | By carrier | By hour | Total | Ad hoc: certified; within 2%; coverage |
|---|---|---|---|---|---|---|---|---|
| Before, budget 2M | 7.5; 31 | 772,000 | 21.8 | 11.6 | 8.1 | 4.1 | 1.9 | 51.5 / 76.8; 86.7 / 96.3; 99.2 |
| After, 2M | 4.7; 16 | 634,000 | 11.5 | 7.9 | 5.1 | 2.9 | 1.3 | 51.8 / 79.2; 87.0 / 97.2; 99.3 |
| After, 1M | 4.1; 15 | 394,000 | 10.7 | 7.1 | 4.0 | 2.5 | 1.2 | 50.1 / 76.2; 85.6 / 96.2; 99.3 |
| After, 1M, without the deltas | 3.7; 14 | 354,000 | 9.7 | 5.9 | 3.7 | 2.3 | 1.1 | |

"After" includes the new allocation of `allocation.py`, which changes the rows and the accuracy. A run of deltas still
costs about 0.15 ms, since each has all 18,000 lanes. A new view for every query would cost about 0.5 ms more.

## Each change's gain

These are for seed 7 at the same rows. The old and new processes shared a vCPU without taking turns, so 0.03 is noise.

| Change | Its part, of its old time | Whole query, cumulative |
|---|---|---|
| One loop reads, filters and sums a vector in registers, and prefetches for a later one | Scan: 0.75 to 0.85 | 0.93 |
| An index finds the strata of a pair, for all runs in one call. Descriptions of columns last as long as their run. | Drill-downs: 0.65 | Not timed alone |
| Unread cells are finished at once. Slices are transposed and added as vectors. Cells have the newest run's order. | Grids: 0.76; planning reads: 0.66 | 0.82 |
| A shorter loop for whole vectors of one state; prefetching of grids | Scan: 0.78; grids: 0.63 | 0.75 |
| Unmasked strata are listed once for each view, and dense ids are not renumbered | Selection: 0.4 | 0.70 |

Later, and taking turns on seed 11: kernels for the screen of top groups, for the value of a rank and for short lists of texts
gave 0.95 in all, 0.90 for top lanes and 0.85 for drill-downs. The table above does not include that.

With 12M streamed rows, `many_to_many` then took 0.75 of its time, and `shipments_3` and `cdn_requests` 0.71. On `shipments_3`,
misses on indexed rows were 45% of the scan, so a sparse vector now prefetches all 16 rows. That was not timed alone.

Of 400 queries on `freight`, 396 kept all bounds to 6 digits. The others changed in at most 1% of their cells, and 3 to 6 of
100 changed on the other tables, mostly top groups. The cause was not traced; ties that depend on rounding or on the order
of the groups would explain it. Estimates changed in a fifth, since the regression samples cells in their new order.

## Less Python for top groups and labels

The workload was seed 7's standard mix on 8 runs of 400M rows, with a budget of 500,000 and a new view every 100 queries.
Three changes together take 0.98 of the time (0.977, 0.987 and 0.985), and all 400 answers are the same to 6 digits:

- The screen of top groups compiles its filters once for all runs.
- Labels come from Arrow's `array_take`, without the wrappers of `Array.take`.
- A kernel intersects ranges.

No change's own gain was measurable: against the version without it, each took 0.98, and the same code against itself 0.97.

**Taking turns has a bias.** Of two processes that run each query in turn on one vCPU, the second takes 0.975 of the time of
the first with the same code, probably since it finds the mapped runs in the caches. Each ratio above for the three changes
is the geometric mean of both orders: 0.958 to 0.963 with the new version second, and 0.997 to 1.015 with it first. The 0.95
of the previous section may include this bias.

Two guesses were wrong. The results that are cached for a view are cheap: the lines that rebuild them have about 1% of the
profile. Arrow's `filter` instead of `take`, for 18,000 ascending labels, took 0.7 of the time with all of them, but 1.2 with
97% and 1.5 to 2.5 with 55 to 80%, and was removed.

## The roofline

One vCPU reads 10 to 11 GB/s with prefetching, and 7 without. A mean query scans 8 MB, which takes 0.8 ms. The first guess
was that bytes limit the scan. They do not: its samples fall on arithmetic, and not on loads. The fused loop had about 270
instructions a vector, and the shorter one has about 82 of 512 bits, which take at least 15 ns. With the other hardware
thread busy it takes about 30.

## What did not help

| Option | Result |
|---|---|
| Integrating all runs for 2,500 cells at a time, so that the cells stay in the second-level cache | 0.99 for queries by lane. Removed. |
| Huge pages for the heap (`glibc.malloc.hugetlb`); with `PYTHONMALLOC=malloc` | 1.01 to 1.03; 0.94 to 0.96. Not adopted, since [ingest](ingest-throughput.md) avoids them. |
| Narrower filter columns | Not built: the scan does not wait for memory. |
| float32 | Not built. It would save perhaps a third of the scan, but needs a rounding term in every interval, and loses the variance of an `AVG` of similar values. |
| One scan for all measures | Not built. A query has 1.2 passes. |
| One kernel for a whole pass | Not built. A pass's Python is about 0.2 ms, and numba would compile every callee again. |

Compiled for AVX2, all 100 answers on `shipments_3` were the same, in about 1.5 times the time.

numba failed to type three helpers with an assignment expression, with an error that names no line.

## What is left

The profile is flat. At 2M, the scan has 30%, the grids 14%, planning reads 6%, the kernels over cells about 15%, and Python,
NumPy and Arrow about 25%. At the minimum budget the scan has only 13%, so a lower budget saves little.

Queries by lane and top lanes are 28% of the mix and 55% of its time, and nine tenths of their cells read no sampled row. A
further factor of two needs fewer slices for those cells: one set of totals for the small strata of all runs of a view.
