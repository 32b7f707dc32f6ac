# A few late rows made a small window take gigabytes

**Found by** the independent test of growth.

**Symptom.** With 139M rows, a window of 100,000 rows took 4,313 MB and 11 s if 1,000 of them were up to a week late. It grew with the table.

**Cause.** A plan divides its grid values among 24 to 48 windows, as if each had its own part of the time axis. A grid is dense in every bucket that has a row, and the limit
of 24M values applied only to the finished sum.

**Fix.** `model/fitting/grid_limits.py` counts the planned values of the buckets so far, before a block of rows or a report is added. Above the limit, it doubles the widths,
those of the bins three times before those of the totals. Widths are nested, so reports still add. Such a window is [atypical](../atypical-windows.md). A window job now reserves
the grids that its table's plan can fill. The same window takes 1,081 MB, against 523 MB without late rows, and 1.3 s.

**Rejected.** One shared bucket for the late rows is united with every bucket that it overlaps, so the sum with earlier windows would lose its time resolution. A lower limit for small windows
would coarsen tables whose times are shuffled, which 0.5.0 fits in full.

**Cost.** Small windows of large tables reserve up to 576 MB more. A late window can still fill 24M values.

**Still open.** Times outside a plan's ranges share one bucket on each side. If the bucket of the future overlaps the rows of a later plan, and the two plans' files are added, those rows share
it too. Intervals stay valid but get wider, until `OPTIMIZE TABLE`. `test_stray_future_times_leave_the_buckets_of_a_later_plan` is an expected failure.

**Tests.** `test_scattered_times_widen_buckets_before_the_grids_are_allocated`, and `test_small_window_of_a_large_table_reserves_the_grids_that_late_rows_can_fill`.
