# Correcting a count spoiled a sum that was right

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the accuracy suite, on `ad_bids`, seed 7433.

**How it showed.** The spend on won videos of 60 seconds was 358.9 ± 3.4% for 322.1. The first estimate had been 321.9.

**Cause.** An auxiliary measure raised the count by 16%, nine times its error, and the sum followed in the ratio of the two errors. That
assumed the added rows to be like the others. Here only won bids have a spend, so the exact sums had already placed all of it.

**Fix.** Rows that move beyond the two counts' errors get the term `moved_rows`, in the sum and in the average.

**Test.** `test_rows_that_an_auxiliary_count_adds_may_have_no_value` in `tests/model/test_unmeasured_structure.py`. It fails with
`moved_rows` at 0, which is the earlier formula.
