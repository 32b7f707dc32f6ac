# A computed value that may be NULL looked certain

**Found by.** The independent tests of answers and of the console.

**Symptom.** `MAX(CASE WHEN ... THEN 1 END)` was 1 [1, 1] in 2,862 of 3,000 lanes where it is NULL. An unknown
`lag(COUNT(*))` was three NULLs, like a certain NULL.

**Cause.** The mask of possible NULLs ends at the result, and only the models' own measures adjusted their bounds for
that. Integers and decimals also have no infinity, so their unbounded ends are NULL.

**Fix.** `sql/execution/result_cells.py` applies the rule to every output. A value other than a `SUM` that may be NULL
loses bounds without width. An unbounded integer or decimal without an estimate gets the limits of its type. Subqueries
keep the narrow bounds and the mask.

**Cost.** None for cells that cannot be NULL.

**Test.** `test_value_that_may_be_null_does_not_look_certain` in `tests/model/test_certain_claims.py`.
