# The cost of training and of the first start

**Replaced** by [intervals from the sample's residuals](design-based-intervals.md). [This code is deleted](deleting-the-mixtures.md).

## Result

Freight rows, a 24M-row background window over 32 shards, 6 threads on an otherwise idle 32-core EPYC. Old and new ran
alternately, three times each. CPU ns a row, median (range):

| Stage | Before | After |
|---|---|---|
| `sketch_rows` | 303 (268 to 347) | 117 (115 to 123) |
| `fit_piece` | 1,533 (1,512 to 1,651) | 653 (635 to 661) |
| `add_piece` | 15 (15 to 16) | 25 (24 to 25) |
| All stages | 1,916 (1,851 to 2,070) | 843 (832 to 854) |
| First start on 4 cores (one run) | 91 s | 32 s |
| Loading cached kernels, after the model's imports | 0.33 s | 0.35 s |

**The goal of 500 ns a row is missed.** All figures below are single runs on a busy host, old and new side by side
unless stated, so only their ratios mean much.

| Case, ns a row | Before | After |
|---|---|---|
| Settled window, 7M rows, all stages | 3,838 | 2,096 |
| 40 columns, background, all stages | 14,878 | 4,894 |
| `build_delta`, 4M rows, 32 shards | 347 | 175 |
| `build_delta`, 4M rows, 992 shards | 1,721 | 697 |
| `merge_deltas`, 32 / 992 shards (its code is nearly unchanged) | 25 / 205 | 30 / 174 |

Accuracy held: at 100M settled rows, 97.4% of cells with 10,000+ rows and 99.5% with 100,000+ are within 2% (before:
97.2% and 99.5%). On one layout, old and new totals agree to 1e-13 and table entries to one unit of their 16-bit code.

## Roofline

With 7 features and 11 weights, a row of a large key makes 70 vector updates (7 bin, 7 window, 21 pair and 35 triple
tables), about 20 smaller ones and 5 searches. At 2 to 3 cycles an update in the L1 cache that is about 300 cycles, or
85 ns. A row belongs to four keys, the smaller ones with fewer tables, so the floor is near 250 ns; we are at 2.6 times
that. The tables do not fit the L1 cache: the triples of the finest tier take 3.9 MB per epoch. Fitting them from a
subsample would get below the floor, but queries treat an empty cell as proof that no row is there.

## Changes

The kernel changes landed together, so their gains are separated by stage and not one by one.

| Change | Own gain |
|---|---|
| Earlier: weights packed per row, prefetching, vectorized index loops | `fit_piece` 1,750 to 1,160 ns |
| Accumulation: cells padded to aligned vectors, four tables per loop, integer counts, vector bin search, outer products, 64-byte packed rows | table key 491 to 267 ns, lanes 478 to 190, carriers 489 to 199, combinations 283 to 105 |
| Kernels read Arrow buffers, with no float64 matrix; rows are hashed once, to their tuple of group values | the rest of `fit_piece` 442 to 192 ns; `build_delta` 347 to 175 |
| The same in sketches, with extremes per tuple and quantiles picked by index | 464 to 188 ns, of which system time 122 to 5 |
| Messages compressed array by array, model files joined in 4 MB copies | longest stall of another thread 61 to 40 ms (settled), 54 to 20 ms (40 columns) |

Comparing old and new pieces caught one bug: applying NULLs as `min(value, -inf)` kept the NaN that Arrow may hold under
a NULL. The test data had zeros there.

## Piece traffic

| Change | Pieces / raw bytes | Carrier cells within 2% |
|---|---|---|
| Earlier: 16-bit coarse tables and a tighter cap, 100M rows | 35% to 13% | 96.0% to 93.4% |
| Earlier: the settled cap doubled | 24% | 95.7% |
| Empty cells omitted, weights relative to counts, byte streams; background window | 8.7% to 6.7% | same records |
| That, and a cap that counts only the cells that a piece's rows fill; 100M rows | 24% to 17.5% | 95.9% |
| Both, 20M rows on 500 shards | 38% to 32% | 77.7% to 82.1% |

On one settled piece's upper halves, plain zstd gave 3,024 KB, a bitmap of non-zeros 2,905 KB, byte planes 2,408 KB and
both 2,312 KB. The guess that pieces are sparse was wrong: 75% of the entries are non-zero, since 30 rows nearly fill a
small leaf's cells. That also limits the new cap, and carriers on 500 small shards remain well below those on 32. Byte
planes made sketches 15 to 33% larger, and only helped after transposing (15%), so sketches are unchanged. The codec makes
`add_piece` 1.6 to 1.9 times slower, under the merger's lock.

## First start

On a busy host the serial compilation took 125 s: 67 s for the leaf kernel, 21 s for `write_records`, 7 s for
`accumulate_rows`. LLVM was under half of it; the rest is numba's own typing and lowering.

Groups of kernels cannot simply be compiled side by side, since the query kernels' argument types come from a trained
model. A checked-in list of signatures would go stale. So a dry run of the warm-up forks a compiler for each kernel that
returns nothing and skips its call. With that and plain loops in place of NumPy calls, the busy host took 62 s, about the
time of the leaf kernel. That kernel's own rewrite gave most of the rest of the way to 32 s.

The dry run did not last. A skipped kernel leaves its output uninitialized, so later code failed or took other branches, and the
largest kernel was compiled afterwards by one process: 126 s in all, and over 170 s once a change made the dry run fail after 5 s.
The list of signatures replaced it after all, as hints that `scripts/record-signatures` writes from a warm cache. An outdated
one costs only time. It includes the kernels that other kernels call, and a lock per kernel keeps two processes from compiling the
same one. That took 67 s with the host's load between 30 and 80, in one run. The bound is `calibrate_keys` and then its caller.

The cache directory of a module is named by a digest of its transitive imports. One digest of the whole package would
recompile after any edit. Saving takes a file lock, because numba can otherwise give one file name to two signatures.
The cache and the signatures use private parts of numba (`_cache`), checked on version 0.68 only.

A test forbids compilation after the warm-up, then trains and queries 64 combinations of columns, keys and sizes. It found at once
that the warm-up table had no text column.
