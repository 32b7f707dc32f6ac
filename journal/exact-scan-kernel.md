# Aggregating packed columns

## Problem

Exact scans took 1.0 to 1.3 times ClickHouse's CPU, against a target of 0.7. A prototype with one fused kernel took 2.2 times less
than the product, but on files that were already verified and in memory, with dictionaries that were already mapped.

The workload below is 120 queries of the standard and ad hoc mixes on twelve `freight` segments of 1M rows, in one thread. Its profile
was 19% filtering, 15% decoding to Arrow, 15% reading and verifying pages, and 27% grouping and adding. The rest was Python, dictionaries and merging.

## Roofline

Measured on an AMD EPYC (Zen 5) with a load of 20 to 45 on 32 cores. The products are computed.

| Step | Unit cost | Per query | ms |
|---|---|---|---|
| Copy from the page cache, and XXH3 | 0.15 and 0.04 ns a byte | 39 MB | 7 |
| Unpack, then compare or select | Two passes of 0.05 ns in the first-level cache | Up to 23M values | 2 |
| Add to a group | 0.5 ns | About 6M additions | 3 |

So the floor is about 12 ms. In the least disturbed comparison, the old scan took 50 ms and the new one 32.

## Design

- A selection is one bit for each row. Each condition unpacks its column and clears bits. Bounds of doubles are scaled instead of the values.
- A chunk holds the verified bytes of its columns. `accumulate_packed` unpacks a row group, compresses it by the mask and adds it, within the first-level cache.
  Arrow arrays (expressions, tombstones, unflushed rows, Parquet) pass through the same loops.
- Only the int32 group codes are materialized. A time bucket is a division on a grid that contains all edges. SUM and AVG of one column share a state.
- **Filtering stays a separate kernel.** A later column is then read only where rows remain, and the masks of a segment take 128 kB.
- **A chunk reads its bytes before it is returned,** since a store learns of damage only from errors of its own iterator.
- Integer results are unchanged. A float sum adds the same doubles in another order, as it already did on another replica.

## Each change's gain

Each row is the old mean CPU time over the new one, from three rounds in which both versions took each query in turn in one process.
Every result was compared. The rows are cumulative and from separate runs, on cores that other work shared, so 0.1 is within the noise.

| Change | Ratio |
|---|---|
| Packed chunks of 1M rows, byte masks, grid buckets, shared states | 1.32 |
| No reference counting in the inner kernels, aligned buffers, and a vector unpacking loop with prefetching | 1.46 |
| Lists of row indices instead of byte masks; sparse selections unpack only their rows; validity unpacks to bytes | 1.47 |
| Bit masks, from which only sparse selections derive indices | 1.57 |
| A separate loop for full lanes: the final version | 1.63 |

The final ratio is 1.47 on `payments`, and 1.34 on the statements of `shipments_2`, which include expressions and distinct counts.
Scans of one key gain nothing, since their cost is per segment.

## What failed

- **The vector unpacking loop alone** gained little: 0.64 to 0.56 ns a value for times, and nothing for narrow columns. The loop waits for memory.
  Atomic reference counts, which were not suspected, took 6% of all samples.
- **Lists of indices** cost 0.33 ns a row at a selectivity of 90%, and compressing by a mask 0.13. At 10% they cost 0.03 against 0.13, hence the two strategies.
- **The prototype's 2.2 was not reached.** Kernels are now 44% of the samples and reading with verification 13%. The rest is Python, NumPy and Arrow calls
  for each segment, which run with cold caches. No function among them has over 3%.

## Against ClickHouse

**The target of 0.7 is missed.** Three nodes, a gateway and the client shared two cores of the loaded host, with 10M `freight` rows, 60 queries of
the standard mix and seed 92.

| | Median, ms | Mean CPU, ms |
|---|---|---|
| ClickHouse, one run | 71 | 113 |
| Draftmark in the same run, right after loading | 123 | 194 |
| Draftmark in another cluster, right after loading, three rounds | 94 to 112 | 147 to 175 |
| That cluster with every row in segments, four rounds | 64 to 84 | 97 to 114 |

Right after loading, about half of that cluster's segments were not written yet. Unflushed row blocks still decode to Arrow, at 17 ms for 1M rows against 7
in a segment. A shard holds about 16 MB of them for about a minute, so they matter for small tables and short time ranges. What remains to try:

1. Filter and accumulate row blocks while they are packed. Each has its own dictionary and no bounds.
2. Lower the fixed cost of a segment, with one open file for each read and cached dictionaries. `exact-scan.md` has the gateway's fixed costs.

## Vector kernels on Sapphire Rapids

The workload is 60 standard queries each on 20M rows of `payments` and `freight`, in the segments that a cluster wrote. A query reads 80 MB.
The kernels took 45% of the samples, the copy from the page cache 18%, XXH3 5%, and Python with its libraries the rest.

One core copies at 0.13 to 0.16 ns a byte and hashes at 0.03, so reading alone has a floor of 14 ms. Buffer sizes from 64 KiB to 8 MiB, and
their alignment, change the copy by under 15%. `mmap` with verification takes 0.14 instead of 0.20. It was rejected, since a read error would
kill the node, and a page that is evicted and read again would be unverified.

| Change | Own effect, from profiles and kernel timings on a loaded host |
|---|---|
| Comparisons write mask words directly; running sums of deltas in vectors | A filter takes 0.30 instead of 0.46 ns a row on 2-bit values, and 0.82 instead of 1.24 on deltas |
| Doubles are compared by the bits of two ranges, without ordinals | From 4.1% to 1.8% of the samples |
| Exceptions unpack with masked vectors, one pass for each vector of lanes | From 5.7% with the first masked loop to 2.1% |
| A product and a fused correction replace the division by the scale | A sum of prices takes 1.25 instead of 1.75 ns a row, with identical bits |
| The loops over row groups count no references | From 1.8% to 1.0% |
| Pages are verified in pieces of 512 KiB | XXH3 from 0.06 to 0.04 ns a byte in a column of 8 MB |
| Runs of 64 rows of one group are added as vectors; rows are unpacked singly below 1/32; no empty state table on nodes | Not separated |

| Mean thread CPU, ms, two alternating runs | Before | After |
|---|---|---|
| `payments` | 62, 82 | 48, 58 |
| `freight` | 70, 71 | 50, 54 |
| `shipments_2`, 8M rows | 44, 39 | 44, 38 |

The mean of `shipments_2` is that of a median, a distinct count and comparisons of two columns, which did not change. Its median fell from 31 to 26 ms.
The passes by lanes first applied to large row blocks too, and slowed them from 0.62 to about 1.0 ns a value. Those are unpacked in order again.

**The targets against ClickHouse are still missed;** docs/benchmarks.md has the figures. What remains, by size:

1. Unflushed row blocks took 30% of a node's scan samples just after a load. They had no time bounds (see the next section), and decode to Arrow.
2. A query without `as_of` waits for a tick, which takes 15 ms of CPU and about 10 ms, and at least 25 ms after the last one. A linearizable
   check that no shard has newer rows could replace it, but only on an idle cluster.
3. Python takes a quarter of a scan, about 1 ms for each segment, and no line of it over 1%.

## Time bounds of row blocks

Just after a load of 10M `freight` rows, unflushed row blocks took 54% of the nodes' scan samples. Every read decoded the times of every block.
Now the first read with a time range stores each block's bounds in memory. Later reads skip the blocks outside the range, and decode no times of
those inside it, unless they lie between two undecided ones. The write path and the formats are unchanged. The first read decodes the times of undecided blocks twice.

The workload is 60 standard queries on 900,000 rows in blocks, read and aggregated in one thread. The old and the new code took each query in turn, for
three rounds after one that compared all selected rows and filled the bounds. The ratios are old over new thread CPU time.

| Change | `freight` | `payments` | Result |
|---|---|---|---|
| Time bounds, blocks of 150,000 rows, seed 417 | 1.33 to 1.40 | 1.39 to 1.41 | Kept: 12.4 to 13.6 ms became 8.9 to 10.1 on `freight` |
| The same with blocks of 5,000 rows | 1.42 | 1.59 to 1.65 | |
| Time bounds, blocks of 150,000 rows, seed 5 | 1.31 to 1.33 | 1.35 to 1.40 | The baseline of the next rows, which are cumulative |
| `take` instead of indexing, and no flags without NULLs | 1.32 to 1.34 | 1.38 to 1.44 | Dropped: within the noise |
| Later conditions match only the remaining rows, below 1/8 | 1.35 to 1.37 | 1.42 to 1.45 | Dropped: 2% for a second path |
| Runs of 2**17 rows instead of 2**19, for the cache | 1.24 to 1.29 | 1.36 to 1.43 | Dropped: slower |

The gain needs times that follow arrival. With the bounds, on 20M rows of `payments` just after a load, blocks take 28% of the scan samples (11% in
`decode_column`), and the copy from the page cache 21%. Footers and opening files take about 3% each, so caching them was not tried. The next step for blocks
is a kernel that filters and adds them while packed.

**Both targets are still missed.** In two runs with seed 417, at a load of 15 to 34 on 32 cores, the mean CPU was 0.89 and 0.88 of ClickHouse's on `payments`,
0.77 and 0.73 on `freight`, and 1.23 and 1.29 on `shipments_2`. The median latency was 1.10 to 1.24 of ClickHouse's. The old code was not run on a cluster
beside it, so the difference from the figures of seed 92 (0.9 to 1.2, and 1.1 to 1.8) also includes the seed and the host's load.
A third run, of `payments` alone, gave 0.66 of the CPU and 0.93 of the latency, but only because ClickHouse slowed to 213 ms of CPU; Draftmark took 141.

## Fetching large results

A payload that a node retains was fetched only after the previous one was merged, so 940 shards paid 940 round trips. The gateway now fetches up to 8 MiB
ahead, charges those bytes to the query, and merges in the same order. A larger window was not tried: eight queries with 32 MiB each would
take 2.7 s on a link of 100 MB/s, and a fetch is hedged after 0.75 s.

On a simulated link of 2 ms and 100 MB/s, without merging, 940 payloads of 320 kB took 6.6 to 6.7 s one at a time, and 3.0 s with the window,
which is the link's limit. It was not measured on separate machines. A payload over 4 MiB is still fetched alone.
