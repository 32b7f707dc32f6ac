# Retries of restored batches got 200 with missing or duplicated rows after a recovery

**Found by** the independent test of the operator's tools.

**How it showed.** A node was down during a restore, and then became the source of `recover-shard`.

1. After another backup and restore, 11 of 40 retries got 200 and lacked rows or had them twice. All had ordinary keys.
2. Without that step, so did 13 of 40 batches that were unfinished in the backup.
3. If the restore followed the recovery, another backup and restore made 18 intact batches get 409.

**Cause.** An imported record keeps the ticks of its source, so it must be [judged by its restore](backups-ignore-lost-ticks.md).
A backup could not do that for ordinary keys, whose records name no table (1 and 3). A reopened batch had no
[copies of its key](restored-keys-lost.md), and its restored pieces counted as stored without a check (2).

**Fix.** One rule, `list_affecting_losses`: a batch with restored rows is refused if a recovery may have lost rows of that restore.

- An import puts the restore's random id in the first 4 bytes of an ordinary record's digest, by which a backup finds its tables.
- A restore copies the keys of reopened batches to other shards.
- The retry of a reopened batch applies the rule before and after it sends its pieces. A backup applies it too, and abandons the batch.

Reading the code showed two more gaps, both for streams in a backup after a recovery. An unfinished batch was marked like a finished one,
so the stream skipped its unsent rows; it is now abandoned. The [last key of a stream](retry-after-recovery.md) was not exported
after 25 hours, so a retry stored rows twice.

**Rejected.** Refusing an ordinary key if any table could have lost its batch leaves case 3 in every cluster with a second table.
Giving imported records the restore's ticks would undo each table's last `TRUNCATE` for its keys.

**Cost.** Finished records compare 96 bits of the digest instead of 128. The retry of a reopened batch reads the coordinator twice.
After the restore of a later backup, a stream with such an abandoned batch needs `--skip-to`.

**Test.** In `tests/backup/test_recovered_shards_in_backups.py`:

- `test_retry_stores_no_row_twice_after_a_recovery_from_a_copy_that_missed_the_restore` (1)
- `test_reopened_batches_are_refused_after_a_recovery_loses_restored_rows` (2)
- `test_reopened_batch_is_refused_if_a_restored_segment_is_lost_during_its_retry` (2)
- `test_ordinary_keys_are_judged_by_the_restore_of_their_own_table` (3)
- `test_stream_does_not_continue_after_an_unfinished_batch_in_the_lost_ticks_of_a_backup`
- `test_backup_keeps_the_last_key_of_a_stream_whose_record_is_lost`

An independent test on real clusters repeated keyed batches and `load` through three generations of restores, also from 0.3.0, and
through two lossy recoveries, and found no row twice. It confirmed two other gaps: [a recovery during a restore](recovery-during-restore.md),
and [skew between shards](stored-key-before-lost-ticks.md).
