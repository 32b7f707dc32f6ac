# Rows expired early after etcd had no leader

The remaining delays are covered since: see [aging rows](../cluster-bugs.md#aging-rows).

**Found by** the independent test of the core.

**Symptom.** In two histories, rows with a retention of 40 s left after 37 s. With etcd's members cut from each other for 3 to 4 s, rows with
a retention of 12 s left after 7.3 s.

**Cause.** The controller chooses a tick, writes it to etcd, and then has the shards close it. Rows that arrived while that write
waited for a leader were stamped before the tick, and aged from it.

**Fix.** If issuing a tick took over 2 s, the controller issues another and publishes only that. It does so once, or a coordinator that is
always this slow would stop the watermark. So a delay under 2 s, or a second one in a row, still counts toward the age of its rows.

**Result.** The least age in the same run was 12.2 s.

**Cost.** One more write and read after such a delay.

**Test.** `test_rows_that_arrive_while_the_coordinator_delays_a_tick_do_not_age_from_it` in `tests/views/test_retention_limits.py`.
