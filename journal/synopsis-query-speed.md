# The speed of queries on synopses

The first correct estimator took 21 ms a query. A gateway may spend 6 ms in all, so the target for estimation was a mean of
3 ms and a p99 of 30. At 4 billion rows, the cost of a sampled row also limits the accuracy. The first changes brought it to 10.9 ms,
with a p99 of 47. [A second round](estimation-speed.md) replaced the scan in blocks, and has the present figures.

All figures are for `freight` with 400M rows in four streamed synopses (12.5M sampled rows), and its 400 queries. They are
times of `estimate_groups` on one vCPU of a shared Zen 5 host at 2.9 GHz, with a load average of 17 to 37 on 32 vCPUs. The
same run varied by 1.6 times with that load, and the host has no performance counters. No quiet host was measured.

## Each change's gain

All five versions ran in one process, alternating at each query. The figures are medians of three runs, in ms, and no run's
mean differed from its median by more than 3%.

| Version | Scan | Grids | Cells | Mean | p99 | By lane | By carrier | By hour | By category |
|---|---|---|---|---|---|---|---|---|---|
| Start | 13.2 | 2.1 | 2.1 | 20.9 | 107 | 51.0 | 22.8 | 11.0 | 15.8 |
| A list of 16-lane vectors, and a new layout | **5.9** | 2.3 | 2.1 | 13.8 | 69 | 35.7 | 14.5 | 5.7 | 8.8 |
| Grids for 16 strata at once | 5.8 | **0.6** | 2.1 | 11.8 | 52 | 27.2 | 13.7 | 5.8 | 8.7 |
| Cells skip unused features, and count no references | 5.6 | 0.6 | **1.3** | 10.9 | 47 | 24.2 | 13.0 | 5.6 | 8.6 |
| Prefetching in the loops over cells and runs | 5.7 | 0.6 | 1.2 | 10.9 | 47 | 23.9 | 13.0 | 5.6 | 8.6 |

The last change is within the noise. The first also stopped queries by hour from reading rows outside their windows, where
every residual is 0: the mean fell from 1.87M rows to 1.58M. Later rounds plan from that count, so some read other levels.
The certified share of the ad hoc mix went from 44.8 / 70.7 to 44.9 / 70.8, with the same coverage. With one round, 219
passes kept their results to 6 digits, except for the estimate and variance of averages whose count is about 0.

One later change affects widths, and was not timed alternately. Without a filter, a range's whole buckets are now a resolved
slice of their own, so only the cut buckets' rows are read. The mean fell from 1.58M rows to 1.53M. The certified share
stayed at 44.9 / 70.8 for the ad hoc mix, and rose from 45.7 / 70.5 to 46.3 / 71.5 for the standard one.

## The scan

| Design | ns a row with 3 filters, in separate runs |
|---|---|
| Plain numba loops over blocks. The accumulation did not vectorize, and remainders were scalar. | 9 |
| One fused loop of 8 lanes, with about 300 instructions of dispatch a vector | 5 to 6.5 |
| Blocks of 8-lane vectors, one slice at a time | 2 to 3.3; 6 or more by indices |
| One fused loop of 16 lanes. LLVM spilled all 14 accumulators, and unrolled the short loops over filters. | 1.6 to 4.7; **13** in small strata |
| **A list of vectors, read in blocks that span slices** | 1.9 to 3.2; **3.3** in small strata; 4.3 by indices |

A profile of the small strata showed the wrong guess. Searches and dispatch mattered less than the misses on each cell's
own records, which took 36%: strata are ordered by tier, and cells by code. So `plan_reads` first lists every vector to
read, and the scan prefetches columns and cells from that list. Times are 4-byte ranks, and searches read only every 16th.

The roofline on the loaded host: 15 bytes a row at the measured 6 to 16 GB/s are 0.9 to 2.5 ns. With its rows in the
second-level cache the scan takes 1.95 ns, for about 250 instructions a vector, while two FMAs a cycle would allow about 0.6.
The scan is near the first two limits together, so relieving one gained nothing. Each variant alternated with the product's
loop on the same recorded scans:

| Variant | Relative time: long spans; small strata; by indices |
|---|---|
| No prefetching of columns | 1.57; 1.42; 1.65 |
| Prefetching from the accumulating loop, without the indexed rows | 0.95; 0.96; 1.43 |
| Blocks of 16 vectors instead of 32 | 1.02; 0.92; 1.10 |
| A shorter copying loop for consecutive vectors | 0.97; 1.16; 1.01 |
| Buffers that are not 4 KiB apart | 0.99; 1.03; 1.02 |
| Two multiplications fewer for the variances | 0.99; 0.98; 1.00 |
| Every row in the cache, as a bound | 0.78; 0.70; 0.43 |

Not built:

- **float32** would halve the vector arithmetic, but not the bytes. It needs a rounding term in every interval, counts
  included, and a second loop for complete samples.
- **Keeping the first round's sums** is wrong: a weight is `max(1, (r - p) / (c - p))`, which is not linear in the threshold.
- **All rounds in one kernel call.** A warm call costs 1 to 10 µs, and a small query makes about 20.

Compiled for AVX2, the scan takes about 1.9 times as long, with the same results. For a generic x86-64 it takes 3 times as
long. There, two of 219 passes had other bounds in 27 cells. The cause was not traced; ties in the predictor's choices,
which round differently without FMA, would explain it.

## Grids and cells

A slice's integration fell from about 280 ns to 65. What remains is mostly adding to its cell's 230 bytes. A query by lane
has 18,000 cells of about 800 bytes in all, which no cache of one core holds, and each pass over them waits for memory.
Vectors for the intervals were not built: they would obscure the error model for at most 0.5 ms of the mean.

## Memory and loading

The grids' noise and extremes are now stored only for tiers that have them, and a stored synopsis releases the decoded
one. Copies are limited to 2^19 rows of a stratum, and the saving pays for partial copies of small categories.

| | Store | Loading |
|---|---|---|
| 12.5M sampled rows, before | 1,537 MB, and the decoded synopses' 880 MB | 10.7 to 13.5 s |
| The same, now | 1,492 MB | 6.6 to 12.2 s |
| One synopsis with its sample repeated to 30.6M rows | 97 bytes a row; 123 at the peak | 20 s |

So 120M sampled rows would take about 11.6 GB, before larger grids. In that synopsis the copies for lanes and carriers have
84 and 76% of the rows; a limit of 2^16 would leave 64 and 46%, and save about 12 bytes a row. The grids of the settled
table of 400M rows take 1.7 GB, and were not narrowed.

## What is left

| Part of the mean | ms | Next step |
|---|---|---|
| Scan | 5.7 | Read fewer rows. 1.58M rows cost 1.4 ms at the best measured bandwidth. |
| Grids and cells | 1.8 | Skip the small strata whose sample cannot narrow their hard limits, which changes widths. |
| The rest of a pass | 0.7 | Mostly zeroing the cells' arrays, and calls with cold caches |
| Conditions, strata, groups and answers | 2.7 | Kernels for the choice of strata of a pair, and for the answers of many groups |

Compiling the kernels of the mix takes 47 to 67 s on the loaded host, where it took 56 to 78. No function takes over 3 s.

Two copies of these modules in one process must rename their named tuples. numba's dispatcher identifies a tuple by its
class's name, so the second copy took a slow path of about 0.5 ms a call, which made the first comparison meaningless.

## Details of version 0.5.0

These supplement [the manual](../docs/error-model.md).

`ModelSet.estimate_groups` answers one aggregation from all the models of a view. Its code is in `model/estimation/`.
[The error model](../docs/error-model.md) has the formulas, and [Models and intervals](../docs/intervals.md) what an answer means.

### Steps

| Step | What happens | Modules |
|---|---|---|
| Store a model | Its grids become prefix sums, so that any range takes a few reads. Its sample is ordered for each stratum set: by stratum, then in runs of nested subsamples, then by time. | `store`, `stored_grids`, `sample_layout` |
| Split the filter | The predicate becomes a set of values for each column, ranges of time, and a *remainder*, such as an `OR` of two columns, that only sampled rows decide. | `conditions`, `filters` |
| Choose strata | Each model is read through the stratum set that resolves most of the query. Each value of another grouped column becomes a filter; with many values, the sampled rows are scattered to their groups instead. | `stratum_choice`, `grouping`, `parts` |
| Integrate | The grids resolve what they can. For the rest, they give the totals of the prediction and the hard limits. A cell without bins or sampled rows to read is then finished. | `integration`, `grid_formulas`, `time_windows`, `unread_cells` |
| Read the sample | A pilot corrects each cell's prediction, and a scan sums the residuals, 16 rows at a time. | `spans`, `sample_reader`, `pilot`, `residuals` |
| Bound | The sums become intervals, estimates and NULL marks. | `intervals`, `shrinkage`, `answers` |

The last three steps are one *pass*. A query has a pass for each summed value and `FILTER` clause. A table whose samples
hold all of its rows, up to 65,536, is scanned instead, so it is exact in every aggregate.
