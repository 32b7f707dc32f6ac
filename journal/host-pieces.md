# One piece per host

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
replicas' hosts, which leaves a third to two fifths of the hosts.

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
