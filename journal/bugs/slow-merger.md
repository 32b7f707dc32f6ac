# A slow merger stopped a table's estimates

**Found by** the runs on [1,000 nodes](../thousand-hosts.md#open), and on one machine by the independent test of limits.

**Symptom.** With the merger of a table's deltas running 3 ms of every 100, answers were stale or refused for 19 of 90 s, and inserts got 429.

**Cause.** Only small deltas were hedged, and every tick went to the same merger first. A slow node answers its pings, so it was never a suspect.

**Fix.** Large deltas are hedged too, and the merger that finishes first keeps the table. Each merger builds a whole file from reports of its own, so no report can be
added twice. A second attempt makes every shard fit its rows again, so its delay follows the table's history: 2.5 times the median of the last eight deltas, scaled
by their rows, and at least 4 s. If the first merger still wins, the shards were the slow part, and that duration replaces the history. Uniform overload therefore
causes about one hedge for each 2.5-fold slowdown.

**Rejected.** A fixed delay would double the shards' work throughout a backfill. A refusal by a node that finds its own process slow fails on a saturated host, where all do.

**Result.** In one run of that test's script on 36 nodes and three cores, all 1,325 answers of the 90 s were complete, and no insert was refused.

**Still open.** A merger that is under about 3.5 times slower than usual keeps its role. The groups of shards still ignore failures, so a lost zone triples the reports.
Neither was measured on many machines.

**Tests.** `test_a_slow_merger_is_replaced` and the two tests after it in `tests/views/test_late_deltas.py`.
