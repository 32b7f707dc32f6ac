# One piece per host

**Replaced in part** by [synopsis-schedule.md](synopsis-schedule.md). The shards of a host still report together, but on synopses.

## Problem

On 1,000 nodes only 82.5% of the cells with 100,000+ rows were within 2%, against a required 90%. A key's pieces may take
a fixed share of its raw bytes over all shards, and a piece's size follows its resolution more than its rows. So a carrier
that is on every shard got a coarser leaf with each added shard. The same merger also took one connection, one sketch
and one piece per shard, and missed its heartbeats on windows of 3 billion rows.

## Options

| Option | Verdict |
|---|---|
| A larger allowance | Measured in `scale.md`: the accuracy of 32 shards costs 119% of the raw bytes |
| Each shard fits a piece, and one node per host adds them | Not built. Every shard would still allocate, fill and encode fine tables for 20,000 rows, which is most of the 3.0 µs a row below. |
| One node per host reads its neighbors' rows over RPC and fits one piece | Chosen. No new model code, and the rows stay on the host. |
| The same through files in a shared directory | Not built. Nodes of one host need not share a file system. |

A host trains at most one piece per slot (a third of its cores), and fewer until a piece has 2.5M rows. With one node per
server that alone changes nothing, so above 64 hosts a small window is trained on a greedy cover of the shards by their
replicas' hosts, which leaves 200 of 500 hosts under the product's replica placement. The 190 pieces below were a guess at that number.

## Result

One background window of 20M freight rows, seed 32, 100 queries, without a cluster; shards were grouped at random. Single
runs on a busy host. CPU time omits the copy between nodes.

| Placement | Shards | Pieces | Within 2%: 10,000+ / 100,000+ rows | Median half-width, % | Sent to the merger, % of raw | CPU, µs a row |
|---|---|---|---|---|---|---|
| key | 1,000 | 1,000 | 77.0 / 81.6 | 5.8 | 18.7 | 3.0 |
| key | 1,000 | 40 | 90.9 / 98.6 | 0.56 | 13.2 | 1.1 |
| key | 500 | 500 | 84.4 / 94.4 | 2.6 | 16.1 | 1.5 |
| key | 500 | 190 | 87.9 / 97.5 | 1.1 | 14.2 | 1.2 |
| key | 32 | 32 | 93.0 / 98.9 | 0.50 | 10.5 | 1.0 |
| key | 32 | 8 | 95.5 / 99.1 | 0.42 | 8.0 | 1.1 |
| arrival | 500 | 500 | 70.7 / 92.5 | 8.3 | 75.7 | 3.0 |
| arrival | 500 | 190 | 78.4 / 96.8 | 2.3 | 57.3 | 2.3 |
| arrival | 1,000 | 40 | 88.8 / 98.8 | 0.64 | 35.1 | 1.7 |

Coverage was at least 99.8% in every row. Under `'arrival'` with a node per server, the statistics of the youngest windows
are more than half as large as their rows; only longer first-level windows would fix that.

## Transport and failures

A piece of 40M rows can take hundreds of megabytes. Returning it as a response would need a message limit above that, and
bounding the merger's memory by starting few tasks would serialize fits of minutes each. So a task pushes its output in
chunks to its caller, which accepts six results at a time; the others wait, fitted, without a slot. Rows use the same
call. Pulling was rejected because the held output would need an expiry of its own, and a small read can overtake the
large request that creates it.

A failed group is retrained shard by shard, each on its first live replica. Reading the missing shard from another host
would be simpler, but would move rows. The merger therefore accepts a sketch's rows as several pieces, and counts them.

Larger groups hold a slot for minutes, so jobs of 400M rows or more have their own slots, beside those of first-level jobs
and of smaller merges, and six merges may run at once instead of two.

## Carriers without a shape

On 1,000 nodes this gave 87.8% of the 100,000+ cells within 2%: 98.5% by lane, but 75.5% by carrier. The tests above had
missed it, because in one window of 20M rows only the largest carriers reach 100,000 rows. In a long table a small
carrier reaches them too, as a sum over many windows, and in each of those it had no shape: a lane lies in one piece and
got a leaf from 800 rows, a carrier lies in most pieces and needed 12,000. A borrowed shape is biased alike in every
window, so the error does not average out.

Small keys hold few of the rows, so they can have a larger share. 1.57B rows: a settled window of 1B, then three of 130M
and seven of 20M rows in 40 pieces each, and ten deltas; 100 queries; the same model bytes in every row.

| Piece allowance of a small key | Carrier cells within 2%: 10,000 to 30,000 / 30,000+ / 100,000+ rows | Lane cells, 30,000+ | Pieces, % of raw: 130M / 20M rows |
|---|---|---|---|
| 15% of its raw bytes, like any key | 66.6 / 90.9 / 97.1 | 96.6 | 7.8 / 6.7 |
| 100%, up to 1 MB (chosen) | 85.5 / 98.0 / 99.2 | 96.3 | 9.5 / 10.9 |
| 300%, up to 0.5 MB | 86.0 / 98.0 / 99.2 | 96.4 | 9.0 / 10.7 |
| 300%, up to 2 MB | 86.6 / 98.2 / 99.3 | 95.5 | 11.3 / 12.6 |

On top of the chosen row, an allowance exponent of 0.6 changed nothing, and halving the combinations' allowance gained at
most 0.3 points on 30,000+ rows. The price is traffic for a window of 20M rows: 13 to 18% of raw in 40 pieces, and 57 to
68% under `'arrival'` in 190.

## The time of a large piece

A settled piece of 41M rows took over 3.5 µs a row on the cluster, with five of a host's eight cores idle. A piece of 19M
rows and 669 MB of tables, single runs on a busy host, in ns a row:

| Variant | CPU | Wall |
|---|---|---|
| As before | 1,470 to 1,548 | 1,473 to 1,553 |
| Batches 4 and 8 times as large | 1,422 and 1,606 | The same |
| Transparent huge pages | 1,325 | 1,332 |
| The key families in two threads (chosen for jobs of 400M rows or more) | 1,779 | 1,080 |
| In three threads | 1,977 | 885 |

The guess that flushing every key's tables once per batch dominates was wrong. Huge pages stay off, since they slow ingest
in the same process (`ingest-throughput.md`). Three threads in each slot would take every core of the host. The pieces are
identical byte for byte with any thread count.

## Details of version 0.5.0

### Placement

| `placement` | Where a row goes |
|---|---|
| `'key'` | The placement column, which is the first group column at `CREATE TABLE`, hashes to one of 65,536 slots, and the slot to a shard by jump consistent hashing. |
| `'arrival'` | The whole batch goes to one shard. The gateway rotates over the shards whose primary is on its host, or else those with a replica there, or else all. |

Stored rows never move, so a read of one key visits every shard that has ever received that key. A gateway spreads a hot key over
several shards, gives a new shard its share of the slots, and routes around a shard that has not answered for 6 s. On over 16 shards,
batches with under 256 rows a shard go to one shard of each group of shards. From then on a one-key read visits the key's whole group,
except in a table with a primary key.

While a shard has no quorum, batches whose key has its home there get 503, because only that shard knows whether they
are duplicates. So do all batches while a gateway cannot reach the coordinator, because it cannot rule out a dropped table
or user.
