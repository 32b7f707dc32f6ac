# Keyed retries after `recover-shard` skipped some rows and duplicated others

**Found by** the independent test of membership changes. **Partly fixed.**

**How it showed.** A recovery lost 690 of 3,000 rows. Resending all batches got 200 each time, and left 575 rows absent and
385 stored twice.

**Cause.** A key's record is on one shard, and its rows are on many. Either can survive without the other.

**Fix.** The recovered primary stores in the coordinator the ticks that its copy missed. The retry of a batch that
finished in those ticks is refused with `already_exists`. Streams are exempt, so that they continue.

**Open.** If the record itself was lost, the key looks new, and the surviving rows are stored twice. No other shard knows the
key: pieces have random ids, and are forgotten after 10 s. Refusing unknown keys would stop all inserts. A second record on
another shard would double the records, and can be lost with the first; it was not built. Rows lost with a damaged file of
the source are not covered either. In the case above, 25 of the 30 retries are refused; the other 5 still duplicate 385 rows.

**Cost.** The refusal also hits batches of that time that had no row on the shard.

**Test.** `test_retry_of_a_partly_lost_batch_is_refused_or_stores_each_row_once` in `tests/views/test_recovered_shards.py`.
Its case with the lost record is expected to fail.
