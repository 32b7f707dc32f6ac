# A rebuild trusted one damaged copy

**Found by** the independent test of the coordinator.

**Symptom.** One flipped bit in a copy made a table count 0 of 3,000 rows. One in `shard-records.json` made all nodes delete
a shard.

**Cause.** Neither file had a checksum, and among equal revisions the greatest value won. A node also deleted its copy at
any error while opening it, such as a full disk, and then counted as intact.

**Fix.** Both files, and the database of the embedded coordinator, have a checksum. A node with a damaged file counts as
missing. For the files of 0.3.0, the most frequent value of a revision wins. A copy is replaced only if its contents are
invalid and a new snapshot has been read, and the file is never absent.

**Cost.** The SQLite schema and `shard-records.json` have version 2. Opening a database reads all of it. A damaged key or
revision in a file of 0.3.0 stays undetected.

**Test.** `tests/coordinator/test_database.py`, `test_shard_records_with_a_flipped_bit_are_not_read` and
`test_damaged_records_without_a_checksum_are_outvoted`.

The independent test of this fix rebuilt three real nodes under load three times, each with other damaged files on one node, and lost
nothing. It found that [damage to SQLite's log](copy-log-hides-damage.md) went unnoticed. The command also told the operator to start
a running node with a damaged copy "on an empty directory if the data is lost"; it now says that the node replaces the copy.
