# Integrating eight leaves per vector

**Replaced** by [intervals from the sample's residuals](design-based-intervals.md). [This code is deleted](deleting-the-mixtures.md).

## Problem

On a streaming table, a filtered `GROUP BY lane` integrates 18,000 keys in each of 11 to 19 windows, and these queries
set the gateway's p99. [query-kernel.md](query-kernel.md) left a scalar kernel at 400 to 2,000 ns per key. The aim was 3x
less CPU on the `lane` and `carrier` classes, also with AVX2 only, without changing the record format.

## Method

Freight, seed 7, 1.57B rows built offline: one settled window of 1B rows, 3 of 130M and 7 of 20M, mapped from files.
The figures are the thread CPU time inside `integrate_leaf_tasks`, on one thread, over 200 standard queries (20 `lane`,
50 `carrier`, 3.15 weights per `lane` query). Each version ran in its own process, all pinned to one core, and took each
query in turn, three times; a query counts with its median. The 32-core Zen 5 host was shared, at a load of 13 to 57.
Absolute times moved by 1.8x between runs, so **compare only within a row**. Unpinned processes differed by 10% or more
for equal code, which hid most of the steps below. "AVX2" is the same CPU with `NUMBA_CPU_NAME=haswell` and empty
`NUMBA_CPU_FEATURES`; no older CPU was measured.

## Result

The kernel of fcf21cb against f7b3960, at a load of 28, in ms:

| Queries | Before | After | Gain | Before, AVX2 | After, AVX2 | Gain |
|---|---|---|---|---|---|---|
| `lane`, mean | 65.1 | 26.0 | 2.5x | 67.4 | 34.0 | 2.0x |
| no filter | 16.1 | 9.7 | 1.7x | 17.0 | 11.1 | 1.5x |
| one filter | 55.3 | 22.5 | 2.5x | 57.2 | 28.7 | 2.0x |
| two filters | 113.5 | 41.1 | 2.8x | 117.7 | 56.4 | 2.1x |
| slowest | 273 | 88 | 3.1x | 294 | 143 | 2.0x |
| `carrier`, mean | 8.35 | 3.66 | 2.3x | 8.50 | 4.44 | 1.9x |
| slowest | 50.1 | 19.0 | 2.6x | 53.6 | 24.0 | 2.2x |
| `hour` | 1.31 | 0.77 | 1.7x | 1.31 | 0.89 | 1.5x |
| `drill_down` | 0.75 | 0.39 | 1.9x | 0.78 | 0.42 | 1.9x |
| `total` | 0.71 | 0.60 | 1.2x | 0.78 | 0.68 | 1.1x |

The three runs of `lane` were 69.7, 64.5 and 64.4 ms before and 28.8, 26.1 and 25.6 ms after. **The aim of 3x is missed**
on the means, and everywhere with AVX2. Compiling the query kernels took 36 s before and 40 s after (32 and 42 s, AVX2).

One key leaves seven lanes idle, and some such queries became slower (best of three, ms):

| Query over a long time range | Before | After |
|---|---|---|
| one total under three filters | 1.7 | 2.5 |
| `GROUP BY status, service` under one filter | 3.5 | 4.9 |
| one total under an `IN` list of 1,000 separate integers | 1.5 | 7.5 |
| 200 buckets of a measure | 4.1 | 2.3 |
| a percentile | 36 | 23 |
| `GROUP BY carrier, status` | 17.2 | 5.4 |

## Design

An *item* is a key and a time range. Items of one tier share a record layout, so eight of them run through the same
loops. Time ranges are lanes too: otherwise `GROUP BY hour` would use one lane. `vectors.py` gives numba an explicit
vector type, because the loop vectorizer cannot be relied on for gathers and nested loops. Lanes are float64, so the
formulas and their tolerances stayed, and the new kernel could be compared with the old one value by value.

Where lanes disagree on which filters are active, `dimensions.py` joins each set of agreeing lanes in turn. Treating an
inactive filter as a share of 1 would be cheaper, but it makes a key's interval depend on the other keys in its vector.

## Each change

| Change | `lane`, before and after | `carrier` |
|---|---|---|
| Vectors, with the old prefetch plan (8f7eb4e) | 67.3, 39.2 | 8.19, 4.52 |
| Prefetches spread over the arithmetic, instead of one burst per vector | 39.2, 35.7 | 4.52, 4.40 |
| Not timed apart: fewer plans, larger chunks, no loads for a period that ends with the window, transposed additions to partials, descriptors (6a15fa2) | 30.4, 23.5 | 3.84, 3.24 |
| Weights without pair tables share the count's summary (3e3e811) | 17.2, 16.2; slowest 59.8, 48.9 | 2.27, 2.18 |
| No loads at unbounded ends, and integer conversion by a bias (6792546) | 21.7, 20.6; AVX2 27.8, 26.7 | 2.68, 2.71 |
| Windows mixed once for all cells (84b3e32) | 27.7, 27.4 | 3.54, 3.55 |

- Prefetching the partials is worth 23.5 against 29.7 ms: they are 3 MB, and every window passes over them.
- Mixing once is for `GROUP BY` on a feature. It removed a 2.6x regression on the 200 buckets above.
- numba optimizes each level of force-inlined helpers again. Inlining seven helpers of the outer levels in numba's own
  IR instead (`inline_helper`) cut the compile time from 41 to 30 s, against 27 s for the scalar kernel in that run.

## Are the answers the same?

With vectors alone, 17 of 8.6M values differed from the scalar kernel's by more than 1e-6 of their interval's magnitude,
none by more than 1e-3, and no group differed: the standard mix on the models above, and the stress mix on freight,
payments (settled and streaming), wide and flights.

Sharing the count's pair summary changes answers. Before, a table of row counts was cut by the weight's cumulative
levels; now the count's levels cut it, and only its odds ratio moves to the weight's marginals. Scored against exact
answers with the code of `draftmark bench accuracy`, standard and stress mixes, by size band:

| Models | Coverage at 0.95 and 0.99 | Within 2%, largest loss | Median width, largest growth |
|---|---|---|---|
| freight, 1.57B streaming | equal to three decimals | none | 0.1% |
| freight, 60M settled and 40M streaming | equal | none | 0.1% |
| payments, 30M settled and streaming | equal | 0.09 points | 0.2% |
| wide, 10M settled | equal | 0.16 points | 0.1% |
| flights | equal | none | none |

Two false proofs of emptiness were found by reading, and fixed. Past 2^32 rows in one key, a bucket's rows can round to
zero prefix codes. And a window in the middle of a range whose mass rounds to zero codes hid its non-empty table.

## Roofline

Reading 16 to 32 scattered lines of each 5 KB record took 4 to 9 ns per line with prefetching, on the loaded host. Counted
from the source, a shaped key reads about 20 lines under one filter, so memory allows about 130 ns per key, and the 360-byte
records of unshaped keys about 30 ns. The mean of the `lane` class would be near 9 ms, a third of today's.

The profile is now flat. About a quarter of the samples are at prefetches and first loads; windows take 18%, joins 12 to
17%, bins and cuts 16%, time masses 9%, and listing items and adding partials 11%. A vector needs about 65 gathers per
weight under one filter, of about 25 instructions each, which is why eight lanes gave 1.7x and not 8x. The remaining large
step is a record format that interleaves eight keys, so that gathers become loads and each line is used fully.

## What failed

| Attempt | `lane`, ms |
|---|---|
| 16 and 32 lanes | 38.8 and 43.2 against 39.3; later 25.7 against 23.5 for 16 |
| 4 lanes with AVX2 | 35.0 against 32.9 |
| Hardware gathers, 16 lanes | 42.6 against 38.8 |
| Gather indices through the stack | 41.4 against 39.2 |
| Masks as 64-bit lanes | 32.6 against 32.9 with AVX2, 28.1 against 25.8 without that limit |
| Prefetching into L2 only | 36.5 against 35.7 |
| Prefetching up to eight vectors ahead, or each line twice | 26.5 against 26.2, and 26.2 against 26.1 |
| Anonymous huge pages; the kernel already mapped the files with huge pages | 26.6 against 26.1 |
| Skipping the time errors of keys that only hard limits bound, with two smaller changes | 22.7 against 23.0, not worth its state |

Cheaper estimates with wider bounds were sized and not built. Windows of which a range holds under 2% (late events only)
take 9% of the time, and bounding them by hard limits would add about 1% of a group's unfiltered mass to its interval.
Windows of which it holds over 99.8% take 20%, but only their time windows could be skipped: 7% at most. Whole windows
already skip them.

Wrong guess: that chains of divisions were the limit, so that vectors would give 4x. With the records in cache they
gave about 2x on shaped keys, and nothing on unshaped ones, whose cost is listing, slots and partials.
