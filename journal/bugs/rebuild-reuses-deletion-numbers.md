# After a rebuild with data loss, a DELETE removed the wrong rows

**Found by** the independent test of the coordinator; the lost routing map by the independent test of operator tools.

**Symptom.** `DELETE 500` kept its rows and removed 300 others. A new column read the bytes of a lost one. An exact query on
one key counted 1,993 of 6,000 rows.

**Cause.** The rebuilt catalog issued deletion numbers and column indices again that the shards already held. Scans skipped
shards by the routing maps that had survived.

**Fix.** Such a rebuild marks each table as possibly outdated, and all its keys as scattered. Until the controller has read
the widest schema and the tombstones of every shard, no deletion number or column index is assigned. Lost deletions and
drops then apply again, and lost columns become dropped ones.

**Rejected.** Skipping numbers, as for epochs, applies a half-delivered tombstone on only some shards, and cannot work for
columns, which are stored by index.

**Cost.** Those statements wait for every shard, and exact queries on the existing tables prune no shard. Routing map
versions are skipped, so the retry of a batch that was partly stored under a lost map is refused.

**Test.** `test_rebuild_with_data_loss_reuses_no_deletion_number_or_column_and_prunes_no_shard` in
`tests/views/test_lost_coordinator_data.py`.
