# A batch that was sent while shards closed the tick of a TRUNCATE was stored twice

**Found by** the independent test of the core.

**Symptom.** Three requests with one key left 200 rows of a 100-row batch, in 4 of 8 trials with one link stalled for 0.2 s.

**Cause.** The home shard judged by its own tick whether an open batch could have truncated pieces. It had closed the tick,
and the rows' shard had not. It therefore accepted the first attempt's finish after a retry had stored the rows again, and
that finish made the key count as truncated.

**Fix.** An open record holds the last truncation that a request has shown. A retry that shows a later one marks it, whatever
its tick.

**Cost.** None.

**Test.** `test_finish_of_truncated_pieces_is_ignored_if_the_home_shard_closed_the_tick_first` in
`tests/store/test_tombstones.py`.

An independent test repeated the case eight times on a cluster, without a duplicate.
