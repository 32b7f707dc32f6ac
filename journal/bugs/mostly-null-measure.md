# The average of a mostly NULL measure had the wrong sign

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the independent test of answers.

**How it showed.** `temperature` existed on 5% of the lanes, near 4 or −20. Under one filter, `AVG(temperature)` by carrier was
2.99 [2.02, 3.87] for −14.89. A search for variants found `COUNT(temperature) WHERE depot < 1400` at 478 [460, 496] for 75.

**Cause.** There were two.

1. The regression kept a cell's number of values above a tenth of the mixture's, and below that took the mixture's mean. Raking
   fits only rows, so a carrier with 19 values in 10,000 rows hit this floor. Its stored sums were discarded, but its error
   stayed that of stored sums.
2. A cut bin's values were divided like its rows, with the noise of independent rows. They came from one or two lanes, each of
   which lies on one side of the bound.

**Fix.** The floor falls with the key's stored numbers of values (`regression.py`). The term `bin_nulls` takes the clustering of
NULLs from the table's finer bins of the filtered column, and is about 0 for random NULLs.

**Result.** Carriers whose `AVG(temperature)` missed, on 10M settled rows:

| Filter | Carriers | Before | After |
|---|---|---|---|
| `hazmat` | 100 | 12 | 0 |
| `status = 'delivered'` | 202 | 6 | 0 |
| `distance < 500` | 129 | 11 | 3, the worst by 3.3 half-widths |
| `delay > 30` | 187 | 5 | 2 |

**Cost.** On `freight`, `shipments_3` and `cdn_requests` (3M rows, seed 81, 1 and 64 hosts, both states), the certified share of
cells with 10,000+ rows went from 48.04% to 48.01%. Training is unchanged.

**Tests.** `tests/model/test_concentrated_rows.py` has one for each cause, and `test_error_terms.py` one for the term.
