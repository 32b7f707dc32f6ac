# Cut links and slow disks

## Problem

On twelve real machines, a cut between the controller and one primary made every answer partial, a primary cut from the
gateways acknowledged nothing for 33 s, and a paused replica took a scan from 2.4 to 17 s. Every heartbeat was healthy.

## Reproducing it

`tests/faults/conditions.py` forwards each server's outgoing connections inside that server, and holds the bytes of a cut
direction. Network namespaces would drop real packets, but need privileges and an address per process. A socket filter cannot
be attached to etcd's end. The emulation reproduced both link faults. It did not make a slow primary costly, even before any
change: two followers commit without it, and the test's load is below 2 MiB/s.

## Cut links

| Option | Verdict |
|---|---|
| The primary hands over when clients complain | Not built. With one gateway cut from each replica no primary suits all, so it needs votes and damping. It does nothing for training or model files. |
| Followers forward writes and ticks | Not built. It covers two methods of about twenty. |
| The RPC client forwards any call through a third node | Chosen. No role moves, so none can flap. |

A busy peer must not look like a cut link, so a detour starts only if a relay gets an answer and the direct link still gives
none 0.5 s later. A dead node must not cause a storm: probes and forwarded calls start no searches themselves, failed searches
back off to 8 s, and two of the three relays stay the same, which saves TLS handshakes.

Five nodes, three gateways and etcd on one loaded 32-core host, about 15,000 rows/s, 36 s a fault, one run each:

| Fault | Write before | after | Visible before | after | Partial before | after |
|---|---|---|---|---|---|---|
| Node to controller | 16.0 s | 0.1 s | 36.6 s | 2.8 s | 595 of 1,368 | 0 |
| Node to all gateways | 36.3 s | 2.5 s | 1.1 s | 0.8 s | 0 | 0 |
| Gateway to one etcd member | 0.2 s | 0.2 s | 0.6 s | 0.7 s | 0 | 0 |
| A node's disk is slow | 0.2 s | 0.1 s | 0.8 s | 0.7 s | 0 | 0 |

The later runs also include changes to the controller. The first version never found a relay: the response was wrapped twice,
and probes hid the decoding error as a failure to connect.

## Slow disks

The old rule handed over after a 3 s stall, and gave the role back after 5 s of keeping up, which a disk at 20 IOPS manages
between checkpoints. The node now judges its disk from the log's sync times, and followers report the verdict. A first
version held it for 10 s in the node and 30 s more in the replica. That failed the simulator's 60 s convergence limit after a
30 s stall; one hold of 20 s replaced both.

The replica marker's two fsyncs, snapshot manifests, file deletions and reads of evicted entries for applying ran on the event
loop, and now run in a disk executor. A replica therefore reports itself as trusted only once its marker is durable. Still on
the loop, normally from the page cache: a primary's reads of old entries for a follower, batch archive lookups, and log lines.

## Paused replicas

A hedging delay that follows the expected scan time cannot be both short and rare. A ping tells a paused process from a busy
one, so a call is also hedged after 0.75 s without an answer to one. An exact query that needs a new tick still waits for the
election, 1.9 to 3.2 s.

## Health

Only nodes serve calls, so counting requests and responses there counts each message once, without registering gateways. For
the same reason a process that takes a detour tells the node at its far end, which reports the link to any observer.

## Details of version 0.5.0

These supplement [the manual](../docs/durability.md).

A process that gets no byte from a node for 1.5 to 2.5 s, despite a ping, asks three other nodes to reach it. If one can, and
the direct link stays silent for another 0.5 s, pending calls fail retryably and all traffic to that node takes a **detour**
through the other one. Each step of a new connection's handshake counts as an answer. A detour covers writes, replication, ticks, scans, training and model files. The detour ends after four
direct probes in a row succeed. No role moves. Requests to etcd go to another member instead.

If etcd's leader is cut from a member, the controller moves it to a member that reaches all others. That takes 7 to 14 s, or about
20 s if the controller shares the cut and hands over first. Until then, nodes confirm each view for the gateways that share the cut.

A disk is **slow** once a run of log syncs, each over 100 ms plus 50 ms per MiB, has taken 3 s, or one sync has. A process
is slow once 10 of its last 16 timers were over 25 ms late while it used under a quarter of a core. A node stays slow for 20 s after the last
such evidence. It hands over the controller's role, and each primary of which it has been the only slow replica for 3.5 s.
A follower whose timers are late waits eight times that delay longer, up to 20 s, before it starts an election.

| Bound on a follower with a slow disk, per shard | Value |
|---|---|
| Entries received and not yet synced | 32 MiB; the primary then stops sending |
| Rows applied and not yet in a checkpoint | 128 MiB; applying then waits |

[Monitoring](../docs/monitoring.md#problems) names the affected nodes.

### Cut links and slow disks

A process that gets no byte from a node for about 2 s sends all its traffic to that node on a **detour** through another one, until the
direct link answers again. Pending calls fail retryably, and no role moves. If etcd's leader is cut from a member, the controller moves it within about 20 s.

A disk is **slow** once log syncs of over 100 ms each have taken 3 s in a row. A process is slow if its timers are late while it gets
under a quarter of a core. A slow node hands over the controller's role and its primaries, and [monitoring](../docs/monitoring.md#problems) names it.
