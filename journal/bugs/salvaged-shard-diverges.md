# Replicas held different rows after a recovery from a damaged source

**Found by** the independent test of the operator's tools.

**How it showed.** At one `as_of`, a `complete` count was 20,126 from the source and 30,000 from its followers.

**Cause.** The source removed a damaged file outside the log. Followers replayed the entries of that file instead of copying a
checkpoint.

**Fix.** A replica that opens drops the entries from before the override that its checkpoint covers, so followers get a snapshot.
An empty follower drops such entries too, since a restart finds them in its own log. Both rules depend only on the generation, and so
outlast restarts.

**Cost.** Followers of a restarted source copy a checkpoint.

**Test.** `test_no_replica_replays_the_rows_of_a_file_that_the_source_has_lost` in `tests/replication/test_shard_recovery.py`.
