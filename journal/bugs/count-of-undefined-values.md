# COUNT and IS NULL did not evaluate a partial operator

`COUNT(x / y)` counted a row with `y = 0` in every mode, where PostgreSQL raises an error. The planner turned any
`f(a, b) IS NULL` into `a IS NULL OR b IS NULL`, which the models answer from exact totals. So `WHERE ln(x) IS NULL` had the same fault.

| Option | Cost |
|---|---|
| Evaluate every such test for each row | `COUNT(x / NULLIF(y, 0))` and `COUNT(x / 100)` lose their exact totals |
| Add `OR (y = 0 AND x / y IS NULL)` | The same, since the predicate algebra does not simplify across the `OR` |
| Evaluate it only if the operator's domain can be violated under the enclosing `CASE` conditions | Chosen. One table lists the partial operators. |

The test for a violation is an ordinary condition, so the existing range algebra proves it empty. An overflow is not part of this:
outside a row expression the result is the mathematical value, as the SQL page says. The models evaluate the operator on sampled rows only.
`tests/sql/test_undefined_arguments.py` covers 13 expressions in three positions.
