# Keyed tables were wrong after `recover-shard`

**Found by** the independent tests of primary keys and of the operator's tools. The last one was a listed limit.

| Symptom | Cause | Fix |
|---|---|---|
| With two lagging shards, estimates were wrong with zero width, rows were lost, and exact queries were refused until the second was recovered. | The recovery folded the table at the current tick, which the other shard lacked. On its return that looked like an expiry of the copies, and lookups then ignored them. | The fold waits until no shard lags. Lookups ignore deferred drops of copies, which concern only the models. |
| Estimates omitted the versions that had returned, and every backup failed. | A fold had removed their model, and only existing models were recounted. | The recount covers the gaps between models, and tables without any. |
| Deleted keys returned in their replaced versions. | The shard got the tombstone before it resolved the update, so the deleted version lost to the older one. | A deletion decides only ticks after those that it covers. A purge waits for the earlier ones. |
| A damaged file of copies made the table refuse all reads. | Nothing recomputed them. | The source marks the ticks from that file on as unresolved again. Other tables are recounted meanwhile. |

**What remains of the last.** A copy is also the only record that a row was replaced by one that is gone. So after a purged `DELETE`, or an expiry with a
`version_column`, resolving again would bring rows back, and the table is still refused. The source checks its log for those too, since a replica with a
damaged file writes no checkpoint.

**Not repaired.** Rows that 0.5.0 has copied twice, and gaps that it has left, stay until the next `recover-shard`, a restore or `TRUNCATE`.

**Tests.** `tests/keys/test_recovered_keys.py`, `test_deferred_drop_hides_no_copy` in `tests/keys/test_bounded_resolution.py`, and the tests of lost copies in
`tests/keys/test_storage.py`.
