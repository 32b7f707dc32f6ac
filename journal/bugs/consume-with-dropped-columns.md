# `consume` stopped for good on a table with many dropped columns

**Found by** reading [the fix that counts dropped columns](dropped-columns-bypass-batch-limit.md), and reproduced by its independent test.

**Symptom.** With 400,000 records of 8 bytes, and 250 of 251 columns dropped, `consume` exited with "the decoded batch exceeds 512 MiB".
So did its restart, because the batch's offsets were reserved.

**Cause.** The consumer cuts parts by the public columns, and one round can have about 330,000 records.

**Fix.** After a 413, the consumer sends the batch in the parts of a wide table, which have at most 125,000 rows. A retry gets the same
413 and makes the same cuts. Always using those parts was rejected: a batch that an earlier consumer had sent would conflict.

**Cost.** Such a batch is sent twice. If version 0.3.0 has stored it without releasing it, the consumer stops and advises `--skip-to`.

**Test.** `test_batch_of_many_records_is_stored_in_a_table_with_many_dropped_columns` in `tests/client/test_consume.py`.
