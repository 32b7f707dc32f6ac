# The request path outside planning

**Problem.** A query with trivial estimation and 100 groups cost 3.8 ms of gateway CPU at 25 queries/s, against a target of 1.
**The target is missed: it now costs 2.8 ms.** These changes give 0.4 ms of that gain, and those to planning the rest.
This entry continues [request-cost.md](request-cost.md).

All figures are from four vCPUs of a Sapphire Rapids host at a load of 20 to 150, with 1M `freight` rows. One version's runs
differ by up to 1.5 times.

## Roofline

The interpreter had 68% of the samples, Arrow 7% and the kernel 5%. A process that answers 25 queries/s has cold caches, and then a
Python call costs about 4 µs on average, and a first call into Arrow 30 to 130. So 1 ms allows about 200 calls. A query made 844 after the
first change below, and 580 after the fourth, about half of them in `sql/`. A prototype without admission, grants, metrics or
a log takes 0.55 ms with shared watermark reads.

What is left, in ms, from a sampled profile of 2.7 ms:

| Planning and the result table | Timers of an idle process | Watermark read | Admission, rights, view | Event loop, kernel | HTTP | Arrow |
|---|---|---|---|---|---|---|
| 0.95 | 0.4 | 0.35 | 0.35 | 0.25 | 0.2 | 0.2 |

The timers take 10 ms a second at any rate, in about 45 wake-ups. The processes of a busy host share the watermark read, which a lone one cannot.

## Changes

| Change | Its own gain |
|---|---|
| 1. A protocol on httptools replaces aiohttp's server, whose private methods the limits had to override | 3.99 to 3.83 ms, side by side, once |
| 2. No generator-based context managers, no timer for each watermark wait, plain counters for the query metrics, and cached rights, views and model schemas | Not timed apart |
| 3. One kernel converts all columns for JSON and PostgreSQL through Arrow's C data interface, dates and timestamps included | 100 rows of 8 columns, cold / warm: JSON 458 / 189 to 389 / 77 µs, PostgreSQL 409 / 130 to 306 / 55 |
| 4. Arrow results reuse their metadata and need no stream writer; large ones are sent from their own buffers | 365 / 62 to 236 / 40 µs |
| 5. The load benchmark uses httptools instead of aiohttp | 1.33, 1.29, 1.33 to 0.78, 0.80, 0.81 ms a query at 30/s a process; 0.4 at 175/s. Timed before its connections were simplified. |

Gateway CPU outside estimation in ms, `model` mode, one client. The three gateways shared one core, and took turns three times.

| Workload | Interface | Before | Changes 1 to 4 | With the new planning |
|---|---|---|---|---|
| 100 groups, 25/s | Arrow | 4.00, 4.28, 3.20 | 3.57, 3.41, 3.16 | 2.89, 2.66, 2.90 |
| | JSON | 3.41, 3.63, 3.93 | 3.48, 3.07, 3.38 | 2.94, 3.98, 2.84 |
| | PostgreSQL | 4.45, 5.50, 3.96 | 3.78, 5.25, 3.56 | 3.51, 6.17, 3.07 |
| 100 groups, no pause | Arrow | 2.10, 2.42, 1.63 | 1.75, 2.01, 1.50 | 1.42, 1.58, 1.19 |
| Standard mix, no pause | Arrow | 4.36, 6.19, 2.95 | 3.69, 5.77, 2.55 | 2.71, 4.54, 1.75 |
| | JSON | 5.06, 7.65, 3.51 | 4.71, 7.38, 3.21 | 3.69, 5.45, 2.08 |
| | PostgreSQL | 5.55, 9.53, 3.91 | 5.43, 6.71, 3.72 | 4.12, 4.52, 2.68 |

`python -m benchmarks.request_cost DIRECTORY --rate 25 --trivial-estimation 100_groups` measures the first rows for one version.
Three such processes at once, on any of four cores, showed no gain from changes 1 to 4 in their one run.

## Overload

One gateway on one core, the standard mix in `auto` mode, 6 s after a warm-up of 3. The capacity is the answers a second at 350 offered.

| Capacity | Offered | Answered | Share | p99 of the answers, ms |
|---|---|---|---|---|
| 272, 270 | 900 | 242, 263 | 89%, 97% | 157, 164 |
| 305, 268 | 810 | 382, 248 | 125%, 93% | 126, 144 |

The host's speed changed during the third pair. The others put a refusal at 0.04 to 0.17 ms, so the share will fall as queries get cheaper.

## Offloading stays

Three gateways on three cores, the standard mix.

| | With | Without |
|---|---|---|
| 240 queries/s over all ports: p99, ms | 108, 299, 121 | 578, 102, 121 |
| 400 queries/s to one port: answers a second; p99 | 398; 101 | 221; 130 |

## Rejected

| Option | Why |
|---|---|
| A lease on the watermark, so that a query never waits | Built later: [view-lease.md](view-lease.md). The order of watermarks would depend on clocks, and a suspension can stop them. |
| Sockets and httptools in the Python client, instead of httpx | Commit a235507d, since reverted. A query took the client 0.56 ms instead of 1.45 to 1.9, but that CPU is not the gateway's, and users would depend on a new connection pool. urllib3 was not measured. |
| Huge pages for the heap | 2.72, 2.80, 2.65 ms against 2.85, 3.07, 2.77, but forks would no longer share those pages. |
| No result cache, so that results reuse warm memory | Standard mix: 2.79, 2.68, 2.50 ms against 2.64, 2.73, 2.67. |
| A cached Arrow schema message | 149 µs against 142: comparing two schemas costs as much as encoding one. |

**The wrong guess** was that the HTTP library held much of the cost: it held 4%. No remaining step in this path exceeds 0.1 ms.
Reaching 1 ms needs one compiled call from a statement's template to the response, fewer timers, and a cheaper RPC for the watermark.

## Details of version 0.5.0

### Querying

Bounds waiting, scanning and refinement, and is at most 7 days. The default is 10,000 for a query that needs a scan in `auto`, unless the gateway is saturated; 60,000 for `exact` and previews; and 600,000 for DDL and `OPTIMIZE`. A [slow model](../docs/refinement.md#longer-scans) and reading joined rows may use 10 s regardless, and the coordinator read a second. A model answer that is predicted to exceed both 10 s and the timeout is refused with `needs_exact`.

It also adds `schema_id`, which changes with the query's tables and their columns, and for a result with one time bucket `time_bucket_us`, its nominal width.
