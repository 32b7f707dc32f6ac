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
