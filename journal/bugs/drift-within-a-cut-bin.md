# Single values drifted within their coarse bin

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the accuracy suite, on `shipments_3` (seed 5309) and `freight` (seed 6421).

**How it showed.** One customer's rows in two months were 26,137 ± 0.8% for 25,473, and 6 of the top 20 missed. During one lane's
incident, the hourly average delay under a bound on the distance was 0.70 ± 0.16 for 1.79.

**Cause.** Only coarse bins have time buckets, and a cut one is divided as over all time. The customer's drift was taken to be that of
a whole bin, in proportion, although a bin averages many independent customers. The change of a cut bin's sum had no term at all.

**Fix.** Under a filter on single values, `typical_drift` has the variance of independent values. `sum_drift` lets one value hold the
whole change of a cut bin's sum. The two cells are now 26,137 ± 1.8%, a narrow miss, and 0.72 ± 1.35. An incident that fills a small
part of a bucket of sums needed [a further fix](filter-divides-an-incident.md). [The survey](../interval-survey.md) has the cost.

**Test.** `test_single_value_drifts_further_than_its_bin` in `tests/model/test_unmeasured_structure.py`. The scenario `sum_drift`.
