# Brief read errors made two replicas discard their stores, which stopped the shard

**Found by** the [independent tests of the storage fixes](../independent-tests-of-storage.md).

**How it showed.** Reads returned EIO for 12 s on the disk of two or three nodes. Two replicas of one shard moved their undamaged stores to
`corrupt/` at the same moment, and their nodes exited. After a restart of all nodes, the shard had one intact replica and elected no primary.

**Cause.** Each replica needed only a primary that reported no damage. When the whole disk failed, that primary had merely not read a file yet.

**Fix.** After a read error, an intact replica discards its store only if every other voter answers and is intact, and none with a lower
node id has a damaged file. So one store is replaced at a time, and the second only after a copy has been read whole.

**Cost.** A replica with a lasting read error stays paused while another voter is down, until that one returns or is replaced. Checksum
mismatches, and damage that is found at startup, are repaired as before.

**Test.** `test_read_errors_on_two_replicas_discard_one_store_at_a_time` in `tests/replication/test_replica_host.py`. On a cluster, the same
fault on two nodes then discarded one store, and all 10,000,000 rows were readable after the restart.

Markers that were misread during a start stayed open at first, and are [fixed now](misread-marker-is-overwritten.md).
