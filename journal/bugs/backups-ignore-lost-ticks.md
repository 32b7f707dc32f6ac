# Backup and restore ignored the ticks that a recovery had lost

**Found by** the independent test of the operator's tools.

**How it showed.** After the restore of a backup from before `recover-shard`, `load` refused files whose rows had all returned. After
the restore of a later backup, it skipped files with lost rows and stored others twice.

**Cause.** The lost ticks belong to one cluster, and imported records keep the ticks of their source.

**Fix.** An imported record is judged by the tick of its restore. A backup marks the records in lost ticks, and adds such a record
for each [key of a piece](retry-after-recovery.md) in them. A stream continues after a marked record.

**Cost.** After a recovery, each backup reads the key archives, and holds those keys once per shard.

**Test.** `tests/backup/test_recovered_shards_in_backups.py`.
