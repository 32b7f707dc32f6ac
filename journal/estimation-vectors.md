# Vectors across keys and groups

**Replaced** by [intervals from the sample's residuals](design-based-intervals.md). [This code is deleted](deleting-the-mixtures.md).

## The problem

After [the first attempt](estimation-cpu.md), estimation took up to 9.7 ms on `lineitem`, against a target of 4, and 31 ms at 60 TB,
against 10. The aim was a factor of two or more from structural changes. **No single change gives that, except on settled
`lineitem`.** Ten smaller ones were kept, and none changes an answer.

## Method

Models of seed 1 and 300 queries of seed 2 (200 at 60 TB), on a shared 32-vCPU EPYC at load averages of 10 to 75.

| Name | Models |
|---|---|
| Suppliers | `lineitem`, 20M rows, 33,333 suppliers: settled, or `throughput` with 4 windows and 10 deltas |
| Live | `freight`, 100M rows, `throughput` |
| 1B | `freight`, scaled: one window of 337 MB, and 23 deltas with 3.2M points. It resembles the runs on real clusters. |
| 60 TB | 13 such windows, and 20 deltas with 2.8M points |

Versions ran in lockstep on one CPU, five queries at a time, and their answers to 150 queries were compared cell by cell.
Differences under 4% mean nothing. Each figure is one run.

## Roofline

One thread of the loaded host ran at 2.9 GHz. It updated a cache line in 1 ns within 8 MB, in 4.4 to 5.7 ns sequentially from
memory, and in 15 ns at random.

| Query | Cache lines, estimated | Floor, ms | Before | After |
|---|---|---|---|---|
| Suppliers, `throughput`, by supplier | 8 sweeps of 133,000 in each of 1.25 passes, and 400,000 for the deltas' sums | 1.7 from the third-level cache; 8 from memory | 23 | 15 |
| 1B, a filtered sum over all time: the scan | 3 columns of 200,000 | 3.0 | Not timed | 4.8 |
| 1B, the standard mix | 320,000 for the points in the time range, and 150,000 for the window and the groups | 2.4 | 13 | 9 |

The interpreter, NumPy and the allocator add 2.5 to 4.5 ms at this load, in 1,400 to 2,300 calls, none of which takes 3%.

## How much any contribution-based scheme can gain

Each part was removed entirely, which gives wrong answers but an upper limit on the gain. Mean ms of the standard mix:

| Removed | Suppliers | Live | 1B | 60 TB |
|---|---|---|---|---|
| Nothing | 10.2 | 8.2 | 11.6 | 31 |
| Windows with under 3% of the query's rows, unless it groups by time | 9.8 | 8.2 | 11.1 | 25 |
| All deltas | 7.4 | 6.5 | 5.3 | 28 |
| The groups' evidence from windows' samples | 9.0 | 7.9 | 11.0 | 33 |

- Deltas are expensive only where they hold many rows, and there they cause most of the error. They cost about 2 ms per million
  live points. At 60 TB they could be thinned, for at most 10%.
- Small windows matter only at 60 TB. A scaled cell errs by a large part of its own size, so only windows with about 0.1% of the
  rows could skip calibration unnoticed. Those were 30 of 488 evaluated windows.

So none of this was built.

## Each change

Time relative to 2fecc7d, standard mix. A row includes those above it.

| Commit | Changes | Suppliers, `throughput` | Suppliers, settled | Live | 1B | 60 TB |
|---|---|---|---|---|---|---|
| 9238cc7 | 1 to 3 | 0.87 | | 0.94 | | |
| 309077f | 4 to 6 | 0.72 | | 0.89 | 0.74 | |
| dac3fec | 7 | 0.72 | | 0.83 | 0.73 | 0.80 |
| 80dc10c | 8 and 9 | | 0.56 | 0.76 | 0.72 | |

The changes within a commit were not timed alone. These are their kernels' times, in ms per query:

| | Change | Measure | Before | After |
|---|---|---|---|---|
| 1 | Bounds, evidence and presence take eight groups at once, transposed in registers | One query by supplier | 3.3 | 0.9 |
| 2 | So do the deltas' ratio estimates | Live | 0.46 | 0.25 |
| 3 | Empty bins end no run of a filter. They lie between frequent values, and had forced a lookup per sampled row. | Live | 0.30 | 0.13 |
| 4 | A view keeps the keys, ids, indices and values of each grouped category | Live, `add_digits` and `_copy_listed` only | 0.12 | 0.05 |
| 5 | Deltas copy matches by vector compression, and map a code to its group in one lookup. Gathers were a third of the scan. | 1B, the scan, at different loads | 7.4 | 3.6 |
| 6 | Whole buckets skip their finer arrivals; trees transpose in tiles | 60 TB | No clear gain | |
| 7 | Runs of bins and pairs of slots add at once; a heap ranks the top groups; `_sum_bins` uses registers | Live, `_sum_bins` | 0.10 | 0.07 |
| 8 | Blocks of points cross time segments; a numeric group takes its digits from the fine bins | Suppliers, ad hoc, whole queries by time; by category, with 1 to 7 | 10.6; 8.8 | 6.9; 6.5 |
| 9 | Scaled keys take eight keys of a tier at once | Suppliers, settled, whole queries by supplier, with 1 to 8 | 16.5 | 7.6 |
| 10 | A few groups are summed one at a time, since additions to one address wait for each other; only 0 has the word 0 | 1B, the scan by status; under `delay_minutes <= 0` | 20; 6.2 | 10; 2.0 |

**Answers.** As a mean over measures, the widths changed by under 0.05%. The largest change was 9.5%, in one measure at 60 TB,
whose scaled counts are not integers. The certified shares at 2% and 0.5%, and the listed groups, were equal on all
five sets; 60 TB was last compared at dac3fec. At 1B, 5 of 84,378 groups lost `may_be_empty`. The suite was therefore not rerun.

## Result

[docs/benchmarks.md](benchmarks-of-the-mixtures.md#estimation-cpu) has three alternating runs on an idle host, with seeds 171 and 172. **The gains there are
smaller than in lockstep, and the target is still missed.** The standard mix on Suppliers took 10.6, 8.9 and 9.0 ms before, and
8.4, 7.0 and 7.8 after. At 60 TB it took 34, 36 and 36 ms, then 34, 33 and 33, with no gain in p99.

Those runs include the auxiliary count of 1c2cf9b, which reduces gross misses. In lockstep with 4b407fb, the code and models
after it took 1.06 times as long on Suppliers and 1.09 on Live. Against 2fecc7d they took 0.73 and 0.86.

## Failures and wrong guesses

- **An idle host halves the times,** so that these gains would meet the target. Its times were about those of the loaded one.
- **Vectors gain nothing for scaled keys,** said the first attempt, from `freight` alone. Settled `lineitem` has 33,333 of them, at
  200 ns each. The formulas now have one source for numbers and vectors, and tiers of under four keys still use numbers.
- **Summing sampled rows by fine bin,** which avoids the groups' cache lines, gave only 0.47 to 0.42 ms. It stayed.
- **Trimming the interpreter.** Cached family choices, eager filter counts and fewer NumPy calls, together with reading the run's
  sums by key in place of a copy, gave 0.99 and 1.00. All were reverted. One kernel per window, planning included, would
  save 10 to 17% by the profile. It was not built, since samples and expressions need the same filters in Python.
- **Huge pages** gave 0.89 and 0.96 for the whole heap, 0.97 for the deltas' words, and 0.96 for the models, which this
  kernel's page cache already maps in huge pages. The first [costs the sharing between forks](gateway-serving-cost.md).
- **LLVM's compression is portable.** Compiled for AVX2, it moves each lane separately, and the scan at 1B took 9.9 ms. A table
  of permutations takes 5.2.
- **Poor code from numba.** Invariant loads of the requests' fields, without loop vectorization, did not speed up queries by lane.
- **Calibration waits for memory.** A key takes 0.8 µs in a covered window under one filter, about 3 µs under two, and 11 µs in
  a window that the time range cuts. Changes 6 and 7 left it at over 40% of the time at 60 TB.

## What remains

| Option | Expected gain |
|---|---|
| The time slices and profiles of calibrated keys in vectors | 8 to 14% at 60 TB, for a longer first compilation |
| Fewer windows at 60 TB. A query reads 4.9 on average, at about 5 ms each. | Linear; it costs more reads of each row in training |
| Fewer live points during a training backlog | Linear in up to half the time; it costs certified answers |
| Preparing a delta once per host | It takes 13 to 30 ms every 2 s, which is under 1.5% of a core. |
