# A batch that took over 10 s never completed, and overload collapsed ingest

**Found by** the independent test of storage.

**How it showed.** On logs that write 20 MB/s, a batch of 244 MiB got 503 six times and stayed partly stored. On 25
MB/s, 60 producers got 1.6 to 3.2 MB/s acknowledged.

**Cause.** All pieces carried the lease from the start of the attempt, which lasts 10 s. Later ones were logged in full
and then refused, and each retry began with the first chunk.

**Fix.** The gateway renews the lease every 2 s, ahead of queued rows, and a piece takes the newest lease when it is
sent. A large retry first asks which pieces are stored. A new batch gets 429 while rows have waited 8 s.

That stored the large batch at its first attempt, in 15.8 s, but overload still gave 0.8 to 17.6 MB/s by 20 s interval.
Two gateways with an 8 MiB entry for each of six shards stalled the syncs, so primaries handed over and the entries were
sent again. A gateway therefore halves its large entries in flight when one takes over 1.5 s. Two runs then gave 16.8 to
24.0 MB/s.

**Cost.** One small log entry per 2 s of a slow batch, and one more round trip for a retry above 2 MiB. Under that
overload, about as many attempts get 503 after 20 s as get 200.

**Test.** `test_batch_that_outlasts_its_first_lease_sends_each_row_once`, the two tests after it, and
`test_slow_entries_reduce_the_number_in_flight`, in `tests/store/test_writer.py`.
