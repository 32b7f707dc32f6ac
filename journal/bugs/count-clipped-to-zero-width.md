# A count under a row expression was clipped to zero width

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by.** The sweep of certain claims, run with error terms that were 30 times too narrow.

**Symptom.** `COUNT(*) WHERE a <> b` was 55 [55, 55] for 281. It did not show at the real widths.

**Cause.** An interval that lies wholly outside the hard limits was clipped to one of them.

**Fix.** Such a group gets the hard limits as its bounds.

**Cost.** None for other groups.

**Test.** `test_count_under_a_row_expression_is_not_clipped_to_zero_width` in `tests/model/test_certain_claims.py`.
