# A small key's excess went to the rows that fail the filter

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the independent test of the interval fixes, on `cdn_requests` with seed 81 and 20M rows.

**How it showed.** `AVG(charge_usd)` by hostname under `retransmit_count = 0` missed in 116 of 4,000 groups, 38 of them grossly:
3.6e-6 [2.9e-6, 4.6e-6] for 2.7e-5.

**Cause.** Only the total of such a key is stored. Its excess over the mixture's was divided by variance, which gives nearly all of it
to the heavy-tailed failing rows. That assumption had no error, although all rows of an expensive host cost more.

**Fix.** `excess_attribution` is the gap to dividing the excess by deviation or by mean. With it and the other new terms, 28 of those
groups miss, one grossly. [The survey](../interval-survey.md) has the cost.

**Failed attempt.** Giving scaled keys the calibrated keys' guard against canceled squares did not help.

**Test.** The term's scenario in `tests/model/error_scenarios.py`. It turns off three other terms: none of about 15 small tables
missed with all of them on.
