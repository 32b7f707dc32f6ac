# A backup or a restore took a dropped table for an empty one

**Found by** the independent review of the code.

**Symptom.** In process, a table that was dropped and created again just after the watermark was backed up empty. A backup
failed once the shards had deleted a dropped table. A restore kept loading a dropped table.

**Cause.** The catalog is read after the manifest, which omits dropped and empty tables alike.

**Fix.** If the manifest has rows of a table that the catalog lacks, or a shard has deleted a table, the backup takes a new
watermark. The shards also count the tables that the manifest omits. A restore checks the catalog before each batch.

**Cost.** A retry after such a drop.

**Test.** The three tests of dropped and replaced tables in `tests/backup/test_concurrent_changes.py`.
