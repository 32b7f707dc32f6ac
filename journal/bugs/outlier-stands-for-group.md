# One outlier stood for its whole group

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the independent sweep of models against exact answers.

**How it showed.** `SUM(price * quantity)` of a lane with about 50 rows was 9,471,119 ± 0.4% for 41,193, and led a top-N.

**Cause.** A group's ratio was taken over all its points, and multiplied by the group's count or sum. A window's outliers
are points too. In a group without a sampled row, the outlier alone set the ratio, and had no residual.

**Fix.** Exact points are added as they are. The ratio comes from the sampled points, and multiplies only the rest of the
control variate. An average divides the exact points' excess by the interval of its row count. The pseudo-points also
cover the distance between the group's ratio and the table's.

**Failed attempt.** Keeping outliers in the ratio of a filtered average, with only those larger pseudo-points. 6 of 100
lanes with an outlier missed, since the average is far from linear in the count.

**Cost.** A filtered average estimates its count too. The suite's widths are in
[the second timestamp's entry](second-timestamp.md).

**Test.** `test_outlier_does_not_stand_for_the_other_rows_of_its_group` in `tests/model/test_rare_rows.py`.
