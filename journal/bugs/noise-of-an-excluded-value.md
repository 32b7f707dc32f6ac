# An excluded value with large amounts had the noise of the passing rows

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the independent test of answers.

**How it showed.** One of 900 cities cost 15 times the others. `SUM(cost) WHERE city <> 'T077'` missed on 37 of 270 days over six
tables, by up to ten half-widths.

**Cause.** The city has its own bin over all time, but shares one in each time bucket. Its sum varies far more between days than its
rows at the passing rows' variance do, and that variation stayed in the answer.

**Fix.** `value_times` includes the variance of the failing rows, from their exact mean and the column's ratio of squares to its mean.
Four of the 270 days miss, by at most 2.5 half-widths. The half-width of that query rose from 1–2% to 3%.

**Failed attempt.** The sampled excess of fine bins, as for numbers, changed nothing, since the profile does not cut that city.

**Test.** `test_excluded_text_with_large_and_skewed_values_is_covered_by_hour` in `tests/model/test_unlike_keys.py`.
