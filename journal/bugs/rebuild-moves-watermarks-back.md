# A rebuild with one node missing moved watermarks back

**Found by** the independent tests of the coordinator and of operations.

**Symptom.** After 15,000 rows had been served, the answer after the rebuild had 7,100, with lagging shards 8 s behind the
earlier watermark.

**Cause.** The controller continued from the view in the copy, which is up to 10 s old. A shard that waits for a missing
voter cannot advance past that view.

**Fix.** Each view is stored on the holders of the copies before it is published, after the table records on which it
depends. A rebuild continues from the newest one. While fewer failure domains are reachable, the view is stored in all that
are, because partial answers must continue.

Such a view could still advance a shard, by the tick that was in progress when the others failed. It may now advance only shards
with a write quorum in the domains that store it. Otherwise the controller resigns, and the next term continues from the published
view. A rebuild lists the shards with a write quorum in the domains that it lacks, and the first view waits for them.

**Rejected.** Publishing nothing until every shard is back answers nothing while one node is missing. Updating the whole
copy at each tick makes etcd scan every key.

**Cost.** One round trip and one synced file write before each publication: median 4.2 ms and p99 8.0 ms, over 202
publications with three nodes in one process on a loaded machine. `partial` answers can start one election later. A rebuild
without two of a shard's three domains answers nothing until that shard is back.

**Test.** `test_rebuild_without_one_node_continues_from_the_last_view_and_its_models` and the two other tests of a rebuild without nodes, in
`tests/views/test_lost_coordinator_data.py`.

The independent test of this fix rebuilt real clusters without one of three nodes and without two of five; no watermark went back.

**Open.** That test then let one of three nodes serve `partial` answers alone, and rebuilt from the other two, with clocks 10 minutes
behind. No shard went back, but the overall watermark did, by 18 s. The two disks are the same however long the survivor served, so no
rebuild can know its last tick. Only a frozen watermark would avoid that, against the promise that it advances while shards lag.
A bound in place of a freeze does not help. If the survivor stops at a lead of H over the last copied tick, expiry stops too in every longer outage of
two nodes, and each rebuild without a node must put the watermark up to H ahead. The gateways know the last watermark, but are not registered,
and can be lost with the survivor. The fault needs clocks that are behind by more than the whole outage lasts.
The case `checks_watermark` of `test_rebuild_without_the_only_node_that_was_reachable_moves_no_shard_back` is expected to fail.
