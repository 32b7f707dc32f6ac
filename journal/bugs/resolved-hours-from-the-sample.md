# Exact counts by hour of the day came from the sample

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the independent test of the fixes of answers.

**How it showed.** On 21 days, the counts of `GROUP BY extract(hour FROM ts)` were up to ±13% wide. They were exact in 0.3.0.

**Cause.** [The rule for periodic times](hours-of-the-day.md) chose the sample because the table's buckets of sums
spanned several quiet hours, although its fine time bins resolved every hour.

**Fix.** A query without keys that cuts no fine bin keeps the mixture.

**What remains.** Once some hours cut fine bins, all hours can come from the sample, including those that the bins resolve.

**Test.** `test_hours_that_the_fine_time_bins_resolve_have_exact_counts` in `tests/model/test_scattered_filters.py`.
