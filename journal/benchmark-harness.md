# The benchmark harness

The accuracy targets are stated at 1B rows on up to 500 shards. Those rows take 64 GB raw, and model tuning needs many reruns. All figures here come from a 32-core machine that other jobs kept busy, so timings vary by about 2x.

## Rows without storage

Training reads each shard twice, and under key placement a shard's rows are scattered over the whole data set.

| Option | Cost at 1B rows | Verdict |
|---|---|---|
| Keep the rows in memory | 64 GB | Too large |
| Generate everything per shard and filter | 2 x 500 passes | Too slow |
| Make each row a function of (seed, row index); route once and keep the indices | 4 GB and three passes | Chosen |

Routing uses the product's router with its hot-slot balancing, so that pieces per key are realistic.

The aim was 10M freight rows/s a core. It reaches 4 to 6M.

| Change | M rows/s |
|---|---|
| First kernel | 2.2 to 2.8 |
| NumPy's error model (no division checks) | 4.4 to 5.5 |
| Forced inlining and no reference counting in the random helpers | 4.4 to 6.3; within the noise, dropped |
| Drawing the random values in blocks of 128 rows | 4.4 to 6.0 against 4.1 to 6.3, alternating; dropped |

The guess that random numbers dominate was wrong. Generation is a small part of an offline run, so the work stopped there.

## Truth

DuckDB evaluates additive statistics (counts, sums, sums of negative values) on 2 GB chunks, one query per thread. Storing text as ENUM instead of VARCHAR halved the time of 100 queries on 8M rows, from 7.9 s to 3.9 s. Raising `perfect_ht_threshold` changed nothing. 300 queries on 20M rows take 50 CPU seconds, loading included. The cache is per query and keyed by a hash of sampled rows, so editing a generator invalidates it.

## Figures that mislead

- Listed groups without rows were 16% of the cells in one run, and are almost always covered. They have their own size band and stay out of every other figure.
- One all-lanes query has 18,000 mostly tiny cells, so pooled coverage reads 99.9% while a class is at 94%. Reports give each figure per class, per band and weighted per query.
- On small tables, most cells with 10,000+ rows come from queries with no filter, which exact totals answer. That puts the pooled median error near zero. Compare methods by filter count.
- "Equal bytes" is ambiguous for a sample. Freight rows take 64 bytes raw but 17 as Parquet with zstd, and the models are quantized, so the comparison includes both.

## Peers at 1B rows

Each engine is loaded once into a directory, and the query run is repeated on it. Timed queries follow a warm-up with other literals.

| Engine | Layout | Disk | Load, CPU s |
|---|---|---|---|
| DuckDB | Arrival order, so zone maps prune by time but not by lane; text as ENUM | 18 GB | 828 |
| ClickHouse | Daily partitions ordered by hour and lane, LowCardinality text, one part per partition; six hourly rollups; a table ordered by hour and a sampling key | 21 GB | 2,592 |
| Draftmark | One settled model from 32 generated shards, without stored rows | | 2,056 |

A second full table for `SAMPLE` did not fit on the disk. `SAMPLE 0.01` reads only the granules with the lowest keys, so that table
holds the lowest 2% of the keys, which can only help ClickHouse. Its unmerged parts and their merged copies peaked at 36 GB: the
guess that partitions merge one after another was wrong. Rollups are built an hour at a time, which bounds the memory of grouping by
lane and carrier.

## Other summaries at equal bytes

`python -m experiments.equal_bytes --rows 2e7 --queries 100`, seed 1, 86 MB each (6.7% of raw), with the first, untuned leaves. Share within 2% / median error in %, for cells with 10,000+ rows:

| Method | 0 filters | 1 | 2 | 3 | Coverage |
|---|---|---|---|---|---|
| Leaves | 98.9 / 0.000 | 98.8 / 0.03 | 95.4 / 0.23 | 80.8 / 0.52 | 99.2 |
| Uniform sample | 48.7 / 2.05 | 54.5 / 1.68 | 53.3 / 1.79 | 72.1 / 1.06 | 94.4 |
| Stratified sample | 56.4 / 1.50 | 52.2 / 1.82 | 46.1 / 2.21 | 56.7 / 1.68 | 95.9 |
| Stratified sample, compressed | 71.8 / 0.80 | 71.8 / 0.82 | 71.9 / 1.09 | 90.4 / 0.59 | 97.3 |
| Per-pair models, independent columns | 88.9 / 0.008 | 73.4 / 0.53 | 35.7 / 3.92 | 5.8 / 33.2 | No intervals |
| 75% leaves, 25% sampled residual | 98.8 / 0.000 | 98.2 / 0.03 | 86.1 / 0.33 | 70.2 / 1.20 | 98.7 |

Leaves win except with three filters (104 cells), where the compressed sample has more cells within 2%. The residual correction loses everywhere. It shrinks toward the sample by the ratio of the two interval widths; the leaves' intervals are far wider than their errors, so the noisier sample gets too much weight. It also lowered coverage over all cells from 99.9% to 94.8%.

## Merging per-shard intervals

`python -m experiments.merging --rows 2e7 --queries 100`, 500 shards, the same leaves. Coverage / median half-width in %, for cells with 10,000+ rows:

| Merge | By carrier (2,485 cells) | Totals (17 cells) |
|---|---|---|
| Per-shard models, half-widths added in quadrature | 87.4 / 0.66 | 82.4 / 0.17 |
| Per-shard models, half-widths added linearly | 100 / 6.7 | 100 / 3.5 |
| Pieces added into one model | 98.7 / 0.005 | 100 / 0.21 |

At 40,000 rows a shard, noise still hides much of the shared misfit, so this understates the failure.
