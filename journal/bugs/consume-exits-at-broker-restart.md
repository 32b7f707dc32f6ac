# `consume` exited when one broker restarted

**Found by.** The independent test of clients, on librdkafka's mock cluster with three brokers. Version 0.3.0 kept running.

| Symptom | Cause | Fix |
|---|---|---|
| While the controller restarted, no partition was stored | An unknown topic id counted as a changed one. The positions were reloaded, which needs every partition's leader. | The lookup is retried for 20 s, and the fetched records are kept |
| The consumer then exited | The reload met `_UNKNOWN_PARTITION` or `_DESTROY_BROKER`, which the list of transient codes lacked | Only permanent codes are listed. Any other is logged and retried. |
| Following the advice after a truncation lost records of another partition | Its `--skip-to` named the end of a batch that was reserved and never inserted | It names the batch's start if its key is unused, and otherwise says that the batch may be partly stored |

Two runs with broker outages, kills and pauses then stored each of 6,270 and 9,244 records once, and no consumer exited.

**Cost.** Without a controller, SIGTERM can take about 30 s. An unlisted permanent error is logged repeatedly and does not end the process.

After a restart, `--exclude-column ID` was also refused while the records had only `id`: a new process could not tell an optional field from a
typo. An empty batch under a key of the stream now records each excluded field that a record has had, at one request per field and process.
Like the stream's position, it outlives `TRUNCATE`. The same test found that [a value could depend on its batch](value-depends-on-batch.md).

**Test.** The tests from `test_other_partitions_are_stored_while_the_controller_is_replaced` on, in `tests/client/test_consume.py`.

**Independent test.** The recorded exclusion held after a restart, added and dropped columns, `TRUNCATE`, a rename and a restore.
