# A window over a limited subquery listed all its contenders

**Found by.** The independent test of the console.

**Symptom.** `SUM(a) OVER ()` over a subquery with `LIMIT 3` listed 12,953 rows in `model` mode.

**Cause.** A window reads every row that the subquery might select, for its bounds. It then listed the likely rows and
those that may be empty, since one mask stood for both "probably empty" and "not selected". `HAVING` had the same fault.

**Fix.** A frame has the mask `is_selected`, which only conditions and limits clear. The window lists those rows.

**Cost.** None measured.

**Test.** `test_window_lists_the_rows_that_its_subquery_lists` in `tests/model/test_certain_claims.py`.
