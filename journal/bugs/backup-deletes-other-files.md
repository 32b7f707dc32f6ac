# A backup deleted unrelated files, and its index was world-readable

**Found by** the independent test of backups.

**Symptom.** Another program's `backup-20270108.json` disappeared from the destination. In an existing directory, the index
with all password verifiers had mode 0644. A file name that was not UTF-8 was a lead for a crash.

**Cause.** Files were deleted by a loose pattern. Only servers set a umask, and the command writes the index.

**Fix.** An index name has exactly 16 digits, and such a file is deleted only if it decodes as the index of that tick. Files
are created with mode 0600. A directory is listed with `pathlib`, and only where backups write; a location that is not UTF-8
is refused.

**Cost.** None.

**Test.** The tests of deletion, the umask and UTF-8 in `tests/backup/test_commit.py`.
