# Recorded limits of recovery and retention in 0.5.0

Each limit that the manual of 0.5.0 admits was examined again, by reading. Two are fixed: [removal on full disks](bugs/removal-waits-for-full-disk.md) and
[misread markers](bugs/misread-marker-is-overwritten.md). For the others, this names the two histories that a process cannot tell apart, or the cost that rules a fix out.

## No fix is possible

| Limit | Why |
|---|---|
| An old disk beside a damaged one loses rows undetected. | Two of three copies of a row are gone. The survivors see the same state if the row was never acknowledged. Only a third record of each acknowledgement separates the two, and every commit would wait for it. |
| After restarts, a shard waits for all replicas, and a cluster for enough nodes. | A restarted node cannot tell its disk from an old copy. If two go on alone, the absent one may hold the only other copy of a row. Waiting keeps the promise about one old disk; the operator can override it. |
| A node that reboots under etcd's `NOSPACE` opens no replica. | It cannot be told from a [clone of its disk](bugs/no-answers-under-nospace.md), and no write can fence one of them. |
| An old machine displaces a replacement that is stalled for 3 s. | The same records result when a node starts once without its disk, and the disk returns. That start must succeed. The old machine's replicas count as damaged, so it votes for nothing that it lacks. |
| An empty node creates a cluster in an empty coordinator. | That is also the first start of every cluster. Nodes and gateways with data [refuse the new one](bugs/gateway-serves-new-cluster.md). |
| A stale read of an unpatched etcd | It is [indistinguishable](etcd-assumptions.md) from a quiet coordinator. Only a write before each read would reveal it, which is one write for each query. |
| Drained witnesses that still run confirm an old watermark. | On their side, the cut looks like an outage of etcd. The drain could wait out their hour, but it exists to end an outage of all writes. |
| After a rebuild with missing nodes, the order of watermarks rests on `--min-watermark`. | Only the missing nodes know what they published, and their clocks may have been ahead by any amount. |
| Rows outlive a retention by the duration of an outage. | A row's only time is its tick, and none is issued during an outage. A shard's own clock would be [one host's clock](bugs/retention-after-outage.md), and could delete rows early. |
| A `DELETE` that timed out still completes. | Its tombstone is committed and on some shards. Like any commit whose answer is lost, it cannot be withdrawn; the error says that it continues. |
| A kill repeats a dead letter, and a quoted empty field is NULL. | See X21 and X16 in [the caveats of loading](caveats-of-loading.md). |

## A fix exists, and was not built

| Limit | The fix, and why not |
|---|---|
| Rows that expire in the two or three ticks after a shard's return make answers `stale`. | [Five options](bugs/retention-waits-for-lagging-shard.md) were compared, and two built. The rest needs ranges that are not ordered by tick. The answers are labelled. |
| `TRUNCATE` deletes a part of a concurrent batch. | The batch was not acknowledged before the statement, and its retry is refused, not doubled. Deleting by batch would need a batch id in every stored row. |
| A stream continues without the rows that `recover-shard` has lost. | Rewinding it would store again the rows of the other shards, unless its batches had the same boundaries as before. The operator has accepted that loss. |
| A rebuild can lose a setting or a drain of the last seconds. | The commands would have to fail while nodes are down, which is when a drain is needed. See X7 in [the caveats of recovery](caveats-of-recovery.md). |
| Restored rows that are past their retention expire an eighth of it later. | Keeping them would break the retention. The restore reports their number. |
