# Rare small divisors were ignored

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the [independent test of answers](../independent-tests-of-answers.md). **It is only partly fixed.**

**How it showed.** With ten distances of 0.001 in 2M rows, `AVG(cost / nullif(distance, 0))` was 0.2046 ± 0.6% for 0.4657, with `max_error_met` true.

**Cause.** Unsampled rows were sized by the expression at each column's extremes. A quotient is largest next to 0, which need not be an extreme, and an
extreme is discounted as a power-law tail.

**Fix.** The bins' exact limits show the smallest values. For a column in a divisor, those below a tenfold gap count as
[isolated values](rare-join-key.md), which get no discount.

**Cost.** Such a quotient is wide, and `auto` scans. Without a gap, the test's quotient stays within ±2%. The accuracy suite was not run again.

**Differences as divisors.** `AVG(cost / (revenue - rebate))` was 0.577 ± 0.2% for 0.714: a rare small difference shows in neither column. If the two
ranges overlap, unsampled rows now may have a difference down to the columns' precision. Every such quotient is then very wide, and `auto` scans, even if no
row has a small difference. Disjoint ranges keep their width. On a real cluster, `auto` now scans for the case above.

**Open.** A sampled delta knows only its extremes, so its small divisors stay unseen if it also has a 0; no fix was tried. Neither was one
tried for a divisor such as `a + b` or `a - 2 * b`. Both cases of `test_quotient_allows_for_new_and_for_computed_small_divisors` are expected to fail.

`AVG(extract(epoch FROM done - ts))` was 59.5 ± 0.7% for 90.6 with 40 rows of 20 days. The columns' ranges allow such rows in nearly every table, so a width
for them would certify no average duration. A check against the columns' averages cannot work either: in the test, the models give those of the two timestamps
to ±139 s and ±19,000 s, and the error is 14 s. With the same durations between two *numbers*, which have exact totals, `AVG(b - a)` is right. So a fix needs
exact totals of timestamps in the stored models, which was not tried.

**Tests.** `test_quotient_allows_for_unsampled_small_divisors` and `test_quotient_allows_for_small_differences_only_if_ranges_overlap` in
`tests/model/test_rare_rows.py`. The duration of `test_average_allows_for_unsampled_extreme_differences` is expected to fail.

An independent test of eight statements with quotients on six hosts found no error or miss; one interval was twice as wide.
