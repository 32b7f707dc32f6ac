# OPTIMIZE TABLE left deleted texts, and did not undo thinning

**Found by** the independent tests of a table's lifecycle and of primary keys.

| Symptom | Cause | Fix |
|---|---|---|
| A deleted text stayed in the plan for new rows. | A renewed plan can copy the dictionaries of its predecessor, but recorded the current deletion count. | It records that of its predecessor. |
| It stayed in the plan of a keyed table's replaced rows. | That plan outlived all of its rows. | It is removed once the rows that it was made from are dropped. |
| A settled table stayed thin after the budget was raised. | Its files counted as settled, whatever budget they had. | Plans record their bytes per row, as files do, and sums inherit the lowest. One with a quarter less than today's is made again. |
| It returned at once for a table that an earlier release had settled, perhaps wrongly. | Nothing recorded the release. | A plan records the active message version, and one with a lower version is made again. |

**Cost.** The replaced table makes a new plan after a fold.

**Still open.** A window that is built under the old plan while `OPTIMIZE TABLE` runs keeps that plan's file until the next one. So does a window of rows that were replaced after the fold, until the next fold.
A coarsened table can stay so under a higher budget: its keys are unknown, and restoring more than the key limit could exhaust a node. That has an expected failure in `test_key_limit.py`.

**Tests.** `tests/views/test_optimized_models.py`.
