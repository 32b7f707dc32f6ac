# A retry after a restore was stored twice or refused

**Found by.** The list of the documents' caveats (X13 and X20) and contradictions.

**Symptom.** An insert that was retried with its key after a restore was stored again. A load that was cut in a request before
the backup could not be completed after the restore.

**Cause.** A backup had no ordinary keys, and had an unfinished batch only as a mark that refuses retries.

**Fix.** The files of records include the ordinary keys with their remaining lifetime, one file per archive, so memory stays
bounded. For an unfinished batch, the index has its routing, its routing map, and the pieces that were stored by the watermark. A
restore reopens the record with those, and a retry repeats the old routing to find the rows that the table already has. The list of
pieces is valid only if the batch is still open at a later tick, since finishing releases them. Storing the missing rows under a
derived key was rejected: a concurrent `TRUNCATE` would have left them beside a reusable key.

Records are imported oldest first, so that one from before a `TRUNCATE` cannot hide its key's later one.

**Cost.** 56 bytes per keyed batch of the last 25 hours, and one more tick if a batch is unfinished. Ordinary records name no
table, so restoring one table imports all of them, until they expire. An ordinary batch that spans the watermark and finishes before the
listing has no routing left, so its retry is refused. Avoiding that would hold back every insert for two ticks in each backup.

**Test.** `tests/backup/test_unfinished_batches.py`.

An independent test retried 3,232 batches after each of two restores without an error, and found [one case](truncated-batch-duplicated-after-restore.md) beside `TRUNCATE`.
