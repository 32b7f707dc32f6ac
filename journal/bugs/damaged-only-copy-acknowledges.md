# A damaged only copy acknowledged rows that it never returned

**Found by** the independent test of storage.

**How it showed.** After a scan found a flipped bit, the one node kept running, showed no problem, and acknowledged
inserts whose queries failed. `recover-shard` then discarded the undamaged tables too.

**Cause.** Only a checkpoint raised the damage, and checkpoints were skipped for a damaged store. The source of an
override discarded its whole store.

**Fix.** A damaged replica applies, and so acknowledges, nothing, and the status shows `damaged_replica`. An only copy
exits once the damage is confirmed. The source of an override verifies every file, and moves only the damaged ones to
`corrupt/`.

**Cost.** A source that was stopped or damaged reads all of its files before it takes over.

**Test.** `test_only_copy_with_a_damaged_file_exits_and_an_override_loses_only_that_file` in
`tests/replication/test_replica_host.py`.
