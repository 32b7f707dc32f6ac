# A gateway could not start while an etcd member was replaced

**Found by** the independent test of operations.

**Symptom.** Between `etcdctl member remove` and `member add`, a starting gateway did not listen.

**Cause.** Majority reads required as many endpoints as voters.

**Fix.** One more endpoint is allowed. Of E endpoints, a majority includes E // 2 voters, and a write quorum of the E - 1 voters
has (E - 1) // 2 + 1. Together those are E, so they intersect.

**Cost.** One superfluous endpoint is not refused.

**Test.** `test_majority_read_allows_one_endpoint_that_is_no_member` in `tests/coordinator/test_server_faults.py`.
