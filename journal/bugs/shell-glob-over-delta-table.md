# A glob that the shell expanded loaded a Delta Lake table's deleted rows

**Found by.** The independent test of the loading fixes.

**Symptom.** `load t delta/*.parquet` stored every file, while the same glob in quotes was refused.

**Cause.** Files that were named by their own paths were not checked for a table's log.

**Fix.** They are checked if the command has more than one.

**Cost.** The live files of such a table take one command each.

**Test.** `test_glob_that_the_shell_expanded_is_refused_in_a_table_with_a_log` in `tests/loading/test_paths.py`.

The independent test of clients found that such a glob also [loaded uncommitted files](files-stored-again.md).
