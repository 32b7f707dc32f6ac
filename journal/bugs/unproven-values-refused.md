# Rounded estimates were refused, and never refined

**Found by** the independent test of [the fix for equal bounds](equal-bounds-without-proof.md), which caused it.

| How it showed | Cause | Fix |
|---|---|---|
| A rounded percentage was 7 [6, 8] in `auto`, even with a timeout of 20 s. | Refinement saw the equal bounds before they were withdrawn. | The second attempt of a plan that needs proof scans each inexact group that it can afford, the listed ones first. |
| With `answer_columns = off`, that was error 55000, as were clear ranks. | The unit of width that marks a missing proof counted as error. | Hidden bounds are floats, so such a number gets a float's least width. |
| `power(SUM(x), 0.5)` and `SUM(x) WHERE lane IN (top 5)` needed a scan. | The run on hard limits failed, although the result claimed nothing certain. | One aggregation without a certain claim skips that run. |

**Still needs a scan.** A grouped query over such an `IN` (except a series limit), `first_value` of a text in an unproven order, and
a total of the top identifiers. Each has a certain claim.

**Cost.** `auto` spends its refinement budget on such values.

**Tests.** `test_value_that_only_intervals_decide_is_refined` and the one after it in `tests/gateway/test_refinement.py`, and
`test_result_without_a_certain_claim_needs_no_proof` in `tests/model/test_certain_claims.py`.
