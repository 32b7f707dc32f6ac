# `consume` repeated a mirror and hid a gap

**Found by.** Leads of the independent test of clients.

**Symptom.** A topic on a Kafka cluster with another id, such as a mirror, was stored again without a notice. A new
stream's `--skip-to` below the earliest offset lost the records between them silently.

**Cause.** Stream names hash the cluster id, so another cluster was a new stream. An unread partition always started at
its earliest offset.

**Fix.** An empty batch records the cluster of each topic and stream id. Another cluster is refused unless it already
has positions, as it may from 0.3.0; a stream of 0.3.0 is recorded when it next runs. An unread partition starts at its
`--skip-to`, so the usual check of retention applies. Cost: a second cluster with the same topic name needs its own
`--stream-id`.

**Test.** `test_topic_of_another_kafka_cluster_needs_a_stream_id`,
`test_new_stream_reports_the_gap_after_its_skipped_offset`.
