# Early failover for waiting queries

## Problem

A paused replica should add at most 2 s to an exact query. Without `as_of`, it added 3.1 s on twelve machines. The query needs a
published tick, and three timeouts can delay one: a shard's election, the controller's, and the hedge of a delta's merger.

## Options

| Option | Result |
|---|---|
| Shorter timeouts for everyone | Not built. An idle shard has a heartbeat every 0.875 s, so one late heartbeat would depose it. |
| Scan the followers' logs without a tick | Not built. The answer would have no watermark that names its rows. |
| The controller reports a primary that does not close a tick | Not built. It misses the controller's own pause, and finds a paused merger and a paused primary one after the other. |
| The waiting gateway reports a silent node to all others | Chosen. One detector shortens all three timeouts, and sends nothing while ticks are quick. |

A report alone deposes nobody. Both followers must also miss the primary's heartbeat, or a candidate the controller's, so a
gateway's cut link moves no role. It can restart one delta. The gateway reports only while most nodes answer within one check,
which an overloaded cluster or gateway does not do.

Early polls are not staggered: the preferred follower may lack the last entry, and the other one would then start 0.44 s later.
The compare-and-swap picks one of the two. In the simulator, writes resume within 1.5 s in one new epoch, at eight phases of the heartbeat.

At first, reports stopped above 64 nodes. That bound was a guess, not a measurement. At 500 nodes a tick takes over a second, so each waiting gateway
would send 4,000 pings a second, and a wrong change of controller costs seconds ([scale.md](scale.md)).

| Option for large clusters | Result |
|---|---|
| Ping all nodes at a bounded rate | Not built. At 512 pings a second, finding one node of 1,000 takes 3 s, like the ordinary timeouts. |
| Ask the controller for which nodes it waits | Chosen. The gateway pings those, the controller, and a fixed sample that shows whether most nodes answer. |

A report goes to the pinged nodes, the controller's candidates and the silent primaries' followers. A test covers it with 70 nodes.

## Measurements

`tests.faults run --mean-row-count 500` with four `pause-node` and four `pause-controller` scenarios, on a 32-core host at a load of
26 to 36, broke no rule. The slowest exact query took 1.5 s, against 0.1 s without a fault.

That load has few exact queries, so it can miss the worst moment. With exact queries back to back (median 0.1 s), three nodes and etcd,
the slowest query of each pause was as follows. The two versions ran one after the other, not alternately.

| Paused | Without reports | With reports |
|---|---|---|
| A primary | 2.40, 1.73, 1.78 s | 1.27, 1.24, 1.29 s |
| The controller's node | 2.96, 2.91, 2.87 s | 1.28, 1.23, 1.30 s |

To provoke wrong elections, twelve nodes, two gateways and etcd shared three cores, and took 58M rows in two minutes with `OPTIMIZE TABLE`.
Exact queries waited 3.8 s at the median, and no role moved. Nor did one in `cut-gateway-controller` and `cut-node-gateways`.

## Reads on the event loop

A fence reply now loads evicted entries in a thread, as a primary does, and is sent again once they are in memory. The simulator
delays such loads too.

A batch archive's bucket is read with `RWF_NOWAIT`, and in a thread only if the page cache lacks it. A thread for every lookup was
not built: each batch needs one read per archive, and each read would wait up to 0.5 ms for the GIL on a busy node. Opening the
file is still on the loop.

## The checker's rule for failed scans

The rule that no exact scan fails through a cut link or a slow disk looked only at queries with `as_of`, and passed if none ran.
It now covers every exact query, and fails without one.

## A pause against its own baseline

On eleven machines an exact query took 5.7 s through a pause, and 1.6 s before the first fault. That seemed to miss the goal by 2 s. But
the query before the pause took 4.0 s: the tables had grown, and a slow disk had just ended. In the logs of a local run, elections followed pauses by 0.9 to 1.3 s.
`benchmarks/paused_replica.py` therefore pairs each pause with the preceding 6 s, at 150,000 rows/s in ten batches.

| Seed, host load | Added to the slowest query, s |
|---|---|
| 91, 34 | 0.76, 0.56, -0.39, 0.78, 1.44, 0.51, 1.45, 0.12, 0.75, 0.84 |
| 92, 49 | 0.73, -0.92, 0.90, 1.07, 1.12, 1.14, 2.68, 0.65, 1.67, 0.73 |

Without a pause, the slowest query of a window took 0.7 to 3.0 s. The 2.68 was not examined.

Skipping the wait when the client has written nothing was not built: `exact` covers every client's acknowledged rows.

Nodes that are short of CPU amplify a pause, since the next ticks carry the backlog. With `tests.faults run --mean-row-count 5000` (seed 81, host load 43),
exact queries took 2 to 5 s between pauses, and passed the client's 8 s timeout after two pauses of the controller. In a similar run, a node's event loop used 85%
of a core, and the thread for small deltas was most often in the wire codec.

With [cheaper deltas](ticks-under-load.md) (about d86592e, seed 93, host load 16 to 26), ten pauses added 1.37, -0.40, 0.99, 0.97, 0.74, 0.94, 1.25, 1.48, 1.11
and 1.17 s. A report also expired after 1 s, so a later scan could start on the paused replica again. Scans now avoid it for 5 s; that was not measured by itself.

## Details of version 0.5.0

These supplement [the manual](../docs/durability.md).

An answer from the models waits for no shard and no controller. `auto` refines it from any replica, and only within `timeout_ms`.
An `exact` query without `as_of` needs a new tick, and so the controller and every primary. It waits for the tick in progress, and
then for its own. A controller that gets SIGTERM resigns, so its successor waits for no timeout.

While a query waits for a tick, its gateway
pings the nodes. If one is silent for 1 s while most answer within 125 ms, the gateway reports it to the others:

| Role of the silent node | It is replaced once | Without a report |
|---|---|---|
| Primary | Both followers have had no heartbeat for 0.9 to 1.3 s | 2.2 to 3.1 s |
| Controller | Its heartbeat is unchanged for a third of `controller_timeout_s` | The whole timeout |
| Merger of a delta | The report arrives | 2 to 5 s |

With more than 32 nodes, the gateway pings at most 32 of them, the controller, and up to 16 for which the controller waits.
Finding those takes up to 0.25 s longer. If a reported controller answers a ping within `controller_timeout_s`, only that whole timeout
applies for the next 60 s.
