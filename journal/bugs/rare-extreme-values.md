# Deviations and durations ignored rare extreme values

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the independent sweep of models against exact answers.

**How it showed.** With ten values of 9999 in 2M rows, `STDDEV` was 1.41 ± 0.7% for 25.0; of a nearly constant column it
was 0 [0, 0]. With ten dates of 1970-01-01, an average duration was 16.0 h ± 1% for 13.5 h.

**Cause.** `STDDEV` took the column's tails from the largest window's bins, or from the points themselves. That left out
group columns, other windows and the deltas' extremes. A duration's extreme was known, but discounted as a power-law tail.

**Fix.** The tails come from the exact counts and limits of the bins of all windows, and from each sampled delta's
extremes that no point has. A timestamp whose values have a gap of over 25 days may have placeholders, so its extremes
size the pseudo-points without a discount.

**Cost.** These answers are wide, and `auto` scans. An average duration without such a gap stays within ±2% in the test.

**Test.** `test_deviation_allows_for_unsampled_sentinels` and `test_average_duration_allows_for_unsampled_placeholder_dates`
in `tests/model/test_rare_rows.py`.
