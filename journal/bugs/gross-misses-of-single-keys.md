# Single keys missed grossly

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the accuracy suite. **It is only partly fixed.**

**How it showed.** On `shipments_3`, one lane's `SUM(distance_km)` under a bound next to its own distance was 6.3M [4.0M, 9.2M]
for 16.8M. On `ad_bids`, publishers' counts under two filters were 3 to 9% off at ±1 to 2%.

**Cause of the first.** All rows of the key lie in one fine bin, which the bound cuts. The sample has only fine bins, so it divides
them as the model does, and its agreement narrowed the interval. The guard against that used the cut bin's share of the table,
not of the key.

**Fix.** Each group counts its sampled rows in cut bins, and their whole weight adds to the sample's error. Its cost is in
[the figures for all fixes](cdn-requests-undercovered.md). The test reproduces the case; that query was not run again.

**Cause of the second.** No stored sum shows how two filters on texts, booleans or dates interact within one key, and the trees serve
the whole table. Their interaction was taken as measured: 3,820 ± 2% for 4,173 in the test, and 20 of 60 cells of `ipv6_by_country`.

**Fix.** For such a pair, a key's log odds ratio and the means of its patterns are uncertain (`key_interaction`), and only the key's
sampled rows narrow them. The same error applies to any pair with an extreme odds ratio, where the mixture puts rows into a pattern
that cannot exist (`extreme_odds`): `net > 6.53 AND gross < 8.08` was 9,521 [8,907, 10,173] for 8,228. With only the count's
error, two large averages of `ipv6_by_country` still missed. [The survey](../interval-survey.md) has the cost.

**With a numeric filter,** the sums measure only the linear part of the interaction. On `payments` (4M rows, seed 4177),
`amount < 8.2 AND margin >= 0.0396` missed in three of four channels, such as 99,700 ± 1.6% for 103,727. `evidence` compared only the
sampled rows that pass, whose number is noisy. `sampled_interaction` conditions on the rows that pass each filter, which halves the
standard error for two even filters. The two large channels are now covered. In the test's table, over eight seeds, effects of 10%,
16% and 24% of the count were covered 1, 2 and 2 times before, and are covered 4, 7 and 7 times. That costs 0.6 points of certified
large cells on `freight` and `payments`.

**Open.** An effect within about three standard errors of the key's sample still misses: the smallest channel has 4,774 ± 2.9% for 5,037.
Nothing that the model stores tells that key from one without the effect. The sample's width for every such pair would certify
almost no cell under two filters; [a far smaller constant bias](../key-interactions.md) cost 3 to 7 points. Joint counts per key and pair
of columns were not tried.

**Tests.** `test_sample_does_not_confirm_the_share_of_a_cut_fine_bin` and `test_interaction_of_a_single_key_is_covered` in
`tests/model/test_key_interactions.py`, and the two terms' scenarios. `test_nonlinear_interaction_of_a_single_key_is_covered` is
expected to fail for its smallest effect.

In the independent test of this fix, counts by lane and carrier under two text filters that interact in three lanes missed in at
most 8% of the cells, on clusters of 1 and 34 hosts. It did not score those three lanes separately.
