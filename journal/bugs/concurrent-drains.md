# Two drains at once left two nodes

**Found by** the independent test of membership changes.

**How it showed.** Two of four nodes were draining, and one command never returned.

**Cause.** A drain counted all nodes, but its write was conditional only on its own record.

**Fix.** Every drain also compares and rewrites one shared key.

**Cost.** One more key in the coordinator.

**Test.** `test_concurrent_drains_leave_three_nodes` in `tests/controller/test_election_and_membership.py`.
