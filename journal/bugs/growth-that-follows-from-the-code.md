# Three limits that a large or busy table reaches

**Found by** a reading of the code in the independent test of growth. Each was reproduced by its test, and none on a cluster.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| On 1,000 shards, a routing map passes the coordinator's 1 MiB, and no new map can be stored. | Spreads only grow, and were reset by their number of slots alone. | They are also reset above 100,000 listed shards. | `test_map_whose_hot_keys_keep_moving_fits_into_a_record` |
| A fast load gets one plan after another, and no window. | Deltas wait for a plan in progress if they have outgrown the last one. | After 30 s, those that the last plan was made from get their windows. | `test_load_that_outgrows_a_plan_while_it_is_made_still_gets_windows` |
| With a deletion before every checkpoint, no segment is compacted. | A checkpoint either purged or compacted. | It compacts once its purge is complete. | `test_segments_are_compacted_although_each_checkpoint_has_a_deletion` |

**Cost.** Such a checkpoint takes as long as both steps. Such a load leaves windows of more plans.

The same reading's other items are in [large values](large-values-thin-the-sample.md), [late rows](late-rows-fill-dense-grids.md) and [texts](unbounded-text-dictionaries.md).
