# A changed `--zone` was ignored while etcd had no space

**Found by** the independent test of recovery.

**Symptom.** A node that restarted under the `NOSPACE` alarm kept its old zone, also after the alarm had ended.

**Cause.** It inherited its registration if only its address was unchanged.

**Fix.** The zone must be unchanged too.

**Cost.** Such a node opens no replica until etcd has space.

**Test.** `test_node_with_another_zone_does_not_inherit_its_registration` in `tests/views/test_coordinator_replacement.py`.

An independent test of the fix reran the original case on a cluster, and it held.
