# A time range that ended among stray times missed

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the independent sweep of models against exact answers, as a lead.

**How it showed.** With 800 of 1.2M rows up to a year in the future, one in the year 9999, and a small model, half of the
counts with a bound among those rows missed, by up to 12 widths.

**Cause.** The farthest time stretched the last bin, so the range had nearly none of its length. The variance was
proportional to that share, and the bin had too few sampled rows to correct it.

**Fix.** If a neighboring bin has over four times the rate, the error includes the rows that the shorter side of the cut
would have at that rate. None of the same 396 counts misses.

**Cost.** A range that ends in a much sparser bin than its neighbor is wider.

**Test.** `test_time_range_that_ends_among_stray_times` in `tests/model/test_rare_rows.py`.
