# Documented joins, unions, guards and column drops were refused

**Found by** the independent test of SQL.

| Symptom | Cause | Fix |
|---|---|---|
| A join on two columns failed at 5,000 rows | The filter had an `OR` branch for each value of the first key | The key with the most values goes last. If the filter is still too large, each row looks up its key. |
| A join on `lower()` failed at 300 rows | Each value became a pattern | Past 256, each row computes `lower()` |
| `CASE WHEN (SELECT n) = 0 THEN 0 ELSE 100 / (SELECT n) END` divided by zero | Every branch was folded before the `CASE` | If folding fails, the subqueries stay lookups, and only a row that reaches the division fails |
| `UNION` refused every aggregate | The planner refused keys that may be estimates | The executor refuses those that are, so the default mode scans |
| A view with an aggregated subquery blocked every `DROP COLUMN` | Two plans of it differed in object ids | Those do not count for equality |

**Failed attempt.** Skipping the branches that a constant makes unreachable fixed filters only: an aggregate's `CASE` is split into measures first.

**Cost.** The models answer the two large joins from their sampled rows.

**Tests.** `tests/sql/test_joined_values.py` and `tests/gateway/test_postgres_semantics.py`.
