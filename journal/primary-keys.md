# Primary keys: one version of each event

**Problem.** A feed with 1.5% duplicates and 3% corrections gave a sum that was 4.4% too high, with a zero-width interval. Each
watermark must have one version of each key in both modes, at no more than 1.5 times the node CPU per row, with memory that does
not grow with the keys.

**Decision.** A table stores every version. When a tick closes, each shard's primary finds the versions that lost, and appends copies of them
to a hidden *replaced table* through the log. Scans omit the rows that have a copy. Estimates are a difference of two ordinary model sets.

## Models

| Option | Outcome |
|---|---|
| Subtract from the old files at each tick, as `DELETE` does | 14 to 21 s for a file of 40M rows, and scattered corrections touch every file. |
| Signed rows in the deltas | Every hard limit, extreme and proof of a group's existence in the estimator assumes positive counts. |
| A sign column in one table | No stratum resolves the sign, so no total stays exact. |
| **A second table, subtracted in the gateway** | Chosen. Training, files, failover and budgets are unchanged. The intervals add, and the miss rate is divided. |

The stored rows get 80% of the miss rate. An average is a + (a − b) r, with r the ratio of replaced to remaining values: dividing the
two differences would lose the correlation of sum and count. A difference keeps the rounding of its terms, so 10¹⁸ corrected to 2 gets a wide interval.

Hard limits alone would mark nearly every filtered group as possibly empty: the stored side proves only its sampled rows, and the
replaced side is limited only by its touched bins. So existence also follows from twice the interval's distance, about five standard errors.

The view's `tombstone_tick` is the tick through which the models omit replaced rows. A fold raises it through the successor that a
`DELETE` uses. The two tables never switch atomically. Instead, a copy has three hidden columns, by which a query selects those whose original
the view's models have:

| Column | Omits a copy whose original |
|---|---|
| `$replaced_tick` | was folded. The controller then drops such copies from the models, and the filter goes. |
| `$tick` | has expired. |
| `$deletion` | was deleted before it was replaced. Until the deletion takes effect, that row is visible, so it needs a copy. |

The first design for `DELETE` refused inserts until it took effect. `$deletion` made that unnecessary.

## Shards

| Question | Choice | Rejected |
|---|---|---|
| Who looks up keys | The primary, once a tick, in a thread | Each replica as it applies an entry: three times the CPU, and disk reads on the event loop |
| Failover | A command applies only at the count of copies from which it was computed, and a lookup omits rows that have a copy. | |
| A row's identity | A hidden sequence number, which each replica derives from the log | Its position, which merges and purges change |
| Order of segments | By time, so that late rows gather in few row groups | By arrival: 3% of late rows widen the bounds of every row group. By lane: a correction can change it. |
| Order within a batch | The gateway drops a batch's own losers | Ordering its chunks, which are retried separately |
| Routing | The table's first map, for ever | Moving a slot needs its old keys on the new shard. |
| Purging replaced versions | Only with retention and `DELETE` | At each fold, which would refuse earlier values of `as_of` |

Memory is one tick's keys, and 16 MB of flags for each scan. Not done: an index by time across segments. Without it, a lookup reads the row groups of late
rows in every segment whose times span it.

## CPU

`python -m benchmarks.primary_keys --nodes 3 --rows 7500000 --rate 187500`, which gives a shard the rate of 2M rows/s on 32. The nodes, the gateway and the
producer shared three cores of a Sapphire Rapids host whose load was 30 to 45. The runs alternated.

| Age of a repeated event | µs a row with a key | Without | Ratios | Half-width of a filtered sum, % |
|---|---|---|---|---|
| Any, seed 32 | 4.55, 5.24, 6.31 | 3.63, 3.25, 3.33 | 1.25, 1.61, 1.89 | 0.73 to 0.84, against 0.40 to 0.47 |
| Up to 1M rows, seed 33 | 6.21, 5.64, 7.38 | 4.46, 3.54, 5.86 | 1.39, 1.59, 1.26 | 0.60 to 0.66, against 0.40 to 0.45 |

The target of 1.5 is missed in three of six pairs, and the 32-node run was not made. An exact query took 1.0 to 3.7 times as long.

**Roofline.** A new row needs three columns decoded, a hash and a sort: about 0.1 µs. On one shard, resolving a tick took 1.2 µs a row for recent
corrections and 2.3 for those of any age. Almost half of it decodes the unflushed blocks again in every tick, and whole, to copy a few rows of each.
The untried lead is to keep each block's times and key hashes decoded, and to decode only selected rows.

| Change | Any age, µs a row | Recent |
|---|---|---|
| Arrow's `is_in` for each chunk | 2.58 | 1.23 |
| A Bloom filter and a binary search, timed under the profiler | 2.28 | 1.24 |

## Faults, and what an independent test found

Four nodes and two gateways took 5.4M rows through nine kills and pauses. Of 7,728 cells at their watermarks, no exact one was wrong, and 77 of 2,870 intervals missed.

| Finding | Cause | Fix |
|---|---|---|
| A lower version of an expired key was dropped. | The shard learns of an expiry a minute after the view. | A write carries the view's `retained_tick`. |
| So was one of a key whose `DELETE` had timed out. | Its tombstone waited behind a fold. | The writing gateway delivers pending tombstones first. |
| An `INSERT` resumed an attempt whose row was replaced since, and stored nothing. | The takeover assumes that rows only accumulate. | A keyed table has no takeover. |
| An integer sum above 2⁶² was rounded, and called exact. | The tolerance of floats applied. | It always gets the width of its rounding. |
| A join was refused for a lookup table's size. | Replaced rows counted in the choice of the main table. | They no longer do. |
| Random text keys without a time make a bulk load quadratic, and delay every table's watermark. | Every segment spans all keys, so each tick reads the whole column. | Key indexes, below, make it much cheaper. The growth and the delay of other tables remain. |

## Key indexes

Text keys were looked up by an `in` condition, whose pruning compares each dictionary slice with each key in Python, and then decompresses the
dictionaries. Now a segment can have a file of (key hash, row index) pairs, sorted by hash, in pages of 512 with bounds and checksums. A lookup reads
only the pages of its keys, and decodes only the row groups of its matches.

| Question | Choice | Rejected |
|---|---|---|
| When to build | Once lookups have selected as many rows as the segment has: at once for text, and rarely for distinct times | With the segment: every replica and every merge would pay, also where the sort order suffices. |
| Durability | None. It is in no manifest, and a missing or damaged one is rebuilt within the lookup. On a full disk, the lookup hashes the segment's keys. | A listed file: a new format, and damage to it would stop the replica. |
| Reading | `pread` and a checksum for each page | A mapping: unverified bytes could hide a key, and a truncated file raises SIGBUS. |

CPU time of resolving ticks on one store, old and new alternately, on a loaded Sapphire Rapids host:

| Workload | Before | After |
|---|---|---|
| 11 ticks of 50,000 random text keys, s | 5.11, 3.88, 5.72 | 0.35, 0.44, 0.45 |
| Then a tick of 100 keys, ms | 38, 47, 43 | 3.4, 4.6, 3.9 |
| 38 ticks of 50,000 rows with a time column, 4.5% repeated at any age, s | 1.29, 1.72, 1.64 | 1.29, 1.61, 1.59 (no index was built) |

In one run of a real node, each of twelve batches of 500,000 text keys was visible after 1.0 to 3.4 s, with no trend.

**What remains.**

- A tick with more keys than a segment has pages reads that whole index, at about 40 ns a stored row. So a bulk load is still quadratic, and at
  250M keys on a shard such a tick would take about 10 s. The fix is to merge the indexes of many segments in size tiers, with a Bloom filter for each page.
- An index for each segment does not help late rows that have distinct times. A lookup there decodes at most about one row group for each key and
  segment already, and the cost is the number of segments. That needs the merged index too.
- Scattered matches of text keys decompress all dictionary slices between the first and the last: 0.2 s for 100 corrections in a segment of 1M rows.
- A shard reports a tick only after its lookups, so a slow one delays every table. Removing that needs a watermark for each table.
