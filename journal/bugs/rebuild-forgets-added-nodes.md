# A rebuild forgot the nodes that were added after its copy

**Found by** the independent test of the coordinator.

**Symptom.** After growth from three to six nodes, `rebuild-coordinator` succeeded as soon as the first three had answered.
4,800 of 6,000 rows were `complete`, a table was gone and a dropped admin signed in.

**Cause.** The added nodes had become the holders of the copies, so the old copies were never refreshed. The command took
the list of nodes to wait for from the newest copy that it had seen so far.

**Fix.** Every node stores the list of nodes when it changes, and a rebuild adds the records that are newer than its copy.
The missing nodes are then awaited, or named in the refusal. Directories of 0.3.0 have no such list: there the command waits
for its whole timeout, and refuses a copy that is over 20 s older than the logs.

**Cost.** One small file write per node every 5 s or more. A rebuild from 0.3.0 directories on several hosts takes the whole
`--timeout`.

**Test.** `test_rebuild_waits_for_nodes_that_were_added_after_the_copy` in `tests/views/test_lost_coordinator_data.py`.
