# Outlines before a pass

**A query by lane is about a quarter cheaper, and the slowest of 20 about 45%. The top lanes gain too little to measure. The goal of three
times is missed, and the cost still grows with the runs that a time range touches.**

On one host, queries by lane and of the top lanes (18,000 groups) were 55% of estimation, and made the p99.

## Method

`freight` with 400M rows, as eight mapped runs: three older plans, three runs of the newest plan's windows, and two of deltas. The budget is
2M sampled rows. Thresholds were chosen on seed 7, and times are of the standard mix of seed 11, from SQL text to table, on a shared Xeon with
2 MB of L2 cache. Profiles are from a quiet period. Comparisons are in lockstep: one process for each version on one core, taking
turns query by query, at a load average near 50 on 32 vCPUs. That makes all times about 1.7 times as long.

## Where the time went

| ms a query, quiet | By lane: 1.3 passes | Top lanes |
|---|---|---|
| Reading the sample, with its plans and pilots | 2.0 | 1.7 |
| Integrating the grids | 3.1 | 1.5, of which the outline 1.1 |
| Sweeps over all cells: clearing, planning, finishing, compacting, storing, building the answer | 2.7 | 0.4 |
| Priors, bounds, later rounds' plans and shrinkage | 1.0 | 0.3 |
| The screen | | 0.8 |
| The rest, mostly the interpreter | 1.3 | 2.1 |
| All | 10.1 | 6.8 |

A pass touches 4.4 runs and 80,000 slices. A slice without bins took 41 ns in a pass, and 15 ns in an outline. The difference is memory: 18,000
cells of 256 bytes exceed L2, one core moves 12 GB/s beyond it, and older plans visit the cells in a random order. The budget reads only
250 to 2,500 cells, but 4,700 had bins and went through the whole pass.

**Roofline.** A vector of 16 sampled rows takes 22 to 26 ns, which is near one core's memory bandwidth, and a slice 80 ns more. Those rows buy the
accuracy, so 1.7 to 2.0 ms stay. The grids' entries are about 3 MB of totals and up to 5 MB of bins, or 0.7 ms, and the answer is 1 MB. The floor is thus about
2.8 ms by lane and 2.4 for the top lanes, without any interpreter. Three times cheaper would be within a fifth of the first, and below the second.

## The design

If the budget cannot read every cell, one sweep adds each slice to an *outline* of 128 bytes: the limits, the models' integral and the cost of reading.
It uses the formulas of a pass. Every cell gets its unread answer from that, in place. The pass then has only the cells that are read, those with a rounded
resolved sum or a complete sample, and large ones with bins. Their strata are integrated twice.

| Change | Its own gain |
|---|---|
| Outlines, with the cells that have bins and 2,000 rows in the pass | By lane, 10.4 to 8.9 ms |
| The same from 8,000 rows on; with none | Seed 7: 7.5 to 7.0 ms; 6.8 |
| The intervals overwrite the outlines | About 0.2 ms, from the kernels' shares |
| A ranking outline has 2 fields instead of 4, no branch for empty strata, and fewer divisions and roots | 14.0 to 10.1 ns a slice, or 0.25 ms of a top query |
| Selecting the strata in vectors | 0.23 to 0.16 ms under load |

| Lockstep, three runs, ms | By lane | Its slowest query | Top lanes | Standard mix |
|---|---|---|---|---|
| Before (c4f0cda8) | 16.3, 14.7, 17.1 | 35 | 10.8, 10.1, 10.8 | 6.7, 6.4, 7.0 |
| After (57745150) | 12.2, 12.1, 12.6 | 20 | 10.7, 10.7, 10.6 | 6.4, 6.2, 6.5 |

By lane, outlines save about 20% at budgets of 2M and 4M, and 9% at 6M. They cost 6% more at 8M, and 9% at 20M. So they end at 400 rows a cell, or 7.2M here.
Larger budgets, and groups of time, still finish their unread cells within the pass.

| 101 queries by lane, seed 11; cells of under 10,000, 10,000+ and 100,000+ rows | Certified | Within 2% | Coverage |
|---|---|---|---|
| Before | 2.8, 23.6, 78.4 | 23.8, 80.9, 98.1 | 100.0, 99.4, 99.4 |
| After | 2.8, 23.6, 78.4 | 23.6, 80.8, 98.2 | 100.0, 99.4, 99.4 |

Small unread cells lose the regression of shrinkage, which raises their median error from 35.6% to 36.7%. The tests of the models also passed with outlines in every pass.

## Failures and wrong guesses

- **The first version gained nothing.** It prepared the pass twice, and kept every cell with bins and 1,000 rows.
- **Results by column** made the answer 0.15 ms cheaper, and writing them 0.15 ms more expensive.
- **Skipping the features in outlines, and prefetching them into L1,** were within the noise.
- **Integration waits for the grids.** A repeated call, with warm caches, is only 9 to 27% faster.

## Not built

These gains are estimates.

| Option | Why not |
|---|---|
| A cumulative table of the runs' totals for each view | It serves only the runs wholly within a range, so 4.4 sweeps become about 2. That saves 0.1 ms of a mean query. Building it takes 10 ms every 2 s, which is half of that gain unless processes share it. |
| Blocks of cells that fit L2 | It needs one order of strata in all runs. The small tiers of large lanes would then leave most of each vector empty. |
| Sums of raw totals in 64 bytes, and limits once for each cell | 3% of a mean query, for a second set of formulas for hard limits, and looser ones. |
| The screen as one kernel | 5% of a top query, and only for categories, so the present code would stay beside it. |
| Fewer runs | Removing a boundary already may take 1.2 cores, and the runs of older plans lose resolution when added. |
