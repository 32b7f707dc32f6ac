# COUNT(DISTINCT) ignored a row expression in its filter

**Found by.** The independent tests of answers, of table changes and of SQL.

**Symptom.** `COUNT(DISTINCT customer_id) WHERE cost > revenue` gave the unfiltered count with zero width: 1,903 for
110.

**Cause.** An `Evaluation` takes each `ExpressionCondition` as true and leaves it to its caller.
`estimate_distinct_counts` never applied it.

**Fix.** An `Evaluation` refuses row expressions with `needs_exact` unless its caller passes `ignores_expressions`. The
distinct count evaluates them on its points. A value counts only if a point certainly matches, and each row that is not
decided adds one to the upper bound.

**Cost.** On a large table, such a count of an identifier is refused and scanned, as under any other filter that no
sketch covers. Small tables stay exact, and text and group columns keep their hard limits.

**Test.** `test_distinct_count_applies_a_row_expression` and
`test_evaluation_refuses_a_row_expression_that_its_caller_does_not_apply` in `tests/model/test_unknown_values.py`.
