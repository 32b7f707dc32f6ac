# A keyed table estimated negative sums of positive values

**Found by** the independent test of a user's work.

**How it showed.** After corrections, 74 of 260 groups had a negative `SUM(weight_kg)`, and averages ranged from -233,514 to 296,750 for values of 5 to 21,000.

**Cause.** The difference of the stored and the replaced rows was not clipped to hard limits.

**Fix.** The stored rows' extremes limit an average, and their sign a sum. An estimate beyond them is replaced by the stored rows' average.
An interval wholly beyond them has missed, and becomes the limits instead of one of them, which would claim an exact value.

**Cost.** A few array operations for each measure.

**Tests.** `test_difference_stays_within_the_limits_of_the_stored_values` in `tests/keys/test_certain_claims.py`.
