# Rows stayed for twice their retention after the only clock was ahead

**Found by** the independent test of the clock guards.

**Symptom.** After a clock that was 400 days ahead had been corrected, rows with a retention of 10 days were still there
after 12.

**Cause.** Ticks never go back, so they advance at half speed until the clock reaches them. Age was a difference of ticks.

**Fix.** The clock's record lists each run of half-speed ticks as a negative jump, and age counts that run twice. The time
comes from the controller's monotonic clock, as for all other ticks.

**Rejected.** At full speed, the watermark would stay ahead forever.

**Cost.** The record is written with every half-speed tick. Windows are cut by ticks, so one then spans up to a quarter of
the retention period.

**Test.** `test_rows_expire_on_time_after_the_only_clock_was_ahead` and
`test_rows_age_by_the_monotonic_clock_through_steps_of_the_only_wall_clock` in `tests/views/test_wrong_clocks.py`.

In an independent test on a cluster whose clock was 30 days ahead, rows with a retention of 64 s left after 70 to 83 s.
