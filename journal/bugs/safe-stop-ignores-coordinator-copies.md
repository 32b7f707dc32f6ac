# At 0 under-replicated shards, one stop refused DDL and inserts

**Found by** the independent test of the operator's tools.

**Symptom.** Two of five hosts were dead and their replicas rebuilt, so the count was 0. After a third was stopped, DDL
and every insert of a restarted gateway got 503.

**Cause.** A write of the coordinator needs copies in a number of failure domains that includes the dead ones. The count
ignored these copies.

**Fix.** All shards count as under-replicated while one more stop of a node, or of a host if three are up, would leave
too few domains. Lowering the number of copies instead would let a rebuild of the coordinator miss a write.

**Cost.** A rolling restart waits until the operator starts or removes the dead nodes.

**Test.** `test_all_shards_count_while_one_stop_would_leave_too_few_copies_of_the_coordinator` in
`tests/views/test_safe_stop.py`.

In the independent test, all shards counted with two of five nodes down, and none once one of them was removed.
