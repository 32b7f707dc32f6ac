# The dependence of two filters changed within the mixture's time buckets

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the accuracy suite, on `attack_cycles`, seed 6421.

**How it showed.** Hourly sums under two filters, whose correlation changes its sign every four hours, missed in 110 of 336 cells, 37
of them grossly: 22,830 ± 1.6% for 24,144.

**Cause.** Each filter's own count was steady, so no term saw a change. Each hour's sampled rows were too few to show it, mostly
because of the noise in the filters' own counts.

**Fix.** `interaction_drift.py` removes that noise by a regression, and compares nearby blocks of sampled rows across the window.
Blocks as long as a time group covered only 87.5% in the test, since they straddle the changes that the groups are aligned with.
Blocks now have half that length. [The survey](../interval-survey.md) has the cost.

**Test.** The scenario `interaction_drift` in `tests/model/error_scenarios.py`.
