# The current coordinator was refused after a node had met an outdated one

**Found by** the independent test of recovery.

**Symptom.** A node that was empty, or down since a snapshot, started first on that snapshot. When the current data was put back, the node refused it
and every process exited. A rebuild lost nothing.

**Cause.** The node stored the revision of its registration in the outdated data, which then counted as evidence.

**Fix.** A node writes `node-records.json` only once the coordinator is accepted.

**Cost.** None.

**Test.** `test_node_that_has_met_an_outdated_coordinator_accepts_the_current_one` in `tests/views/test_coordinator_replacement.py`.

An independent test of the fix reran the case of the empty node on a cluster, and it held.
