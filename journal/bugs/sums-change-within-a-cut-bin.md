# A filter at the limit of a class, or without one lane, missed once their sums changed

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the independent test of answers.

**How it showed.** All with `max_error_met` true, on 4M rows of 30 days:

| Change | Query | Before | After |
|---|---|---|---|
| One lane is late for a day | That day's average without it | 11.663 ± 0.017 for 9.570 | Covered for all five lanes |
| Rows over a weight cost 25% more from one day on | Daily sums up to that weight | 26 of 30 days missed | 0 of 30 |
| All prices rise by 10% | Averages by carrier under a weight filter, from that day on | 24 of 40 missed | 0 of 40 |

The later figures are from a real one-host cluster. At another limit, 5 of 30 days still missed, by up to 1.4 half-widths.

**Cause.** A cut coarse bin's sum is divided at its ratio of all time, and no term measured how the sum changes. In the third case, the step
lay inside a time bucket, where `trend` allowed for half of a gradual change.

**Failed attempt.** The first [`sum_drift`](drift-within-a-cut-bin.md) left 12 half-widths in the first case and 25 days in the second. Its
factor √(*s*(1 − *s*)) vanishes for a small lane, and a class changes the whole table's mean about as much as the cut bin's.

**Fix.** One side of the cut may hold the bin's whole change, up to that side's excess over all time. The common change comes from the other
bins. A different change of the passing and the failing rows may be a step at the bound. A step between a time bucket's neighbors may lie at
the cut. `value_times` tests single values against the sample too. The estimates are unchanged.

On 1,056 queries that were aimed at planted incidents (three seeds, simulated), the two changes raised coverage from 96.8 to 99.2%, and
misses by over four half-widths fell from 0.60 to 0.16%. The answers that met `max_error` went from 490 to 481.

Brief incidents, and one of many equally rare texts, needed [a further fix](filter-divides-an-incident.md).

**Tests.** The three tests of prices and of an excluded value in `tests/model/test_unmeasured_structure.py`.
