# A filter that excluded a rare, expensive number removed its rows but not its sum

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the independent review of answers.

**How it showed.** Depot 333, one of 400 integers, cost 100 times the others. `SUM(cost) WHERE depot <> 333` missed on 29 of 30
days, and `depot < 333` on 14.

**Cause.** A cut bin's sum is divided like its rows, at the share *s*. The error was *s*(1 − *s*) times the bin's excess over its
neighbors, which assumes that the excess is spread over many values. It vanishes if a filter removes few rows.

**Fix.** The part of a bin's sum that neither neighbor nor noise explains may lie wholly on either side of the cut
(`_bound_bin_excesses` in `cells/filters.py`). The two queries now miss on 1 and 0 days. The estimate is unchanged, since the
model has no sums of single numbers, so `max_error_met` is false.

**Cost.** The certified share of cells with 10,000+ rows (3M rows, seed 81, 1 and 64 hosts, both states) went from 54.4 to 54.3%
on `freight` and from 48.1 to 46.5% on `shipments_3`, and stayed at 40.2% on `cdn_requests`.

**Test.** `test_rare_number_that_holds_the_excess_of_its_bin_is_covered` in `tests/model/test_concentrated_rows.py`.

## That fix was incomplete

**Found by** the independent test of the fix, and again by the independent test of answers.

**How it showed.** With a second expensive depot in a neighboring bin, `depot <> 333` missed on 30 of 31 days, and with one in every
bin on 14. The carrier or the hour that held all rows of the depot missed too.

**Cause.** The excess was measured against the higher neighbor, and was then spread over all cells by their rows.

**Fix** (`cells/cut_bins.py`, which now has that code). The excess is measured against two bins on each side, and the sampled rows
of the cut bin's fine bins give a second bound that needs no neighbor. Any cell may hold that whole sum, as far as its own sums show
an excess (`bin_excess`). A key's excess of rows in the bin bounds its count likewise. No day or carrier misses in those tables, and at
most 8 of 2,000 lanes, where up to 50 did.

**Rejected.** A key's own excess without evidence in the table, for all ranges: −0.17 points, and no gain in coverage.

**Repeated doubles.** A repeated `DOUBLE PRECISION` value that shared a fine bin counted as 2% of that bin, and the sample, which lacks its exact
values, confirmed that. The key with all its rows got 26,999 [24,037, 26,999] for 22,020. The gaps between the bins now give the spacing of the values,
and so the value's share: `price = 100.25` counts 330 rows of 324, where it had 26. That alone left the miss, so the sample no longer narrows
the biases of such a query. The key gets 26,647 [21,762, 26,999]. Of three other such keys, one still misses, by 2% of a half-width. Such filters are
up to twice as wide.

**Cost.** With `value_times`, 0.8 points of certified large cells on six tables (3M rows, seed 4177, 1 host, both states).

**Tests.** `tests/model/test_excluded_numbers.py`, and the scenario of `bin_excess`.

## The fix for repeated doubles widened other answers

**Found by** the independent test of that fix, on six hosts.

**How it showed.** `COUNT(*) WHERE billed <> 12.5 AND lane LIKE 'L01%'` was 100,483 [37,501, 203,184], where it had been ±3%. The first condition rejects 0.02% of the rows.

**Cause.** The sample narrowed none of the query's biases, including those of merging small keys, which the value cannot cause.

**Fix.** `add_unchecked_biases` exempts only as much bias as the rows of the value's fine bin can cause. The answer is now [95,987, 105,179].

**Test.** `test_excluded_double_does_not_widen_a_total_of_many_small_keys`.
