# Single keys missed grossly

**Found by** the accuracy suite. **It is only partly fixed.**

**How it showed.** On `shipments_3`, one lane's `SUM(distance_km)` under a bound next to its own distance was 6.3M [4.0M, 9.2M]
for 16.8M. On `ad_bids`, publishers' counts under two filters were 3 to 9% off at ±1 to 2%.

**Cause of the first.** All rows of the key lie in one fine bin, which the bound cuts. The sample has only fine bins, so it divides
them as the model does, and its agreement narrowed the interval. The guard against that used the cut bin's share of the table,
not of the key.

**Fix.** Each group counts its sampled rows in cut bins, and their whole weight adds to the sample's error. Its cost is in
[the figures for all fixes](bug-cdn-requests-undercovered.md). The test reproduces the case; that query was not run again.

**Open: the second.** No stored sum shows how two text filters interact within one key, and the trees serve the whole table. If only
a few keys differ, by less than their sample's noise, nothing reveals it: 3,820 ± 2% for 4,173 in the test. Widening sums by the
errors of their counts did not change the publishers' counts. Covering such a key needs either joint sums per key and pair of columns,
or the sample's width for every cell under two filters, which would certify almost none. The misses in incidents and in signed
sums were not investigated.

**Tests.** `test_sample_does_not_confirm_the_share_of_a_cut_fine_bin`, and `test_interaction_of_a_single_key_is_covered`, which is
expected to fail, in `tests/model/test_key_interactions.py`.
