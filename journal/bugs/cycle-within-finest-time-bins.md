# A cycle shorter than the finest time bins counted as no variation

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the accuracy suite, on `attack_year` with 64 hosts.

**How it showed.** `AVG(delay)` over 88 hours was 6.11 [6.04, 6.18] for 6.34.

**Cause.** The finest bins spanned four days, so a daily cycle showed at no level. The variation below the last level was
extrapolated from the one above it, as 0.

**Fix.** Training halves the fine bins up to four times within the table's sample, and measures the variation there. Every family
gets at least that. The query is covered. On `attack_daily_values`, coverage per query rose from 99.4 to 99.9%. [The survey](../interval-survey.md) has the cost.

**Test.** `test_daily_cycle_within_the_finest_time_bins` in `tests/model/test_exceptional_keys.py`.
