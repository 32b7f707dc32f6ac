# Backup and restore had no bound on their memory

**Found by** the independent test of backups, and the independent test of the operator's tools.

**Symptom.** A node built a whole shard's text as one file in memory. Restoring a table that had gained 150 columns took a
node to 6.6 to 8 GB.

**Cause.** A text counted as 4 bytes in a file's size. A restored batch was a row group, whose size counted only the columns
in the file.

**Fix.** An export is a series of files that end at 32 MiB, and its range follows the segments' decoded size. A restored
batch is limited by all columns of the table. For 1 GB of text, the largest file fell from 308 to 39 MiB, and the node's
peak from 961 to 685 MiB. The widened table peaked at 3,694 MiB; the tester had measured 3,072 MiB without the trigger, and
3.6 to 4.3 GB on the source. Each figure is one run.

**Cost.** More files.

**Test.** The two tests of limits on files and batches in `tests/backup/test_backup_files.py`.
