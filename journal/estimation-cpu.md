# Estimation CPU across keys and windows

**Replaced** by [intervals from the sample's residuals](design-based-intervals.md). [This code is deleted](deleting-the-mixtures.md).

## The problem

Estimation took 10.5 ms on `freight` and 8.6 on `many_to_many`, against a target of 4, and 80% of a gateway's CPU on a real
cluster with 14 windows. [The windows' kernels](window-kernels.md) and [the deltas' scan](delta-scans.md) had each been
optimized once. The hope was a structural change that makes the cost follow the result's groups.

[A later attempt](estimation-vectors.md) continues from here.

## Method

`freight`, seed 1, 300 queries per mix, in three states:

| State | Models |
|---|---|
| Live | 2 windows of 24M rows and 10 deltas |
| Many | 8 windows of 12M to 48M rows and 4 deltas |
| Large | One settled window of 250M rows and 337 MB, with 2,900 lanes that have a profile |

The 32-vCPU EPYC was shared, at load averages of 10 to 35. The same code took 4.8 or 9.1 ms depending on the load, and
simultaneous processes differed by 50% depending on their cores. The only stable comparison was *lockstep*: one process per
version, all pinned to one CPU, taking turns query by query. Each query then starts with cold caches, as on a gateway, and
the times are about twice those of a quiet host.

`perf` finds numba's kernels if a perf map is written from the symbols of the cached object code. With `NUMBA_DEBUGINFO=1`,
`addr2line -i` on that object attributes samples to source lines, through all inlining. That found every gain below.

## Where the time went

Standard mix, ms per query, one profile each under load, before the changes:

| Part | Live | Many |
|---|---|---|
| Interpreter, NumPy, allocation and Arrow | 2.4 | 3.3 |
| Calibrated keys | 0.6 | 1.6 |
| Scaled and small keys | 0.5 | 1.5 |
| Windows' samples | 0.4 | 1.0 |
| Trees, filters and time groups | 0.3 | 0.8 |
| Deltas | 2.3 | 1.1 |
| Bounds | 0.5 | 0.5 |
| All | 7.1 | 10.2 |

Groups already select the keys: a query by carrier reads 2,000 keys of a window, and a total reads one. The factor that
remains is windows times passes, 5.6 on average in the state Many, and windows share no structure.

**Roofline.** One thread of the loaded host moves about 7 GB/s. In one window and pass, a query by lane reads and writes 192
bytes of each of 17,000 groups (6.5 MB), and reads about 2 MB of grids, weights and sample: 1.2 ms. The state Many then needs
6.7 ms by lane, plus 2 for the deltas and bounds, and the standard mix about 3 ms. The interpreter adds about 1 ms per query
and 0.3 per window. So **4 ms is below this design's floor at that many windows**, unless the interpreted part disappears.

## Each change

Lockstep, the classes lane, top lanes, carrier and hour; mean / p99 in ms. Each row includes those above it.

| Version | Large | Many |
|---|---|---|
| Before (cbd6420) | 16.3 / 64 | 18.0 / 79 |
| Prefetching, runs of bins, aligned groups and incremental top groups (1a1e1c0) | 11.6 / 46 | 13.7 / 58 |
| Thinned samples; calibration and small keys in vectors | 10.9 / 45 | 12.9 / 55 |
| Scaled keys and time slices in vectors too (not kept) | 10.7 / 41 | 12.9 / 52 |

The changes within a row were not timed separately. These are their lines' or kernels' shares of the profiles:

| Change | Why | Before | After |
|---|---|---|---|
| A group is four aligned cache lines, and a cell writes three | Its 240 bytes spanned five lines, and the fifth was never prefetched | 0.2 ms on that one field | |
| One sweep for the presence of rows and values, with prefetching | There were three or four | 0.21 ms | 0.04 |
| The next key's profile and weights are prefetched; uncut runs of bins are summed as vectors; weights add up in registers | Cache misses were a third of calibration | 1.6 ms | 1.0, with the next |
| Eight cells are fitted at once | The regression was 40% of calibration at 60 TB | | |
| A window that the time range covers uses its exact totals | It summed up to 7,400 buckets per key | 0.2 ms | |
| A second round of top groups evaluates only the new keys; the guess reads 1,000 sampled rows | 9 of 54 queries needed a second round, which repeated the first | | |

A new numba type of eight doubles lets the scalar formulas run in vectors unchanged, but for their per-cell conditions.

**Accuracy.** Estimates and bounds moved by 0.1 to 0.4% of the interval's width, as a mean over measures. On `freight` at 50M
rows and three attack tables (seed 12, 200 queries per mix, settled and streaming), the second step changed no coverage or
certified share in two decimals. Those windows are rarely thinned, so `test_thinning.py` forces it.

## Whole mixes

Medians of three runs of `benchmarks.query_cpu measure --seed 62`, with both versions running at once at load averages of 30 to
79; mean / p99 in ms. `docs/benchmarks.md` has all tables from a later run.

| Models | Standard, cbd6420 | Standard, e182f73 | Ad hoc, cbd6420 | Ad hoc, e182f73 |
|---|---|---|---|---|
| `freight`, settled | 5.7 / 27 | 4.8 / 19 | 5.3 / 18 | 4.2 / 12 |
| `freight`, `throughput` | 11.1 / 70 | 7.5 / 39 | 8.9 / 34 | 6.6 / 21 |
| `freight`, Large | 11.1 / 59 | 8.4 / 46 | 8.7 / 37 | 6.7 / 25 |
| `freight`, Many | 13.1 / 79 | 9.7 / 48 | 11.3 / 45 | 8.9 / 30 |
| `freight`, 60 TB | 54 / 469 | 31 / 232 | | |
| `many_to_many`, settled | 5.6 / 27 | 4.3 / 18 | 4.8 / 18 | 4.1 / 14 |
| `many_to_many`, `throughput` | 9.4 / 56 | 7.2 / 39 | 9.3 / 39 | 5.9 / 22 |
| `shipments_4`, settled | 4.3 / 12 | 3.8 / 10 | 2.7 / 7 | 2.4 / 6 |
| `shipments_4`, `throughput` | 5.7 / 17 | 5.0 / 14 | 3.6 / 10 | 3.2 / 8 |

**The target is still missed.** `lineitem`, measured here for the first time, is the worst table at 9.7 / 37: queries by supplier
take 20 ms, spread over the small keys, the deltas' ratios and the bounds of every group. At 60 TB, calibrating up to 2,900 keys in each
window was 43% of the time before the vectors.

Preparing a view is unchanged. A new delta takes 6 to 37 ms, mostly for its sums by key, and a view without a new file 1 ms.

## Failures and wrong guesses

- **Arithmetic is the bottleneck.** Vectors cut calibration by a third in a quiet profile, but gave 6% in lockstep.
  Vectorizing the scaled keys, with their time slices, gave equal answers and under 2%, for 150 less readable lines.
- **Samples grow with windows.** They stop at 500,000 rows, so thinning saves little before there are several large windows.
- **Huge pages** for the models, the heap or both: 9.0 to 10.5 ms against 9.6 to 10.4, all within the noise.
- **Planning all windows before running any kernel** would keep the interpreter's code in the cache. With the kernels
  removed, the interpreter's time fell by only 13%.
- **Top groups cost what their limit suggests.** In 20 of 54 queries over 14,000 lanes remained contenders: under a selective
  filter, or for a signed sum, the hundredth lane's lower bound is near zero. Their other measures cannot be skipped, because
  refinement may promote any of them.
- **Equal formulas give equal intervals.** About one carrier in 2,000 passes a filter almost always or never, and its
  regression is nearly singular. Rounding changes its width 2 to 30 times. A cell without values got a bias of 10^11 that
  way, and now gets none.

## Not built

| Option | Why not |
|---|---|
| Scaling instead of calibrating in windows with few of the query's rows | Sizes are geometric, so only the newest windows are negligible, and a lane that exists only there would lose its precision. |
| Thinning the deltas' points | Deltas already limit the certified share under ingest. |
| One kernel call per window, planning included | About 6% by the profile. It is the next step for small tables. |
| One pass over the groups for the small keys of all windows | Those keys are about a tenth of a query by lane. |

The structural lever that remains is outside this code: fewer windows, since the cost is linear in them, or windows that
share their bins and trees, whose keys could then be added before they are estimated.
