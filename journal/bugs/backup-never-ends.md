# A long backup never ended beside DELETE

**Found by** the independent test of backups.

**Symptom.** With one small `DELETE` a minute, a backup that needs 310 s had neither committed nor failed after 900 s.

**Cause.** A purge made the watermark unreadable. At the next one, every file had another row count. Writing them again
counted as progress.

**Fix.** A backup renews a hold in the coordinator, and the controller purges no deletion that was published after a live
hold began. A held view waits only for earlier holds. Only rows beyond the best earlier attempt count as progress. The same
run ended after 311 s, with each row written once.

**Cost.** Deleted rows stay on disk until the backup ends, or a few minutes after it is killed.

**Test.** The test of purging in `tests/backup/test_concurrent_changes.py`.
