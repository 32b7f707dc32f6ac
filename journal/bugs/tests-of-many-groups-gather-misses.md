# A conditional count or a rank over many groups missed on every sample

**Found by** the independent test of answers.

**How it showed.** `COUNT(*) FILTER (WHERE n < 1500)` over 1,000 groups of exactly 1,500 rows was 52 [4, 987]. Among 4,000 equal groups, 69% of the intervals of `rank()` missed.

**Cause.** Such a bound needs the intervals of all those groups to hold, and some always miss. Only a stage's own condition lowered the
miss rate, and only by the ratio of undecided rows to certain ones. So it also failed if many other groups certainly passed.

**Fix.** The miss rate falls with the number of rows that are undecided in a condition, in a comparison or rounding within an output, or
in a window's order.

**Cost.** Such a query runs again with wider intervals: *z* is 3.4 for 100 undecided rows and 4.0 for 1,000, instead of 2.24.

**Found later, by the independent test of this fix.** Rounding to cents or `nullif(x, 0)` in a subquery doubled the intervals, since each row with any width
counted as undecided. Now each step is evaluated. A comparison counts where it is open, and a rounding where the interval spans fewer than 8 of its steps.
A `LEFT JOIN` to rows with undecided steps still gets the lower miss rate, although it combines none.

**Tests.** `tests/model/test_joint_misses.py`, and the count of groups in `tests/sql/test_undecided_selections.py`.
