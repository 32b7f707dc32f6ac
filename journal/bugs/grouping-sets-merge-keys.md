# Grouping sets merged equal keys and ignored DISTINCT

**Found by.** The independent test of SQL.

**Symptom.** `ROLLUP (s.lane, l.lane)` over a join on those columns gave the detail rows twice and no subtotal. A
constant key replaced equal literals elsewhere. `GROUP BY DISTINCT` kept duplicate sets.

**Cause.** Keys were identified by their bound expressions, after subqueries were inlined, join keys unified and
constants folded. That is right for a plain `GROUP BY`, but a set can make one of two equal keys NULL. The parser also
took `2` and `2.0` as equal, and did not read `DISTINCT`.

**Fix.** With grouping sets, a key is identified by its syntax with resolved column names, as in PostgreSQL. The binder
wraps it in a `grouping_key` call, which nothing folds, and each set's aggregation unwraps it. `DISTINCT` removes sets
with equal keys.

**Cost.** None for other queries.

**Test.** `test_grouping_sets_tell_keys_apart_by_their_spelling` in `tests/differential/test_joins_and_groups.py`.
