# Each restore doubled the permanent batch records

**Found by** the independent test of the operator's tools.

**Symptom.** 14 rounds of backup, `DROP TABLE` and restore turned 1,000 records into 16.4 million.

**Cause.** A record did not name its table, so a restore imported those of all tables under a new mask, and the next backup
exported both sets.

**Fix.** The expiry field of a permanent record, which was a constant, holds a 62-bit hash of its table's id above every
reachable age. A backup exports only its tables' records, and a restore imports only those of the restored ones. Records of
earlier versions have no table; a restore imports them once, under its own id. Five rounds then gave 1,005 records.

**Cost.** The records keep their size. Those of dropped tables stay on the shards, so each restore of records without a
table still adds one copy of them there.

**Test.** The test of batch records in `tests/backup/test_repeated_restores.py`.
