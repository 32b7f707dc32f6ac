# Rows outlived their retention while a shard lagged

**Found by** the documentation's list of limits (known bug 1.21).

**Symptom.** From the moment at which a shard lost its quorum, no later row of any shard expired. They left one retention
period after its return.

**Cause.** An answer covers exactly the rows after one `retained_since`. A lagging shard can still add earlier rows, so that
tick never passed it, nor the model that held those rows after its return.

**Fix.** Three parts keep one retained tick per table:

- The tick may pass a lagging shard. On its return, the shard drops the expired rows before it counts its delta.
- If it returns first, its old rows are in a recent model. When the models before that one expire, a successor retrains it without
  them (`plan_expiry`).
- A gateway sends the last issued tick with its rows, and the shard closes it first. Without this, rows that reach a returning shard
  before the controller does get a stamp that has already expired: the test lost them.

A table that was retraining still waited: both versions share the shard's row counts, and rows could be dropped from a window only
after all other retraining. Such a successor is now discarded when it would delay an expiry, and starts again. That costs its work so far.
A deletion in progress is not discarded after the return, or it could be postponed for a retention period; those rows leave when it ends.

**Rejected.** A retained tick for each shard would need a new field in every answer.

**Cost.** One small command in each log entry with rows, and one retrained window after an outage that spans the end of a
window. Rows that 0.3.0
stamped in the moment of a shard's return can expire early by the length of that outage.

**Test.** `test_rows_from_around_a_shard_outage_expire_on_time`, also during a retraining, and `test_rows_of_other_shards_expire_while_one_lags` in
`tests/views/test_retention_limits.py`.

An independent test on clusters with paused and killed nodes found no wrong answer in 1,114 scans.

The fault test (seed 2117) then found rows 8 s overdue after an outage in which their table got no rows on other shards. Only the end of a model could become the
retained tick, so they aged from the shard's return. The ticks that are issued while a shard lags now serve too. A computed tick would cause
[early deletions](retention-after-outage.md). At first they were only in the controller's memory, so after a failover such rows aged from the new term.
They are now in the clock record, which is written with the tick, and are thinned to 1/32 of their age. The manifest was rejected for this, as an idle cluster
with full disks could then not publish. During an outage, that record of a few kilobytes is written once a second.
`test_rows_on_a_lagging_shard_expire_on_time_without_later_rows_on_others` shows both cases.

**Alignment replaces `plan_expiry`.** That began to remove a returned shard's old rows only once they were due, and again for each eighth of the retention. The table was
`stale` until each removal ended. The full fault test of seed 1913 failed on this: its history has four stale watermarks, 7.9, 10.3, 13.1 and 15.7 s after
`pause-two-nodes` ended, each followed by a complete one with a later `retained_since`. No job was slow. One tick is the least that counting the rows takes.
With seed 2117, every process was paused just after a return, and the next watermark had rows of 29 s under a retention of 20 s.

The root cause is that the delta of the return spans the whole outage. Now the controller moves its old rows to the models of their own ticks as soon as the
shard is back (`controller/alignment.py`). One successor fits again the models that gain or lose rows; the others keep their files. A shard without a quorum
has rows only at the start of its outage, so that is usually two small models or none. Afterwards the rows expire like any others, with no job.

| Option | Verdict |
|---|---|
| Drop the model when it is due | Model queries are refused until it is rebuilt. |
| Label `stale` only after some seconds | Hides the delay, which grows with the window. |
| Prepare each removal ahead of its time | Up to eight successors in sequence, each with a deadline. |
| Build one delta for each eighth in the tick of the return | No stale answer at all, but ranges are ordered by their ticks everywhere, and these would all have the same one. |
| **Align once, at the return** | Chosen. Rows that become due in the two or three ticks that it takes still make answers `stale`. |

`test_expired_rows_of_a_returned_shard_leave_at_the_next_tick` blocks all training after the alignment. `tests/views/test_alignment.py` checks 600 random histories.

In the independent test's outages of two of five nodes, no row left early, and no `as_of` gave other rows than its answer.
