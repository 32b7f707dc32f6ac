# `consume` passed over records without an error

**Found by.** The independent test of connectors. The project's journal had the re-created topic.

**Symptom.** Records that expired before a partition's first stored one were lost silently. A refused `--skip-to 0 500`
stayed in effect. After a skip, a re-created topic was read from the middle.

**Cause.** Offset 0 also meant "never read". The skip was committed before it was checked. A topic was identified only
by the timestamp of one record, which may be unknown or gone.

**Fix.** A position is written at the first assignment, and has the time of its last change. `OffsetChecker` checks all
assigned partitions before any position changes. Without the identifying record, an earliest record that is newer than
the position shows a new topic. Kafka's topic id would be exact, but `describe_topics` times out on librdkafka's mock
cluster, and no real broker was available to test it.

**Cost.** Up to three fetches at each assignment. Positions gain the optional field `changed_at_ms`. A new topic whose
producers set old timestamps still goes unnoticed if the identifying record is unknown or gone.

**Test.** `test_expiry_is_noticed_before_the_first_stored_record` and the two tests after it in
`tests/client/test_consume.py`.

A later independent test on a real cluster let records of an unread partition expire while the consumer was stopped
(mock broker): the restart was refused, and a valid `--skip-to` beside a refused one had no effect.
