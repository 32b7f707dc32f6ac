# The nodes' CPU per row, and the cost of a small batch

**Problem.** At 2M `freight` rows/s the nodes took 4 to 5 µs a row, and training fell behind once queries filled the host. Under `key`
placement, a batch cost 3 to 5 ms of node CPU for every shard, however few its rows.

All figures are from four cores of a shared 32-core host, at a load of 15 to 120. Equal work differs by up to two times between runs.

## Where the time went

Five nodes with the full run's 62,500 rows/s a shard took 4.7 µs a row: 1.4 in the event loops, 1.8 in windows and plans, and 1.5 in deltas,
segments and the log. The event loops' profile is flat: about 3 ms and eight messages for each log entry.

## Training

The offline runs use 16M rows on 32 shards by key, 12 reports for each delta of 4M rows, 6 for the window, and the plan of a 240M-row table.
The changes landed together, so the table separates them by kernel, from one profile before and one after. In ns a row:

| Step | Change | Before | After | Estimated roofline |
|---|---|---|---|---|
| Window: finding bins | Two vector comparisons over 16 x 16 edges. It replaced a blocked binary search. | 229 | 18 | 10 |
| Window: adding | A row's moments stay in registers, in loops of constant length. Large tiers are sorted by stratum and bucket. | 371 | 150 to 188 | 40 in L1 |
| Delta: adding | The same | 108 | 40 | 15 in L2 |
| Delta: sorting, and ranks of strata | No sort for tiers without bins, and no work per planned stratum | 73 | 9 | 0 |
| Delta: measures, sizes and limits | Kernels on Arrow's buffers; limits compare bits, which vectorizes | 62 | 18 | 10 |
| Delta: the table of pairs | It has only the pairs that occur. The plan's index is built once. | 25 | 11 | 5 |

| Side by side, ns a row | All training, before | After | Window reports, before | After |
|---|---|---|---|---|
| `freight`, three runs | 1,586, 1,793, 1,644 | 964, 1,331, 1,083 | 902, 928, 870 | 412, 615, 459 |
| `many_to_many` | 1,662 | 1,025 | 1,035 | 490 |
| `shipments_3`, 6M rows | 7,462 | 5,731 | 4,623 | 3,390 |

The sum of a window's reports did not change: it is mostly the decoding of moments, at about 33 ns a number.

A row's moments take 96 bytes, and a block of them is in the L3 cache, which is the present limit: each of six stratum sets reads it once.

| Other change | Gain |
|---|---|
| A training node reads its own replicas, instead of receiving the primaries' rows | Training traffic on one host fell from 128-188% to 43-59% of the raw bytes, in the backfills below. |
| A tier with under one in 64 of the known strata codes their gaps | Removes 4.8 of the 16 ms of a 300-row delta, which took 34 ms before all changes. The rest is Python calls. |
| Rows get no `Commit` message; the next tick or heartbeat carries it | Two of an entry's eight messages. Not timed by itself. |
| Two vectors in one AVX-512 register; a block's hours shared by its sketches | Not distinguishable from the noise |

| Tried or considered | Result |
|---|---|
| Blocks of half the size | 533 against 467 ns for a window |
| Huge pages for the heap | 446 against 467 ns. Not adopted: they had cost memory ([ingest](ingest-throughput.md)). |
| One joint set for the low-cardinality categories | Not built. At the table's resolution it has 100 MB for a report of 2.6M rows (computed). |
| Uncoded reports within a host | Not built. About 40 MB a report, to save about 0.1 µs a row (computed). |
| HyperLogLog registers in a kernel | Not built. Sketches are a quarter to a third of training on `shipments_3`, but most cells are in the library's sparse mode. |

## A backfill

`benchmarks/node_cpu.py --nodes 4 --hosts 1 --gateways 1 --rows 40000000 --rate 0`, alternately with the earlier code. The generator and the gateway
share the four cores.

| | Node µs a row | Until the nodes are quiet, s | Rows/s a core | Peak of a node, GB |
|---|---|---|---|---|
| Before | 3.58, 2.29, 2.37 | 110, 63, 65 | 91,000, 160,000, 154,000 | 1.82, 1.46, 1.46 |
| After | 2.33, 2.84, 1.59 | 61, 104, 42 | 165,000, 96,000, 241,000 | 1.83, 1.90, 1.55 |

The host's load moves these more than the changes do, so **200,000 rows/s a core is not shown.** It needs an idle host.

What remains is flat. Of the threads' samples, the fold has 41%, segments 20%, coding 20% and the log 6%. The ingest gateway takes 0.5 to 1.2 µs a
row, and no function has over 6% of that.

## Small batches on many shards

| Option | Result |
|---|---|
| A budget of messages for each gateway | Not built. It trades the CPU for latency, which then grows with the cluster, also for a single producer. |
| Store a small batch on one shard | Not built. A one-key read would visit every shard. |
| Groups of consecutive shard ids, of which a chunk uses one each | Chosen. A one-key read visits the key's group: 16 of 130 shards. |

The routing map records the largest group size, so readers know it. The chunk's rows decide its own size, and the first byte of the batch id
selects the member. Retries, recoveries and restores all have that id, so they cut the same pieces with no new field. A gateway keeps the byte for 2 s:
with a new one for each batch, a round of many batches would reach every shard again.

130 nodes, 30 batches/s of 1,000 rows for 50 s, one run each. The later one also has the other changes above.

| | Rows/s | Node cores | Acknowledged, p50 | Visible, worst |
|---|---|---|---|---|
| Before | 16,200 | 3.4, saturated | 377 ms | 15.2 s |
| Groups | 29,800 | 2.1 | 60 ms | 4.6 s |

## Elections under CPU pressure

The same load with all 130 nodes on one core, for 45 s, one run each. I expected timeouts to be the cause, but most elections were handovers by the
[slow-node rule](slow-nodes.md): a primary noticed the pressure a few seconds before its followers.

| | Handovers | Polls that succeeded | New primaries |
|---|---|---|---|
| Before | 102 | 36 | 131 |
| A handover needs 3.5 s as the only slow replica, and a follower polls later by eight times its timers' delay | 12 | 1 | 13 |

The remaining handovers were of primaries whose followers were not slow. A fixed longer timeout for slow nodes was rejected, since a host that is merely
busy would then fail over slowly. The real failover of a starved shard is later by the same margin, and a throttled node keeps its primaries 3.5 s longer.

## Larger rounds

These runs used four Intel cores of a shared host, 32 nodes, one gateway and batches of 65,536 rows on eight connections, like each gateway of the
one-host run. A log entry costs its three event loops about 4 ms. No function has over 5% of that, so only fewer entries help. After a round of 8 MiB or more,
the next may now wait 0.5 s instead of 0.25 s. Smaller rounds, and a single producer, wait no longer than before.

| Alternately, three runs each | Event loops, µs a row | Nodes, µs a row | Acknowledged, p50 ms | Unpaced, million rows/s |
|---|---|---|---|---|
| Before, at 660,000 rows/s | 1.24, 1.17, 1.18 | 3.69, 3.45, 3.54 | 167, 150, 152 | 1.57, 1.69, 1.26 |
| **Twice the delay** | 1.14, 0.84, 0.99 | 3.78, 2.91, 3.32 | 331, 260, 283 | 1.42, 1.29, 1.62 |
| Before, at 560,000 rows/s | 1.76, 1.45, 1.39 | 4.70, 3.99, 3.91 | 197, 92, 168 | 1.67 (one run) |
| Twice the delay and twice the bytes | 1.28, 1.08, 1.04 | 4.15, 3.66, 3.55 | 327, 315, 295 | 1.18 (one run) |

**The trade is about 0.2 µs a row for 130 ms of an acknowledgement,** at rates of over 30 MB/s a gateway. With twice the bytes, eight unpaced connections fit in one
round, and no longer overlap with the next. That variant (commit 841b1152) was dropped for this, although its one slow run is within the noise that the later ones showed.

## Training on idle cores

A plan of the one-host run reads every row, at 72 ns each, on ten threads beside the ten of a window. Their niceness counts only within a node's session.
So the reports of every large job but a window of new rows now get as many slots as the host had idle cores, and at least two (`SpareCoreMeter`).

Six nodes and three gateways on four cores, with four slots and a minimum of one, 200 queries/s, and `OPTIMIZE TABLE` on 20M rows. Training could take all cores here,
and only a third of them by default, so this overstates the gain. It was not measured on 32 cores, nor was the longer duration of the jobs.

| Alternately, ms | p99 before the job | p99 during it | p50 during it |
|---|---|---|---|
| Four slots | 129, 104, 90 | 196, 869, 261 | 21, 78, 28 |
| Idle cores | 64, 123, 118 | 112, 121, 228 | 21, 25, 30 |

Windows of new rows have no such limit. They need 1.3 of the cores on average, and while they wait, deltas make every query more expensive.

## What remains

Offline, with the one-host run's sizes (deltas of 4M rows from 12 reports, a window of 32M from 10), in ns a row:

| | Reports | Their sum | The sample | The file |
|---|---|---|---|---|
| Delta | 379 | 82 | | 32 |
| Window | 543 | 48 | 21 | 35 |

In a cluster of eight nodes, kernels had 32% of the samples, the interpreter 24%, page faults 10% and NumPy 9%. The largest kernel, a window's additions, has 0.18 µs.

| Tried or considered | Result |
|---|---|
| Huge pages for the heap (`glibc.malloc.hugetlb`) | A quarter of the page faults, but 4.14 against 4.22 µs side by side, and a node's peak was 21% higher. |
| `MALLOC_TOP_PAD_` of 64 MiB | Half of the faults, 4.08 against 4.27 µs, and a peak that was 28% higher. Neither was adopted, since memory has a target too. |
| Uncoded delta reports within a host | Not built. About 0.12 µs (computed), and nothing across hosts. |
| A plan that samples its rows before it decodes them | Not built. Decoding is 29 of its 72 ns. |
