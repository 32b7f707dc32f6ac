# An S3 backup with permanent keys could not be restored

**Found by** the independent test of backups.

**Symptom.** After any `load`, a backup to S3 exited with 0, and every restore called a batch file damaged.

**Cause.** pyarrow's `open_output_stream` compresses by file suffix, so `.zst` files were compressed twice. The only S3 test
had no permanent key.

**Fix.** Writes pass `compression=None`. The reader removes an outer frame that has no content size, so the backups of 0.3.0
can be restored, also after a copy to a directory.

**Cost.** None.

**Test.** The S3 test in `tests/backup/test_destinations.py`, and `tests/backup/test_released_backups.py`, whose fixtures
0.3.0 wrote.
