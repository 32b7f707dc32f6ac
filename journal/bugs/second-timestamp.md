# A filter on a second timestamp gave every key the table's share

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the independent test of answers.

**How it showed.** On 2M settled rows, `COUNT(delivered_at) WHERE status = 'cancelled'` was 9,881 [9,816, 9,948] for 0,
and the claims delivered in November were 4.25M ± 1% for 2.58M. Both met `max_error`.

**Cause.** A timestamp close to the time column had no bins. Its filter became a share of each time bin, taken from the
whole sample, and every key and measure was multiplied by that share. The only allowance for dependence was one
correlation ratio per column, which is near 0 if the dependent value is rare.

**Fix.** Such a column is binned like any other, so each large key has exact counts and sums by its bins, and NULL has a
bin of its own. The bins are calendar buckets, so that ranges of days cut few of them. The sample keeps its exact values.
The `lag` term and its code are gone.

The sweep then found a count by day of 231 [143, 344] for 0, on a timestamp that was not close to the time column: one of
its quantile bins spanned midnight. So every timestamp and date has calendar bins. On eight suite tables, that moved
the certified shares by 0.1 points at most in each state. A cut fine bin's error is still shared among the cells by
their size, so a bound within a bin of a column that follows time can understate it for a neighboring time range.

**Tried and dropped.** Answering from the sample alone whenever the query also restricts the time column. On rare slow
carriers and statuses, settled, streaming, extended and on 64 hosts, both designs missed at most 0.2% of the cells. The
sample certified fewer large groups (`lineitem`: 81.1% against 86.1%).

**Cost.** This table covers this fix and those of [integer keys](join-on-integer-keys.md),
[hours](hours-of-the-day.md), [point masses](point-mass-at-bound.md) and the row expressions. It is from
`bench suite --seed 11 --rows 2e6 --wide-rows 1e6 --attack-rows 5e5 --queries 150`, as means over queries at 0.95.

| Figure | 0.3.0, settled / streaming | Fixed |
|---|---|---|
| Coverage, % | 99.48 / 99.57 | 99.51 / 99.61 |
| Gross misses, % | 0.033 / 0.019 | 0.035 / 0.018 |
| Certified large groups, % | 74.0 / 71.7 | 73.4 / 70.9 |
| Refused queries | 23 / 19 | 20 / 16 |
| Width relative to 0.3.0: median; 90th percentile | | 1.00 / 1.00; 1.05 / 1.10 |

Tables with second timestamps pay most of it, since a key's bins are coarser than its time buckets. Their certified
shares fell by 4.8 points on `lineitem`, 3.7 to 3.8 on the three `shipments` tables and 2.0 on `ad_bids`; that of `freight`
fell by 0.4. The gross misses of `shipments` rose from 0.03–0.04% to 0.05–0.06%. The model format changed.

**Test.** The tests of a second timestamp in `tests/model/test_scattered_filters.py`.
