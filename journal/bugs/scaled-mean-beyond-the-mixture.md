# Averages by lane missed under a time range and a distance range

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the independent test of the fixes of answers.

**How it showed.** On a settled table of 1.2M rows and 400 lanes, `AVG(cost)` under both ranges missed in 66 of 270
lanes: 1,078 [956, 1,210] for 668. The same lanes were right in a short `IN` list. Version 0.3.0, which trains another
model from those rows, missed none.

**Cause.** A scaled cell raised its passing share to what the key's profile proves, but kept the mean of the rows that the
mixture passes. So a lane whose rows all pass got the mean of its mixture's longest distances. A short list is calibrated
instead. The formula was the same in 0.3.0.

**Fix.** The rows beyond the mixture's share get the moments of the mixture's failing rows. A key that passes entirely thus
has its own mean.

**Cost.** Four multiplications per scaled key. The median widths of six such queries did not grow.

**Test.** `test_average_of_keys_that_pass_a_filter_more_often_than_their_mixture` in
`tests/model/test_scattered_filters.py`.
