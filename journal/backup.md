# Backup and restore

**Problem.** The cluster had no backup. One of 60 TB takes hours, so it must run under ingest, deletions and failovers, resume,
and write only new rows the next time. A restored cluster must also continue its streams and loads without a lost or repeated row.

This entry describes format 1. `bugs/backup-damage-undetected.md` and `bugs/overlapping-backups.md` say why format 2 differs.

## Which rows a file holds

| Option | Result |
|---|---|
| Copy segment files | Not built. They are not Parquet, differ between replicas, and compaction renames them, which defeats increments. |
| A journal of finished parts | Not built. At 250,000 files it is about 40 MB (computed), to be rewritten on S3 or split. |
| **A file's name determines its rows** | Chosen. A listing is the journal. |

The name has the shard, its generation, a range of ticks, the row count and a digest of the columns. A closed range can only lose
rows, so a file is current if the shard still counts as many. That one rule covers `DELETE`, `TRUNCATE` and retention, and
counting reads no row unless a tombstone is unpurged. Two replicas write different row orders under one name, so integrity
comes from Parquet's page checksums, not from a hash in the index. The files' counts must add up to the published view's.

A backup pins nothing. If a purge or retention removes rows under it, it takes a new watermark and keeps its valid files.
Field ids would let files survive a column's rename, but a plain reader would then show a dropped column under a reused name.

There is no lock. An index is named by its tick, and a run deletes only files that it listed before it chose its watermark.

## Streams and loaded files

A batch's pieces can fall into different ticks, so under a busy stream nearly every watermark cuts a batch. The restored cluster
could neither repeat nor skip that batch.

| Option | Why not |
|---|---|
| Store which pieces are in the backup | A finished record has no routing, and the target has other shards. |
| Subtract the stored rows when the batch is resent | Ambiguous for equal rows of different batches. |
| **Hold back permanent keys for two ticks** | Chosen. It delays streams and loads by about 5 s per backup (computed from the tick interval). |

The command waits for a view V, reads the positions, and waits for a view W that was issued after that read. A batch that was
acknowledged before the read has its rows by W, and one that was reserved later has none by V. So the positions agree with W if no
permanent batch starts by W and ends after V. Each home shard verifies that, and a violation repeats the step with twice the drain
time. The barrier is therefore only an optimization, and a slow gateway or its expiry cannot corrupt a backup.

Records hold only a hash of the table id and the key. A restored table needs a new id, since shards discard the rows of a dropped one.
The first idea was to keep hashing with the old id. That loses rows: after `DROP TABLE` and a restore into the same cluster,
the shards still have the records of files loaded after the backup, and would skip them. Each restore therefore XORs a random mask
into the half of the hash that does not select the home shard.

The independent check found that a killed gateway left five acknowledged permanent batches unfinished, because the acknowledgement
did not wait for the home record. The backup stored them as abandoned, and loading those files into the restored table was refused.
The source would have done the same after 25 hours. A permanent batch now waits for that third round trip.

## Restore

Nodes run the gateways' `BatchWriter` on one row group at a time, under a permanent key. That gives routing, failover and
resumption without new protocol. A temporary table name keeps queries from calling a half-restored table complete.

## Measurements

One run on a shared 32-core host at a load average of 25 to 44, with `freight` under `'key'` (64 raw bytes a row):

| Step | Seconds | Written |
|---|---|---|
| Backup of 20M rows from three nodes | 11.6 | 377 MB |
| The same after 2M more rows | 9.0 | 38 MB |
| Restore into five nodes | 34.8 | |

A second restore was killed after 7 s and resumed, and lost a node 5 s later. A backup of that cluster was also killed and resumed.
DuckDB gave both backups the same count and sum of row hashes.

That run logged an `IndexError` in `balance_map`: a writer whose topology lacked the newest shard inherited a spread over it. Gateways
had the same fault whenever a cluster grew. A new map now includes the shards of the newest one.

## Details of version 0.5.0

### Views

- Backups include views. A restore creates those whose tables it has restored, unless their name is in use.

### What a backup holds

To make these agree with the rows, batches with
  such keys wait for two ticks at the start of a backup. Other inserts do not wait.

### Repeated backups

A destination holds one backup. Another run has the nodes read and verify its files, writes those that are missing or damaged,
commits the new watermark, and then deletes its own obsolete files. Until it commits, the previous backup can still be restored.
Runs may overlap: one that is overtaken takes a new watermark. To be able to undo a
`DELETE` or `DROP TABLE` that a later backup has copied, rotate over several destinations.

A run writes the new rows, and each file that lost rows or no longer expires as a whole. After `DROP COLUMN` or `RENAME COLUMN`, or over a
backup of format 1, it writes the whole table.

A run refuses a damaged index. Delete that file, and the next run writes a new one.

A backup is refused if the cluster has none of the tables of the destination's backup, finished or not, so an empty cluster
cannot overwrite it. Restored tables count as new ones, and need a new destination. It is also refused if an unfinished restore in
this cluster could not resume from it.

### Restoring

A restore waits for training, as [loading in place](../docs/loading.md#loading-in-place) does.

| Another run finds | It does |
|---|---|
| An unfinished table, and the same backup or one that has only added rows | Resumes |
| An unfinished table, and a backup with other changes | Starts again, and names the table for you to drop |
| A finished table from this backup | Skips it with a notice. After `DELETE`, `TRUNCATE` or a change of its columns, its name counts as taken, unless another table of the backup is still unfinished. |

No row of an unfinished table expires.
A jump of the source's clock adds no age. If it has put the backup's watermark in the future, ages count as if the backup were new.
If the target's [watermark was ahead](../docs/watermarks.md#limits) when rows were stored or since, their retention counts from the restore.

### Format

`restore` verifies each file's XXH3-128 checksum. It also reads format 2, of version 0.4.0, and format 1, of 0.3.0. The index of format 1 has no checksum,
so `restore` prints its names, retentions, truncation times and stream positions, and needs `--accept-unverified-index` if it has any of the last three.

### Limits

- A retention that is first set after a restore counts from the restore. In format 1, all rows of a file have the age of its newest one.
- A restored table refuses a retry that might store rows twice. That applies to a batch without a permanent key that finished just after the
  backup's watermark, and to an unfinished batch of version 0.3.0 or on a shard that `recover-shard` has recovered. `backup` reports their number.
  If the source of a recovery had a damaged file of batch records, it can apply to any batch from before that source's last checkpoint.
