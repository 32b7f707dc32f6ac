# An empty node waited silently for a rebuild that nobody intended

**Found by** the independent test of the operator's tools.

**How it showed.** To start over, an operator erased etcd and then the nodes. They logged nothing and created no cluster.

**Cause.** Before they were erased, the nodes had offered their data to the empty coordinator.

**Fix.** An empty node withdraws its own offer. It still waits for those of others, which may only be down, and logs how to continue.

**Cost.** None.

**Test.** `test_empty_node_names_the_waiting_nodes_that_keep_it_from_creating_a_cluster` in `tests/views/test_lost_coordinator_data.py`.
