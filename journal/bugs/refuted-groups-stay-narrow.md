# A group kept an interval that its own sampled rows refuted

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the independent test of the interval fixes, on `cdn_requests` with seed 81 (20M settled rows, 32 simulated hosts).

**How it showed.** One site's `SUM(function_cpu_ms)` under a filter on `plan` was 412 [0, 1,805] for 4,000. One host's count under
two filters was 1 [1, 15] for 331, although nine of those rows were sampled, at 1 in 40. Queried alone, both were covered.

**Cause.** Among many groups that agree with the sample, a single one was tested only against the sample's variance. The unexpected
rows raise that variance themselves, so it took over ten of them to refute an estimate near 0.

**Fix.** A residual of over six deviations as the model expects them, and over two as the sample has them, adds its square to the
group's variance. The second condition keeps one or two large rows from widening a group.

**Result and cost.** In the 1,190 queries of that run, no cell of 10,000+ rows misses grossly. The certified share per query of such
cells changed by at most 0.01 points. The thresholds were chosen on this run.

The misses of `AVG(charge_usd)` by hostname in that run had [another cause](excess-given-to-failing-rows.md).

**Test.** `tests/model/test_refuted_groups.py`.
