# A rerun stored partitioned files twice

**Found by.** The independent test of connectors.

**Symptom.** A rerun with `--no-partitions`, or with the `--exclude-column` that an error advised, doubled the table.

**Cause.** A file's key includes the partition values that the options leave, so the fingerprints were never compared.

**Fix.** The keys stay as they are. Before it stores a row, `load` asks the gateway which keys are in use, for every
subset of each file's partition values, and refuses a file that is stored under another one. Files that were begun come
first, so a conflict precedes any new file. The error advises leaving the file out. A key that ignores the options was
rejected: it would not find the files of 0.3.0, nor a file that moved between ignored directories.

**Cost.** 2^k + 4 lookups for a file below k partition directories, each a log command, and k is limited to 10. `file-and-topic-identity.md`
covers concurrent loads.

**Test.** `test_rerun_with_other_partition_options_stores_nothing` in `tests/client/test_commands.py`, which also pins
the keys of 0.3.0.

A later independent test on a real cluster loaded Parquet below two partition levels with `--exclude-column`, then with
each of the three other choices: all three were refused, and 2 rows stayed (0.3.0: 8).
