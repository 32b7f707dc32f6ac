# A retry after `recover-shard` stores the lost rows

**Problem.** A recovery lost 690 of 3,000 rows. Resending the 30 batches got 409 `already_exists` for good, which
[an earlier fix](bugs/retry-after-recovery.md) had chosen over duplicates. Its advice, to delete the batch's rows and use a new key, needs a
condition that selects them, and most tables have none. A producer that repeats until it gets 200 never ended.

To store only the lost rows, a retry needs the first attempt's routing. A finished record has none, and may be lost itself.

## Options

None of the rejected ones was built.

| Option | Why not |
|---|---|
| Add the routing to finished records and stored keys | A new format for archives and backups, and a variable size for records of 56 bytes. |
| Compare the retry's rows with the stored ones | A scan per retry. Equal rows of other batches, and deleted rows, give wrong results. |
| Send the lost rows under a derived key | Its pieces have other ids than those of an attempt that is still running. A `TRUNCATE` between the two batches releases only one key. |
| Send the pieces without reopening the record | If every piece is lost, two retries choose different shards. |
| **Put a checksum of the rows and routing in the batch id, and reopen the record** | Chosen. Shards already keep a piece id under each key, so no record grows. |

The retry tries each unretired routing map against the id. A match also proves that the rows are the same when the record with their digest is
lost. The same run now ends with 3,000 rows, each stored once. After a recovery had lost 349,047 of 3,000,000 loaded rows, a rerun of `load` restored
the count and two checksums.

## What the argument needs

- **One release per shard.** Pieces were released one command each, so a log prefix could have forgotten one piece and still record another.
- **No release from before the override.** It would mark a copy as complete that lacks later pieces.
- **A lease that no release precedes.** A late release of the first attempt has an old finish tick. A shard now keeps the record for a lease
  period from when it applies the release, and the retry's lease is no later than its lookup.
- **A record of a damaged archive of keys.** Otherwise a missing key would not imply missing rows.

**Wrong guess.** The first check for a later `DELETE` read `tombstone_tick` from the catalog, where it is always 0. The test showed that the retry
brought deleted rows back. It now reads the last deletion's record.

## Keys that are lost with every copy

Restored keys, and those of 0.3.0, are not carried by pieces. If an override precedes their copying, or five shards have missed it, nothing tells a
retry from a new batch.

| Option | Result |
|---|---|
| A flag of `recover-shard` | The shard must be recovered anyway, so the operator would always pass it, before the producers are stopped. |
| Refuse after every recovery | Stops ingest in the usual case, in which no key is untraceable. |
| **The recovered shard records the affected tables, and refuses their unknown keys until `accept-duplicates`** | Chosen. Backups carry the record. |

The refusal is 400, not 409: a producer could take `already_exists` to mean that its rows are stored.

A recovery that 0.4.0 ran before it had copied the keys of 0.3.0 left no trace of that order. [An upgrade now assumes
it](independent-test-data-0.5.0.md#overrides-by-earlier-versions).

The tests are in `tests/views/test_lost_pieces.py`, `tests/views/test_recovered_shards.py` and `tests/backup/test_recovered_shards_in_backups.py`.

## Durability and failover: details at version 0.5.0

These supplement [the manual](../docs/durability.md).

To find lost keys, a batch whose home is a recovered shard asks every shard, and gets 503 while one does not answer. This lasts
25 hours, and has no end for `permanent:` keys. Each shard keeps the keys of its rows, and without limit the last one of each stream. Restored
keys are copied to other shards, and so are those of version 0.3.0 or earlier, as soon as no shard lags after the upgrade. Every shard gets a copy up to
6 million keys divided by the number of shards, and beyond that at least four do.
