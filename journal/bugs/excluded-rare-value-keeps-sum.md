# A filter that excluded a rare, expensive carrier kept its sum

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the independent test of answers.

**How it showed.** One carrier had 0.075% of the rows at 300 times the usual cost. `SUM(cost) WHERE carrier <> 'C250'` by day missed
on all 30 days, such as 29.61M [29.42M, 29.81M] for 24.04M, with `max_error_met` true.

**Cause.** The cheapest family treated the carrier as a filter. Rare values share a bin, whose mean stood for each of them, and the
error terms allowed only for a wrong number of rows.

**Fix.** The totals of the values' own keys give the error of that assumption for the filter at hand. If it exceeds what the error
terms allow, for any measure, the window uses a family that resolves the column. Without one, it uses its sample.

**Failed attempt.** The sample alone covered 25 of 30 lanes when another rare, expensive value passed the filter. Its variance is now
at least that of the column's exact bins.

**Keys without sums.** The smallest keys of a large family have only row counts, so their excess was taken as 0. On 40 simulated hosts,
excluding one of 20,000 carriers covered 52% of the days and 70% of the lanes. The table's exact sum of the bin, less that of the keys with
sums, is now their remainder. If a filter separates such keys, any one of them may hold its whole excess.

**The sample's tails.** That least variance applied only to this path. A long list of ids covered 53 of 60 cells where one row in 2,000 was
90 times the others. Every answer from a window's sample now has it, limited to the values of which a group expects under ten sampled rows.

**Not covered.** Errors that cancel over the window.

**Cost.** Such queries read more keys and are wider: on the test's table, ±3.7% by day against ±0.4% for an ordinary carrier. On
seed 71 (settled, 8 hosts, 1M to 2M rows), the certified share of large cells did not change on `freight`, `shipments_3` or
`cdn_requests`. That of all cells fell by 0.4 points on `cdn_requests`.

**Tests.** `tests/model/test_shared_bins.py`, and `test_groups_from_the_sample_allow_for_rare_large_values`.

In the independent test of this fix, excluded carriers, lanes and customers were covered on clusters of 1 and 34 hosts, also with
sums that cancel. An excluded value of an integer column that is no group column missed on 29 of 30 days.
