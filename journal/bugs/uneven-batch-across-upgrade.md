# An uneven batch that 0.3.0 had partly stored could not be completed

**Found by** the independent review of the storage fixes.

**How it showed.** 0.3.0 stored 227,286 of 300,000 rows. After the upgrade, a retry raised that to 277,794 and got 413,
which promises that no row was stored.

**Cause.** The batch's record fixed its chunks, and one of them exceeded a log entry. Also, the 1 GiB limit was checked
before the key's record, and it depends on the number of shards, so it could refuse the retry of a stored batch.

**Fix.** The home shard records the cuts of the first retry beside the original chunk size. Each attempt asks which
original pieces are stored, and sends the other rows in the recorded cuts, under other piece ids. A batch over the
limit gets 413 only if its key has no record.

**Cost.** One more round trip for such a retry. An unfinished batch of 0.3.0 that exceeds the 1 GiB limit gets 409
`already_exists`: completing it [could exhaust the nodes' memory](repeated-texts-exhaust-nodes.md).

**Test.** `test_retry_is_not_refused_because_added_shards_would_make_the_batch_too_large` and the two tests after it, in
`tests/store/test_writer.py`.
