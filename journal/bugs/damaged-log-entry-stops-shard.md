# One flipped bit in a primary's log stopped its shards

**Found by** the independent test of storage.

**How it showed.** A restarted follower needed the damaged entry. The primary exited, the follower was still untrusted,
and the shards had no quorum.

**Cause.** Every error from reading the log stopped the node.

**Fix.** If the store has applied the entry, the replica writes a checkpoint and drops its log up to it, so the follower
gets a snapshot. Otherwise the replica is marked as damaged and reopened without the entry, and fetches it again.

**Cost.** The follower copies a whole checkpoint.

**Test.** `test_damaged_log_entry_stops_no_node` in `tests/replication/test_replica_host.py`.
