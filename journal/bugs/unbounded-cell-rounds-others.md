# One unbounded cell rounded the bounds of exact ones

**Found by.** An audit of the places where exact values become floats.

**Symptom.** If `lag()` was undecided in one row, an integer beyond 2^53 or a long NUMERIC in another row had bounds
without width that excluded it.

**Cause.** To hold an infinity, all bounds of the column were converted to floats.

**Fix.** A window removes bounds in the column's own type. Where arithmetic needs floats, large integers get the width
of their rounding.

**Cost.** None for other values.

**Test.** `test_unbounded_cells_do_not_round_the_bounds_of_others` in `tests/model/test_certain_claims.py`.
