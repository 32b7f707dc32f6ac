# A shorter retention deleted rows that arrived at the end of an outage

**Found by** the independent test of client histories.

**Symptom.** After 70 s of downtime, a retention of 60 s deleted rows that had been acknowledged 8 s before.

**Cause.** A stamp is the last closed tick plus one, so it is only a lower bound of the arrival time. A shorter retention
split windows at computed ticks as if it were exact.

**Fix.** The controller records each interval of over 8 s in which a shard closed no tick. A split inside one moves to its
start.

**Cost.** Rows from the start of an outage stay longer, by at most its length. A row can still count as older by one usual
interval between ticks.

**Test.** `test_shorter_retention_keeps_rows_that_arrived_at_the_end_of_an_outage` in `tests/views/test_wrong_clocks.py`.
