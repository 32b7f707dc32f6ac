# Sums of a column's small values were rounded at the table's scale

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the independent test of answers.

**How it showed.** With parcels of 3 kg and truckloads of 15 t, `SUM(weight) WHERE weight < 1` missed for 28 to 37 of 40 carriers,
with `max_error_met` true: 2,785 [2,774, 2,796] for 2,891.

**Cause.** Hosts round a bin's sums in units of its deviation. That had a prior and a floor of the whole table's magnitude, while
queries assume the passing rows' own deviation.

**Fix.** The prior and the floor shrink with the bin's mean square. On the same cluster test, at most 1 of 40 misses. Over 12 orders
of magnitude, a scaled cell also lost its rounding variance by subtracting two squares; it no longer subtracts them. Such a cell can
be very wide. [The survey](../interval-survey.md) has the cost.

**Test.** `tests/model/test_small_values.py`.

In the independent test of this fix, sums of weights near 0.05 beside others near 90,000 were covered on clusters of 1 and 34 hosts.
