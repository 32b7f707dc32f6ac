# A batch of uneven rows was partly stored and then refused for good

**Found by** the independent tests of histories and storage.

**How it showed.** 288,000 short rows and 12,000 of 8 KB got a final 413 with 227,286 rows stored. Other clients' small
batches in the same round got that 413 too.

**Cause.** Chunks were cut by the mean row size, so one exceeded the 64 MiB of a log entry. A round put all pieces for a
shard into one command, whatever their total.

**Fix.** Each chunk is measured before the batch is opened, and halved until it has at most 16 MiB. The batch's record
lists the extra cuts. A round whose command exceeds 32 MiB, or that cannot be encoded, is halved. The first attempt
timed out on large rounds, because each chunk brought its batch's whole 96 MB dictionary to be merged; large
dictionaries are reduced to the used entries first.

**Cost.** Together with the [renewal of leases](slow-batch-never-completes.md), writing 50,000 freight rows to 12
in-process shards takes 13.6 to 15.5 ms of CPU instead of 11.4 to 12.7, in three alternating runs on a busy machine.
Log entries and shard manifests have format 3. [A batch that 0.3.0 left in this state](uneven-batch-across-upgrade.md)
needed a further fix.

**Test.** `test_batch_with_uneven_rows_is_stored_beside_small_ones` and
`test_batch_that_cannot_be_encoded_fails_no_other` in `tests/store/test_writer.py`.
