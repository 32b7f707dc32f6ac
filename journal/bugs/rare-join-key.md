# A sum over a joined column ignored a rare key

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the independent sweep of models against exact answers.

**How it showed.** `SUM(amount * usd_rate)` was 105M ± 0.14% for 211M. 20 of 2M payments had a currency with a large rate,
and none of them was sampled.

**Cause.** The unsampled rows were sized by moving numeric inputs to their extremes, and then discounted as a power-law
tail. Text inputs were skipped, and a key's value follows no such law.

**Fix.** The expression is evaluated on typical rows for every value of a category that the filter accepts, every key of
a lookup, and every number that an equality lists. A lookup by a computed key takes its smallest and largest value. Each
group's pseudo-points are at least as large as the largest residual, without a discount. A group of that category uses
only its own value.

A `CASE` branch for a rare value showed a second cause. Without any sampled row its ratio was 0, yet its pseudo-points
had a tenth of the expression's size. With fewer than ten sampled terms they have the whole size.

**Cost.** Such a sum is wide wherever an extreme key may be among the rows, so `auto` scans. Each input takes about
100,000 evaluations at most, or two per value of a larger category.

**Test.** `test_rare_join_key_with_a_large_value` and `test_rare_value_of_a_computed_join_key_or_of_a_case` in
`tests/model/test_rare_rows.py`.
