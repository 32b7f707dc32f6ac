# A window had one time bucket of sums for the whole table

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the accuracy suite, on `ad_bids`, seed 8547, streaming on one host.

**How it showed.** Without a filter, one day's average of 80,655 rows was 0.0741 ± 0.0009 for 0.0784.

**Cause.** The budget of a background window of 600,000 wide rows left the table a single bucket of totals. Every day got the window's mean, and
no term could see the day's incident. Its 2,200 sampled rows were off by only two standard errors.

**Fix.** The table's totals have up to 48 buckets at any budget, as its profile has a least level. That is about 200 bytes for each measure and
window. It applies to newly trained windows. The day is now 0.07847 ± 0.00005.

**Test.** `test_table_has_totals_in_time_with_any_budget` in `tests/model/test_unmeasured_structure.py`.
