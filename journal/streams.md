# Exactly-once streams

**Problem.** A hand-written consumer stored 170,000 rows for 120,000 records: after a redelivery it cut other batches, so
their idempotency keys matched nothing.

| Option | Assessment |
|---|---|
| Offsets in the log entry of the rows | A batch under placement `key` goes to many shards without a transaction. Each shard would need every row's offset and a high-water mark per partition, and a changed routing map would break those. |
| Batches at fixed multiples of the offset | Needs no state, but a slow partition's last records wait without a bound. |
| Reserve the range, then insert under a key made of it (built) | One coordinator write per batch, and no change to the write path. Kafka must still hold the reserved records. |

A batch is decoded before it is reserved, so a reservation never covers a record that stops the consumer. An idle partition
releases its reservation, so that retention may delete those records. Keys are permanent, since a consumer can be down for
over 24 hours; that costs 56 bytes per batch and replica.

Topic ids would identify a re-created topic, but `describe_topics` times out on librdkafka's mock cluster, and neither
conda-forge nor Debian has a broker. The position holds the timestamp of its last record instead. That misses a re-created
topic only if that one offset has no record any more.

Three passes of 500,000 JSON records took 352,000, 323,000 and 352,000 records per consumer CPU second. In the same run of
`benchmarks/growth.py`, the count and the sum of 1,591,000 ids were exact after a paused consumer, and a killed consumer,
gateway and node.

## Streaming from Kafka: details at version 0.5.0

These supplement [the manual](../docs/streaming.md).

The coordinator holds a *position* per table and partition: the offset before which all records are stored, and the end of
one reserved batch after it. Once a second, or every 64 MiB, a consumer does this for each partition with new records:

1. It reserves their offsets by compare-and-swap, through `POST /v1/tables/{table}/streams/{name}`.
2. It inserts their rows under a [permanent idempotency key](../docs/ingest.md#retries) made of the partition and the first offset.

A partition's next owner first repeats the reserved batch, which stores only what is missing. A paused consumer that wakes
up can do no more than that, because its next reservation fails. Each batch costs one write to the coordinator.

A partition gets its position when a consumer first reads it, even if it is empty. The position has the topic's id, which the
consumer compares before it stores each round of records. A partition counts as truncated if it ends before the position, if the
last stored record has another timestamp, key or value, or if a record has replaced a transaction marker after it.

Brokers before Kafka 2.8 have no topic ids. The consumer then compares the last stored record in every round, and a difference means a
truncation or a re-created topic. It stops if compaction has removed that record while earlier ones remain. It also stops at a position
without an id that version 0.4.0 or earlier wrote: pass `--accept-unknown-topic` until each partition has stored a record or has got an id.
