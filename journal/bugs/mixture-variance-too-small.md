# The mixture's variance was taken as measured

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the accuracy suite, on `attack_wide` and `shipments_3`, seed 5309.

**How it showed.** An average of 37,375 rows under three filters was 1.671 ± 0.014 for 1.737. One city had 1.95 ± 0.58 for 6.18.

**Cause.** Nearly every error term of a sum is proportional to the deviation of the passing values, which only the mixture gives. Its
linear correction for dependence had canceled most of the squares of a heavy-tailed column: the deviation was 0.48 for 3.9. The
sampled rows had 2.9, but were used only to test the mean.

**Fix.** Each group compares the variance of its sampled values with the model's. Beyond four times, which Markov's inequality makes
rare, those terms grow with it. The first query is now 1.656 [1.585, 1.730], a narrow miss, as its sample is low too. A group with under 20 sampled values has no such check. [The survey](../interval-survey.md) has the cost.

**Test.** `test_sample_refutes_the_variance_of_the_mixture` in `tests/model/test_unmeasured_structure.py`.
