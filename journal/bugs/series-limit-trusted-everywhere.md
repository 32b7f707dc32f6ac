# A subquery with LIMIT counted as certain wherever it was read

**Found by** the independent test of answers.

**How it showed.** In "top N and others", 'Others' was 1,199,269 [1,199,269, 1,199,269] for 2,550,160. `lane IN (SELECT DISTINCT lane ... LIMIT 500)`
listed 200 lanes for 17, none with `may_be_empty`.

**Cause.** A series limit selects as `LIMIT` does, because it changes only which groups are listed. The planner assumed that of any limited
subquery whose key occurred in a group key. The executor also used its groups that may be empty as rows.

**Fix.** `planning/series_limits.py` requires that the subquery cannot change a listed value. Any other must have decided rows. If only the
intervals decide them, and its keys name the groups, each number gets at least the smallest width.

**First attempt.** Treating these as any other subquery demanded a proof by hard limits. No ranking by a filtered sum has one, so
every such chart would have been refused, however clear its leaders.

**Cost.** "Top N and others" needs a scan where the intervals leave the top N open, or with `MIN` or `MAX`. Its subquery is no longer pruned.

**Found later, by the independent test of this fix.**

- A join to the top `(lane, carrier)` on `lane` alone, with `WHERE e.carrier = t.carrier`, gave 500 [500, 500] for 1,500, as in 0.5.0. The check assumed that the
  join key determines the row. A joined subquery now is a series limit only if its group keys are all join keys.
- Decided "top N and others" was refused in a view, a CTE or beside another subquery, since only the root stage could do without hard limits. Now the replay
  on hard limits takes just that subquery from the intervals, and removes the limits of the stage that reads it. Aggregates and windows over that stage still need a scan.
- A series limit with a sparse filter was refused for its possibly empty groups. It is answered again, with `may_be_empty` in every row and without `max_error_met`.
  Marking only the rows of those groups would be more precise.

**Tests.** `tests/sql/test_possible_worlds.py` and `tests/sql/test_undecided_selections.py`.
