# A DELETE with a slow condition never completed

**Found by** the independent test of table changes.

**How it showed.** A condition of about 15 us a row on 3,000,000 rows of one shard committed, timed out at every
recount, and blocked later deletions.

**Cause.** The recount's timeout assumed even shards and 10 us a row, and each attempt queued another scan that could
not be cancelled.

**Fix.** The recount is a remote task with heartbeats, like training, and stops when its caller is gone. A purge
evaluates the condition once per segment instead of twice.

**Cost.** None measured. That `DELETE` completes in 244 s on a busy machine. Until the purge, every scan evaluates its
condition too, so an exact count and a second `DELETE` each passed their 60 s. A cached mask per segment would avoid that, but
the readers return no row positions to index it with; that was not attempted, and `test_scans_before_the_purge_evaluate_a_deletion_once` is expected to fail.

**Test.** `test_deletion_completes_however_long_a_shard_counts` in `tests/views/test_table_failures.py`.
