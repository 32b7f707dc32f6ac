# A sampled row of a listed text counted as unlisted

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by.** An audit of the places where an unknown value stands for a known one.

**Symptom.** Under `status <> 'x'`, two of ten lanes that have only that status had `may_be_empty` false.

**Cause.** A summary truncates a large dictionary by its own rows, and its sampled rows kept only their codes. Where a
value was rare in one batch, host or extension but listed in the window, those rows certainly had another value.

**Fix.** A summary keeps a 64-bit hash of each sampled text of a truncated column, and every merge encodes the sample
from the hashes.

**Cost.** 8 bytes for each sampled row and truncated column, in summaries and checkpoints. Model files do not change.

**Test.** `test_sampled_rows_keep_a_value_that_is_frequent_only_in_other_rows` in `tests/model/test_unknown_values.py`.
