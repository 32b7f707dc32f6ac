# Consumers of two tables with one `--group` each stored half of the topic

**Found by.** The independent test of clients and connectors.

**Symptom.** Each table got 200 of 400 records, without a warning.

**Cause.** Kafka divides the partitions among a group's members, whatever their tables.

**Fix.** Every 5 s, a consumer with `--group` reads the group's offsets of the partitions that it lacks. A member commits only after the table's position has moved, so
an offset that changes and is beyond that position belongs to another table, and the consumer stops with an error. An offset that merely is beyond it may be from an earlier use of the name.
Adding the table's id to the name was rejected, since the brokers' ACL may allow only that name.

**Cost.** One request to Kafka in 5 s, and one to the gateway for each partition of other members that has moved.

**Tests.** `test_group_that_another_table_uses_is_refused` in `tests/client/test_consume.py`.
