# Controller handover and manifest recovery

## Problem

The controller kept its role as long as it could write a heartbeat: also when it reached 3 of 8 peers, had a slow disk, or
had been removed from the cluster.

## Options

| Option | Verdict |
|---|---|
| Resign on any symptom | Rejected. A dead node or a fault of the whole cluster looks the same from every node, so the role would circulate. Each change cancels the training in progress. |
| Every node publishes its connectivity | Rejected. It takes a quadratic number of pings. |
| On a symptom, ask the five candidates to ping all nodes, and name a strictly better one | Chosen. The successor's id goes into the heartbeat key, which that node already takes as its own. |

A node that stalled counts as unhealthy for ten minutes, so a stall of the whole cluster visits each candidate once.
Detours keep ticks flowing, so a cut link must win three comparisons, 5 s apart.

## Result

One fault run on 5 local nodes with emulated cuts and disks, 36 s per fault. Every model answer was `complete`.

| Fault | Handovers | Slowest row visible after |
|---|---|---|
| Controller to node, both ways | 1 | 2.3 s |
| The same, one way | 1 | 3.0 s |
| Gateway to controller | 0 | 2.7 s |
| Controller to an etcd member | 0 | 1.7 s |
| The controller's disk at 20 IOPS and 2 MiB/s | 1 | 1.6 s |

## What the manifest alone knew

The retained tick reached the coordinator only when rows were deleted, a minute or two after they left the view. Losing
the manifest in between brought them back. It is now written before the view is published, as is a table's coarsening.
Recovery does not expire rows by their age instead: rows acknowledged just after a long outage carry a tick from before it.

After `recover-shard`, every model that spans the shard is rebuilt. Keeping those whose row count is unchanged would be far
cheaper, but the surviving replica can hold uncommitted entries, and so other rows in the same number.
