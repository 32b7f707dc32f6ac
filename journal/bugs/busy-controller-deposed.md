# A busy controller and its successors were deposed in turn

**Found by** the [fault test on 260 nodes](counts-on-many-nodes.md) (known bug 5.9): a paused controller was followed by four more
failovers, and a batch took 82 s to become visible. Its logs are lost, so [it was repeated](../fault-testing.md#the-failed-run-of-seed-1911) on eight cores.

**The stall is lack of CPU.** With 260 nodes, the cores were 95% busy, and the event loops waited for one 50 times as long as they ran. One run
stalled before its first fault, and another after only a gateway was killed. Followers time out on starved primaries, and every process
of the host then reads each new epoch. With 190 nodes, each fault of the controller caused one failover, and batches were visible within 13.5 s.

**The failovers are a defect.** In one run, two live controllers were deposed within 28 s of a killed one, each after a gateway had reported
it as silent. A report cuts the timeout to 1 s. It needs most nodes to answer quickly, which was meant to rule out overload. But the
controller calls every shard, and so is slow while most nodes are not. Its successor is in the same position.

**Fix.** Each candidate pings a reported controller. If that answers within the whole timeout, the report was false, and the
candidate applies only the whole timeout for 60 s. No rule of safety depends on either timeout.

On five real nodes, whichever was the controller was stopped for 1.8 s of every 3 s, 15 times, under exact queries. One run each:

| | Failovers | Slowest exact query |
|---|---|---|
| Without the fix, on eight cores | 15 | 1.6 s |
| With it, on two | 2 | 1.9 s |

The run of 260 nodes with the fix stalled too, before its first fault, and kept its controller. A gain in visibility is not shown.

**Cost.** For 60 s after a false report, or after a controller's pause of under about 4 s, the next pause of a controller costs 3 s in place of 1.3 s.

**Wrong guess.** All replicas write their first checkpoint 60 to 78 s after a start, and the first run's bursts of elections had that period.
Without periodic checkpoints, both further runs stalled too.

**Tests.** `test_false_report_suspends_the_shorter_controller_timeout` in `tests/controller/test_election_and_membership.py`. The test before it
had reported a controller that answered pings, and now reports one that does not.
