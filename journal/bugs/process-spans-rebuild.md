# Gateways, relays and commands kept the catalog from before a rebuild

**Found by** the independent test of the coordinator.

**Symptom.** A gateway that was paused across a rebuild acknowledged rows into a dropped table. A paused relay gave nodes
the old topology, and a table counted 0 rows. `remove-node` hung.

**Cause.** Revisions start again in each incarnation, but the shared memory of gateways and the updates of the relay did not
name theirs. Commands had no fence.

**Fix.** The incarnation is part of the checksum of a shared read, and of each request to a relay or for a copy. Commands,
including `backup` and `restore`, are fenced and fail when their incarnation ends.

**Cost.** One more coordinator read per command.

**Test.** The tests of another incarnation in `tests/gateway/test_shared_reads.py` and `tests/coordinator/test_relay.py`,
and the test of a command in `tests/coordinator/test_fence.py`.
