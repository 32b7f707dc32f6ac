# Exact queries waited over 8 s for a tick

**Found by** the [full fault test](../fault-testing.md#version-03) (known bugs 5.7 and 5.8).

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

## The run of seed 1911 at c292406

It failed `progress` under two one-way cuts, while two CI runs used the host's other 24 cores and its disk. **The cause was lack of CPU, not slow syncs or the cuts.**

Every exact query that timed out had no `as_of`, and so waited for a tick. Watermarks came every 2 to 5 s, and were 3 to 6 s old on arrival. Such a query
waits for the tick in progress, its own tick and their publication. Exact queries already took 4 s at the median before the first cut began.

| Scenario | What changed |
|---|---|
| `cut-coordinator-gateway-one-way` | No term and no primary. Two queries passed 8 s. |
| `cut-node-controller-one-way` | No primary. The detour took 2.2 s, and ticks were then quick for 15 s. The controller handed over because of the cut, as designed, when ticks had slowed again. Its successor was deposed 16 s later, while it also merged a window of 16M rows, and no watermark arrived for 11 s. |

The sync log has no times. But etcd logged no sync of over 1 s, and no primary moved off a slow disk, which takes 3 s of syncs over 100 ms.
[Experiments](../fault-testing.md#the-failed-run-of-seed-1911) separate the two conditions by the requests that need no sync:

| Median of 20 s, ms | Model query | Exact with `as_of` | Insert | Exact without |
|---|---|---|---|---|
| The failed run, in the first cut | 20 to 35 | 1,060 to 1,270 | 720 to 830 | 5,100 to 6,500 |
| The same run, four minutes later | 9 to 11 | 220 to 260 | 100 to 130 | 800 to 1,400 |
| Eight cores | 10 to 13 | 50 to 130 | 30 to 70 | 340 to 780 |
| Eight cores, 100 ms added to each sync of nodes and gateways | 10 to 12 | 30 to 120 | 680 to 720 | 1,500 to 2,550 |
| Three cores | 15 to 19 | 110 to 460 | 130 to 620 | 1,000 to 4,800 |
| Two cores: **the same violation** | 21 to 34 | 260 to 560 | 380 to 1,170 | 3,000 to 8,000 |

The experiments' tables had a tenth of the rows, so their scans are shorter. With 14M rows per table, the load took 5.6 of eight cores, and each node's GIL
was held 44% of the time, so cores of half the speed saturate it. The failed run had eight cores of its own, but they are virtual, and its fastest 5% of model
queries took 10 to 14 ms in place of 4 to 5. That the CI runs slowed those cores is an inference; it was not measured.

Two suspected amplifiers were none. On two cores, the median tick took 1.6 s, 1.6 s with deltas hedged only after 10 s, 1.7 s without niceness, and
1.85 s with both changes. All four runs failed.

**Open.** Building deltas is most of a slow tick, and a scan needs none of them. But an exact answer at an unpublished tick would make every later model query wait for
that tick, since watermarks never go back. That was not built. `test_exact_query_does_not_wait_for_a_slow_delta` is expected to fail.

**Pauses (5.8).** `benchmarks.paused_replica --seed 93 --pauses 7 --rows-per-s 80000` added at most 1.3 s on four cores, 1.1 s on two, and 1.1 s on one, where queries took
3 to 11 s without a pause. So the 6 s were not reproduced. One path to such a delay remains: while half of the nodes take over 125 ms for a ping, the gateway reports none, and the
ordinary timeouts of 2 to 5 s apply. Reporting sooner would [depose more live nodes](busy-controller-deposed.md).
`test_paused_node_is_reported_while_the_other_nodes_answer_slowly` is expected to fail.
