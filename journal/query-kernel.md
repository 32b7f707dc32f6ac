# The CPU time of an estimate

**Replaced** by [intervals from the sample's residuals](design-based-intervals.md). [This code is deleted](deleting-the-mixtures.md).

## Problem

The goal is 4 ms of gateway CPU per uncached query at 1B rows, of which `ModelSet.estimate_groups` may take about 2.5 ms.
It took 7.6 ms over the standard mix on one settled model of 100M rows, and 11 to 16 ms on a streaming table. The leaf
kernel took 67 s to compile. Answers had to stay the same up to float rounding.

## Result

An idle 32-core machine, the same 100M-row settled freight model for both commits, 300 queries, three alternating runs
(`benchmarks/query_cpu.py`, ddbd709 against 78a0c96). Mean ms per query, median and range of the runs:

| Class | Before | After |
|---|---|---|
| whole mix | 7.64 (7.49 to 7.90) | 4.33 (4.29 to 4.62) |
| all lanes | 28.2 | 18.1 |
| top 100 lanes | 16.9 | 6.9 |
| carrier | 4.4 | 3.2 |
| hour, total, drill-down, incident | 0.5 to 0.9 | 0.5 to 1.0, up to 9% slower |
| serial cold compile of all kernels, including changes to training | 115 s | 81 s |

**The goal is missed**: 4.3 ms at 100M rows. The 1B-row models for this run did not finish building within their
timeout, so there is no figure at 1B rows. More keys have shapes there, so it will be higher.

## Each change

On a loaded, shared machine, where the same code varied by up to 2x between runs. Each cell lists three alternating
runs, in ms over the mix; a run takes each query's best of three. "Streaming" is 240M rows: 7 windows and 8 deltas of 4M
rows. Its model set is reused, so its caches are warm; a gateway gets a new one each tick.

| Version | Settled, 100M | Streaming |
|---|---|---|
| before | 11.7, 8.4, 7.1 | 14.0, 15.9, 11.1 |
| 1. new leaf kernel (538ef1a) | 4.8, 5.1, 4.2 | 11.6, 8.7, 8.2 |
| 2. plus pruning, point scan and shared key groups (8c766bb) | 6.1, 3.4, 2.8 | 7.0, 4.8, 5.9 |
| version 2 without prefetching | 9.1, 9.0, 5.5 | 10.2, 10.3, 6.0 |

- **Prefetching** is the largest single gain: 1.5x to 2.6x of the settled mix. The lines that a query reads depend on a
  record's tier and not on its key, so `leaf_prefetch.py` lists them once per tier, and the kernel loads them three keys
  ahead. Records are larger than a page, so the hardware prefetcher cannot do this.
- **Spans** (`spans.py`) replace numba's arrays inside the kernels: no wraparound tests and no clamped slices. Record
  addresses come from a table per tier and feature, code tables are decoded 16 lanes at a time, and each feature is
  projected once for all its pairs. These were not timed apart. Without prefetching they gain nothing measurable on the
  all-lanes query, which waits for memory.
- **One call site per large helper** cut the leaf kernel's compile time from about 70 s to about 40 s (37 to 60 s under
  load). Every level of inlined helpers is optimized again, so copies multiply.
- **Pruning** (`top_groups.py`) bounds a group's *estimate*, not its true value: by its totals, then by its mass in the
  time range, then by its smallest marginal share, each under the ranking weight only. For a nullable sum, a group can
  be dropped once any model allows it a non-NULL value. Top lanes went from 0.6 of the cost of all lanes to 0.4 on the
  settled model; on the streaming one, the deltas' work for all 18,000 lanes remains.
- **The point scan** compares a block of 1,024 points per range with vector instructions, and sums without slots when
  there is one group: 3.6 to 1.1 ms per query of the streaming mix, in profiles.
- **Shared key groups** keep selections and pooled strata per model set: `add_strata` went from 0.7 to 0.2 ms per query,
  in the same profiles.

## Roofline

The machine exposes no hardware counters, so lines and instructions are counted from the source. For a typical lane
(a 3 KB record), two weights, one filter and a time range:

| Limit | Count | Time per key |
|---|---|---|
| dependent cache misses at about 100 ns | about 15 lines | 1,500 ns |
| the same lines, prefetched, at about 10 GB/s | 1 KB | 100 ns |
| instructions, 3 per cycle at 4 GHz | about 1,500 | 125 ns |
| divisions and square roots, in dependent chains | about 40 | 150 ns |

Measured ns per key, over 18,000 lanes and two weights, by the number of filters:

| Keys | 0 | 1 | 2 | 3 |
|---|---|---|---|---|
| all | 81 | 411 | 1,121 | 1,981 |
| each repeated 64 times: cached and predictable | 65 | 312 | 946 | 1,791 |

Memory and branch misses now cost 10 to 25%. The rest is scalar arithmetic, 2x to 3x above the estimate. The next large
step is to integrate 8 keys of one tier per vector, which means rewriting every formula without branches.
[leaf-vectors.md](leaf-vectors.md) records that step. Queries on one
key cost 0.5 to 1 ms settled and 2 to 3 ms streaming, spread thinly over Python calls per model.

## What failed

- Ordering keys by tier, to help branch prediction: no gain (445 against 411 ns, 1,142 against 1,121 ns).
- A prefetch distance of 6, and prefetching longer sections and triple tables: best runs of 4.4 and 3.8 ms against 3.8.
- Disabling LLVM's loop vectorizer for the short loops, and raising malloc's trim threshold: nothing above the noise.
- Multiplying by a reciprocal in `add_sample_estimates` widened some intervals of small groups up to 15x. For a group
  without points, `grain * scale` equals the total, and `add_partial` tests `grain < span`, so the last bit selects
  between noise and hard limits. The division is back, but that tie still depends on rounding.
- Wrong guess: checked indexing and large tuples looked like the bottleneck. Cache misses were.

## Are the answers the same?

Compared on the standard and stress mixes of freight (settled and streaming), payments, wide and flights: at most
0.06% of the values of a mix differ by more than 1e-6. The differences examined are narrower bounds, and a few empty
groups that are no longer listed. For five such queries, the old source without compilation, in strict IEEE arithmetic,
gave the new groups. The likely cause is that two inlined copies of `decode_cdf` differed in the last bit, so that a
range seemed to cut a cell that it only touched; `cells.py` now compares levels with a tolerance. Against exact answers
on payments and flights, no group is missing.
