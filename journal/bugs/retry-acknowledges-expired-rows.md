# A retry was acknowledged for rows that no answer ever had

**Found by** the independent review of the fix for [lagging shards](retention-waits-for-lagging-shard.md), and the independent test of the core.

**Symptom.** Two of five nodes were paused for 70 s under a retention of 40 s. Seven of ten batches got their first 200 afterwards, and 44 of
each one's 200 rows were in no answer.

**Cause.** An entry that waits in a log or a socket commits after the outage with its old stamp. The returning shard hid those rows as
expired, and answered the retry from the piece's record.

**Fix.** The controller's drop names the last tick at which a view covered the shard. The shard then treats the records of unreleased pieces
after that tick as absent, so the retry stores them again. A retry can reach the shard before that drop. So a gateway acknowledges
a piece that is past half of its retention only if the view from before it was sent covers it.

A scan with an `as_of` from the outage can still read the dropped copy for a minute, so `first_watermark` stays that of the first copy.

The test also showed `exact` being refused while the retained tick was past a lagging shard: its probe asked for a tick that the shard had
never closed. It now asks for the shard's own watermark.

**Rejected.** Storing every expired piece again would bring back rows that had been visible for their whole retention.

The first version finished batches in the background, as before, on the guess that the finish of an acknowledged batch is almost never lost. The fault test
(seed 2117) lost one within five minutes, and its resend stored 372 expired rows again. A keyed batch of a table with a retention is now finished before its
acknowledgement, so only batches that were never acknowledged store rows again.

**Cost.** One field in that command, one in an append's result, and two in the shard's manifest. Such a retry waits for the shard's return to be published. Keyed
inserts into a table with a retention wait for one more commit. If only the response or the finish is delayed by the outage, the batch counts as stored before it.
Rows still age from the attempt that stored them, so an acknowledgement can have a watermark whose rows have
been visible and have expired.

**Test.** `test_retry_stores_the_rows_that_expired_unpublished_on_a_lagging_shard` in `tests/views/test_retention_limits.py`. On a cluster,
all 200 rows of the ten batches were visible.

The independent test sent 1,807 keyed batches through outages longer than the retention, with resends, `DELETE`, `TRUNCATE`, a backup and
failovers, and saw no duplicate or revived row.
