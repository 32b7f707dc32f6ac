# Clients changed rare values, or read other files

**Found by** the second independent test of clients.

| Symptom | Cause | Fix |
|---|---|---|
| With a `min_watermark` in another ISO 8601 spelling, the Python client missed its own insert. | It compared watermarks as text. | It parses them. |
| The directory `lane=` turned an empty text into NULL, and Polars' datasets were refused. | Both it and Hive's marker were read as NULL. | A `TEXT` column gets the empty text. The file's key still counts it as NULL, since a new key would store a file of 0.5.0 again. |
| Concurrent `load --create` stored `00501` as 501. | The loser took the winner's types unchecked. | It refuses a type that would drop leading zeros or times of day. |
| The S3 glob `exports/*/` also loaded the files beside the directories. | The final slash was stripped. | It is kept. |
| The Avro float 1073741824 became 1073741800 in a `BIGINT`. | Every float was written as its shortest text. | Large whole numbers keep all digits. |
| After `DROP COLUMN`, `consume` needed `--skip-to` for each partition. | It exited with its stored batches still reserved, and could not repeat them with other options. | It releases them before it exits with a final error. |

**Regression.** The independent test of the fixes to writes and clients found that the release on exit lost records: after a proxy's 413, 1 of 3,001 was stored.
A flag said that the reserved batch was stored, and a new reservation did not reset it. A partition now records the offsets of the batch that it has stored, and releases only a
reservation with those offsets.

**Still open.** A consumer that is killed cannot repeat its batch after `ADD COLUMN` of a field that it had skipped. Consumers of two tables that share a `--group` each get half of the topic.

**Tests.** The last four of `tests/client/test_unusual_frames.py`, the last two of `tests/client/test_consume.py`, and the S3 test of `tests/client/test_commands.py`.
