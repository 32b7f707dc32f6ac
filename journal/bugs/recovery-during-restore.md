# A recovery during a restore made a later backup omit keys

**Found by** reading the code, and reproduced by the independent test of [restored batches](restored-batches-after-recovery.md).

**Symptom.** `recover-shard` ran while a restore waited for its first Parquet file. The restore succeeded. After another backup and
restore, 7 and 3 of 40 keyed retries in two runs stored their rows twice.

**Cause.** The recovery lost imported records but no row, so the row counts matched. `finished_tick` followed the lost ticks, so the
next backup did not export the copies of those keys.

**Fix.** Before it names a table, a restore checks that no shard's generation has changed since the import. Otherwise it fails, and
the next run imports the records again and checks the row counts.

**Cost.** A restore that overlaps a `recover-shard` must be run again. It reads the coordinator once more for each table.

**Test.** `test_restore_does_not_finish_after_a_recovery_loses_its_imported_records` in `tests/backup/test_recovered_shards_in_backups.py`.
