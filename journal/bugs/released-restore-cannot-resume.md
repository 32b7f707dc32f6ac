# Some restores that 0.3.0 had started could not resume

**Found by** the independent test of the backup fixes.

**Symptom.** A table had gained eight columns after its files were written. Version 0.3.0 was killed while restoring it. After the
upgrade, `restore` failed because an idempotency key "was used with other rows".

**Cause.** The [bound on a restored batch](backup-memory.md) sent a slice of a row group under the key of the whole group.

**Fix.** A table that 0.3.0 began to restore gets whole row groups.

**Cost.** Such a restore lacks that bound, unless its table is dropped first.

**Test.** The test of whole row groups in `tests/backup/test_repeated_restores.py`.
