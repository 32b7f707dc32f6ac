# A large exact query counted rows twice, or omitted them, while a replica moved

**Found by** the second independent test of recorded histories.

**Symptom.** During a drain, with pauses that caused two hedged requests, a `GROUP BY` counted 8,049,136 and 7,963,148
of 8,000,000 rows, as `complete`.

**Cause.** Hedged requests share a scan id, but each replica ends the piece at its own segment's end. The loser retained
its payload, since the cancellation did not reach a leaving replica. When the fetch was hedged to it too, it returned
that payload, whatever ticks the request named.

**Fix.** A retained payload is returned only if it ends at the requested tick. Cancellations are one-way messages, so
sending them to more replicas would not have been enough.

**Cost.** None.

**Test.** `test_retained_payload_of_other_ticks_is_not_fetched` in `tests/gateway/test_scanner.py`.
