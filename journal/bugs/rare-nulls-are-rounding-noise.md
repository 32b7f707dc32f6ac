# A count of rare NULLs under a second filter was rounding noise

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the independent test of answers.

**How it showed.** With 0.4 to 2% NULLs, `weight IS NULL AND status = 'delivered'` missed for 13 to 19 of 40 carriers:
512 [489, 536] for 595.

**Cause.** The regression computes that count as a bin's rows less its values, both stored as float16. The rounding error was taken
relative to the difference.

**Fix.** Each regressor of a count adds its own rounding error, times its coefficient. Such a count is within about 0.1% of the other
filter's rows, so one of 0.4% NULLs is ±30% wide. There was no failed attempt.

**Test.** `test_count_of_rare_nulls_under_a_second_filter` in `tests/model/test_exceptional_keys.py`.
