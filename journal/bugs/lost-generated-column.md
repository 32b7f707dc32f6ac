# A generated column that a rebuild had lost stopped its table

**Found by** the independent test of the operator's tools.

**Symptom.** After `rebuild-coordinator --accept-data-loss`, every query failed for a hidden column's missing input, or valid rows were refused by its expression.

**Cause.** The reconciliation marked the column as dropped, but kept its expression, and nothing else expected that combination.

**Fix.** It removes the expression. A dropped column is never evaluated, which also repairs the definitions that 0.5.0 has stored.

**Tests.** The last two in `tests/keys/test_recovered_keys.py`.
