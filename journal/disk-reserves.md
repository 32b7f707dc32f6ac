# Disk reserves

**Problem.** With three zones and disks 74% full, the loss of a zone made the controller copy every shard into the other two. Two or three of
the four surviving nodes exited with `ENOSPC` within a second, and did so again after each restart. Only swaps checked free space.

## Options

| Option | Verdict |
|---|---|
| Check in the controller only | Its survey is 5 to 50 s old, and other programs share the disk. |
| Check on the node only | A refused move holds one of the 16 slots forever, and nothing explains it. |
| One threshold for all writes | A full cluster could not close a tick or replicate a `DROP TABLE`, so it could neither answer completely nor free space. |
| Refuse rows as soon as one replica is full | One full disk would stop all inserts under `key` placement. Before, they continued on the other two. |
| Retry the failed write in place | The log must not retry an fsync, and every write site would need its own recovery. |
| **Both checks, a ladder of reserves, and reopening the replicas from disk** | Chosen. Reopening is the path of a restart, which is already tested. |

The reserves are percentages of at most 25 GiB. A plain 10% would refuse repairs on a 1 TB disk with 99 GB free, as on a developer's machine.
The controller's further tenth of the stored bytes gives large nodes room to grow.

A shard that fits nowhere is planned again in every round. The nodes are sorted by spare bytes, so that costs constant time and not one pass over the nodes.

## Result

Two runs, before and after the check of merges, with six nodes in three zones, 6M rows, and tmpfs disks of 110 to 178 MiB that were 74% full:

| Event | Outcome |
|---|---|
| A zone is killed, with a replacement delay of 5 s | No node exits. The disks reach at most 90% and 80%; three and two shards wait with `no_space_for_replicas`. The slowest insert takes 2.5 and 1.1 s. |
| Another program fills a disk | The node reports `disk_full`, also after a restart. Inserts take at most 0.1 s. It catches up by itself once the file is deleted. |
| Inserts until a refusal | The disks stop at 97% and 94% or less. The exact count is right and `complete`, and `TRUNCATE` succeeds. |

## Wrong guesses

- Tolerating `ENOSPC` in a merge seemed enough. In the first run, merges still filled two disks for a moment, which can fail a log write. They now check first.
- The shard's refusal seemed to reach the client. The writer's timeout hid it, so that message now has the last shard error.

**Limit.** A follower that has stopped at its reserve misses deletions too. Without a node to move to, it needs more space or an empty directory.

**Tests.** `tests/views/test_full_disks.py`.

## Details of version 0.5.0

### Disk space

A reserve is a percentage of the disk, or of 25 GiB on a larger one.

| Reserve | On a large disk | What stops |
|---|---|---|
| 10%, or a tenth of the replicas' bytes if that is more | 2.5 GiB or more | The controller gives the node no replica, for a repair, a drain or rebalancing. Nodes on one file system share its space. |
| 8% | 2 GiB | The node abandons the copy of a new replica, and the controller cancels that move. |
| 5% | 1.25 GiB | The node keeps no checkpointed log entries for absent peers. They need a snapshot later. Segments are not merged. |
| 4% | 1 GiB | The node hands its primaries over. A shard refuses rows, retryably, unless its primary and a write quorum are above this reserve. A voter copies no snapshot into it. |
| 3% | 768 MiB | No model file over 256 KiB is stored. Other nodes take it, and a gateway keeps it in memory. If none can, a `DELETE ... WHERE` waits for its models. |
| 2% | 512 MiB | The node's followers stop at the next rows over 4 KiB, and fall behind. |
| 1% | 256 MiB | No manifest or small model file is stored, and no segment is rewritten to remove some of its rows. |

Up to 24 nodes can share a disk.

If a write still fails for lack of space, as when another program fills the disk or several nodes merge at once, the node
closes its replicas and keeps serving its model files. It opens them again once 1% is free, and tries every minute until then.
On a full disk, the embedded coordinator serves reads and refuses writes, retryably, until there is space.
