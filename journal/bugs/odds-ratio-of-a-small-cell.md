# A small cell's rows mostly fail a filter that the mixture expects them to pass

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the accuracy suite, on `ad_bids`, seed 7433, settled on 64 hosts. **It is open.**

**How it showed.** The click rate of audio ads under `fraud_score < 0.5` was 0.0066 [0.0048, 0.0068] for 0.0027. Its numerator was 160 [116, 166] for 65.

**Cause.** Few people click on audio ads, so most of their 166 clicks are bots'. That is an interaction of three columns. The mixture expects 6
such rows, no sum has them, and the sample has 3. The errors of an odds ratio are proportional to those 6 rows.

**Failed attempts.** Four times the deviation of `key_interaction` gave [107, 166]. Spreading the rows that the mixture passes and the sample
does not over all cells, as `unexpected_rows` does for the reverse, changed nothing: the query's key is `is_clicked`, and the check omits the key.
With that change and the keys of `ad_format`, the interval was [0, 166] and held, but nothing tells the query to prefer them. The test of
each key's sampled interaction, which came later, gives [91, 166].

The test's table missed on 11 of 30 seeds. Testing the sampled patterns by their Poisson deviance, instead of a normal variance, left 9, the test's seed among them. A bias from
the distance of the cell's mean of `x` from the mixture's changed no interval, probably because the key has no sums in its bins. Neither was kept. Hard limits for every cell with a few
sampled rows would hold, but would widen all small cells under two filters; that was not tried.

**Test.** `test_small_cell_whose_rows_mostly_fail_a_rarely_failing_filter_is_covered` in `tests/model/test_unmeasured_structure.py` is expected to fail.
