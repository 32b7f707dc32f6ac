# Independent tests of backup, recovery, upgrade and membership

Every row ran on real clusters at 43fdf67: separate processes, one etcd member, and MinIO for S3. A checker compared each batch's row count and
sum with its acknowledgements. Most inputs ran once. The inputs were chosen from the fixes' journal files and the names of their tests and scripts.

## Upgrades

Four-node clusters of 0.2.0 and 0.3.0 were killed during inserts, and upgraded as the changelog says. All 1,021 and 1,205 acknowledged batches were
there, as were the users and 0.3.0's grants, and every retry left each row stored once. Incremental backups that 0.3.0 wrote to a directory and to S3 restored
their rows, users, grants and permanent keys. An earlier harness passed for both versions with the embedded coordinator. So did a 0.3.0 cluster with
a recovery, a rebuild, a removed node, an interrupted drain and 105 deletions, through an upgrade, a rebuild, a backup and a restore.

## Known bugs

| ID | Input | Result |
|---|---|---|
| 3.1 | A bucket's root, prefixes with `.gz`, `.zst`, spaces and `%41 ?#`, a copy to a directory | Held. `//`, `..` and a missing bucket are refused. |
| 3.2 | Exchanged row files, exchanged batch files, a truncated and an empty file | Held: refused, and the next backup repaired each. |
| 3.3 | All three nodes replaced by others; only the removed ones answer at first | Held |
| 3.4 | A stale or empty node meets an old snapshot first; then the current data returns | Nothing was answered, but [the current data was refused](bugs/current-coordinator-refused.md). |
| 3.5 | An old gateway paused across the upgrade with queued requests; old commands; 0.3.0 on upgraded directories | Held, but [not with an old etcd too](bugs/downgrade-changes-directory.md). |
| 3.6 | Five disks replaced in turn at "Healthy", then a stop and an empty gateway cache | Held |
| 3.7 | Two rebuilds in a row under load, without a paused node | Held over 1,021 answers |
| 3.8 | Foreign files with 16-digit index names, a link, a nested backup, umask 0 | Held |
| 3.9 | Three runs at once on S3, one paused and one killed, four times | Held |
| 3.10 | `backup` and `restore` paused across two rebuilds | `restore` failed and resumed. [`backup` retried for 182 s](bugs/backup-outlives-coordinator.md). |
| 3.11 | A truncated copy, a zeroed view, an empty node list, another node's shard records | Held |
| 3.12 | Lost purged deletions, a lost column in a condition, a lost retention | A new `DELETE` was right. [Three other faults](bugs/reconciliation-misses-changes.md). |
| 3.13 | A source that missed `TRUNCATE`, `DROP TABLE` and a `DELETE` on a dropped column; a rebuild just after a recovery | The first held. [The rebuild forgot the lost ticks](bugs/rebuild-forgets-lost-ticks.md). |
| 3.14 | A gzip file of 0.2.0, also decompressed, after `RENAME TO` and `ADD COLUMN`; the gzip file after a restore | Held |
| 3.15 | `OPTIMIZE`, 80 s without etcd, a restart of all nodes, and the damage of 3.11 | Held |
| 3.16 | Two drained nodes and a removed one off, a restart of the rest, then the controller's crash | Held |
| 3.17 | Three restores at once, one killed; another after a rename | Held. Many keys were not tried. |
| 3.18 | Backups beside a loop of `DELETE`, `TRUNCATE`, column changes and dropped tables | Held. The backups took seconds, so no purge was due. |
| 3.19 | `nan`, `1e999`, `-Infinity`, `null`, 2^64; then 2^63 - 1 and 5e-324 | Held |
| 3.20 | The older of two disk snapshots; nine commands at once; a second recovery | Held. A superseded replica keeps only its checkpoint, so its later rows are not kept. |
| 3.21 | Five drains and removals at once; a timeout corrected after the crash; loss of a changed zone; `initial_node_count` 2^63 - 1 | Held. `cluster up` was not run with that count. |

## Suspicions

| Input | Result |
|---|---|
| A batch opened before a shard's loss and stored after its recovery | [Stored twice after a restore](bugs/batch-spans-recovery.md) |
| A backup between a shard's return and a retry | [An expired piece counted as stored](bugs/backup-records-expired-piece.md) |
| A changed `--zone` | Applied, [except under `NOSPACE`](bugs/zone-ignored-without-space.md) |
| A changed `--host-id` | It starts a new, empty node beside the old directory. |
| A recovery from a source with a damaged archive of batch records, then a backup | [Stored twice after a restore](bugs/recovery-loses-record-archive.md) |
