# Rows stayed for twice their retention after the only clock was ahead

**Found by** the independent test of the clock guards.

**Symptom.** After a clock that was 400 days ahead had been corrected, rows with a retention of 10 days were still there
after 12.

**Cause.** Ticks never go back, so they advance at half speed until the clock reaches them. Age was a difference of ticks.

**Fix.** The clock's record lists each run of half-speed ticks as a negative jump, and age counts that run twice. The time
comes from the controller's monotonic clock, as for all other ticks.

An independent test then found rows with a retention of 64 s leaving after up to 83 s, and restored ones after up to 93 s. Four more
places took ticks for time, and now use the record:

- The span of a window, which reached a quarter of the retention.
- The first tick of a term, which omitted the time without a controller.
- The steps of a backup, which were twice as long, and joined all rows from before a jump.
- A restore, which ignored half-speed ticks. The backup also omitted a run that continued past its watermark.

On a cluster, the rows then left after 64 to 68 s, and the restored ones after 73 to 77 s. Those include the time between backup and
restore, which a target cannot know if the watermark is in its future.

**Rejected.** At full speed, the watermark would stay ahead forever. Taking the time before a term from the monotonic clock outside such
a run would let one process with a shifted monotonic clock outvote the other hosts.

**Cost.** The record is written with every half-speed tick.

**Test.** The last four tests in `tests/views/test_wrong_clocks.py`, and
`test_restored_rows_keep_their_age_through_a_jump_and_half_speed_ticks` in `tests/backup/test_repeated_restores.py`.

The independent test stepped every clock of a cluster forward by an hour and back by 30 s under ingest, and no row left early.
