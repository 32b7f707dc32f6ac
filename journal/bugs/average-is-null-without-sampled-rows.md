# AVG was NULL for groups with dozens of values

**Found by** the independent test of serving.

**How it showed.** With 2% NULL costs, 127 of 2,232 lanes with at least 10 values had a NULL average. NULL [2152, 2152] was no visible error.

**Cause.** An estimate is NULL if the count of values is near 0. Unless the query selected that count, it was the raw unbiased total,
which is often 0 without a sampled match.

**Fix.** With fewer than two sampled matches, the models' integral decides. A NULL estimate whose bounds are far from 0 is a visible error.

**Other option.** Making the count a target of the pass would spend the budget of sampled rows on it, and fit another regression.

**Cost.** One comparison for each estimated cell.

**Tests.** `test_average_of_a_group_without_sampled_matches_is_not_null` in `tests/model/test_rounded_bounds.py`, and the last test of `tests/sql/test_undecided_selections.py`.
