# Daily counts missed when one integer replaced its neighbor

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the independent review of answers.

**How it showed.** The value 301 replaced 300 in the middle of a month. `COUNT(*) WHERE y <> 300` by day missed on 19 to 21 of 30 days, by up to 0.2%,
with `max_error_met` true.

**Cause.** Both values share a coarse bin, whose size stays the same. Each day's sampled rows were tested alone, and were too few to show the change.

**Failed attempt.** Adding the sample's noise to every such filter [widened plain tables](sampling-errors-without-evidence.md) up to tenfold.

**Fix.** One test uses the sampled rows of all times, at the best split time. If it finds a change, each time group is as wide as its own sampled rows require.
On a table like the review's (1M rows, one process), the missed cells of `y <> 300` went from 26 of 93 to 0, and its half-width from 0.08 to 0.29%. Those of three
steady values did not change.

**Not covered.** A change that all sampled rows together do not show, one that alternates many times, and `GROUP BY` that column.

**Tests.** The two tests of numbers that replace each other in `tests/model/test_unmeasured_structure.py`.
