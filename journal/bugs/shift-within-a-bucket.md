# Counts by carrier missed where a shift starts within a time bucket

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the independent test of the fixes of answers.

**How it showed.** Every fourth carrier tripled its share from 22:00 to 06:00. On 45 days, 21 of 48 counts by carrier under
filters such as `extract(hour FROM ts) >= 22` missed, by up to 1.9 widths.

**Cause.** The `trend` term took the change within a cut bucket as gradual, and added the days' errors as if independent.

**Fix.** For periodic times, the term allows a step at the cut, and its variance is multiplied by the number of periods. On
ten tables of 15 to 100 days, the misses fell from 48 to 16 of 480 counts, and the largest from 2.1 to 0.7 widths.

**Failed attempt.** The number of periods alone left 17 of the 21 misses.

**Cost.** On a table of 30 days without shifts, the median half-width of the counts that cut buckets rose from 1.4% to 5.4%,
and that of the sums from 2.0% to 2.8%. Times that are not periodic are unchanged.

**The remaining misses** had a step within the noise of each of a key's buckets, so no term saw it. A key's cycle within its buckets
is now unknown unless its sampled rows show it: `periodic_arrivals` allows for other odds in the selected hours, and adds linearly over
the periods. [The survey](../interval-survey.md) has the cost.

**Tests.** `test_hours_by_key_where_a_shift_starts_within_the_buckets` in `tests/model/test_scattered_filters.py`, and the term's scenario.
