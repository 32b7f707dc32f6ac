# A point mass at a filter's bound was spread over its bin

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the independent sweep of models against exact answers, as a lead.

**How it showed.** With 600 of 2M rows exactly at 10000, `COUNT(*) WHERE amount > 10000` was 591 [213, 1009] for 3. On four
distributions with such masses, 6 to 18% of the counts and sums at the masses missed, by up to 5.9 widths.

**Cause.** A value that is too rare for a bin of its own can still fill a bin in a tail, and the bin was divided by length.
Also, the rows that this misplaces were valued at the cell's mean, not at the bound.

**Fix.** A bin's exact mean tests whether its values are uniform. As far as it refutes that, the share moves to 1/2, where
its error spans the bin, within the limits of Markov's inequality. The error of a sum includes the distance from the cut
bin's mean to the cell's. At most 1.7% of the same cells missed on two of the distributions after the first change, but 3
to 5% on the skewed ones; after both changes, none did.

**Cost.** The 90th percentile of the widths grew by up to 6% on the attack tables that nothing else affected.

**Test.** `test_point_mass_at_the_bound_of_a_filter` in `tests/model/test_rare_rows.py`.
