# A suspended gateway called an outdated answer complete

**Found by** a reading of the caveats of 0.3.0 (X23).

**Symptom.** A gateway was stopped for 39 s, and resumed with all its clocks where they had been, as a paused virtual machine does. The
controller was stopped too, with `controller_timeout_s` 120, while another gateway acknowledged a row. 33 s after that, the first gateway
answered 1 for a true 2, as `complete`.

**Cause.** A gateway measured the age of its last read of the issued tick only by its own two clocks.

**Fix.** Each response of etcd has the member's clock, to a second, and each query reads from a majority. A proven jump of a member's clock
ahead of the gateway's counts as elapsed time. Only one clock's readings are compared with each other, so a constant skew does not matter.
A process that sees a jump shares none of its reads for 10 s, so that its forks see the jump too. The same case is now `stale`.

**Cost.** One header is parsed per etcd request. If the members' clocks step forward by a total of about 25 s, answers are `stale` until the next
view, as after such a step on the gateway's host. A jump is measured up to 2 s short per member.

**Tests.** `tests/coordinator/test_clock_gain.py`, `test_gateway_whose_clocks_stood_still_is_stale_without_a_controller` and
`test_read_that_shows_stopped_clocks_is_not_shared`.

**Independent test.** Pauses and restarts of members, a paused gateway, backward steps and a step of 5 s gave no `stale` answer. A step of 12 s
on all three members, or of an hour on one, gave about a second of them.
