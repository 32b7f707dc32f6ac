# Counts by hour of the day were biased

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the independent test of answers.

**How it showed.** On 180 to 1,800 days with a daily cycle, 22 of 40 counts in a range of hours missed, by up to 5.6
half-widths.

**Cause.** Each cut time bin was interpolated toward a uniform rate. That errs alike on every day, but the errors were
added as if independent. A key's buckets are coarser still, and were divided like the table's: on 365 days, 35% of the
large carriers' counts missed because a few small carriers worked at night.

**Fix.** The errors of more than two cut bins add linearly. If that error, with a quarter of the edge of the largest
selected key's cut buckets, exceeds the sampling error, the window answers from its sample: each key's exact count times
the share of its sampled rows.

**Failed attempt.** Taking each cut bin's share from its own sampled rows looked unbiased, and left 2 of the 40 misses.
One was 5 half-widths off on every seed. The bins are learned from the same sample: a quiet hour gets a bin of its own
exactly if a row of it was sampled, so the cut bins are those without a sampled row on one side.

**Cost.** Among the suite's queries with `extract`, the certified share of large groups fell from 56.9 / 59.8% to
49.3 / 50.2% (settled / streaming), and the streaming gross misses from 0.082% to 0.022%. Consecutive hours, as in
`date_trunc('hour', ts)`, are not periodic and take the same path as before.

**What remains.** Where the largest key's buckets resolve the hours and a smaller key's do not, the mixture still answers.
On 10 days with night carriers, 6 to 11% of the ten largest carriers' counts missed, by at most 0.7 widths. On 30 days,
about 15% of the night carriers' sums missed, by at most 0.2 widths. [A later change](shift-within-a-bucket.md) reduced that.

**Test.** `test_hours_of_a_daily_cycle_over_many_days` in `tests/model/test_scattered_filters.py`.
