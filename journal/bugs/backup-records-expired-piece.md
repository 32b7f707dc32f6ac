# A backup counted an expired, unpublished piece as stored

**Found by** the independent test of recovery.

**Symptom.** A shard lagged for longer than the retention, and a backup ran before the retries. In the source, each retry stored about 88 rows
that no answer had covered. In the restored table, it got 200 and stored none.

**Cause.** The list of a batch's stored pieces ignored `unpublished_drops`.

**Fix.** The backup omits those pieces, so a retry stores them.

**Cost.** One more field in a response.

**Test.** `test_backup_omits_a_piece_that_expired_before_it_was_published` in `tests/backup/test_interrupted_states.py`.
