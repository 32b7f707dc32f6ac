# Keys without sums were taken to measure their interaction

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the accuracy suite, on `ad_bids`, seed 91, streaming on 64 hosts.

**How it showed.** Under a filter on a boolean and one on a number, one publisher had 21,963 ± 1.5% rows for 19,956.

**Cause.** `key_interaction` was omitted if either column had sums, since a regression on those measures the interaction. But the bins
of these keys have only counts.

**Fix.** The term applies to every pair of filters in such a key. [The survey](../interval-survey.md) has the cost.

**Test.** `test_interaction_of_keys_whose_bins_have_no_sums_is_covered` in `tests/model/test_unmeasured_structure.py`.
