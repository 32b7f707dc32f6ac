# The exact scan

## Problem

Exact mode, refinement and audits aggregate Arrow chunks in node threads. The scan must release the GIL, merge across shards and lose no digit of an integer sum.

## Design

Rows get dense group codes, from dictionary indices and small integer ranges directly and otherwise from Arrow's hash table. NumPy's `bincount` and `ufunc.at` then reduce them. Merging partials uses the same code.

- **Not Arrow's `group_by`:** its int64 sum wraps, and its standard deviation and t-digest are not mergeable exact states.
- **Not DuckDB on nodes:** a second implementation of predicates and buckets could disagree with the models, and DuckDB is the tests' independent oracle.
- **Integer sums** are two int64 limbs split at 2^40, with the carry moved after each reduction. A split at 2^32 would overflow the high limb at 2^32 rows of extreme values. They become decimal128 only if a total needs it.
- **Percentiles** are an aggregation by (group, value), so the limit is on distinct values, and an integer column of any length is exact.

## Measurements

Nanoseconds of CPU a row, for 4M freight rows in memory, in three alternating runs on one core of a loaded machine (`benchmarks/sql_overhead.py`).

| Query | Draftmark | DuckDB |
|---|---|---|
| COUNT and SUM | 39, 13, 13 | 5, 4, 3 |
| By lane | 34, 24, 29 | 44, 41, 41 |
| By lane, with two filters | 20, 18, 19 | 32, 32, 31 |
| By hour | 23, 28, 31 | 16, 17, 15 |
| By lane and carrier | 158, 80, 77 | 51, 69, 52 |
| Median by lane | 2,052, 744, 943 | 142, 91, 110 |

The median started at 1,720 to 2,495 ns. Keeping text keys dictionary-encoded between merges took it to 1,117 to 1,783 ns, and did nothing measurable for the other queries. Skipping merges of a single table and replacing `lexsort` with one packed sort, together, took it to 980 to 1,056 ns. It remains 8x slower than DuckDB, because every merge hashes all values again. Models answer percentiles on the default path, so this was left.

## Distinct counts past the limit

On 31M `shipments` rows, daily distinct customers and distinct shipments by carrier each have over 5,000,000 (group, value) pairs. `exact` refused them and recommended `model`, which recommended `exact`.

| Option | Result |
|---|---|
| Raise the limit | Not tried: memory would grow with the values on every node, and a larger table would meet the limit again. |
| Sketches built by the scan | Not tried: they would serve `auto` in one pass, but not `exact` or the console's check. |
| Scan again for each hash partition of the values, after a refusal | Chosen. Memory stays as it was, and smaller counts take the same path as before. |

On three nodes of a loaded machine, 6.3M shipments took 5.5 to 11 s, daily customers 16 s and distinct times by carrier 33 s, and each equalled DuckDB's count in the rows compared. The refused first scan took 2 to 4 s of that. Percentiles do not add up over partitions, and keep the limit.

## Group codes without renumbering

Numbering the groups of each chunk took a tenth of a node's samples: one pass to find a row of each code, one to renumber and one to count.
With 16 or more rows a code, one kernel now counts and locates, the states use the raw codes, and the unused ones are dropped from the states.
The empty table that gives a scan its types has only the columns that it reads.

| `shipments_2`, 30M rows, 80 statements, five cores of a loaded host, one run each | Before | After |
|---|---|---|
| Median, ms | 98 | 87 |
| Median with `as_of`, ms | 84 | 70 |
| Median CPU, ms | 265 | 215 |
| Mean CPU, ms | 412 | 373 |

The host's load fell between the runs, and the gateway's unchanged CPU fell by 7% with it. So the gain is about a tenth.

A wrong guess: one node took twice the CPU of the others, so the parts of the shards seemed to be uneven. That node was still training.
Without training, two shards a node divide the work evenly. A third scan thread and three parts were dropped unmeasured.

What remains has no single cause. Decoding and filtering take a fifth of a node's samples, and no other step over 7%. The wait for a new
watermark adds 15 to 20 ms, a small scan costs the gateway 8 ms of CPU, and large merges run in one thread there. Scanning the served view during that
wait, and keeping the result if the table has not changed, was not built. It would help only tables without ingest.

Matching ClickHouse is still **missed**. On `payments` (30M rows, seed 61, commit 1d8759b, one run on five cores of a host at a load of 36 to 49), the median was 95 ms,
73 with `as_of`, against ClickHouse's 39. The mean was 130 against 68 ms, and the mean CPU time 252 against 239 ms. So long scans cost about the
same CPU, and short ones pay the fixed costs above.

## Scanning during the wait for the watermark

That early scan is now built, for tables without a new row for 3 s. A scan reads the rows that its schema and tick range select, so
the result is kept only if the table's view, the shards and their generations are unchanged, and no shard lags.

Two gateways with and without it took the same 60 queries in turn, on 30M `freight` rows and a host at a load of 19. The medians of
three rounds were 82, 78 and 73 ms against 87, 82 and 79, and the median difference per query was 7, 7 and 9 ms. That is half
of the expected gain. A first comparison, of whole rounds on 10M rows, was within the noise: 66, 46 and 67 against 65, 72 and 59 ms.
A new tick still costs the cluster 20 to 40 ms of CPU, which competes with the scan.

On `payments`, a node's samples were 22% filtering, 23% decoding, 22% aggregating and 12% the event loop. Reading and
verifying pages, 12 points, is part of the first two. No step is large enough to close the gap, so ClickHouse stays 1.7 to 2.5 times faster.
