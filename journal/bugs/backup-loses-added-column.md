# A backup under an outdated definition lost a column for good

**Found by** the independent test of the operator's tools.

**Symptom.** A backup that was paused across a rebuild wrote files without a new column. Later backups reused them, and a
restore gave NULL.

**Cause.** The command kept the old catalog. A file with a prefix of the columns was taken to precede the others.

**Fix.** Commands are fenced (`process-spans-rebuild.md`). A replica also refuses to export under a definition with
fewer columns than it stores, so a file never lacks a value, whatever made the definition outdated.

**Cost.** `ADD COLUMN` and an insert during a backup make it take a new watermark. It keeps its files.

**Test.** The test of a definition that lacks a column in `tests/backup/test_concurrent_changes.py`.
