# `consume` advised a duplicate, ignored an exclusion and exposed a password

**Found by.** A review of the loading fixes, and the list of the documents' contradictions.

| Symptom | Cause | Fix |
|---|---|---|
| After a truncation, or with a producer's clock ahead and the last record compacted, the error advised `--stream-id`, which stores every retained record again | These look like a re-created topic | With a topic id, the clocks are not compared. The advice for a diverged log lists a `--skip-to` for each partition. |
| `--exclude-column EMAIL` stored the field `email` | `load` refuses a name without a match at the end of its files, and a stream has no end | A name that no record has had is refused before the reservation if a stored field resembles it, and logged otherwise, since fields can be optional. Refusing each such record was rejected: it left no way to exclude an optional `ID` beside `id`. |
| The registry's password was in the process list | It could only be an argument | It is refused there, and read from `DRAFTMARK_SCHEMA_REGISTRY` |

**Cost.** A command with credentials in `--schema-registry` must move the URL to the variable.

**Test.** The tests of later timestamps, truncation, exclusions and passwords in `tests/client/test_consume.py`.

The independent test of clients found that the advice skipped a reserved batch, and that the exclusion can stop a restarted
consumer: see [its report](consume-exits-at-broker-restart.md).
