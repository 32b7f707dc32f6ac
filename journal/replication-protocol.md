# The replication protocol

The problem: acknowledge on two of three fsyncs, fail over within 5 s, and stay correct when a replica returns with an
old copy of its disk. Plain Raft assumes that a disk never forgets, so it does not cover the last point. The options
below were compared by reasoning unless a number is given; only the chosen ones were built.

## Epochs come from the coordinator

A candidate claims an epoch by compare-and-swap, then fences. No vote or term is stored on a node: a restarted replica
reads the epoch from the coordinator, which is at least as high as any that it promised. That removes the state that an
old disk would roll back. The lock on the data directory is taken before that read.

A poll precedes the claim, and changes no state, so one cut-off follower deposes nobody. A replica stays a follower
until it sees its claim in the record, so a stalled coordinator stops no writes.

## Voters are in the epoch record, not in the log

The starting design put membership changes in the log. With disks that forget, that has a hazard: a replica that was
away for several changes holds an old configuration, whose other members have since deleted their data or have been
added again, empty. Each remedy anchored the configuration in the coordinator anyway. So the record is the only copy.
The claim's compare-and-swap gives the candidate the exact voters, and the log and snapshots carry no configuration.

While a change is pending, commits need a quorum of both sets, and the record is written once a quorum of the new set
holds everything earlier. This lets one step *replace* a voter, so there is never a four-voter stage. It also replaces
a dead voter of two, which Raft cannot. The cost: a change needs the coordinator, and if a learner dies during a
change from one voter to two while the coordinator is down, writes wait for the coordinator.

A new shard has no voters, and commits nothing until its first primary has written them. So "all replicas are empty"
and "all replicas were wiped" are different states.

## Trust

A restarted replica is trusted once it has fsynced through the primary's *last* index at the time when the primary
first heard its new incarnation. The commit index is not enough: the primary may still count an acknowledgement from
the earlier incarnation.

A primary without a quorum does not step down. With one follower dead and the other restarted, it can catch the
restarted one up, where an election would wait for the dead one. A crashed primary plus a dead follower must wait:
an entry may be on those two only, and the primary's disk may be old. SIGTERM avoids this by handing over first.

## Handover

Pausing writes until the successor has caught up would turn a coordinator stall into a write stall. Instead the
primary keeps writing while the successor claims, and the fence reply carries the entries that the successor lacks.
The longest gap in acknowledgements was 0.05 to 0.07 s at SIGTERM, and 0.06 to 0.25 s on the return to the preferred
replica (which includes the node's restart), with a client that writes every 40 ms.

The first version handed over only on a stalled fsync. A slow *checkpoint* also stops acknowledgements, because applying
pauses at 128 MiB unflushed. Acknowledgements now carry that state, so the role does not return to such a replica.

## Timers and idle cost

Time is a count of timer events, so a paused process does not blame its peers.

| Timer / heartbeat / election timeout | Result |
|---|---|
| 0.25 / 0.5 / 2 s | 0.78% of a core per idle node (200 nodes) |
| 0.5 / 1 / 3 s | Simulated failover took 3.04 s, past the scenario's 3 s limit |
| 0.4375 / 0.875 / 2.625 s, and a heartbeat per timer event when busy or degraded | 0.65 to 0.68% (12 nodes); failover in 1.97 to 2.61 s |

The two idle figures are from different cluster sizes on a busy machine, so they are not a clean comparison. The goal
of 0.5% is missed. A node's loop runs about 17 times a second at about 350 µs each, and two thirds of the profile's
samples are in the event loop's native code, not in Python. The next step is to stop the heartbeats of an idle shard and
let the tick records carry liveness; at one tick in 2 s, that would push failover toward 5 s.

A Boolean "I have a quorum" in the heartbeat made a primary that can send but not receive take two timeouts to replace.
The heartbeat now carries how long the quorum has been silent, and followers subtract it.

## Details of version 0.5.0

These supplement [the manual](../docs/durability.md).

A node's process registers in the coordinator before it opens its replicas. The other nodes then ignore every earlier
process of that name, which can claim neither an epoch nor the controller's role. It exits when the coordinator, a node or a
gateway tells it of its successor.

A node that starts on a replaced directory is refused while its replacement runs. It waits 3 s to find that out, and so
displaces a replacement that is stopped or stalled for that long. Its replicas then count as damaged until they have caught up.
Disable the service on a replaced machine.

That applies only to the shards in which the other directory has taken part. So after a start without the disk, the returning disk still
counts for every shard that had no primary meanwhile.

- A lagging replica catches up from the primary's log. If those entries are gone, it copies a checkpoint in checksummed
  4 MiB chunks, at up to 128 MiB/s per source node.
- A node keeps log entries for an absent replica up to 2 GiB (or a tenth of the disk), and for one that is catching up,
  up to 16 GiB, both above the disk's [reserve](../docs/disk-space.md). A repair that outlasts this starts over.
- The controller sets a shard's target replicas. A new one is a learner until it has caught up. The primary then adds,
  removes or replaces one voter at a time. A replica that has left deletes its data after 10 s, once a
  quorum of the voters reports all entries that it knew as committed.
- The primary role returns to the first target replica once that has been caught up for 5 s, unless it is slow.
- A proposal is refused with `overloaded` past 128 MiB of backlog on the primary.

### Guarantees

| Guarantee | Mechanism | Limit |
|---|---|---|
| An acknowledged row survives the loss of any one replica | The acknowledgement waits for two of three fsyncs, or for all with fewer than three replicas | A one-node cluster has one copy. With two, writes stop while either node is down. Disks must honour `fdatasync`. |
| It survives a power loss of all nodes, even if one disk returns empty, old or corrupt | Recovery then hears all three replicas | Two disks known to be damaged or old stop the shard. A disk that went back to a time after its node's last start looks healthy, so with a second damaged one it can lose rows undetected. |
| A deposed primary acknowledges nothing that the new one lacks | The new primary fences a quorum and obtains its most recent log | None: no clock or lease is involved. |
| A closed tick holds the same rows on every replica, forever | Ticks close through the log, and only committed entries are applied | An [override](../docs/durability.md#operator-override) can remove rows. |
| A failed primary is replaced within 5 s | Followers time out, poll each other, and compare-and-swap the epoch record | It needs the coordinator and two trusted replicas. |
| A healthy primary is not deposed by one cut-off follower or by a coordinator outage | An election starts only when a quorum has lost the primary | |
| One cut link or slow disk stops no shard | [Detours and handovers](../docs/durability.md#cut-links-and-slow-disks) | A detour needs a third node that reaches both ends. |
| A full disk or a failed fsync loses nothing | The node never retries the fsync. It [waits for space](../docs/disk-space.md), and exits after any other disk error. | Free the space, or replace the disk and restart the node. |

A lost coordinator can be [rebuilt from the nodes](../docs/coordinator-recovery.md). A node refuses one that holds another cluster, is at an
earlier epoch than the node's log, or disagrees with a replica about the last override. It then exits, and deletes nothing.

### Failed replicas

A restarted replica may be running on a restored copy of its disk, and cannot tell. It is **untrusted** until a live
primary has caught it up, which takes about a second when it is not far behind. Its fsyncs count toward
acknowledgements at once, but an election needs either two trusted replicas or all three.

### Replaced machines

A node's new process supersedes every earlier process of that name, which then exits. A node that starts on a replaced directory is
refused while its replacement runs, but displaces one that is stopped or stalled for 3 s. Its replicas then count as damaged until they
have caught up. So disable the service on a replaced machine. After a start without the disk, the returning disk still counts for every
shard that had no primary meanwhile.

### Early failover

An answer from the models waits for no shard and no controller. An `exact` query without `as_of` needs a new tick, and so the controller
and every primary. While it waits, its gateway reports a node that is silent for 1 s. A silent primary is then replaced after about 1 s
instead of 2 to 3 s, and a controller after a third of `controller_timeout_s`. A controller that gets SIGTERM resigns at once.

### Repair and membership

A lagging replica catches up from the primary's log, or else copies a checkpoint at up to 128 MiB/s per source node. A node keeps up
to 2 GiB of log entries for an absent replica, and up to 16 GiB for one that is catching up; a repair that outlasts this starts over.
A new replica votes only once it has caught up, and a replica that has left deletes its data after 10 s.
