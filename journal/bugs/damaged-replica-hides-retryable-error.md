# A damaged replica made a temporary failure final

**Found by** the independent test of the core, from reading the code.

**Symptom.** If the intact replicas were unavailable and a damaged one answered last, a read failed with `corrupt_data`,
which is not retryable.

**Cause.** `call_replica` raised the last error.

**Fix.** It raises `corrupt_data` only if no replica failed retryably.

**Cost.** None.

**Test.** `test_call_replica_is_retryable_unless_every_replica_is_damaged` in `tests/replication/test_shard_client.py`.
