# STDDEV of large values had zero width and was wrong

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the sweep of certain claims, on seed 7006.

**How it showed.** For integers near 1.8 × 10¹², `STDDEV` was 30.49 [30.49, 30.49] for 31.57.

**Cause.** A bin's variance is the difference of two sums. It cancelled to 0, which reads as a bin with one value.

**Fix.** The variance is at least the rounding of those sums, within the bin's range. Only a bin with one value has none.

**Cost.** Wider `STDDEV` intervals where the values are over about 10⁶ times their deviation.

**Test.** `test_deviation_within_a_bin_of_large_values_does_not_cancel` in `tests/model/test_certain_claims.py`.
