# A rebuild without the source of a `recover-shard` undid it

**Found by** the independent test of the operator's tools.

**How it showed.** The shards were recovered from the only running node, which then acknowledged 2,000 rows. The
coordinator was rebuilt from the two others. The source then deleted its copy; after the
[check of generations](generation-mismatch-deletes-replicas.md), it refused to start instead.

**Cause.** Only the source knew of the override, so the rebuild could see no risk.

**Fix.** After a rebuild, a shard waits for every voter, the source included. If no other process has registered under its
name since, the source repeats the override when it starts. The command also has the override copied where it can.
Requiring those copies would block the recovery of a three-node cluster from its last node.

The independent test of this fix found two more cases in which the source never started. If the rebuild restores the override as
pending, the source writes its own record. If new voters had joined, no node can repeat the override without loss. They exit
before they overwrite their shard records, which had made a second rebuild fail too.

**Cost.** The command waits up to 2 s for the copies.

**Test.** `test_source_repeats_an_override_that_a_rebuild_without_it_has_lost` and the two after it, in `tests/replication/test_shard_recovery.py`.
