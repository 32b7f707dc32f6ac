# All controller candidates could be in one zone

**Found by** the independent test of the core, by reading.

**Symptom.** After the loss of the zone whose hosts sort first, only a standby poll could replace the controller. Those are 20 to 40 s
apart with 500 nodes. With 11 nodes, takeovers took 4.3 to 5.6 s, and 2.8 to 5.7 s with names that alternate between the zones, on a host too
loaded to prove a difference. A controller also hands over only to candidates, so none could get around a [cut between two
zones](cut-link-to-etcd-leader.md).

**Cause.** The five candidates were spread over hosts, in the order of their names.

**Fix.** They alternate between the zones.

**Test.** `test_candidates_are_on_distinct_hosts_in_every_zone` in `tests/controller/test_election_and_membership.py`.
