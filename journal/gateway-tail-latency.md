# The gateway's tail latency, overload and refinement under load

One measured gateway per variant, the variants side by side on the same queries, on a 32-core VM that other work kept at
a load of 10 to 45. Runs lasted 4 to 15 s and **most were made once**, so only large ratios mean anything.

- Cluster A: 32 nodes, about 220M freight rows, the embedded coordinator, the first model kernels.
- Cluster B: 8 nodes, 30M to 46M rows, etcd, the faster kernels.

Checked answers were covered in every run that checked any (2 to 6 answers a run).

## What stalls the event loop

A watchdog logged each stall over 70 ms with the loop thread's CPU time, its run-queue time and its stack.

| Cause | Evidence | Change | Result |
|---|---|---|---|
| Collection of the youngest generation at a threshold of 50,000 | Pauses of 60 and 80 ms that freed 21,000 and 33,000 objects | Thresholds 2,000, 10, 100 | Longest pause 13 ms |
| One query start per two or three loop iterations | With ingest, p50 was 840 ms (A, 30 queries/s, 300,000 rows/s), of which the view and the models explained about 130 | 10 ms of CPU per iteration instead of a count | Not isolated. The one later pair at that rate was near saturation and **worse**: p50 463 ms against 221 for the old code |
| Waiting for the GIL | Stalls of 100 ms held 20 to 45 ms of the loop's CPU | See below | |

The high threshold had been meant to save time. It only gathered the same work into one pause.

## Threads double the cost of short model queries

B, 80 queries/s and 250,000 rows/s, which is past the gateway's capacity:

| Variant | Model CPU, mean ms | Answers per second |
|---|---|---|
| On the loop up to 5 ms | 11.3, 12.8 | 33 |
| The same, switch interval 0.05 ms | 14.3 | 25 |
| On the loop up to 30 ms | 5.6, 6.2 | 51 |

A model query releases the GIL many times, and each release is a handoff while other threads run. The inflated cost then
predicts that the next query belongs in a thread too. The threshold is now 25 ms. At 80 queries/s without ingest, with all
changes here, gateway CPU fell from 16.4 to 12.1 ms a query; p50 was 89 and 81 ms, and p99 255 and **321** ms. Before this
change, with ingest, it was 16.0 against 16.5 ms and p99 315 against 469, so the CPU gain is this change's. An earlier
trial with slower kernels had found no gain. A switch interval of 0.1 ms made no clear difference on A (p99 388 against 444).

The cost of a shape now also depends on which group columns are filtered, so that a cheap drill-down does not put a
query over all lanes on the loop. Not timed.

## Overload

A burst and an overload need different bounds. The backlog stays at 64 or more until three samples in a row have a
refusal, and then drops to 80 ms of work. A, 300 queries/s:

| | Admitted p50 | p99 | Refused p50 | Answers per second |
|---|---|---|---|---|
| Before | 1,103 ms | 1,571 | 33 | 57, 58 |
| After | 129 ms | 551 | 22 | 49, 44 |

The price is 15 to 25% of the answers, probably because the old bound fell on the thread queue and so refused expensive
queries first. **Not solved:** when ingest also saturates the gateway (B, above, with the 5 ms threshold), iterations
take up to 100 ms. An etcd read needs several of them, so it took 360 ms at p90, some queries got 503, and refusals waited
up to 5 s, probably in the listen queue. Give ingest its own gateways.

## Refinement

Under contention the scan had 40 ms and 0.05 cores. Now it ends 90 ms after arrival, below the p99 goal, with 0.4 cores,
and only drill-downs and small tables qualify. The others leave before any planning or second estimate.

| Drill-downs that read rows | Before | After |
|---|---|---|
| A, 30 queries/s | 1 of 24 | 10 of 24 |
| B, 80 queries/s, saturated | 0 of 48 | 3 of 48 |

One at a time on A, 57 of 60 met 2%, with p50 48 ms and at most 267 ms. Under load the goal is missed: of 30 attempts,
16 were predicted to be too slow and 2 were late.

A one-lane scan of one shard (8 segments, thread CPU, nine alternating timings) fell from a median of 21.6 ms to 16.9 ms
with cached footers and row groups trimmed to the key; the two were not timed apart. Decoding whole row groups of 32,768
rows is the largest remaining part, so smaller row groups are the next step.

## Load generator

Against a mock server with the mix's result sizes, at 4,000 queries/s:

| Processes | Client CPU ms per query | Send delay p99 ms |
|---|---|---|
| 2, the old default | 0.63 | 2,110 |
| 2, with fewer collections and no yield when behind | 0.49 | 83 |
| 10, the new default | 1.36 | 16 |

## No measured gain

- Sharing a coordinator read over 15 ms instead of 5 caps reads at 67 a second instead of 200. One-group queries cost the
  same before and after: 6.5 and 6.4 ms on A at 120 a second, 6.8 and 6.8 on B at 150.
- Touching a model's pages when it is loaded, and encoding Arrow results of up to 512 KiB on the loop, were not timed.
- A one-group query makes about 1,850 Python calls. Under the profiler, models take 27% of its time, planning 16%, parsing
  14%, finishing 6% and Arrow 3%; no function takes over 5%. Only a cache of plans by template would remove much of that,
  and it was not built. With etcd, its HTTP requests take another 12% at 80 queries/s. JSON encoding is unchanged.
- Retraining and node faults were not measured with these changes.

# Second pass

Four nodes, 26M freight rows and etcd, on a 32-core VM at a load of 11 to 57. An open-loop driver outside the repository
sent the standard mix. "Before" is fcf21cb; "after" also has that day's faster model code, except where model time is
subtracted. "Large models" are 21 streaming models of 1.57B rows, substituted into real gateway processes.
[shared-majority-reads.md](shared-majority-reads.md) and [statement-templates.md](statement-templates.md) have two of the changes.

## CPU outside the models

Six processes, 300 queries/s, Arrow, `model` mode, load 50, three alternating runs:

| | CPU outside `estimate_groups`, ms a query | p99, ms |
|---|---|---|
| Before | 5.6, 5.5, 5.3 | 88, 72, 86 |
| After | 3.8, 3.8, 3.7 | 61, 55, 49 |

**The aim of 1.5 ms is missed.** Timers around each part, which themselves add about 0.3 ms, gave:

| Parse and plan | HTTP server | etcd client and polling | View, admission, cache, metrics | Event loop and TLS | Finish | Arrow |
|---|---|---|---|---|---|---|
| 0.83 | 0.8 | 0.76 | 0.5 | 0.44 | 0.37 | 0.2 |

`perf` puts two thirds of a `SELECT 1` in the interpreter and 9% in the kernel, with no other hot spot. The same parse and
plan take 0.2 ms in a loop: the bound is cache misses of interpreted code that runs once per wake-up, plus template misses in
a young process. Batching is what lowers it. A saturated process answered repeated queries in under 1 ms each, all parts included.

## The listen queue

The refusals that waited 5 s, above, were libuv accepting one connection per loop iteration. An open-loop client opens
connections exactly when the gateway is slow. The listener now drains up to 64 after each. One process, 600 queries/s:

| | Refusals, p99 ms | Admitted, p99 ms |
|---|---|---|
| This change alone: without / with / with | 4,985 / 163 / 129 | 5,268 / 798 / 792 |
| Before, three runs | 3,711, 3,633, 4,188 | 3,826, 3,743, 4,357 |
| After, at a lower host load | 62, 65, 99 | 339, 347, 414 |

The admitted tail is the first second, while the backlog may still hold 64 queries. That floor stays, since closed-loop
clients with a connection pool would otherwise be refused.

## Head-of-line blocking

Large models, two processes at 80 queries/s, the variants side by side. Moving more queries to threads made it worse
again, with idle cores on the host:

| On the loop up to | p99, ms | CPU, ms a query |
|---|---|---|
| 25 ms (kept) | 392, 259, 193 | 19.8, 16.8, 16.4 |
| 8 ms | 542, 319, 266 | 21.9, 18.5, 18.8 |

Each process is a queue of its own, and at 65% utilization that alone explains these tails. More processes than cores let
the kernel's scheduler pool the cores, and shared reads make processes cheap. Four pinned cores, alternating:

| Processes | p99 at 150 queries/s | At 190 | CPU, ms a query |
|---|---|---|---|
| 4 | 387, 260 | 171, 299 | 14.8 to 16.0 |
| 12 | 188, 151 | 187, 231 | 15.7 to 17.3 |

Handing queries to idle sibling processes was not built: a blocked loop cannot hand anything over.

## A restarted gateway

| Cause | Change | Result |
|---|---|---|
| The first queries build each model's lookup tables | Up to 2 s of warm-up queries before the ports open | p99 of the first 2.5 s, large models: 284, 198, 177 ms without, and 107, 135, 95 with |
| By reading: every new gateway could start a 60 s audit at once | An audit over 1 s waits until the budget has accrued | Not measured |
| By reading: an audit opens up to 1,000 TLS connections back to back | 20 shards a second, and a random start | Not measured |

With 21 models, building a view's model set takes 1 to 4 ms, so per-tick work needed no change here.

## Large results

| JSON, 18,000 x 10 cells, medians of 41 alternating timings | Against the old encoder in the same run |
|---|---|
| Eight digits per word, floats converted in a vectorized pass | 6.8 against 9.4 ms |
| Also text and times without Python objects | 5.0 against 7.1 ms |

Writing words alone left floats at 50 ns each; the separate pass took them to 21–30. The second change gains no time that
shows. It is for the GIL, which those objects had held in half of the samples in which it was held.

One process at 40 queries/s, while another client repeats a query in the same process; p50 / p99 in ms:

| | Alone | Beside a 51 MB JSON result | Beside an exact scan by lane |
|---|---|---|---|
| After, three runs | 17 / 52, 16 / 87, 19 / 60 | 29 / 101, 25 / 125, 35 / 226 | 17 / 48, 21 / 55, 18 / 54 |
| Before, one run | 22 / 84 | 55 / 230 | 25 / 105 |

A scan delays nobody. A huge result still doubles the latency within its own process, probably through GIL handoffs.

## Dashboards

An answer now lasts until the next watermark instead of a second, and keeps its encoded body. 40 distinct queries at 500 a
second on one process cost 1.42, 1.35 and 1.25 ms each, the recomputation after each tick included, and 0 to 8 of 3,000
were refused. Before, 363 to 1,587 were. With JSON it is 2.2 ms. A hit still parses and plans its filter.
