# Sums of a mostly NULL measure understated the rounding of the hosts' reports

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the independent test of answers.

**How it showed.** With a fee in 2% of the rows, `AVG(fee) WHERE pieces <= 4` missed for over half of 40 carriers, by up to ten
half-widths, with `max_error_met` true.

**Cause.** Hosts round in units of the deviation per row, with NULL as 0. Queries divided its square by the variance per value, and
later multiplied it by the variance per row, so the rounding variance was too small by the share of rows with a value.

**Fix.** `calibration.py` divides by the variance per row. On a cluster, that query misses for none of the 40 carriers, and
`weight < 2000` for four at 0.95 and none at 0.999.

**Cost.** Such sums are wider. A measure without NULLs is unchanged.

**Test.** `test_sums_of_a_mostly_null_measure_cover_the_rounding_of_reports` in `tests/model/test_concentrated_rows.py`.
