# Deleted rows returned after `recover-shard`

**Found by** the independent tests of table life cycles and of the operator's tools.

**How it showed.** After a recovery from a replica that had missed a `DELETE`, its rows were in `complete` answers. This
needed two minutes between the recoveries of two shards, or over 100 missed deletions.

**Cause.** The controller delivered missed tombstones only once no shard lagged. A purge could arrive first, and the shard
then ignored them. Also, the coordinator kept a ring of 100 records per table.

**Fix.** The recovered primary appends all recorded tombstones before any other entry. Each deletion has its own key, and
the controller removes those before the last 100 only after it has seen every shard fully replicated. The ring's keys are
still read.

**Cost.** Deletion records accumulate in the coordinator while a shard stays under-replicated.

**Open.** A source on a disk that was restored from an old copy can lack a deletion whose record is gone. In the independent
test of this fix, all 1,000 rows of a deletion returned after 101 later ones. Keeping every record would let the coordinator
grow without bound. `test_deletions_stay_in_effect_on_a_restored_disk` is expected to fail.

**Test.** `test_missed_deletions_stay_in_effect` in `tests/views/test_recovered_shards.py`.
