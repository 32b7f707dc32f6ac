# Deleted rows returned after `recover-shard`

**Found by** the independent tests of table life cycles and of the operator's tools.

**How it showed.** After a recovery from a replica that had missed a `DELETE`, its rows were in `complete` answers. This
needed two minutes between the recoveries of two shards, or over 100 missed deletions.

**Cause.** The controller delivered missed tombstones only once no shard lagged. A purge could arrive first, and the shard
then ignored them. Also, the coordinator kept a ring of 100 records per table.

**Fix.** The recovered primary appends all recorded tombstones before any other entry. Each deletion has its own key, and
the controller removes those before the last 100 only after it has seen every shard fully replicated. The ring's keys are
still read.

A source on a restored disk could still lack a deletion whose record was removed: all 1,000 of its rows returned after 101 later
deletions. Those records now move into one compressed key per table. That archive is bounded, since the coordinator's space is.
Beyond it no process knows which rows were deleted, so the command compares the source with the oldest record, and refuses a copy
that lacks an earlier deletion. `--accept-deleted-rows` overrides that; the alternative is to lose the shard's live rows.

**Cost.** Deletion records accumulate in the coordinator while a shard stays under-replicated. An archive takes up to 256 KiB.

**Test.** `test_missed_deletions_stay_in_effect` and `test_deletions_stay_in_effect_on_a_restored_disk` in
`tests/views/test_recovered_shards.py`; `test_source_is_refused_if_it_lacks_an_unrecorded_deletion` in
`tests/replication/test_shard_recovery.py`.
