# Independent test: primary keys, small batches and the request path

A tester who wrote none of the code read it, listed the promises, and ran real clusters of 1 to 10 nodes on three cores. Clients recorded what
they sent and got back. The references were DuckDB and dictionaries of the latest versions. The first runs were on c85a5436, the later ones
after 6136d326.

## Finds

Each was reproduced on the real programs, and passes without its trigger.

| Rank | Find | Cause | Outcome |
|---|---|---|---|
| High | An expired key dropped an acknowledged row with a lower version. | The lookup used the shard's dropped tick, which follows the view's by a grace period or two. | Fixed in 6136d326 |
| High | After `INSERT (1, 'open')` lost its client, and `INSERT (1, 'closed')` succeeded, another `INSERT (1, 'open')` was acknowledged and stored nothing. | It resumed the first attempt, whose row had been replaced. | Fixed in 6136d326 |
| Medium | A row inserted after a `DELETE` had timed out was lost: one of three tries, on 6M rows. | The tombstone waited behind a fold, so the row lost to a version that was then deleted. | Fixed in 6136d326 |
| Medium | With a replaced row, `SUM` of integers over 2⁶² was wrong in its last digits, with zero width. | The difference was taken in floats. | Fixed in 6136d326 |
| Medium | A join was refused once a lookup table of 900,000 keys had 200,000 replaced rows. | Stored versions chose the main table. | Fixed in 6136d326 |
| Medium | Loading random text keys without a time column takes quadratic time, and delays every table. | Each tick reads all stored keys before the shard reports it. | Open |
| Low | Over TLS with `Connection: close`, a client that paused for 45 s got a truncated body, in 5 of 25 sizes. | The TLS shutdown discards unsent output after 30 s. | Fixed: the idle timeout applies. |

For the open find, 12 batches of 500,000 keys took 2 s of node CPU at first and 35 s at last. An exact query of another table ended 11 to 20 s
after each of the last six inserts began. Without the key, batches took 0.4 to 3.2 s of CPU, and 0.8 to 2.8 s. That is one run each, on a busy host.
A Bloom filter for each segment would spare most reads. A cut for each table would isolate the others.

Not counted: the head of a pipelined request can exceed 16 KiB if it arrives in the same read as the end of an authenticated body. One read bounds it.

## What held

| Area | Test |
|---|---|
| Faults | Three histories of 150 to 170 s on 4, 9 and 5 nodes, with kills, pauses, restarts of all nodes and added nodes: 2,720 keyed batches, 3,378 small plain batches and 581 repeated `INSERT` statements. Each of 93 recorded states was valid at its watermark. The run with 18 shards used batches small enough for groups of shards. |
| Lagging shards | With two of five nodes down, 24 partial estimates of a keyed table matched their `as_of`, and refused rows were stored by their retry. |
| Pairs of features | About 650 random steps on four kinds of key: `DELETE`, `TRUNCATE`, each `ALTER TABLE`, generated columns, joins, views, `INSERT ... SELECT`, `load`, `as_of`, backup and restore. |
| Intervals | 1.5M rows with corrections by a factor of 100,000 on one lane, emptied groups and early corrections: no miss in 24,510 cells before the fold, and 30 in 24,323 after it. One seed. |
| Types | Seven key types at their extremes, NULL versions, 254 columns, long texts, and replaced values of 10²² and 1.7 × 10³⁰⁸. |
| Retention | 296 answers while the period changed, all equal to the reference. |
| Recovery | A rebuilt coordinator, an empty disk, lost models and a removed node. Backups under corrections, restored from 3 nodes into 10, with retries afterwards. |
| Feeds | `consume` through two kills, `load` of 2.5M rows in two files, and `load --replace` under 1,264 queries. |
| HTTP | About 60 raw exchanges: chunks, trailers, `Expect`, `Upgrade`, 2,000 pipelined requests, truncated bodies and limits. curl and Java over TLS. Rights changed on open connections. No browser was run. |
| Promise 4 | 27,422 answers on alternating gateways while gateways, the controller and the coordinator paused. No watermark went back. |
| Filters | 5,465 filters with odd literals in three time zones gave the same result or error code with and without templates. |
| Exact scans | 53 queries over 31 distributions of integers, floats and times matched DuckDB. |

## Lessons

Random faults and random statements found nothing. Six finds came from reading the code for state that lags what a client has been told, or for
a count or type that changed its meaning. The wrong guesses: an error of a generated column in a replaced row does not stop training, and a
replaced extreme does not pass for exact in `auto`.
