# The console listed no view, and joined distant hours of an outer `GROUP BY`

**Found by.** The independent test of the console.

| Symptom | Cause | Fix |
|---|---|---|
| A new view never appeared in the table list. | `GET /v1/tables` had only tables. | It also has the readable `views`, which the console lists. |
| A line joined points that were 12 hours apart. | The plan reported no bucket width above a regrouping, so the chart took the smallest distance for it. | The subquery's width is reported if the outer time keys are its unchanged columns. |

A key that the outer query computes, such as `date_trunc('day', hour)`, still has no known width.

**Tests.** `test_view_is_in_the_table_list` and `test_outer_group_by_reports_an_unchanged_bucket` in `test_console.py`.
