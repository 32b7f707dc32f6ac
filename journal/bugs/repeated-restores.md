# A repeated restore reported rows that it did not restore, or left a second copy

**Found by** the independent test of backups.

**Symptom.** After `TRUNCATE`, a second restore printed "Restored 1 table, 1,000 rows" for an empty table. Once the next
backup had run, an interrupted restore started again and silently left its first table.

**Cause.** A copy was identified by its source's id and watermark alone, and the command printed the index's counts.

**Fix.** A finished copy counts only while it has no deletion and the same columns, and the command reports only the tables
that it finished. An unfinished copy has a digest of its backup's definition and files, so a later backup that has only
added files resumes it. Any other is named in a notice. It is not dropped, since it may have the only copy of rows that the
later backup lacks.

**Cost.** A table's record has more fields.

**Test.** The first two tests in `tests/backup/test_repeated_restores.py`.
