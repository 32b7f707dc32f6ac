# A cube ignored the rounding in a comparison of floats

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the [independent test of answers](../independent-tests-of-answers.md).

**How it showed.** `COUNT(*) WHERE billed + 50 <> paid + 50` was 112,506 with zero width, for 60,394. Many pairs differed in their last bit.

**Cause.** The cube reduced the comparison to `billed <> paid`. It refused factors other than 1, but not addends that cancel.

**Fix.** A cube answers a comparison of floats only if it has each column once, and no constant but 0.

**Cost.** The other forms are estimated from the sample.

**Test.** `test_cube_does_not_ignore_the_rounding_in_a_comparison` in `tests/model/test_certain_claims.py`.
