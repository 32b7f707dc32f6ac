# Retries stored rows twice after a recovery from a copy that had missed a restore

**Found by** the independent test of the fixes of recovery.

**How it showed.** One of four nodes was down during a restore, and then became the source of `recover-shard`. Of 61 retried batches of
50 rows, 11 got 200 and then had 83 to 86 rows.

**Cause.** A restore imported a batch's record only on its home shard. Restored rows do not carry [their keys](retry-after-recovery.md).

**Fix.** It also stores each key on the other shards: on all while that takes at most 320 MiB, which is 600,000 keys on 10 shards or 12,000 on 500,
and otherwise on as many as fit, at least four. The first fix always took four, which five recovered shards could all lose.

**Rejected.** A backup does not say which rows belong to a key, so only a copy on every shard is certain to outlast them. Without a limit, that is 500 times
the records on 500 shards: 14 TB for a year of 16 streams.

**Cost.** Up to 320 MiB of records, or five times the backup's.

**Test.** `test_retry_stores_no_row_twice_after_a_recovery_from_a_copy_that_missed_the_restore` and
`test_restored_key_is_found_after_five_of_six_shards_have_lost_it` in `tests/backup/test_recovered_shards_in_backups.py`.

**Open.** Past that limit, five or more shards that all miss the restore still lose a key, and
[its retry looks new](retry-after-recovery.md). One case of the second test is expected to fail.
