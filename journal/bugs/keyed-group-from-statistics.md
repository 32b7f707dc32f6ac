# A group of a table with replaced rows was unmarked without proof

**Found by** reading the code. It was a listed known issue.

**Symptom.** `may_be_empty` was false, and a sum was certainly not NULL, if the count's lower bound exceeded half of its estimate.

**Cause.** Hard limits prove few filtered groups in a difference of two model sets, so the rule had been relaxed to about five standard errors.

**Fix.** A row is certain only if more stored rows certainly match than replaced rows can, or if a matching sampled row
[has no copy](../primary-keys.md#proving-a-row).

**Test.** `test_a_precise_difference_does_not_prove_a_row` in `tests/keys/test_certain_claims.py`, and
`test_sampled_rows_prove_only_the_groups_that_survive` in `tests/keys/test_estimates.py`.
