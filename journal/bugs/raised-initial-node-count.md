# A raised `initial_node_count` made `cluster up` fail

**Found by** the independent test of membership changes.

**How it showed.** On an existing cluster, the command waited 120 s for the shards and exited with 1.

**Cause.** It waited for as many shards as the setting names.

**Fix.** It does so only if the cluster had no shards.

**Cost.** None.

**Test.** `test_existing_cluster_starts_with_a_raised_initial_node_count` in `tests/cluster/test_local_cluster.py`.
