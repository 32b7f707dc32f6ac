# A rebuild trusted a copy whose SQLite log was damaged

**Found by** the independent test of the fixes of recovery.

**How it showed.** A one-node cluster was killed and lost its coordinator, and one bit flipped in `coordinator-copy.sqlite-wal`. The
rebuild succeeded without `--accept-data-loss`, and a table with 1,000 rows no longer existed. Version 0.3.0 does the same.

**Cause.** SQLite treats a damaged frame as the end of its log. The result is an earlier copy with a valid checksum.

**Fix.** A node moves the log into the database before it acknowledges a copy, so the checksum covers every acknowledged write.

**Cost.** One SQLite checkpoint per update of a copy. The median write of one key takes 3.4 to 3.7 ms, against 0.8 to 1.6 ms, in
three runs each on a loaded machine.

**Test.** `test_damaged_log_of_a_killed_node_does_not_turn_its_copy_into_an_earlier_one` in `tests/views/test_coordinator_copies.py`.
