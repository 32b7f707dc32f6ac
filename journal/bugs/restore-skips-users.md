# A statement on a finished table kept a restore from restoring the users

**Found by** the independent test of the backup fixes. Version 0.3.0 passed the case with `DELETE`.

**Symptom.** During a restore of 30 tables, a client ran `DELETE` or `ADD COLUMN` on the first one as soon as it had its name.
The command failed before it restored the users, and another run refused the table's name.

**Cause.** To translate the grants, the restore looked each table up again, by the rule that
[rejects a changed copy](repeated-restores.md).

**Fix.** It uses the table ids that it found or created at its start.

**Cost.** None.

**Test.** The test of a change to a named table in `tests/backup/test_concurrent_changes.py`.
