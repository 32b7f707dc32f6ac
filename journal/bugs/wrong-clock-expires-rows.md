# One wrong clock made retention delete fresh rows

**Found by** the documentation's list of limits, and by the independent tests of the coordinator and of operations.

**Symptom.** With the controller's clock 400 days ahead for 15 s, a table with a retention of 365 days lost every row, and the
watermark stayed in the next year. During `rebuild-coordinator`, the clock of any node did the same.

**Cause.** A tick was the controller's wall time, and a row's age was a difference of ticks. A rebuild took the maximum of all
nodes' wall clocks as the last tick.

**Fix.** `controller/clock.py`:

- Ticks follow the lower median of the clocks of up to seven hosts. A controller that has no second clock yet, although the
  cluster has one, advances by its monotonic clock.
- The coordinator holds the offset between ticks and the monotonic clock, with the boot id. Ticks that exceed it by over 2 s are
  recorded as a jump, which retention skips. That covers a cluster with one host, and a step of all clocks.
- Across a reboot or a change of host, elapsed time counts only if two hosts agree on it.
- A rebuild uses only ticks that were issued.

**Rejected.** Limiting each tick's step, as the idempotency keys do, leaves the watermark behind after every downtime, and
catching up would age new rows too fast. Never counting downtime breaks the promise of when rows leave.

**Cost.** Six small RPCs a second, and at most 0.1 s before a term's first tick. On one host, rows stay longer by the time for
which it was off or suspended.

**Test.** `tests/views/test_wrong_clocks.py`. The test of a shorter retention in `test_successors.py` let a day pass by stepping
only the wall clock, which is this bug's trigger; it steps the monotonic clock too.
