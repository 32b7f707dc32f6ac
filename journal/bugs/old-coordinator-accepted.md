# An old coordinator directory was accepted as healthy

**Found by** the independent tests of the coordinator and of operations; the documentation only warned of it.

**Symptom.** After a restored directory or snapshot, or one flipped bit in the log of the embedded coordinator, a table was
gone, deleted rows counted again and a dropped admin signed in. The copies on the nodes were overwritten, so a rebuild
repaired nothing.

**Cause.** Only the epochs of shards were compared with the coordinator. SQLite drops the frames after a damaged one without
an error.

**Fix.** Three kinds of evidence. The holder of a copy writes the revision of the copy to the coordinator before it stores
it, so a lower value there proves a lost write. Every node keeps a recent tick entry and the entries of its shards. The
fence of a running process keeps the highest revision that it has seen. The first process with evidence writes a refusal
key, at which all others exit too. Controllers and gateways start only after a quorum of failure domains has accepted the
coordinator, so a node that was down since the snapshot cannot serve it alone.

**Failed attempts.** Comparing store revisions is not enough, since the old coordinator catches up. Requiring the quorum at
every start of a gateway failed `test_lost_shard.py`, where one restarts with three of five nodes down; one node that has
seen the quorum and kept running suffices. Watching the refusal key in an outer `gather_or_cancel` cancelled the shutdown of
a node twice, which left its copy locked.

Accepting with as many domains as hold copies missed a write whose holders were all down, with 4 or over 5 domains, or with an
empty node among those that accepted. The absent and empty nodes must span fewer domains than a write has copies. A file marks an
empty directory until the acceptance, so that a restart does not make it count. Only 24 nodes can hold copies, not 64, so that few
dead machines matter in a large cluster.

**Cost.** One coordinator write per update of a copy. After a restart of all nodes, nothing is served while those 24 lack a node
in as many domains as a write has copies. Starting, replacing or draining one ends the wait.

**Test.** `tests/views/test_lost_coordinator_data.py`, and
`test_command_ends_when_the_coordinator_loses_its_data_or_returns_to_an_earlier_state` in `tests/coordinator/test_fence.py`.

The independent test of this fix restarted real clusters after growth, removals, and upgrades from killed 0.2.0 and 0.3.0, each with one
node missing at first. All rows were stored once. With three of six nodes absent, `drain-node` on a dead one ended the wait.
