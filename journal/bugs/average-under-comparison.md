# An average under `paid < total` missed in every group

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the independent test of answers.

**How it showed.** With 5% of the invoices short-paid, `AVG(days_overdue)` was 5.8 [-1.9, 13.6] for 39.9, in 80 of 80 groups.

**Cause.** A sampled row whose two values share a bin may or may not match. The bias of those rows was divided by a count
that included them, although they were nearly all of it.

**Fix.** The bias is divided by the rows that certainly match.

**Cost.** The estimate is still poor, and the interval is wide enough to say so. Where few rows are uncertain, the two
counts are nearly equal.

**Test.** `test_average_under_a_comparison_of_mostly_equal_columns` in `tests/model/test_rare_rows.py`.
