# A rebuild just after `recover-shard` forgot the lost ticks

**Found by** the independent test of recovery.

**Symptom.** etcd was erased 2 s after a recovery. After the rebuild, 32 of 50 retries got 200 while they lacked rows.

**Cause.** The lost ticks reached the nodes' copies only with the 10 s refresh. The source had already closed `recovered_tick`, so it did not record them again.

**Fix.** The source requests the copies before it closes that tick. It cannot require them, since a recovery must work with most nodes down.

**Cost.** Up to 2 s more per recovered shard. Holders that take longer get the record with the next refresh.

**Test.** `test_lost_ticks_survive_a_rebuild_just_after_the_recovery` in `tests/views/test_coordinator_replacement.py`.
