# The CPU of a host's report

**Replaced** by [intervals from the sample's residuals](design-based-intervals.md). [This code is deleted](deleting-the-mixtures.md).

## The problem

A report took 1.1 to 2.7 µs per `freight` row, against 0.02 for reading it, 0.1 for its summary and 0.2 for its delta. A row is
reported two to three times. Figures are CPU nanoseconds per row on a shared 32-core EPYC host at load averages of 15 to 55,
where equal runs differ by up to 1.8 times.

## Result

`benchmarks.training_cpu`, seed 1, three alternating runs of 2fecc7d and 5f16714 on the same plans:

| Window | Before | After |
|---|---|---|
| `freight`, 8 hosts of 2.5M rows, 2 trees | 822, 1,433, 1,490 | 965, 1,077, 1,072 |
| `freight`, 40 hosts of 4M rows, 8 trees | 2,116, 2,733, 2,843 | 1,602, 1,916, 1,479 |
| `shipments_3`, 4 hosts of 2.5M rows, 4 trees | 4,793, 5,278, 4,983 | 3,470, 3,649, 3,899 |

**The medians improve by 1.3 to 1.7 times, where the aim was 2.3.**

## Roofline and steps

Single profiles of the window with eight trees. The roofline assumes that all data is in the first-level cache, at 3 GHz.

| Step | Work per row | Roofline | Before | After |
|---|---|---|---|---|
| Routing | About 100 comparisons, at 1.5 cycles | 50 | 350 | 126 |
| Density | 8 trees, each 10 counts and 36 products in 35 cycles | 95 | 515 | About 170 |
| Tiers | 6 families, each 9 vector additions and 17 counts in 50 cycles | 100 | 430 | 291 |
| Records | One scattered write | 15 | 104 | 62 |
| Coding | 19 bits of output | | 320 | 347, unchanged |
| The rest: bins, keys, sorting and reading | | 150 | 520 | About 450 |

| Change | Own gain |
|---|---|
| Eight rows descend a tree in registers, and a leaf is its own child, so no step branches | Routing, as above |
| The density reads 20 bytes a row, not a record of 128, and counts in integers | 515 to 206 |
| One buffer for all passes, and weights in slices that fit the cache | 235,000 to 129,000 page faults |
| Tiers sum all runs in float32 cache lines | None at first: 324 ns with two trees |
| Weights first in the record, and huge pages for the buffer | The tier kernel alone, repeated on 1M rows: 740 to 230-360 ms |
| Trees grow on columns, with rows partitioned in place and products in tiles | Four trees of a 50 MB plan: 4.0 to 1.4 s |
| Assembly counts a large key's sampled paths once per split | 0.88 to 0.22 s |

## Wrong guesses

- **The tier kernel was not bound by instructions.** Sampling its instruction addresses put 45% on the prefetches and on one load.
  That load read a whole line from the middle of a record, and so missed the cache on the next record.
- **A range coder without branches or division is slower.** With masks, a table of rates and the range in registers, decoding
  took 1.16 and 1.19 s against 0.99 and 1.04 s. Probably most decisions are predictable, and masks lengthen their dependency chain.
  It was dropped.

## What remains

No instruction has over 8% of the tier kernel. On `shipments_3` it still takes 1.7 µs, for 18 families of 28 columns. Summing small
categories by their joint key, or several small columns in one slot, would remove additions; neither was tried. A checkpoint
takes 180 ns per row and replica, of which 50 are system time, so storing a row now costs about as much as one report.
