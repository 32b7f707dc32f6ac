# Hourly counts of a lane that runs once a day miss

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the [independent test of answers](../independent-tests-of-answers.md). **It is open.**

**How it shows.** A lane has all rows of each day in one hour. By `date_trunc('hour', ...)`, 6 to 8 of its 56 hours missed, such as 5 [1, 94] for 129, and 21 under
two more filters. No such answer met `max_error`.

**Probable cause.** The lane's time buckets are coarser than an hour and are divided like the table's. Consecutive hours do not take the sample's path for
[periodic times](hours-of-the-day.md).

**Fix.** None was tried.

**Test.** `test_hourly_counts_of_a_lane_that_runs_once_a_day` in `tests/model/test_tariffs_and_timetables.py` is expected to fail.
