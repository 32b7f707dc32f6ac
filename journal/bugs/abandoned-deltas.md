# Abandoned deltas delay the next tick

**Found by** reading the code, in search of the cause of the [failed fault runs](../fault-testing.md#version-03).

**Symptom.** In those runs, one cluster's watermark was 9 to 11 s old while that of another on the same host was 1 s old.
This bug can produce that, but **is not shown to have caused it**: no stall of that kind was traced to it on real processes.
[A later trace](slow-ticks.md) found what made those ticks slow in the first place.

**Cause.** A late delta is hedged to a second merger after 2 s, and each merger hedges a shard to its other replicas after
2.5 and 5 s. So a slow tick can request each delta six times. Nothing cancelled the losers, which stayed in the queue of each
node's one thread for small deltas. The next tick waited behind them, and so could be hedged too.

**Fix.** A merger sends `CANCEL_DELTA` to the replicas once a hedged, failed or cancelled request has ended.

**Cost.** One message per replica for such a request, and none otherwise. Its effect on latency was not measured.

**Test.** `tests/views/test_abandoned_deltas.py`, for each of the three kinds of hedge.
