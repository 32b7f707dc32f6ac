# On many hosts, a mostly NULL column seemed to determine every other column

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the accuracy suite, on `attack_tails`, seed 9203, settled on 64 hosts: 0.11% gross misses in the ad hoc mix.

**How it showed.** `refund` is 99.5% NULL and independent of the other columns. `COUNT(*) WHERE refund >= 4.8 AND profit BETWEEN -0.28 AND 0.18`
by channel was 1 [1, 22] for 66. Two other seeds had equally wrong estimates, with wider intervals. One host was right.

**Cause.** A host replaced NULL by its own mean score in the component, and the merger subtracted the product of the means of all hosts' values.
Those agree only if each host has many values. Here a host has none or one, so the difference was far larger than the column's deviation. The correlation
was clipped to ±1, and the mixture gave the passing rows a negative share.

**Fix.** A host still centers its products on the means of its values. The offset that the merger removes is now the product of the means with NULL as 0,
which add over hosts (`model/training/density_sums.py`). Nothing changes on one host, or for columns without NULL. The meaning of a training report changed;
the RPC version is already new in this release, and an upgrade retrains all models.

**Result.** That cell is 66 [44, 94]. On `attack_tails` and 64 hosts, gross misses fell from 0.033 to 0.006% of all cells, and no mix fails.

**Cost.** None was found. On eight suite tables and 64 hosts, 34,474 cells of 10,000+ rows are certified, and 34,462 were before. That run also had another interval fix.

**Test.** `tests/model/test_null_correlations.py`

In an independent test on a real cluster of six hosts, queries on columns that are 98% and 99.8% NULL missed 4 of 7,782 cells, and 3 before the fix.
