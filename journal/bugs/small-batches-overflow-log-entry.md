# Many small batches of a wide table could overflow a log entry

**Found by** the independent test of the core, from reading the code.

**Symptom.** 4,000 queued commands of a table with 250 long column names made one entry of 140 MB, which a shard refuses for
good. It was not seen on a cluster.

**Cause.** Each command carries its schema, and the outbox counted 128 bytes for it.

**Fix.** It also counts 48 bytes per column.

**Cost.** None.

**Test.** `tests/store/test_outbox.py`.
