# Exactly-once writes with bounded memory

**Problem.** A batch is split over every shard, and a retry may come through any gateway for 24 hours. At 30 batches a
second, remembering every piece for that long is 2.6M records on each of 96 replicas. With 100-row batches it is
thousands of times more.

## Options

| Option | Why not |
|---|---|
| Producer id and sequence number, as in Kafka | Keys are arbitrary strings, and clients carry no state. |
| Every shard remembers every piece for 24 hours | The memory above, or one disk lookup per piece per replica. |
| Two-phase commit through the home shard | Rows could not be stamped until the decision, so one dead gateway would hold back a tick. |
| **Home record, piece records while the batch is unfinished, and leases** | Chosen. Two log round trips before the acknowledgement. |

None of the rejected options was built; they fail on arithmetic or on the interface.

## Details that matter

- **Late pieces.** Once a piece record is deleted, a delayed copy looks new. A set of finished batch ids on each shard
  is the original problem again. Instead each copy carries the home shard's tick, and the record is deleted only when
  every such tick is refused. A wrong clock can cause one more round trip, but not a duplicate.
- **Expiry.** Comparing ticks would let a controller with a clock one day ahead erase every record. Each shard keeps an
  age that advances by at most 10 s per closed tick.
- **Piece ids are random per home record,** not derived from the key. Otherwise a key reused after 25 hours would match
  a piece record that is kept for 26, and new rows would be dropped as duplicates.
- **Finished records go to hash files,** not SQLite, because snapshots ship immutable files and a damaged page must not
  read as "absent".
- **429 only before the first write.** A shard's own overload is retried inside the gateway, and becomes 503 at the
  timeout. A client without a key takes 429 to mean that nothing was stored.
- **Requests without a key** take the same path with a random key on a writable shard. They skip the digest, and their
  record is deleted when they finish.

## Hot keys

Hashing sub-keys of a hot key to random shards was rejected on paper: with 1,000 shards and pieces of an eighth of the
mean load, the fullest shard gets about 18 pieces against a mean of 8, and 770 of 18,000 Zipf lanes are split. Instead
the gateway places the fullest shard's largest key on the emptiest shard, repeatedly. From a sample of only 200 rows
per shard, on fresh rows:

| Shards | Zipf exponent | Fullest / mean, hashing only | Balanced | Keys spread, of 18,000 |
|---|---|---|---|---|
| 32 | 1.0 | 5.4 | 1.34 | 6 |
| 32 | 1.3 | 12.4 | 1.26 | 6 |
| 1,000 | 1.0 | 97.0 | 1.46 | 132 |
| 1,000 | 1.3 | 266.2 | 1.40 | 74 |

## Known limits

- Home shards are those of the table's first write. A table created on 3 nodes keeps its home records on 3 shards when
  the cluster grows to 1,000.
- A gateway that dies between the acknowledgement and the release leaves piece records for 26 hours.
- Routing map versions are never deleted while the table exists.

## Details of version 0.5.0

These supplement [the manual](../docs/ingest.md).

### Protocol

1. **Open.** The key hashes to a *home shard* among the shards that existed at the table's first write. The home shard
   commits a record with the digest of the rows and their routing (a batch id, the chunk boundaries, and a routing map
   version or one shard), or returns the record that it has. Every attempt therefore cuts the same pieces.
2. **Append.** Each shard stores the pieces that it has no record of, stamps them with its open tick, and returns each
   piece's tick. The gateway acknowledges with the smallest and the largest.
3. **Finish and release,** in the background, except that a permanent key, or any key of a table with a retention, is finished before the acknowledgement. The home shard records the ticks, and the other shards delete their piece
   records 10 s of ticks later.

A delayed piece cannot be stored after its record is deleted. It carries a *lease*, the home shard's tick in step 1,
and a shard refuses a lease that is 10 s of ticks old. While pieces wait, the gateway repeats step 1 every 2 s. The retry
of a batch above 2 MiB first asks which pieces are stored, and sends only the chunks that lack one.

Records expire after 25 hours of ticks, counting at most 10 s per tick, so neither a clock jump nor downtime shortens
the window. Those of a permanent batch's pieces last until it finishes or its table is dropped. Finished records are on disk, 56 bytes each per replica, with 0.25 bytes each in memory.
Each shard with rows of a keyed batch keeps such a record too, for an [override](../docs/durability.md#operator-override) that loses the first.
The batch id has 48 random bits and a 48-bit checksum of the key, the rows and the routing, from which a retry finds the pieces that an override has lost.

### Retries

An unfinished one can be completed at any time. It expires only on a home shard with 50,000 unfinished batches, and
  its retry then gets 409 `already_exists`.

- With `retention`, rows age from the attempt that stored them. If rows of an unfinished batch expired on a lagging shard before any
  answer had them, its retry stores those again, and gets a later `watermark`. A retry that finds such rows past half of
  their retention waits until the shard is covered again.
