# A subquery with LIMIT counted as certain wherever it was read

**Found by** the independent test of answers.

**How it showed.** In "top N and others", 'Others' was 1,199,269 [1,199,269, 1,199,269] for 2,550,160. `lane IN (SELECT DISTINCT lane ... LIMIT 500)`
listed 200 lanes for 17, none with `may_be_empty`.

**Cause.** A series limit selects as `LIMIT` does, because it changes only which groups are listed. The planner assumed that of any limited
subquery whose key occurred in a group key. The executor also used its groups that may be empty as rows.

**Fix.** `planning/series_limits.py` requires that the subquery cannot change a listed value. Any other must have decided rows. If only the
intervals decide them, and its keys name the groups, each number gets at least the smallest width. A possibly empty group needs a scan, as without `LIMIT`.

**First attempt.** Treating these as any other subquery demanded a proof by hard limits. No ranking by a filtered sum has one, so
every such chart would have been refused, however clear its leaders.

**Cost.** "Top N and others" needs a scan where the intervals leave the top N open, or with `MIN` or `MAX`. Its subquery is no longer pruned.

**Tests.** `tests/sql/test_possible_worlds.py` and `tests/sql/test_undecided_selections.py`.
