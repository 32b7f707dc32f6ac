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
replaced side is limited only by its touched bins. So existence at first also followed from about five standard errors, which was
[a bug](bugs/keyed-group-from-statistics.md). "Proving a row" replaces that rule.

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

`benchmarks.sustained --feed` has replaced the tool of this section,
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

**What remained.** The later sections fix the first and the last.

- A tick with more keys than a segment has pages reads that whole index, at about 40 ns a stored row. So a bulk load is still quadratic, and at
  250M keys on a shard such a tick would take about 10 s. The fix is to merge the indexes of many segments in size tiers, with a Bloom filter for each page.
- An index for each segment does not help late rows that have distinct times. A lookup there decodes at most about one row group for each key and
  segment already, and the cost is the number of segments. That needs the merged index too.
- Scattered matches of text keys decompress all dictionary slices between the first and the last: 0.2 s for 100 corrections in a segment of 1M rows.
- A shard reports a tick only after its lookups, so a slow one delays every table. Removing that needs a watermark for each table.

## Proving a row

A sampled row proves its group only if it has no copy, and the replaced table's models hold only a sample of the copies.

| Option | Outcome |
|---|---|
| Hard limits alone | Sound, but a filter that no bin resolves proves nothing: a sample of 1% never outnumbers 4.5% of replaced rows. |
| Asking the shards about a sampled row | `model` mode must work without them. |
| **The same uniform number for a row and its copy** | Chosen. It comes from the sequence number, the shard and the table's random id. |

A row that is read with weight w has u < 1/w. If the replaced sample's threshold is at least that, it would have the copy. The event time
identifies it, since the sample has no sequence numbers: a table without distinct times gets only hard limits. The price is that `OPTIMIZE TABLE`
draws the same numbers again. With independent numbers, the test finds an unmarked empty group. Without the search, it finds all 20 large groups marked.

| Search, on three nodes with the standard mix | Share of estimation, by py-spy |
|---|---|
| All groups, at 1/32 of the budget and then at all of it | 43% |
| Only the groups whose lower bound is over half of the estimate, 512 rows each at first | 8% |

## Slow lookups

A shard needs its lookups only to count the replaced table's rows. So it now reports that count as unknown after a timeout, and the view records
the cut from which that table is uncounted. The keyed table is `behind`: inserts stop, so it catches up, and one delta then covers the whole range.
A watermark for each table was not needed. A model without a file could not stand for the range, since every model has a verified row count.
If a shard lags while the table is uncounted, the table stays `behind` until it returns.

## Unordered keys

The primary keeps (hash, tick) of all keys in a tree over hash prefixes, whose files have a Bloom filter. New keys then read no segment, and a
repeated key reads only the segments of its tick. The index is built once lookups have searched four times the table's rows. One tree of bounded nodes was
preferred to plain size tiers, whose merges would have to stream.

| 200 ticks of 122,880 random keys on one store, one run each | µs a row in the first, fifth and last tenth | Longest tick, s |
|---|---|---|
| Integers, without the index | 0.32, 0.82, 1.59 | 0.22 |
| With it | 0.50, 0.69, 0.83 | 1.77 |
| Texts, with only the indexes of segments | 1.55, 2.24, 3.74 | 0.61 |
| With it | 1.38, 0.92, 1.04 | 1.75 |

Uniform hashes fill all nodes of a level in the same tick, so the longest tick grows with the table. The Bloom filters, of 2 bytes a key, are read
whole until a tick has fewer keys than they have pages.

## The one-host run

The lead was wrong: unflushed blocks were a quarter of a lookup, and segments two thirds. A kernel that searches a row group's sorted times, a second read
of only the losers' segments, and hashing only the selected texts of blocks together took a tick from 2.5 to 1.5 µs a row, on one store with 7M rows.
The rest mostly copies the losers: corrections of any age touch every page of every column.

`benchmarks.sustained --seed 42 --rate 400 --rows 1e7 --duration 40` on 32 vCPUs of AMD EPYC, with the queries in `model` mode, alternately:

| Table | Rows/s | Node µs a row | Gateway ms a query | Failed queries of 16,000 | Slowest visibility, s |
|---|---|---|---|---|---|
| No key, 5740c32b | 1.99M, 2.00M | 4.8, 4.0 | 15.4, 13.3 | 0, 0 | 10.0, 7.9 |
| No key, 152eab86 | 1.98M, 1.99M | 3.2, 3.8 | 12.4, 15.0 | 0, 0 | 7.0, 7.8 |
| `--feed keyed`, 152eab86 | 1.61M, 1.55M | 6.0, 6.5 | 37.0, 36.7 | 3,066, 3,581 | 11.3, 16.9 |

**The target is missed:** the ratios are 1.9 and 1.7. The keyed runs saturated the host, which inflates their CPU times, and their rows have two more columns.

- The gateways took 15 cores. A query estimates two model sets, with hard limits and without the pruning of top groups. Three nodes on four cores gave 28 ms.
- A delta has about three times the bytes a row. The likely causes are that every shard has every lane, and that corrections of any age fill every time bucket.
- Lookups were about a fifth of a node's samples on three nodes, and merging and coding models a similar share.

## The gateway's cost

The runs of a gateway were copied during `benchmarks.sustained --feed keyed --nodes 3`: 12M stored rows in four runs, and 0.26M copies in three.
One process answered 200 standard queries from them at the budget of 2M rows, with each variant in turn for each query. The changes were tuned on
query seed 1, and the table has seed 2, on a loaded host. The roofline is about twice the first row, since the fixed cost of a pass is paid for both sets.

| Each row adds one change | CPU ms a query, three runs | Of which top lanes |
|---|---|---|
| The stored models alone | 3.1, 3.2, 3.2 | 1.1 |
| The difference, as it was | 20.8, 21.2, 21.7 | 12.3 |
| Top groups are pruned, and only their copies are estimated | 17.1, 16.8, 17.2 | 8.0 |
| The proof reads only rows that it can verify, 32 for each cell at first | 12.1, 11.9, 12.0 | 5.1 |
| The proof lists only the searched groups | 11.6, 11.4, 11.4 | 4.7 |
| Fewer copies of arrays in the subtraction, with equal answers | 10.8, 10.8, 10.8 | 4.4 |

**Pruning.** An upper bound of a group's stored rows also bounds its count, and its sum if no copy is negative. The search compares those bounds with
the lower bounds of the differences. Where it raises the quantile for its selection, the copies get the same factor.

**The proof** was 42% of estimation, not the 8% above. The replaced sample was the thinner one (levels 20 and 21, against 16 and 19), so a row that was
read with a small weight could never be verified, and the search then read more rows, with still smaller weights. It now starts two octaves above the
replaced level. That proves more groups: 19,703 against 19,226. On seed 1, a third octave gained nothing.

**On three nodes and four cores** (`--rate 15 --ingest-rate 100000 --rows 6e6 --duration 150 --seed 5`, one run each, with other commits between them),
the median fell from 21.3 to 13.6 ms, that of top lanes from 94 to 24, and the p99 from 316 to 254. The gateways' CPU hardly changed: 35.4 and 34.7 ms a query.
At this rate it includes 0.1 to 0.2 cores of building runs. The second run also had a budget of 8.0M against 6.7M, and 114 refinements against 64.
The run on 32 cores was not repeated.

**Open.**

- A sum of a column with negative copies, such as delays or costs with refunds, is not pruned. Such a query estimates 18,000 lanes twice, for 50 to 90 ms.
  The search would need each group's limit of negative copies added to its bounds.
- `needs_limits` also computes the limits of sums and averages, which the subtraction does not use: a tenth of the remainder.
- The copies still get a whole budget. Their sample had only 17,000 rows here, so this run could not show its cost.
- Without saturation, none of 2,250 queries failed, so the refusals of the one-host run were not reproduced.
- Nodes are unchanged. Reading rows for lookups and copies was 14 to 27% of their samples.

## Bounded resolution

"Memory is one tick's keys" was wrong three times: a tick held [all its losers, all earlier versions of its keys, and each key's text](bugs/keyed-resolution-memory.md).

| Question | Choice | Rejected |
|---|---|---|
| Many versions of a key | One read as before, with a budget of three versions a key. Past it, ranges of ticks are read newest first, and a key leaves the search at its version without a copy. | Always in ranges: about ten reads for a tick of new keys. An index of only the winners: it must change after the copies commit, and a failover rebuilds it from all rows anyway. |
| Many losers | They are read, encoded and appended an entry at a time. | Refusing the batch: its size says nothing about the rows that it replaces. |
| Many keys in a tick | Above 128 MB, partitions by hash, each of which reads the tick again | |
| [Disk space](bugs/replaced-rows-fill-disks.md) | A row reserves twice its size. Further copies wait for space, and `TRUNCATE` purges early. | Copies of only the key: estimates could not subtract them, and old gateways would not know. |
