# A table with a large new model got no estimate while the cache disk hung

**Found by** the independent test of storage.

**Symptom.** With the cache's file system frozen, `OPTIMIZE TABLE` timed out, and the table's estimates were refused. Small tables answered.

**Cause.** Accesses to files of 32 MiB or more had no timeout, so that a busy disk would not make each process keep its own copy.

**Fix.** They have a longer one instead: 5 s, plus 1 s for each 10 MB. The lock file, which blocks first, has 8 s. A timeout of a small
file still does not make large ones bypass the disk.

**Cost.** While the disk hangs, each large file waits those 8 s, and each process keeps its own copy.

**Test.** `test_large_run_stays_in_memory_while_the_disk_hangs` in `tests/gateway/test_load_failures.py`.
