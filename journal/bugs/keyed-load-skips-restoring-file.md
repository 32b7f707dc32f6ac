# A keyed `load` skipped a file that restores earlier rows (partly fixed)

**Found by.** The independent test after public bug reports.

**Symptom.** Three files set a key to `open`, `closed` and `open`. The table kept `closed`, with a notice that the third file was skipped.

**Cause.** `load` identifies a file by its contents, and kept the first of equal ones.

**Fix.** For a table with a primary key, one command keeps the last of equal files, which gives the same rows as storing all.

**Open.** Across commands, the third file cannot be told from a rerun with the first one under another name, which the manual promises to skip. Storing
that would silently revert `closed`, so a key from the path only moves the error. The notice and `--load-id` remain.

**Tests.** `tests/client/test_repeated_keyed_files.py`. The case of three commands is an expected failure.
