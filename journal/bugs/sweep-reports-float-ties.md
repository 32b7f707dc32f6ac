# The sweep reported ties of float totals as false claims

**Found by** the sweep, on about 2% of its seeds, such as 8024 and 8107.

**How it showed.** `dense_rank() OVER (ORDER BY AVG(x)) ... WHERE x = 169.83` was 1 [1, 1], and `exact` gave 2. `AVG(x) > c` of a column that is
always *c* was certainly false, and `exact` gave true.

**Cause.** The check was wrong. In both cases the model has the mathematical value, and the scan's differs by the rounding of its additions.
Their order is not defined, here or in PostgreSQL, so such a cell has no single true value. A width would not help: `exact` has none, and could
itself return either value.

**Fix.** After a failure, the sweep evaluates the exact answer three more times, with its float totals rounded to 12 digits and then moved down,
not at all and up by about 10⁻¹¹. It skips only the cells that change. Totals of other types, and those with at most ten binary places, stay fixed.

**Test.** `tests/sweep/test_float_ties.py`, which also shows that other wrong ranks and comparisons are still reported.

The independent test of this change found it too loose: a tied cell accepted any value, such as rank 99 of four groups. It must now match a
value that one of the three roundings gives a tied cell of its column. Seeds 8024 and 8107 still pass.

A second reader found that too loose as well: `floor(AVG(x) / 0.1)` could be 9001 for 1 if another group tied at 9001, and a rank could be that of an
unrelated tie. A cell now takes other cells' values only under a window function, and only from cells that have a value in common with it
(`test_value_of_an_unrelated_tie_is_reported`). That change has had no second reader.
