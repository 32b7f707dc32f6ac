# Exact NUMERIC sums were compared as floats

**Found by.** The independent test of answers.

**Symptom.** With 257 branches, `HAVING SUM(total) <> SUM(base) + SUM(fuel)` listed 56 for 1, with `max_error_met` true.

**Cause.** A column of NUMERIC estimates was Decimals only if it had at most 256 rows and none had a width. Otherwise
its values were floats whose bounds rounded with them, so a rounding error was certain. One wide group had the same
effect at any size, as after refinement. Sums over a subquery or window, `ceil` and `%` were wrong in the
same way.

**Fix.** `sql/evaluation/numeric_floats.py` keeps an invariant: a float without width is the nearest one to its decimal,
of at most 15 digits if its scale is fixed. Each operation rounds its result to that scale, and sums over rows are taken
in units of the last digit. A longer result is computed in Decimals if no row has a width, and otherwise gets the width
of its rounding. A quotient within rounding of a 13-digit decimal becomes that decimal.

**Other options.** Removing the limit of 256 was rejected without a trial: every NUMERIC output would pay for Decimals,
and a column with one wide group would stay wrong.

**Cost.** Median CPU time of a query with 18,000 exact groups, before and after, on a shared machine: `SUM(x)` 5.0 and
5.4 ms; `SUM(x) / SUM(y)` 11.9 and 12.6 ms; `SUM(x) - SUM(y) > 0` 11.7 and 14.5 ms; a product of three sums, which needs
Decimals, 13 and 104 ms.

**Test.** `tests/sql/test_numeric_estimates.py`.
