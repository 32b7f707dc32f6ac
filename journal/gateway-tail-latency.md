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
