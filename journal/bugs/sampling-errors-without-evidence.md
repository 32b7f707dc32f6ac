# Two new error terms widened plain tables

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the independent review of the fixes for [rare rows](rare-rows-in-one-group.md) and
[rejected keys](rare-groups-get-table-rates.md).

**How it showed.** Of 430 queries, 173 met `max_error`, where 204 had. On independent columns, the hourly half-width of
`weight BETWEEN 10 AND 70` rose from 0.1 to 0.6%, and that of `depot = 17` from 23 to 223%.

**Cause.** Both terms added the sample's whole noise, whether or not anything showed that the column's values cluster.

**Fix.** `value_times` adds the noise only for a category that rejects under a fifth of a bin, and otherwise a residual of about four
standard errors. A rare filter gets the sample's error only if pairs of sampled rows show that its column clusters in the keys or in
time (`clustering.py`). The two half-widths are 0.1 and 28%. The 41 ranges and 504 queries of those fixes miss as rarely as before.

**Failed attempt.** Testing time only directly brought back misses of 15 half-widths, for a value that follows time through its lanes.

**Test.** `test_filters_on_independent_columns_stay_narrow_by_hour` in `tests/model/test_unlike_keys.py`.
