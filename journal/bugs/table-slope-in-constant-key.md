# A key's constant measure followed the table's slope within a bin

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the independent test of answers.

**How it showed.** `AVG(distance) WHERE revenue < 0` missed for 8 to 11 of the 50 largest lanes: 2,010 [1,831, 2,202] for 917.

**Cause.** The table's means divide the sum of a key's cut bin. That correction had no error of its own, and the other terms scale
with the key's deviation, which is near 0.

**Fix.** The correction adds to `bin_mean`, so that the interval includes a key without it. In three such queries on 3M rows, the misses
fell from 27 of 150 to 0. [The survey](../interval-survey.md) has the cost. There was no failed attempt.

**Test.** `test_measure_that_is_constant_in_each_key_under_a_rare_filter` in `tests/model/test_exceptional_keys.py`.
