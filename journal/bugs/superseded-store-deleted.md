# A replaced node deleted the store that an override had set aside

**Found by** the independent review of the storage fixes.

**How it showed.** After `recover-shard`, an absent node was drained. Within 30 s of its return, it deleted its
`superseded-EPOCH/` directories, which held 3,000 acknowledged rows that the shards lacked.

**Cause.** Once its store was set aside, the replica was empty, so it counted as replaced. Removing it deleted the
shard's whole directory.

**Fix.** Superseded stores move to `shards/N.superseded-EPOCH/` before a replica is deleted.

**Cost.** They take disk space until an operator deletes them.

**Test.** `test_superseded_store_outlasts_the_removal_of_its_replica` in `tests/replication/test_replica_host.py`.
