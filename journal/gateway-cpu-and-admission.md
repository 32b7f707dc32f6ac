# The gateway's own CPU, and behaviour under overload

[gateway-tail-latency.md](gateway-tail-latency.md) revises the inline threshold and the overload bound described here.

All figures: 20M freight rows, the standard mix, one gateway on a 32-core VM that other work kept at a load of 20 to 60.

## Where the time goes

Thread CPU per query, in process, eight at a time, with the models of that hour:

| Parse | Plan | Models | Sort and project | JSON | Rest (view, admission, metrics) |
|---|---|---|---|---|---|
| 0.41 ms | 0.34 ms | 8.4 ms | 0.34 ms | 0.79 ms | 0.54 ms |

`SELECT 1` over HTTP costs 0.55 ms with 32 clients and 2.6 ms with one. We suspected a busy loop. strace showed none:
about ten system calls a query. A bare 4 ms sleep costs 0.16 ms of CPU on this VM, and the rest is probably cold caches.
Measure CPU per query under load.

Model queries under 5 ms run on the event loop and the others in threads. Raising that to 20 ms to save GIL handoffs
gained little CPU (18.2, 17.8, 16.9, 16.9 ms a query against 19.1, 17.6, 17.1, 18.6, at 50 queries/s) and no latency (p99
207, 169, 750, 210 ms against 200, 113, 109, 268), so it stays. Audits were suspected of the occasional p99 of several
hundred ms. During 22 of them, a 5 ms sleep on the loop never took over 14 ms; the outliers remain unexplained.

## JSON

18,000 rows of one text, three integer and six float columns:

| Encoder | ms | GIL |
|---|---|---|
| `tolist`, `zip`, msgspec | 17.5 | held |
| Numba kernel for the numbers | 10.5 | mostly released |
| With forced inlining and the exponent taken from the bits | 8.5 | mostly released |
| Arrow, for comparison | 0.3 | |

Rounding estimates to a few digits would be faster, but then JSON and Arrow would disagree. The kernel writes 15 digits
if they parse back and 17 otherwise.

## One huge result

A client repeats a query with a 43 to 54 MB result while others send the mix.

- At first the others' p50 rose from 18 to 141 and 162 ms. `to_pylist` of timestamps held the GIL for 45% of the samples
  in which it was held. Converting through NumPy: 111 and 93 ms.
- Then the body was streamed in pieces and no longer joined. The test changed too (30 queries/s for 50, and the huge
  result read by its own process, since it had stalled the measuring client), so this gain is not isolated. p50 was 18
  to 26 ms and p99 130 to 204 ms, against 16 to 29 and 122 to 436 ms without the huge query.

Sorting and projecting a large result runs in a thread, by advancing the executor's coroutine from there.

## Overload

At 600 queries/s against a capacity of about 100, connections were reset. One coordinator read resumes all pending
queries in a single loop iteration, and the loop accepts few connections per iteration, so the listen queue overflowed
before admission control saw the requests. With queries spread over iterations, a bound on the model threads' queue and
a listen backlog of 4,096 (not timed apart), 4,948 of 6,000 requests got 429 in a median of 20 ms, and none was reset.

The admitted ones took 680 ms at the median. The backlog may always hold 64 queries, so that a burst from a connection
pool is not refused, and that is too many at 10 to 17 ms a query. At 4 ms it is 256 ms.

## Details of version 0.5.0

These supplement [the manual](../docs/http.md).

An `Upgrade` header is declined, and its response closes the connection.

Connections that have not authenticated share the rest of the connection limit, and 256 more. Past that, a new one closes
the oldest of the address that has the most. The same holds for 4,096 unfinished TLS handshakes.

One user gets at most seven eighths of the batches and query bodies in flight and of the statements in progress, and a user
with no batch in flight does not wait behind others' batches.

A free slot goes to the user with the fewest running queries. Up to six more slots serve users who have none, and short
previews. When a result does not fit, the gateway first closes connections that hold results and have read nothing for
2 s.
