# A backup lacked the keys of a damaged archive after `recover-shard`

**Found by** the independent test of recovery, and confirmed by the independent test of its fixes.

**Symptom.** A shard was recovered from a copy with a damaged `.batches` file. The cluster refused the retries of that file's batches. After a
backup and its restore, 20 of 80 retries stored their rows again.

**Cause.** `remove_damaged_files` recorded the ticks of lost rows, but not of lost batch records. A backup exports stored keys only for lost
ticks, so it had neither the records nor the keys.

**Fix.** The loss is recorded under `LOST_RECORDS_ID`, through the checkpoint's open tick. A backup exports the stored keys whose lease is in that range.

**Cost.** A restored table can also refuse the retries of those earlier batches that kept their records, because a stored key does not name its home. In the rerun, no row was
stored twice; 36 of 80 retries were refused after the restore, and 22 before it.

**Test.** `test_backup_keeps_the_keys_of_a_damaged_archive_on_the_source_of_a_recovery` in `tests/backup/test_interrupted_states.py`.
