# Primary keys moved to other shards after a restore or a rebuild

**Found by** the independent tests of primary keys and of the operator's tools.

**Symptom.** A key had two versions, in every mode. It took a cluster that had gained shards, and either the retry of a batch that a backup had cut, or
`rebuild-coordinator --accept-data-loss` from a copy older than the table's first insert.

**Cause.** A keyed table routes by the shards of its first map. The restore added a map of all current shards, and the rebuild took those for the first map.

**Fix.** The restore uses the fixed map. The rebuild marks its guess, and the reconciliation ends the list at the last shard that has keys of the table. That may be
shorter than the original, but under a jump hash every stored key keeps its shard.

**Cost.** After such a rebuild, keyed tables refuse inserts, retryably, until every shard has answered.

**Tests.** `test_restored_batch_keeps_the_shards_of_its_keys` and `test_rebuild_keeps_the_shards_of_keys_and_drops_a_generated_column` in `tests/keys/test_recovered_keys.py`.
