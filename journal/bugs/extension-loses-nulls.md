# An extended window lost an identifier's first NULLs

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by.** The independent test of table changes.

**Symptom.** `COUNT(*) WHERE tracking_id IS NULL` was 0 [0, 0] for 59,967, if the window's first rows had no NULL.

**Cause.** `append_category` gave every value that a truncated dictionary lacks the code of unlisted values, which are
not NULL.

**Fix.** A truncated dictionary gains NULL. That is safe, since it would list NULL if an earlier row had it. Stored
windows with the fault are retrained with the new model format.

**Cost.** If the column had no listed value, its first NULL needs a new family of keys, and so starts one new window.

**Test.** `test_extension_keeps_the_first_nulls_of_an_identifier` in `tests/model/test_unknown_values.py`.
