# Retries stored rows twice after a recovery from a copy that had missed a restore

**Found by** the independent test of the fixes of recovery.

**How it showed.** One of four nodes was down during a restore, and then became the source of `recover-shard`. Of 61 retried batches of
50 rows, 11 got 200 and then had 83 to 86 rows.

**Cause.** A restore imported a batch's record only on its home shard. Restored rows do not carry [their keys](bug-retry-after-recovery.md).

**Fix.** It also stores each key on four other shards, or on all if there are fewer.

**Rejected.** A backup does not say which rows belong to a key, so only a copy on every shard is certain to outlast them. That is 500 times
the records on 500 shards.

**Cost.** A restore writes up to five times as many records, of 56 bytes each. Five shards that all miss the restore still lose a key.

**Test.** `test_retry_stores_no_row_twice_after_a_recovery_from_a_copy_that_missed_the_restore` in
`tests/backup/test_recovered_shards_in_backups.py`.
