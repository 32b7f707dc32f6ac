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
