# One cut link made a host's gateways refuse every query

**Found by** the independent test of the core.

**Symptom.** Three hosts had an etcd member, nodes and gateways each. The link between the leader's host and another was cut. That
host's gateways answered every query with 503 for all 75 s, and half of the inserts with 429, while `/ready` succeeded. So did 0.3.0.
The fault test cuts links between two processes, and none inside etcd.

**Cause.** Those gateways reached their own member, which had fallen behind, and the third. The third raised their floor, and no
two reachable members showed that view. With pre-vote, etcd keeps its leader. The controller saw the cut and only reported it.

**Fix.** After two inspections with a cut between the leader and a voter, the controller moves the leader to a member that reaches
all others. Members list a removed peer as inactive until they restart, which had also excluded them as successors of a slow leader.
Only current voters count now.

**Failed.** Counting the inspections in which the leader lacked a peer moved it once without need: a stopped member returned to the third first.
An inspection now counts only if some member reaches all others.

**Not chosen.** A linearizable read shows that a view is committed, not that a majority has applied it, so it cannot confirm one.

**Result.** In five runs, the host answered again after at most 7, 8, 12, 23 and 23 s. In the last two, the controller shared the cut.
Under load, the refusals of two cuts ended after 14 and 19 s.

**Cost.** One member list per inspection while a member has an inactive peer.

**Open.** The refusals until the move, during which `/ready` succeeds. A detour for requests to etcd would shorten them. A controller that
cannot reach the leader, but reaches every node, neither hands over nor moves it.

**Tests.** `test_leader_that_is_cut_from_a_member_is_replaced_by_the_third`, `test_leader_moves_only_to_a_member_that_reaches_all_others`
and, expected to fail, `test_gateway_that_shares_a_members_cut_confirms_a_view_before_the_leader_moves`, in
`tests/coordinator/test_etcd_inspector.py`.
