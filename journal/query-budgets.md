# Deadlines, cancellation, byte budgets and fair shares

All figures are from one 32-core VM that other work kept at a load of about 25, with three nodes and one gateway. Those
of `pytest -s tests/limits/test_query_isolation.py` are **single runs**, taken at several stages of the work, under
`RLIMIT_DATA` of 3 GB per process. Another user sends a cheap model query every 20 ms throughout; alone it has a p50 of
4.5 ms. Peak memory includes what earlier tests left in the heap.

| Case | 0.2.0 | Now | Cheap query now: p50 / p90 / max, ms |
|---|---|---|---|
| Three `MIN, MAX, median` by 1,000 keys and hour | 117 s, then out of memory | Refused; 2.1 s for the whole test, 793 MiB | 4.2 / 6.0 / 13 |
| 250 `median(x) FILTER` on 2M rows | Nodes out of memory after 8.5 s | Refused in 2.8 s, 976 MiB | 4.5 / 4.9 / 8.5 |
| `SELECT * LIMIT 100000`, 30 KB texts | `malloc` of 3 GB fails | Refused in under 0.1 s | 6.7 (one sample) |
| 200 concatenations on 18,000 groups | Out of memory; cheap query up to 6.5 s | Refused in 2.9 s, 1,418 MiB | 4.5 / 8.6 / 40 |
| 16 oversized queries at once | Not run | Refused in 4.0 s, 1,598 MiB | 8.7 / 32 / 62 |
| Unread results of 18 MB, PostgreSQL | Out of memory (200 connections) | 1,192 MiB (120 connections) | 5.5 / 17 / 146 |
| The same over HTTP | Not run | 1,346 MiB | 6.6 / 23 / 489 |

The goal of a few milliseconds of delay is met for model queries and scans. It is **missed** in the tail while the gateway
copies or concatenates many megabytes of text, since that holds the GIL.

## One budget per query

`query_budget.py` keeps the deadline, the cancellation flag and the byte count in a context variable.

- A parameter would have passed through every signature of the models, the evaluator and the scans.
- A process per query can be killed and capped exactly, but would have to share the models and copy the results. Not built.
- A watchdog on the resident size reacts after the allocation, and cannot tell which query made it. Not built.

The calls that one cheap query makes cost about 29 µs in a microbenchmark.

The gateway went silent because a `MIN` shared its cost estimate with a `SUM` of the same groups, and so ran on the event
loop. Any predictor can be wrong, so the budget also enforces the prediction: work that exceeds its CPU limit is aborted
and restarted in a thread. The SQL executor and the merging of scans use the same mechanism.

What failed:

- **A plain memory pool on nodes.** The hedges of one oversized query refused each other, so the client got a retryable
  `overloaded` for a query that can never fit. Now one scan may exceed the pool, and the others wait and restart.
- **Charging a constant text after loading it.** `np.full(n, text, dtype=object)` copies the text for each row.
- **Moving text expressions to a thread.** The cheap query's p50 was still 173 ms, because one operation on 72 MB of Python
  strings holds the GIL. Chunks of 2 MiB gave 4.5 ms.
- **Parsing long statements in the default thread pool.** 16 at once delayed the cheap query by up to 364 ms; with one
  thread per user, by 21 ms.

## Fair shares

A free slot goes to the user who holds the fewest, and a user who holds none gets an extra one at once. Preempting running
scans would be fairer, but a suspended scan keeps its memory. Behind 40 exact queries on 36M rows with a timeout of 8 s,
another user's `LIMIT 5` took 7,260 ms before, and 109, 70 and 65 ms now (40 ms when idle).

## Scans in pieces

A hedge restarts a scan from its first row, so no hedging delay alone bounds the cost of a pause. A shard is now scanned
in tick ranges of about 0.5 s, which mean the same rows on every replica. A piece is hedged 0.75 s after its planned end,
and the next piece goes to the replica that answered. Pieces with large payloads are longer, by 1 s per MB, and one tick
cannot be split, so the bound does not hold for them. A slow disk takes the same path, and was not measured.

| 12 `stddev` by key on 36M rows, ms, one run each | 0.2.0 | Now |
|---|---|---|
| No fault (median of 3) | 3,643 | 3,470 |
| A node is paused at the start, with `as_of` | 9,467 | 4,961 |
| A node is paused after 1.5 s, with `as_of` | 9,488 | 5,230 |
| A node is paused at the start, without `as_of` | 5,956 | **6,891** |

The last case first waits 1.9 to 3.2 s for a watermark that covers every acknowledged row, which needs a failover.

The price, as medians of alternating runs on 18M rows. "Now" includes all other changes since 0.2.0.

| Query, ms | Runs | 0.2.0 | Now |
|---|---|---|---|
| Model, one key | 400 | 3.10 | 3.38 |
| Model, 1,000 groups | 400 | 3.39 | 3.75 |
| Exact, one key | 50 | 13.5 | 13.2 |
| `LIMIT 5` | 30 | 37.3 | 36.3 |
| Exact, 1,000 groups | 7 | 194 | 212 |
| Exact median | 3 | 301 | 299 |
| Exact, 500,000 groups | 3 | 919 | 959 |

That was with a first piece of 4M rows; a segment that spans two pieces is read twice. The first piece is now 8M rows
for one aggregate, and fewer for more. Splitting scans of one key alike had cost 34.5 against 24.8 ms on 36M rows, so
their pieces are larger by the share that pruning skips.

A node retains a large payload and reports its size. The gateway charges it, fetches it and merges it before the next, so
its memory does not grow with the number of shards.

## Unread results

Both protocols share one limit. A write timeout would close slow readers of an idle gateway, and refusals alone would let
stalled clients starve the others. So a connection is closed only if it has read nothing for 2 s and its memory is needed.

With 671 MiB of results held, the gateway still reached 2,600 MiB, of which `malloc_trim` returned 1,000 in 60 ms: glibc
did not reuse the gaps between buffers of a few megabytes. Above 768 MiB the gateway now lowers the mmap threshold to
1 MiB. Over HTTP the peak fell from 2,044 to 1,346 MiB, with 200 and 120 connections.

## Refused request bodies

1,200 connections that each sent 2 MiB delayed another query by 2.0 s, which exceeds the timeout of a coordinator read.
That is the probable cause of a 503 seen once in that test. Refused bodies are now discarded at one chunk per loop
iteration. The delay fell only to 1.6 s, probably because the first 512 KiB of each is read before any handler runs.

## Priority for new requests

The tests above send one cheap query at a time from the process that also reads the large results, so a stall counted once.
`python -m tests.limits` sends them at a fixed rate from another process. Its first version used one connection at 100 a second, and measured
its own queue: seconds of delay wherever a query took over 10 ms. The figures below are single runs on a host at a load of 17 to 24.

A cheap query releases the GIL dozens of times, and each time waits for one operation of a busy thread. Chunks bound one operation, but
not their sum. So the threads of a query that is older than 50 ms now sleep in `check_budget` while the newest request runs, for at most half of their time.

| Cheap query p50 / p99, ms (6 / 11 alone) | Before | With priority | With the other changes too |
|---|---|---|---|
| A constant of 500 KB | 353 / 979 | 20 / 264 | 8 / 24 |
| 200 concatenations | 10 / 127 | 7 / 150 | 8 / 117 |
| An `IN` list of 49,000 numbers | 50 / 233 | 71 / 302 | 13 / 38 |
| Unread results, HTTP | 14 / 157 | 10 / 61 | 11 / 54 |
| Unread results, PostgreSQL | 20 / 75 | 19 / 94 | 26 / 98 |
| 1,200 bodies of 2 MiB | 22 / 743 | 16 / 602 | 17 / 603 |

The other changes were not measured separately:

- A constant text is charged before it is repeated, so the refusal takes 0.05 s in place of 2 s.
- Long lists go through the recognizer of simple filters. sqlglot's compiled tokenizer and parser never release the GIL, and held it for
  about 0.2 s. Any other statement of that size still does.
- A long statement's syntax tree loses its parent links. A full collection took 0.4 s after such statements.
- A large RPC body is not zero-filled, which was a quarter of the event loop's samples with unread results. The latency did not improve:
  freeing buffers of 18 MB under the GIL, and encoding PostgreSQL rows on the event loop, remain.

A wrong guess: 10 ms of priority would cover a cheap query. Between machines it took 15 ms, with its read of the coordinator. The limit
became 30 ms after the run in docs/fault-testing.md.

Pacing the bodies further was not built. The loop's time is spread over reading, parsing and answering 1,200 requests that arrive at once. Between
machines the network paces them, and the longest delay was 0.36 s.

## Refusing before the work

Most of the delay beside an oversized query was work that ended in a refusal anyway. Single local runs, at a host load of 20 to 40:

| Query | Change | Refusal before; after, s |
|---|---|---|
| 200 concatenations | Their sizes follow from the columns and constants, and are charged before any is evaluated | 1.9; 0.27 |
| 250 exact medians | Ungrouped doubles are counted by sorting, so the budget is reached sooner | 4.1; 0.76 |
| Three slow model queries | The first pass counts as a step of the forecast, which may refuse after one aggregate with a margin of four | 4.8, 6.3; 3.2, 2.5 |
| 16 oversized queries at once | Those above | 6.8; 2.1, 2.5 |

A pass over 59 boxes also ran for about 0.3 s without a budget check, so it neither paused nor stopped. It now checks between boxes. Locally,
the cheap query's p99 beside those model queries was 73 and 45 ms before, and 191 and 45 ms after, so **no gain showed there**. Between machines
it fell from 291 to 60 ms, in one run each on different machines.

What remains under the GIL is sqlglot's parser, building Arrow texts, freeing large buffers, and PostgreSQL's rows. A gateway process for expensive
queries alone was considered and not built: it needs its own supervision, memory limits and copy of each model set, and results would still pass through the first process.

## Details of version 0.5.0

### Limits

| Limit | Value | Status |
|---|---|---|
| Request line and headers | 16 KiB | 413 |
| Pipelined requests that are read ahead, per gateway; a connection reads about 256 KiB ahead | 128 MiB | 429 |
| Password | 1,024 characters, in Unicode's NFKC form | 413 |
| Passwords waiting to be checked, per gateway | 1,024, but always one for each user; 256 per user name, and as many for the first checks of its client addresses | 429 |
| Query body | 2 MiB | 413 |
| Batch body, and batch once decoded, with absent and dropped columns | 512 MiB | 413 |
| Tables; users | 1,000; 10,000 | 413 |
| `Idempotency-Key` | 512 characters | 400 |
| Time to send a body | 120 s | 504 |
| Batches in flight, per gateway, from upload to acknowledgement | 1 GiB; each counts as at least 256 KiB | 429 |
| Query bodies over 16 KiB in flight, per gateway | 128 MiB | 429 |
| Memory of one query on a gateway, or of its scan of one shard | 768 MiB, copies included: 256 MiB of preview rows | 413 |
| Memory of all queries over 8 MiB, per gateway | 1 GiB; 768 MiB per user | 429 |
| Unread results and open portals of both protocols, per gateway | 1 GiB; 896 MiB for results over 4 MiB; three quarters of either per user | 429 |
| Authenticated connections, per gateway | 8,192; 7,168 per user; an admin can always have 32 | 429 |
| Statements in progress, per gateway | 4,096 | 429 |
| Queries waiting for a gateway's CPU | 200 ms of work, between 64 and 2,048 queries; under sustained overload, 80 ms of work and a wait of 1 s or `timeout_ms` | 429 |
| Exact queries and previews, per gateway | 8 running; 256 queued per user | 429 |
| Model queries that cost over 100 ms, per gateway | 2 running; 16 queued per user, or 1 under overload | 429 |

[SQL](../docs/sql.md#limits) and [ingest](../docs/ingest.md#limits) have further limits. One user gets at most seven eighths of the batches, query bodies and
statements in progress, and a free query slot goes to the user with the fewest running queries. When a gateway needs room, it closes the oldest
unauthenticated connections, and those that hold results and have read nothing for 2 s. An `Upgrade` header is declined, and closes the connection.
