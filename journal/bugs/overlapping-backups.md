# Overlapping backups, or a paused node, destroyed a committed backup

**Found by** the independent test of backups.

**Symptom.** A slow run deleted files that a later one had reused. An empty cluster replaced another cluster's first backup.
A resumed node replaced a file under a restore, which lost and repeated 1,680 rows.

**Cause.** A run decided everything from a listing at its start. Replicas wrote different row orders under one name.

**Fix.** A name with a checksum never gets other content. A run writes a pending index, checks that the newest index and its
cluster are unchanged, commits, and deletes only if it then sees no later index, pending or committed. `backup/commit.py`
has the argument. A conditional write in the coordinator gives each run its own watermark.

A lock was rejected: pyarrow has no conditional write on S3, two clusters share no coordinator, and a paused holder would
still delete after its lease.

**Cost.** The index is written twice. An overtaken run takes a new watermark. A resumed node leaves extra files until the
next backup.

**Test.** `tests/backup/test_commit.py` runs two commits in 336 interleavings. `tests/backup/test_destinations.py` runs
three commands at once.
