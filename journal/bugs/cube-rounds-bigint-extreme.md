# MAX of a BIGINT beyond 2^53 was rounded, with zero width

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by.** The independent test of table changes.

**Symptom.** After `OPTIMIZE TABLE`, `MAX(amount)` was 1800000000000000000 for 1800000000000000003.

**Cause.** A cube's part and the other models' part are combined as floats. The cube checked the magnitude of its own
rows only, and the large values were outliers.

**Fix.** Cubes answer no measure of a column in which any model rounds a value. The table's exact extents answer the
unfiltered extremes, and other extremes need a scan, as they do without cubes.

**Cost.** Sums of such a column under a comparison also lose their cubes.

**Test.** `test_extremes_beyond_a_float_keep_every_digit` in `tests/model/test_certain_claims.py`.
