# Rows that arrived after a reboot expired early

**Found by** the independent test of the clock and coordinator fixes.

**Symptom.** Two hosts were off for 70 s, and one booted first. With a retention of 60 s, 1,500 of 5,000 rows were gone 19 s
after their acknowledgement; 0.3.0 kept them. Separately, one of two clocks was 400 days behind until a reboot, and a
retention of 365 days then deleted every row.

**Cause.** Time across a reboot counted if two clocks agreed on its end. Nothing confirmed its start. Ticks can be far behind,
because no second clock has answered since the boot, or because they follow a slow one.

**Fix.** The clock record keeps the last tick on which two hosts agreed. A confirmed catch-up ages only the rows up to that
tick. Of an even number of clocks, ticks follow the median that is closer to the monotonic clock.

**Cost.** One more key in a tick's transaction when the agreement starts or ends. Rows that arrived without it do not age during
the next downtime.

**Test.** Three tests in `tests/views/test_wrong_clocks.py`, from
`test_downtime_does_not_age_rows_that_arrive_before_a_second_clock_answers` on.
