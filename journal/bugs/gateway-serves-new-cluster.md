# A gateway switched to the cluster that an empty node created

**Found by** the independent tests of the coordinator and of operator tools.

**Symptom.** After the coordinator and one node returned with empty disks, `COUNT(*)` was 7 for 1,007, and the documented
remedy discarded those 7 acknowledged rows.

**Cause.** A gateway kept no cluster id across its restart.

**Fix.** It records the id in its cache directory, and waits while the coordinator holds another cluster.

**Cost.** To move a gateway to a new cluster, the operator deletes one directory, which the log names.

**Test.** `test_restarted_gateway_waits_for_the_cluster_that_it_has_served` in `tests/views/test_lost_coordinator_data.py`.
