# Cutting chunks by size refused a small batch of repeated texts

**Found by** the independent review of the storage fixes. No release had this bug.

**How it showed.** On three shards, a 20 MB batch of 1,000,000 rows that used 4,000 texts of 2 KB got 413; 0.3.0 stores
it in 0.3 s. 400,000 such rows took 4.1 s and 325 MB of logs, against 0.4 s and 54 MB.

**Cause.** The [fix for uneven rows](uneven-batch-partly-stored.md) halved a chunk until its pieces on all shards
together had 16 MiB. Both halves use the same texts, so that ended only when nearly every row had its own copy.

**Fix.** A chunk is halved only if that adds at most 10% to its size, or if one piece could exceed 48 MiB.

**Cost.** A log entry with repeated texts can have 48 MiB.

**Test.** `test_texts_that_repeat_on_every_shard_are_sent_once_per_chunk` in `tests/store/test_writer.py`.
