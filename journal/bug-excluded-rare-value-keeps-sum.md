# A filter that excluded a rare, expensive carrier kept its sum

**Found by** the independent test of answers.

**How it showed.** One carrier had 0.075% of the rows at 300 times the usual cost. `SUM(cost) WHERE carrier <> 'C250'` by day missed
on all 30 days, such as 29.61M [29.42M, 29.81M] for 24.04M, with `max_error_met` true.

**Cause.** The cheapest family treated the carrier as a filter. Rare values share a bin, whose mean stood for each of them, and the
error terms allowed only for a wrong number of rows.

**Fix.** The totals of the values' own keys give the error of that assumption for the filter at hand. If it exceeds what the error
terms allow, for any measure, the window uses a family that resolves the column. Without one, it uses its sample.

**Failed attempt.** The sample alone covered 25 of 30 lanes when another rare, expensive value passed the filter. Its variance is now
at least that of the column's exact bins.

**Not covered.** Values whose keys have no sums, as the smallest on over 32 hosts, and errors that cancel over the window.

**Cost.** Such queries read more keys and are wider: on the test's table, ±3.7% by day against ±0.4% for an ordinary carrier. On
seed 71 (settled, 8 hosts, 1M to 2M rows), the certified share of large cells did not change on `freight`, `shipments_3` or
`cdn_requests`. That of all cells fell by 0.4 points on `cdn_requests`.

**Test.** `tests/model/test_shared_bins.py`.

In the independent test of this fix, excluded carriers, lanes and customers were covered on clusters of 1 and 34 hosts, also with
sums that cancel. An excluded value of an integer column that is no group column missed on 29 of 30 days.
