# A cut fine bin of integers got the wrong share, and the sample could not correct it

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the accuracy suite, on `flights` (seeds 4177, 5309 and 6421) and `shipments_2` (seed 6421).

**How it showed.** The cancellations of 8 February were 6 [0, 411] for 472, although 83 sampled rows certainly passed. A count under a
bound on `received_at` was 358,845 ± 4.8% for 410,968.

**Cause.** Queries passed the bins' extremes as floats, so integers were divided as a continuous range: `day = 8` got 2% of the bin of
7 and 8. The sample was then disregarded, on the assumption that it divides a cut fine bin as the model does. That is false for a
column whose exact values it has.

**Fix.** Shares come from the bins in their own type, and only columns without exact values add to the sample's error. [The
survey](../interval-survey.md) has the cost.

**Test.** `test_integers_that_share_a_fine_bin_get_equal_shares` and
`test_sample_with_exact_values_refutes_the_share_of_a_cut_fine_bin` in `tests/model/test_unmeasured_structure.py`.
