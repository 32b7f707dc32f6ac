# A bound that tied with a threshold or another group counted as decided

**Found by** the independent test of answers.

**How it showed.** `HAVING COUNT(DISTINCT carrier) > 1` listed 200 lanes for 0, and `ORDER BY MIN(price), lane LIMIT 5` five wrong lanes,
both with `max_error_met` and no scan. A count over those five lanes was wrong with zero width.

**Cause.** One float was both a row's margin and the sign that its selection was undecided. A tie has the margin 0. The next sort
key was applied to rows whose estimates tied, not to those whose true values could.

**Fix.** [Selections have three values](../three-valued-selections.md). A condition that is undecided at a tie has an infinite error, and the next
sort key applies to the rows whose bounds tie across the cut. Rows that a possible NULL could displace are undecided too.

**Cost.** `auto` scans for these. So it does for a count whose bound equals a threshold by chance.

**Tests.** `tests/sql/test_possible_worlds.py` and `tests/sql/test_undecided_selections.py`.
