# Bounds were computed from the placeholder of a NULL estimate

**Found by.** The sweep of certain claims, on seed 1004.

**Symptom.** `MAX(x) = 6.99` was NULL [false, false] for true, in a group whose `MAX(x)` was NULL [6.99, 6.99].

**Cause.** Operators that are not monotonic, such as `=`, `IN` and `%`, took the result of the estimates as both bounds
if the operands had no width. A NULL estimate is stored as 0.

**Fix.** They are applied to the bounds if any estimate is such a placeholder.

**Cost.** None measured.

**Test.** `test_bounds_of_a_value_without_an_estimate_hold_through_operators` in `tests/model/test_certain_claims.py`.
