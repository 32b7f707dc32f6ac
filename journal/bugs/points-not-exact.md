# STDDEV and percentile_disc of complete points were not exact

**Found by.** The sweep of certain claims, on seeds 101, 200 and 300, and a lead of the independent test of answers.

**Symptom.** `STDDEV` of values near 1.8e12 was 10.2997 without width for 10.2945. `percentile_disc` on a table of 8,000
rows had a width, and an interpolated estimate.

**Cause.** The mean was summed from the raw values, and so rounded by a part of their deviation. `percentile_disc` was
derived from five continuous percentiles.

**Fix.** Deviations are taken from one of the group's values. `bound_percentiles` uses the discrete rank itself.

**Cost.** None measured.

**Test.** `test_deviation_of_large_values_is_not_rounded` and `test_discrete_percentile_of_a_small_table_is_exact` in
`tests/model/test_certain_claims.py`.
