# Independent test of the cluster fixes of 0.5.0

An installed copy of 56bfd78 ran on real processes, with etcd and the embedded coordinator, tmpfs disks of 300 to 700 MiB, and 4c165f7 as the
earlier version. The promises were those of [fault testing](../docs/fault-testing.md), [disk space](../docs/disk-space.md),
[rebuilds](../docs/coordinator-recovery.md) and [upgrades](../docs/operations.md#upgrading).

## Finds

| Find | Control | Cause | Fix |
|---|---|---|---|
| **A rebuild deleted all 1,000 rows of a table with a retention of 1 hour,** after a reboot with the clock 2 hours ahead. | A plain restart keeps them. | `--min-watermark`, which defaults to `now` locally, replaced the last tick. So the controller saw no jump. | The clock record keeps the last known tick, and the controller judges the increase like any outage. |
| Inserts alone filled a 700 MiB disk to 0 bytes. The watermark stopped, and the nodes restarted their replicas until the disk was enlarged. | With more space, it recovered. | Training checkpoints are unnamed files and had no reserve. Each node counted only its own unflushed rows. Three open log segments held 115 MB. | A reserve for those files. Unflushed rows and the open segment are limited to 1/32 of the free space. |
| With 1.7% free, `TRUNCATE` of a table of 100 columns stopped every follower, and so every shard. | That of 4 columns takes 1.1 s. | Its tombstone has the schema, and followers took any entry over 4 KiB for rows. | Only rows and restored batch records stop a follower. The primary refuses both. |
| `rebuild-coordinator` on a local 0.4.0 cluster failed with "runs an earlier version", and started no gateway. | A 0.5.0 cluster is rebuilt. | The last step checked directories that its own nodes had yet to upgrade. | That step has no check. |
| `remove-node` failed for lack of space with 75% free, right after space was added. | | The controller's survey is 5 to 50 s old. | The command confirms the verdict with its own survey. |
| `cluster up` on a full disk printed a traceback. | | | One line names the cause. |
| `--min-watermark now` is no bound while ticks are ahead of the clocks. Found by reading; shown only in process. | | They advance at half speed beyond every clock. | `now` is refused then. |
| Known: `--accept-data-loss` needed no minimum watermark. | | | It always does if nodes are missing. |
| Known: a full disk ended the embedded coordinator. | | | It serves reads, refuses new writes, and repeats the rolled-back one. |
| Known: a paused 0.4.0 node was not detected. | | It answers no ping. | The probe connects and ends its output. A running server of any protocol then closes or answers; a paused one does neither. |

## The self-filled disk

| Code | Rows stored | Lowest free | A minute after the refusal | `DELETE` of half a table |
|---|---|---|---|---|
| 56bfd78 | 8.4 million | 0 | The watermark has stopped | Only after the disk was enlarged |
| With the limit of 1/32 | 9.4 million | 0 | 0.12% free | 8.3 s |
| With the reserve for training checkpoints too | 9.3 million | 0.81% | 12.75% free | 2.2 s |

Each is one run. The first guess blamed only the unflushed rows, because `du` does not show unnamed files. Merges of several nodes can still pass their checks
at once. A margin of 16 times a merge's size would report `failed_rewrite` from 60% full on such a disk, and a lock for each disk would
let one paused node stop the others' merges. So that overshoot stays: a failed merge is postponed, and a failed log write reopens the replicas.

## What held

- The fault test's load with deletions, on four nodes and etcd: 2.0 million rows and 12,961 queries. Disks were filled to 0, 1.5% or 3% free, on the
  controller, on two or on all nodes, also with kills and restarts. No row was lost, duplicated or deleted early, no watermark went back, and no node exited.
- Its only violation was late expiry after all four disks were full. Those rows were stamped in the open tick of lagging shards, and could have arrived until the
  outage ended. The checker ages them from a partial watermark within it.
- The same run after the fixes, with 2.3 million rows and 14,078 queries, violated no rule.
- A killed 0.4.0 cluster opened whole, with a deletion and a replayed key. 0.4.0 then refused it. Beside running 0.4.0 nodes, a new node and local commands were refused.
- A backup of a full cluster, and its restore of 4.2 million rows into disks with 25% free. A drain stopped at 8.6% free, and a node restarted on a full disk.

Lost etcd events and stale reads were tested only by the mutations below. No large disk was filled.

## The tests of the fixes

Of 17 mutations of the fixes, 15 failed a test. The reserves of a purge and of the log for absent peers had none, and now do.
No assertion was loosened without a replacement. The expected failure for the expired rows of a returned shard became a weaker promise: they
still leave only at retraining, and answers are `stale` until then. The bound on recorded delays rose from 20 to 50 with their redesign.

`test_retention_that_is_corrected_before_it_applies_deletes_no_row` timed out once while it waited for a successor. It then passed 61 times, and the cause was [found later](test-reviews.md#the-timeout-of-the-corrected-retention).

## Open

With under 3% free on every node, a `DELETE ... WHERE` waits, because its retrained models are not stored:
`test_deletion_of_some_rows_completes_below_the_reserve_of_models`.
