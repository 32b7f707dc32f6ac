# A backup failed while a restore ran

**Found by** the independent test of backups.

**Symptom.** The backup exited after 192 s with "a load or a stream was storing a batch".

**Cause.** A restore's batches have permanent keys but ignore the barrier, so no period was quiet.

**Fix.** A backup omits each table whose restore was unfinished before its watermark, with its batch records, and says so.
Making the restore wait at the barrier was rejected: the backup would then hold part of a table that nothing can finish.

**Cost.** None.

**Test.** The test of a table that is being restored in `tests/backup/test_concurrent_changes.py`.
