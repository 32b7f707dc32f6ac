# A rebuild lost the routing maps of a running restore

**Found by** the independent test of operator tools.

**Symptom.** After a rebuild with every node and a resumed restore, exact counts of single keys missed up to two thirds of
their rows.

**Cause.** Nodes insert the rows of a restore, and only the coordinator client of gateways waited for copies.

**Fix.** The backup service of a node uses such a client too.

**Cost.** A restore waits for the copies once per routing map.

**Test.** `test_write_of_a_restore_survives_a_rebuild` in `tests/views/test_lost_coordinator_data.py`.
