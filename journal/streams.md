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

## Details of version 0.5.0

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

### Streaming from Kafka

| Option | Effect |
|---|---|
| `--group NAME` | The consumer group; by default one per table and topic. Offsets belong to the table, so another group repeats no record. |
| `--dead-letter-topic TOPIC` | Receives [bad records](../docs/streaming.md#records). |
| `--schema-registry URL` | Values are Avro after a zero byte and a four-byte schema id. A URL with credentials must be in `DRAFTMARK_SCHEMA_REGISTRY` instead. |
| `--avro-schema FILE` | Values are Avro of this schema, without a header. |
| `--kafka-config FILE` | `NAME=VALUE` lines of librdkafka properties, such as TLS and SASL |
| `--exclude-column`, `--epoch-unit`, `--date-order`, `--decimal` | As in [`load`](../docs/loading.md). No record decides the reading of another, so `01/02/2027` and `"1,234"` need their option, and a timestamp like `20270113` or `202701131030` is a bad record. An excluded name that no record of the stream has had, also before a restart, is reported, and refused if a stored field differs from it only in case or punctuation. |
| `--ignore-unknown-fields` | Skips the [fields](../docs/streaming.md#new-and-nested-fields) that are not columns. Without it, their records are bad. |
| `--field COLUMN=PATH` | Stores a [nested or differently named field](../docs/streaming.md#new-and-nested-fields) in a column. Repeat it for each column. |
| `--skip-to PARTITION OFFSET` | Gives up that partition's earlier records. It never moves back. It is refused past the partition's end, and before its earliest offset unless the table is past it. |
| `--stream-id ID` | A new value stores the topic again from its earliest offset. |
| `--accept-unknown-topic` | Continues where a [re-created topic](../docs/streaming.md#exactly-once) cannot be ruled out. Its records before the position are then skipped. |

### Records

A value is one JSON object or Avro record, whose fields follow the [rules for JSON](../docs/loading.md). Keys and headers are not
stored. Any other value is bad, an empty one included, and so is a negative Avro index, or a decimal of over 1,000 bytes or decimal places. Without `--dead-letter-topic`, the consumer stores the records
before it and exits with its partition, offset and cause. With it, the record goes there with the added headers
`draftmark.topic`, `draftmark.partition`, `draftmark.offset` and `draftmark.cause`. A kill or a rebalance can repeat a dead
letter.

### New and nested fields

A path has exact names, and array indices from 0, separated by dots. Write a dot in a name as `\.`, and a backslash as `\\`.

| Record | Result |
|---|---|
| The path is absent, or passes through `null` | NULL. The consumer warns if its first records all lack the path. |
| The path passes through a string, number or boolean | A bad record |
| An object or array on a path has other members | They are skipped, also without `--ignore-unknown-fields`. |
| A top-level field has the name of a mapped column | It is an unknown field, unless a path starts with it. |

### Exactly once

The coordinator holds a *position* per table and partition. Once a second, or every 64 MiB, a consumer reserves the next offsets by
compare-and-swap, and inserts their rows under a [permanent idempotency key](../docs/ingest.md#retries). A partition's next owner first repeats the
reserved batch, which stores only what is missing.

| Cause | Remedy |
|---|---|
| Kafka's retention has deleted records that are not stored | `--skip-to` |
| A reserved batch gives other rows than at its first attempt, after compaction or a change of columns or options | `--skip-to` |
| [`recover-shard`](../docs/durability.md#operator-override) has lost the record of an unfinished batch, and its stored rows cannot be identified | `--skip-to` |
| A batch of records fails its checksum, or cannot be decompressed. The records before it are stored. | A restart, or `--skip-to` |
| The position has no topic id, and its last record cannot be compared | `--stream-id` or `--accept-unknown-topic` |
| The brokers refuse a dead letter | `--skip-to` |
| The topic was deleted and created again | `--stream-id` |
| The table has read the topic from a Kafka cluster with another id | `--stream-id`; for a mirror, with a `--skip-to` for each partition |
| Kafka has truncated stored records, as after an unclean leader election | `--stream-id` with a `--skip-to` for each partition, as the error lists them. It also names the batches that may be partly stored. |

Brokers before Kafka 2.8 have no topic ids, so the consumer detects a re-created topic by the last stored record, and stops if compaction has removed
only that one. It also stops at a position without an id that version 0.4.0 or earlier wrote: pass `--accept-unknown-topic` until each partition has stored a record or has got an id.

Other errors of a fetch are logged and retried, except those of authentication, authorization and a deleted topic. `check.crcs=false` in
`--kafka-config` disables the checksums.
