# BOOL_OR was certainly true without a certain row

**Found by.** The sweep of certain claims, on seed 1001.

**Symptom.** `BOOL_OR(condition)` was true [true, true] for false.

**Cause.** `BOOL_OR`, `BOOL_AND` and an extreme of a `CASE` with constants test whether a filtered count is positive.
That count's interval, [143, 344] for 0, holds only at the stated confidence, but the result has no width.

**Fix.** The planner marks such counts with `tests_existence`. Their lower bound is 0 unless the group certainly has a
matching row, by the rule of `may_be_empty`.

**Other options.** Applying the rule to every count was rejected without a trial: a large count within one cut bin has
no certain row, and would lose its lower bound. An explicit comparison, rounding or rank of estimates therefore holds at
the stated confidence, also where it has no width.

**Cost.** Small groups without a sampled match get both truth values as bounds.

**Test.** `test_truth_value_without_width_needs_a_certain_row` in `tests/model/test_certain_claims.py`.
