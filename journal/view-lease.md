# A lease on the published view

**Reverted.** Commit 7550e3b7 has it. It made promise 4 depend on a gateway's clocks, which the shared reads do not: see "What it assumes".
Its gain on a host whose processes share reads was never measured, and the earlier profile bounds it at 0.35 ms of a query's 10.

**Problem.** Every query waited for a majority read that was sent after its arrival
([shared-majority-reads.md](shared-majority-reads.md)). That cost a part of a read, a timer and about 5 ms of latency.
The roofline is two clock readings and one iteration of the event loop, which admission needs to see the backlog.

## Options

| Option | Verdict, by reasoning |
|---|---|
| Gateways wait out a lease before they serve any new view | Every exact query and every read of a write would wait too, and queries would stall between the old lease and the new view. |
| The controller grants leases on its long poll | A deposed controller could go on granting them. |
| The controller waits for each holder's release | It still needs the timeout for a paused holder, and a list of holders that survives an election. |
| **The view's record says whether a read of it is a lease** | Chosen |

## Design

A process with 20 estimates in 2 s requests leases in its report. The controller then marks its next view as `granted`.
A majority read whose newest record has that mark serves the host's queries for 0.2 s from when it was sent. The first query
after 0.12 s renews it in the background. Before the next view, the controller rewrites the record as `revoked`, reads that
from a majority, and waits 0.21 s. Queries then read for themselves as before, so none stalls. The state is in the record, so
a new controller needs nothing else.

A lease adds 0.21 s and one write to a publication. So none is granted within 10 s after a query has waited for a tick,
unless such ticks are 0.8 s apart anyway, as they are from 800,000 rows/s. The first such query after a series of estimates waits once.

**What it assumes.** A gateway takes the larger of its monotonic and wall times. If a hypervisor stops both, the gateway can
serve its old view for the rest of the lease after it resumes, at most 0.2 s. The catalog's lease has the same limit. A
stopped process, a frozen cgroup and a suspended host that sets its wall clock are covered.

Admission took shared reads as its sign of contention on the host. It now also marks pending estimates in the shared memory.

## Measurements

`benchmarks.request_cost --trivial-estimation 100_groups`, one gateway process and etcd on three cores of a host at a load of 20 to 45.
The lease's use was switched on and off every 5 s in one process. Gateway CPU in ms a query, idle timers included:

| Rate | Without | With | Latency without; with |
|---|---|---|---|
| 25/s | 4.58, 4.93, 4.20, 4.58, 6.02 | 3.53, 3.32, 3.60, 4.37 | 6.0 to 10.6; 3.6 to 6.7 |
| 100/s, just after a load that the same cores were training on | 3.48, 4.01, 2.81 | 4.34, 2.33, 2.63 | 5.9 to 13.2; 5.5 to 17.8 |

The first round with a lease at 100/s was probably still within the 10 s after the gateway's start, which waits for a tick. Separate processes
at 100/s gave 3.25 for the old code, and 1.58 and 1.80 for the new. A host whose processes shared their reads gains less than this lone one.
The wait added 0.22 s to each publication. Idle timers, 21 to 28 ms a second here, are unchanged.
