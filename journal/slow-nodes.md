# A node that is slow, not dead

**Problem.** A node that ran a tenth of the time answered every heartbeat and kept its roles. Under `key` placement each batch waits for
every primary, so all inserts were slow, and the status named no problem.

| Evidence | Verdict |
|---|---|
| Round trips that peers measure | Needs a comparison between peers, and blames a node for a slow link. |
| The lateness of the replication timer | Its fixed 437 ms can land just before each running phase: at 450 ms stopped and 50 running, it is only 62 ms late. |
| The kernel's run-queue wait, or cgroup counters | Miss a stopped process and a stolen virtual CPU. |
| The lateness of timers at random intervals | Chosen: 2.5 wake-ups a second. Probes in which the process used over a quarter of a core do not count, since moving a busy node's roles only moves the load. |

The result shares the flag of a slow disk, so primaries move only to a follower that is not slow, and return after 20 s of health.

**Result.** Six nodes, batches of 1,000 rows, one node stopped for 450 of every 500 ms. Median insert latency in ms, for successive 5 s, one run each:

| | Before the throttling | 0-5 s | 5-10 s | 10-25 s |
|---|---|---|---|---|
| 0.4.0 | 11 | 430 | 431 | 431 |
| With the monitor | 14 | 430 | 11 | 11 |

**Not detected:** a node that is late by under 25 ms, or has a slow network.
