# A node that was upgraded late made the cluster refuse a healthy coordinator

**Found by** the independent test of the operator's tools.

**Symptom.** One node started on 0.4.0 while the others still ran 0.3.0, and a DDL statement went through an old
gateway. Once the others were upgraded, every process exited with "the coordinator's data is older than the nodes'".

**Cause.** A node took a copy with the upgraded incarnation for one that 0.4.0 wrote, and expected its revision under
`copy_revisions/`. Version 0.3.0 also copies that incarnation, but records no revision.

**Fix.** The file's schema version identifies the writer. Such a copy of 0.3.0 is compared by its entries: the
coordinator must have reached its revision, and every key that was last written by then must be the same in both.
Skipping the check for these files would have accepted an older coordinator. The check of 0.4.0's copies is unchanged.

**Cost.** One read of all keys when such a node starts. The comparison cannot tell a lost key from a deleted one.

**Test.** `test_copy_that_version_0_3_wrote_after_the_upgrade_is_compared_by_its_entries` in
`tests/views/test_lost_coordinator_data.py`.

In the independent test, the late nodes accepted the current etcd, and refused an earlier snapshot whose revision had since passed their
copies'.
