# Where a streaming gateway's CPU goes, and overload on slow hosts

**Problem.** A query took 21 ms of gateway CPU on one host and 48 ms on 50 servers, against a target of 12. A slow gateway host
queued queries for seconds instead of refusing them. **The CPU target is still missed, and estimation is 55 to 80% of it.**

## The breakdown

Thread CPU timers around each part of real gateway processes, exclusive of nested parts, in ms per query. They add about 0.3 ms.
A sampling profiler was tried first; on a loaded host it counted run-queue time, and gave the idle event loop 18%.

| | Small | One host | Separate servers |
|---|---|---|---|
| Commit; mix | 51de788; standard | 596d402; basic | 49e40ff; standard |
| Nodes; `freight` rows; rows/s | 8; 20M to 80M; 1.5M | 32; 60M to 150M; 2M | 12; 1.0B in 14 windows and 21 deltas; 2M |
| Queries/s per process | 25 | 25 | 14 |
| **Total** | **13.6** | **19.7** | **56.9** on one host, with up to 100 ms on the loop |
| Estimation | 7.7 | 13.6 | About 45: window cells 18, delta points 12, window samples 5 |
| Preparing each view | 0.5 | 0.8 | 2.8 |
| Downloading and opening files | 0.2 | 0.2 | 1.6 |
| Refinement, without the nodes' time | 0.7 | 0.4 | Under 0.4 |
| Parsing and planning | 0.9 | 0.8 | 1.1 |
| Finishing | 0.6 | 0.7 | 0.8 |
| Admission, view, coordinator read, offloading | 1.0 | 1.0 | About 1 |
| HTTP and Arrow | 0.9 | 0.8 | About 1 |
| Audits | 0.01 | Under 0.03 | Under 0.4 |
| Event loop, TLS, timers, garbage collection | 1.2 | 1.3 | 3 |

In the small setup, `perf` put 38% of a process in the interpreter, 32% in compiled kernels, 9% in Linux and 7% in NumPy. Parsing and
planning take four times as long as in a loop, probably because each query starts with cold caches. Outside estimation, no function
takes over 2%. Even free estimation would leave 6 ms on one host, and the goal is 4.

| Option | Result |
|---|---|
| Prepare each view once per host, and map it | The first guess, and wrong: it is 4 to 5% of the CPU. Not built, since each process has its own dictionary codes. |
| Huge pages for the heap (`MADV_COLLAPSE`), side by side | 13.6 against 14.0 ms, and the processes no longer share their forked pages. Rejected. |
| No periodic `malloc_trim` | Not built. It causes about a third of a process's 3,500 page faults a second, perhaps 0.2 ms a query, but bounds its memory. |
| Queries on the event loop up to 50 ms instead of 25, side by side on `many_to_many` | 18.7 against 18.1 ms, and the same p99. Rejected. |
| The same up to 100 ms, on alternate hosts of the separate servers | 54 to 62 against 49 to 65 ms. Rejected. |
| A query on the loop restarts in a thread after at most 100 ms instead of 50 | Kept, but not timed. Restarts had wasted 0.4 ms on one host and 3 ms on the separate servers. |

## Overload

The backlog had always been allowed 64 queries, until three samples in a row had a refusal, and one sample without a refusal
restored that. At 100 ms of wall time a query, 64 are over 6 s.

- Overload now also begins when a pending query is over 1 s old in three samples. Samples are taken at arrivals, so one
  burst is never refused. Reporting waits only when a query started missed mild overloads: too few samples had such a start.
- The bound then grows back by half per sample, and only while the backlog drains. Leaving after some time without a refusal
  cannot work: a bound of six refuses a few percent of Poisson arrivals at 70% utilization, for good.
- Under overload, a query that has waited 1 s is refused, refinement stops, and the heaviest user's queries do not count against others.
- A process with a full backlog gets no offloaded queries. Letting it offload to any sibling with room was worse: all chose the
  same one, and 67% of the requests were forwarded, against 45% before and 24% now.

Six gateways pinned to two cores of a loaded host, at 500 queries/s, one run each:

| | Answers/s | Answered: p50 / p99, ms | Refused: p99, ms | 503s |
|---|---|---|---|---|
| 51de788 | 135 | 457 / 1,926 | 745 | 14 |
| 4285c98: the bound and the waits | 139 | 359 / 931 | 489 | 0 |
| b4d6f25, with costlier models and at a higher host load | 119 | 352 / 1,166 | 568 | 2 |

[docs/benchmarks.md](benchmarks-of-the-mixtures.md#64-gateway-cores) has 49e40ff on 64 cores. Its answers per second fell from 1,900 to 940 as the
rate rose to 6,000. The models grew meanwhile, and a refusal costs about 0.8 ms; the two were not separated. At 1,600/s, p99 reached
2.5 s with only six 429s, which led to the rule by age. That rule has not run on separate servers.

Left: 0.1 to 1.4% of the queries got 503 under overload, when a view loaded late. A mild overload still has a p99 near 2 s.

## A paused node

- At 800 queries/s on the separate servers, p99 was 171 ms before a server's pause, 152 during it and 166 after it.
- Ten downloads in that run waited 10 s for a holder that was paused after their first chunk. A download now leaves a holder that
  ignores pings. A fixed hedge delay was rejected, since it would double the transfers of a slow receiver.
- On one host, the ratio is mostly not the pause. The run starts from a settled table, and p99 rises with the deltas and the
  first training jobs: it was 122, 165 and 198 ms before, during and after the pause. Idle time fell from 55% to 15% meanwhile.
- In the small setup, the slowest 1% are refinements, which may take 200 ms. Without their scans, p99 was 94 ms instead of 201.
- The local launcher gave each process its own session. Linux's autogroup then gives each an equal share, so the niceness of
  training threads had no effect on the gateways. The nodes now share one session. A gateway's event loop then waited 1 to 3 ms per
  query for a core, with 13% or more of the host idle. With the gateways in that session too, it waited 4 to 26 ms at 7 to 20% idle, on `many_to_many`.

## Result on one host

Alternating 36 s runs of `benchmarks/throughput.py` with seed 56, from 60M settled `freight` rows, with the basic mix. The last column has the standard mix.

| | Version 0.2.0 | abfa58f | abfa58f, `many_to_many` |
|---|---|---|---|
| Load, M rows/s, on three replicas | 4.5, 5.4, 5.9 | 4.6, 4.6, 5.0 | 4.8 |
| Gateway CPU per query, ms | 10.9, 11.4, 11.4 | **18.6, 20.3, 19.6** | **20.1** |
| p50, ms | 23, 23, 23 | 31, 33, 33 | 33 |
| p99, ms | 140, 139, 142 | 128, 134, 137 | 140 |
| ... before the pause | 118, 141, 119 | 121, 113, 118 | 131 |
| ... during the pause | 155, 125, 149 | 138, 130, 143 | 133 |
| Node cores | 12.9, 12.4, 11.6 | 10.2, 10.0, 9.3 | 10.5 |
| Cells with 100,000+ rows within 2%, in the checked answers, % | 93.6, 93.9, 94.5 | 98.5, 98.1, 97.8 | 99.1 |
| Coverage of those answers, % | 100.0, 100.0, 100.0 | 100.0, 100.0, 100.0 | 100.0 |

The earlier figures, of 56f60e1 with seed 54, were a p99 of 298, 224
and 197 ms, of 384, 259 and 224 ms during the pause, and 21 to 22 ms of CPU. Now they are 128 to 137, 130 to 143 and 19 to 20 ms. Cheaper
estimation, denser deltas and the shared session all came in between, and **their effects were not separated**: the one run with a
session per node had a p99 of several seconds, but its hypervisor withheld half of the CPU. So it did, less, in a `freight` run with one
session for all processes (p99 624 ms). `many_to_many` had a p99 of 408 ms at 596d402 with that one session, and has 140 ms now.

# Five minutes on one host

Every earlier run lasted 36 s. `benchmarks.sustained` at 1aed10c, seed 91, one run per table, by 30 s interval. A node was
paused in the sixth. The hypervisor withheld 2.4 cores from the first run and 0.9 from the second.

| | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| `freight`: p99, ms | 194 | 207 | 218 | 236 | 288 | 365 | 351 | 444 | 565 | 197 failed |
| Gateway CPU per query, ms | 18 | 22 | 23 | 26 | 30 | 34 | 34 | 37 | 40 | 43 |
| Deltas | 13 | 21 | 23 | 27 | 39 | 41 | 27 | 28 | 38 | 38 |
| Idle cores | 9.6 | 7.6 | 7.0 | 4.8 | 4.5 | 3.5 | 3.6 | 3.3 | 2.0 | 1.1 |
| `many_to_many`: p99, ms | 160 | 184 | 189 | 219 | 207 | 220 | 220 | 226 | 267 | 314 |
| Gateway CPU per query, ms | 18 | 22 | 22 | 23 | 25 | 26 | 27 | 28 | 31 | 34 |
| Node cores | 11.2 | 11.1 | 11.8 | 10.8 | 13.0 | 14.9 | 14.4 | 15.3 | 14.8 | 13.8 |

So the short run had hidden a growing backlog. First-level jobs grew from 28M to 64M rows, and to 107M on `freight`, and the models
from 0.4 to 1.2 and 1.4 GB. Queries then cost more, and took cores from the training threads. Of the cells with 10,000+ / 100,000+ rows,
62 / 92% and 63 / 95% were within 2%, and 43 / 60% and 45 / 64% of the ad hoc mix were certified. The simulated state had predicted 91 / 99 and 55 / 82 for `freight`.

The load generator had a flaw in these and all earlier runs. Its processes went through the gateways in step, so consecutive
queries reached the same one. They now start at evenly spaced gateways. That change was not measured by itself.

The same at 069e4fd with seed 94, with under 0.2 cores withheld. Training and estimation had become cheaper too, and **the effects
were not separated**. No query failed. [docs/benchmarks.md](benchmarks-of-the-mixtures.md#five-minutes) has the totals and the accuracy.

| | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| `freight`: p99, ms | 171 | 184 | 203 | 208 | 204 | 207 | 200 | 206 | 206 | 229 |
| Gateway CPU per query, ms | 16 | 18 | 20 | 24 | 23 | 24 | 22 | 23 | 25 | 28 |
| Deltas | 9 | 11 | 19 | 27 | 19 | 16 | 22 | 18 | 25 | 19 |
| Node cores | 11.7 | 12.4 | 15.3 | 15.7 | 13.2 | 12.2 | 14.5 | 11.9 | 16.3 | 14.8 |
| `many_to_many`: p99, ms | 146 | 159 | 166 | 187 | 196 | 183 | 191 | 206 | 195 | 214 |
| Gateway CPU per query, ms | 15 | 17 | 17 | 21 | 24 | 21 | 22 | 24 | 23 | 26 |
| Deltas | 13 | 12 | 18 | 24 | 14 | 28 | 20 | 11 | 16 | 20 |
| Node cores | 11.1 | 12.2 | 13.2 | 16.6 | 15.6 | 15.7 | 11.6 | 12.7 | 13.3 | 15.6 |

At 22 ms a query, 64 gateway cores would answer at most 2,900 a second.

## The cost outside estimation, again

The aim was to remove it. **It is missed: about 6 ms remain.** A CPU-time sampler in two gateways, at 25 queries/s each on a
loaded host, divided the event loop's 13.5 ms as follows. No function outside estimation had over 1.5%.

| Estimation | Refinement | Finishing | HTTP and Arrow | Parsing and planning | Coordinator reads | The rest |
|---|---|---|---|---|---|---|
| 58% | 7% | 6% | 7% | 6% | 3% | 13% |

Preparing views took another 0.8 ms in a thread, under 1.7M rows/s. An idle process uses 15 ms a second, or 0.6 ms a query. The
roofline of this design is the interpreter with cold caches, so only compiling the request path would remove most of it.

| Option, side by side on the same queries | CPU per query, ms | Verdict |
|---|---|---|
| Keep the high mmap threshold while the heap is large only because of models | 14.3 and 14.5 against 15.5; in Linux, 1.1 against 3.0 | Kept. A process's heap grew from 328 to 579 MB with about 250 MB of deltas, so a long run probably passed the limit of 768 MiB. |
| No clipping of columns that are in range, one copy of an Arrow body, and a template's properties shared by its plans | 13.0 against 13.1 | Kept, but within the noise. The profile gave them about 2%. |
| Processes map a cached model file at once, not in turn under its download lock | Not timed | Kept |
| No result cache, no `malloc_trim` and rare garbage collection, together | 11.7 against 12.0 | Rejected |
| The event loop pinned to a core | 10.2, 9.4, 9.3 against 11.2, 9.9, 9.3 | Rejected: no gain when busy, and the host is shared with nodes. |
| A model in anonymous huge pages | 7.07 against 7.07 | Rejected. Linux already mapped the file with huge pages. |

## Overload, again

The collapse of goodput on 64 cores did not repeat with fixed models. Three processes answered 299, 381 and 264 a second at 360, 700
and 1,500 offered. So most of it was probably the models' growth from step to step, which doubled the cost of a query.

The slow 429s did repeat, once each estimate was computed four times to imitate those models: their p99 was 1.5 s.

- Queries over 100 ms waited in their own queue of 16, to be refused after 1 s. Under overload, one per user now waits.
- A refusal needs about three iterations of the event loop, and each ran a query. Six iterations without a query now follow each slice.
- An overloaded process runs queries of up to 100 ms on the loop, and accepts offloaded ones only while it has fewer than two.
  A first trial showed 20 against 27 ms of CPU. **That was the difference between cores**, and vanished when they were swapped.
- A mild overload drained now and then, and each time let the queue grow to 1 s again. For 10 s, a standing queue now restores the
  short bound at once. In the tests' simulation at 105% load and 15 ms a query, answers within 300 ms rose from 43 to 78% of capacity.

The first three were measured only together. Two processes on two cores, 20 s each including the onset, then with the cores swapped:

| Offered per second | | Answers per second | Their p50 / p99, ms | 429s: p50 / p99, ms |
|---|---|---|---|---|
| 100 | Before | 82; 74 | 159 / 941; 174 / 1,643 | 54 / 289; 59 / 1,284 |
| 100 | After | 90; 73 | 218 / 1,194; 124 / 576 | 17 / 167; 20 / 135 |
| 300 | Before | 100; 79 | 148 / 1,772; 175 / 1,722 | 48 / 282; 55 / 530 |
| 300 | After | 102; 79 | 108 / 1,094; 124 / 1,149 | 14 / **1,094**; 17 / 118 |

Left: at the onset of an overload, up to 64 queued queries per process still wait 1 s. A lower bound would refuse connection pools.
