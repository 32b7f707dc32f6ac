# Sums of a sparse column missed in deltas

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the independent tests, as a lead without a script: on 66 streaming hosts, `SUM` of a column that is 99.8% zero
covered 91 to 92% by carrier and hour.

**How it showed** on 66 simulated hosts: 6 and 12 of 480 cells missed, such as 665 [665, 766] for 987.

**Cause.** Each variance includes unseen points of the group's typical size, which was its variance over its *whole* sampled sum.
In a sparse column, nearly all of that sum is in points that were certain to be sampled and have no variance, so the size fell
toward 0.

**Fix.** The divisor is only the part of the sum that stands for unsampled rows. None of those cells misses. There was no failed attempt.

**Cost.** On `attack_rare_groups` in deltas, the certified share per query went from 12.0 to 11.8%.

**Test.** `test_sum_of_a_sparse_column_allows_for_unsampled_values_beside_certain_ones` in `tests/model/test_deltas.py`.
