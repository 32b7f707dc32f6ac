# A batch that was resent after `recover-shard` replaced later rows (partly open)

**Found by** the independent test of the operator's tools.

**Symptom.** A keyed table had no `version_column`. A recovery lost batch A, and batch B then updated the same keys. Resending both left the values of A.

**Cause.** A resent row is the last arrival.

**Fix.** Each shard records the tick of a keyed table's last rows that were not resent. If a shard that lacks a part of the batch has got such rows since its recovery,
the batch gets 409. Lost batches can still be resent in their order. 0.5.0 ignores the three new fields, and its nodes do not refuse.

**Rejected.** Ranking resent rows at the tick of the recovery would need no refusal. But a batch that is lost entirely looks new, so it would then win against
a later one that is resent after it, which is right today.

**Open.** If the recovered shards had the batch's record and all its rows, the cluster's state is the same as if the batch had never been sent. No rule can then
store a new batch with those rows, and refuse this one. The tester's script recovers every shard, so it still shows that. The manual says to resend first.
A `version_column` prevents it.

**Tests.** `test_resent_batches_replace_no_later_row`, and the expected failure `test_wholly_lost_batch_replaces_no_later_row`, in `tests/keys/test_recovered_keys.py`.
