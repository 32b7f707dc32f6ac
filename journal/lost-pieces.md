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

## Details of version 0.5.0

These supplement [the manual](../docs/durability.md).

To find lost keys, a batch whose home is a recovered shard asks every shard, and gets 503 while one does not answer. This lasts
25 hours, and has no end for `permanent:` keys. Each shard keeps the keys of its rows, and without limit the last one of each stream. Restored
keys are copied to other shards, and so are those of version 0.3.0 or earlier, as soon as no shard lags after the upgrade. Every shard gets a copy up to
6 million keys divided by the number of shards, and beyond that at least four do.

### Operator override

If a shard cannot form a quorum and the missing replicas will not return:

```sh
draftmark cluster recover-shard --directory DIR 7 --from-node node-2 --accept-data-loss
```

That replica's copy becomes the shard. Acknowledged rows that it lacks are lost, and the models that may have counted them are
rebuilt. New rows are stamped after every tick issued so far. If it has damaged files, only those move to `corrupt/`, and their
rows are lost. Deletions that it missed apply before it answers.

The command compares the copies on the nodes that run, so start every node that still has its disk. It refuses:

- a shard that has a quorum, or a voter that runs and does not answer the command, which takes 3 s to rule out;
- a stopped node, while another has an undamaged copy;
- a copy that is less complete than another undamaged one, or has no more rows without its damaged file;
- a copy, such as an old disk snapshot, that lacks a deletion which the coordinator no longer has, or is stopped and may lack one.
  That keeps a table's last 100, and before those up to 8 MiB, or 256 KiB compressed. With `--accept-deleted-rows` the rows of the
  earlier ones return, so repeat those;
- an empty copy, unless all voters run and are empty.

The other replicas stop, and keep their files until the chosen one has taken over. Until then, the command can name another
node. Afterwards each moves its checkpoint to `shards/N/superseded-EPOCH/`, which becomes `shards/N.superseded-EPOCH/` if the replica leaves the node. Delete that
directory when you no longer need it.

Resending batches under their keys, or running `load` again, stores exactly the lost rows; it waits until the shard has taken over. A stream continues without those of its
finished batches. Where the lost rows cannot be identified, the retry gets 409 `already_exists`: delete its rows, then send it under a new key.
That is the case if:

- version 0.4.0 or earlier stored the batch, or a restore did, or the table is of such a version and the batch is lost whole;
- a later `DELETE` may apply to it, or a recovery has lost a damaged file of the table or of keys;
- it is past its table's retention, or over 24 hours old without a `permanent:` key, or its routing map is retired;
- it has over 8 MiB and is encoded differently, so that it has other chunks.

A later backup keeps the refusal of each batch that was not resent, and restoring an earlier one ends it.

For 25 hours after a recovery, a batch whose key belongs to that shard asks every shard for the key, and gets 503 while one does not answer.
For `permanent:` keys this has no end. Restored keys, and those of version 0.3.0 or earlier, are copied to at least four shards or to all.

If a recovery may have lost all those copies, or came before they were made, the shard cannot tell a retry from a new batch. It then refuses
every unknown key of the affected tables with 400, and so does a table that is restored from a later backup. After an upgrade, this applies to
every shard that an earlier version recovered, for the tables that may have rows of 0.3.0 or earlier. Once no producer
resends an earlier batch, run:

```sh
draftmark cluster accept-duplicates --directory DIR
```

[Benchmarks](benchmarks-of-the-mixtures.md#replication-and-failover) has the failover times, and [fault testing](../docs/fault-testing.md) describes how these guarantees are checked.
