# A small time bucket hid the change of its neighbor

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the accuracy suite, on `payments`, seed 6421, streaming on 64 hosts.

**How it showed.** Without a filter, one hour's average amount was 70.2 ± 1.9 for 63.9.

**Cause.** A window's last bucket had 34,330 rows of a night and a morning. Its only neighbor had 3,108 rows, so their difference was
within noise, and that was taken as no change.

**Fix.** If a neighbor has under a quarter of a bucket's rows, the bucket is also compared with the next one. The term still assumes a
gradual change, so a step can miss narrowly. [The survey](../interval-survey.md) has the cost.

**Test.** `test_small_neighboring_bucket_hides_no_trend` in `tests/model/test_unmeasured_structure.py`.
