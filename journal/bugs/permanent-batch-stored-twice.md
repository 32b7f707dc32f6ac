# An unfinished permanent batch was stored twice, or could not be completed

**Found by** the independent test of histories.

**How it showed.** After an outage of their home shard, 12 of 64 batches that were retried 26.5 hours later had 322 rows
instead of 200. Without the outage, the retry was refused and the batch stayed partly stored.

**Cause.** Each shard expires records by its own age, which stands still without a quorum. The margin between the home
record and the piece records was one hour.

**Fix.** No margin is safe, so these records do not expire. They end when the batch finishes or its table is dropped. A
home shard abandons expired ones only once it has 50,000 unfinished batches.

**Cost.** An abandoned batch, or a release that a crashed gateway never sent, stays in the manifests until its table is
dropped. Batches that 0.3.0 opened expire as before, and a backup still records an unfinished batch as abandoned.

**Test.** `test_unfinished_permanent_batch_is_completed_once_after_any_time` in `tests/store/test_writer.py`.

**The original case.** It steps all clocks by 10 s at each tick. After the [fix for wrong clocks](wrong-clock-expires-rows.md), ticks
followed only one such step a second, the interval of the clock samples, and the case was stopped after 53 minutes. The controller now samples
again when its own clock steps, which delays that tick by at most 0.1 s:
`test_ticks_follow_a_step_of_all_clocks_before_the_next_round_of_samples`.
The case then took 14 minutes on a loaded host, and all 64 retries were stored once.
