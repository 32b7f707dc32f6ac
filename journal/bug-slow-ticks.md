# Exact queries waited over 8 s for a tick

**Found by** the [full fault test](fault-testing.md#version-03) (known bugs 5.7 and 5.8).

**Method.** A temporary hook recorded the start and end of each phase of a tick, each RPC and each thread's work, in every process.
Nine scenarios with seed 1910 on eight cores then had exact queries of 5 to 8 s in `empty-disk`, `cut-node-controller`, `pause-node` and
`rolling-restart`. Their scans took under 1 s. The rest was the wait for the tick in progress, for their own tick, and for its publication.

**Cause 1: threads that compete for the GIL.** A tick took 0.3 s at the median, but 1.5 to 3.5 s whenever one node ran three to six background
threads. Its event loop takes the GIL for each callback, so a ping took 0.4 s, and a tick needs dozens of such steps in sequence.
The threads were small training steps, which a fault makes pile up, and checkpoints, which a `DELETE` or a repair starts on all of a node's replicas at once.
They gained nothing by it: checkpoints used 36 s of CPU in 187 s.

**Fix.** A node runs the steps of small jobs one at a time, and small checkpoints too. One that takes 2 s, or 5 s for a checkpoint, loses the
lock, so a wide table or a paused peer cannot block the others.

**Cause 2: a stopping controller never resigned.** A cancelled `gather_or_cancel` cancelled its coroutines again as soon as the first had ended,
which interrupted the others' cleanup. Every orderly stop of the controller therefore cost a failover: 1.1 s after its exit while a query waited.

**Fix.** Each coroutine is cancelled once. The successor now takes over before the old process has exited.

One traced run each, on eight cores of a shared host. The second still had a limit of 1 s for checkpoints.

| Slowest exact query, s | 189c1a4 | With both fixes |
|---|---|---|
| `cut-node-gateways`, `cut-node-node`, `cut-gateway-controller` | 2.2, 3.0, 2.9 | 1.8, 1.7, 2.7 |
| `cut-node-controller` | 5.9 | 2.8 |
| `empty-disk` | 5.1 | 2.4 |
| `pause-node` twice, `pause-controller` | 1.0, 5.3, 2.6 | 0.9, 2.2, 3.0 |
| `rolling-restart`, each node | 6.9, 4.0, 8.0, 8.0, 6.3 | 7.2, 2.7, 2.5, 2.0, 1.5 |
| p90 of all ticks | 1.26 | 0.72 |

In the 7.2 s, checkpoints outlasted that second and overlapped again, so the limit became 5 s.

**What it does not fix.** The test's load needs about five cores. On four, eight scenarios passed before and after, with no gain: the p90 of ticks was
1.00 and 1.06 s, and the slowest exact query 4.4 and 6.5 s. The failed runs of 0.3.0 were not traced, so their share of each cause is unknown.
The remaining timeouts each occur once per fault: 1.1 s to replace a paused node, 2.5 s to find a detour, and 2 s for a gateway that has stopped loading.

**Pauses and a lost zone.** `benchmarks.paused_replica` (seed 93) now had pauses add -0.9 to 1.3 s. The machines on which a pause added 6 s to queued scans were not
available again. Nine kills of one of three hosts, under ingest and eight clients' exact queries, failed none of 1,953; the slowest took 2.2 s.

**Cost.** A step of a small job can wait up to 2 s for each step ahead of it on its node. The traced runs planned 339 windows in 345 s, and 304 in 320 s.

**Test.** `tests/views/test_tick_delays.py`.

**Independent test.** With 21 written tables, two pauses and a rolling restart of four nodes, the watermark lagged by at
most 4.1 s.
