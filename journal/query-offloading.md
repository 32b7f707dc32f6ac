# Sharing queries among the gateways of a host

**Problem.** A local cluster had one gateway process, which is one core: at 2.5 ms a query it saturates at 400 queries/s,
and 2M rows/s alone need more than a core. More processes helped only clients that spread their requests over the ports.

## Options

| Option | Verdict |
|---|---|
| Several processes on one port (`SO_REUSEPORT`) | Not built. It balances connections, not load, and a paused process still receives its share. |
| Passing sockets between processes | Not built. TLS state cannot move, and a crash would break the clients of other ports. |
| The Python client sends each request to the gateway with the fewest in flight | Built in the commit "Spread a client's concurrent requests, and avoid a failing sibling gateway", and reverted. `draftmark load` of 6M rows took 8.2, 9.0 and 10.0 s with it, and 7.1, 8.5 and 9.4 s without. |
| A busy process forwards the query to a less busy one | **Chosen.** It serves both protocols and any client, and a query can always run again. |

[An earlier entry](gateway-tail-latency.md) rejected forwarding because a blocked loop cannot forward. That guess was
wrong: a process that forwards early is rarely blocked. A forwarded query costs it at most 1.5 ms.

Each process publishes a load in shared memory: its running queries, half of its forwarded ones, and 8 per core that its
threads use. A single sequential client therefore stays in its process. The executing process checks the user and reads the
watermark floor itself, after the request arrived, so the promises hold as they do across gateways.

The first version returned a sibling's `unavailable` error. A process that fails quickly has a low load and would attract
every query, so the query now runs again locally. If that succeeds, the sibling is avoided for 10 s.

## Against 589413b

`benchmarks/default_cluster.py` on an otherwise idle 32-core host: 3 nodes, 8 gateways, 20M to 48M `freight` rows, the basic
mix in `auto` mode at 400 queries/s for 12 s. Three alternating runs. The first run of 589413b was starved of CPU by its
hypervisor. The versions also differ in much else. Eight answers a run were checked: 100% of the new cells were covered.

| | 589413b | New |
|---|---|---|
| One port: failed queries of 4,800 | 1,742, 814, 1,089 | 0, 0, 0 |
| One port: p50 ms | 141, 120, 107 | 18, 17, 18 |
| One port: p99 ms | Refused | 76, 73, 79 |
| One port, a sibling paused and another killed: p99 ms, with no failure | | 110, 108, 117 |
| All ports, 2M rows/s: p99 ms | 212, 202, 203 | 103, 99, 105 |
| The same: p50 ms | 32, 14, 15 | **20, 18, 19** |
| The same: gateway CPU per query, ingest included, ms | 8.3, 6.6, 7.2 | **10.5, 9.7, 10.2** |

The failures raise p99 by 1.45 to 1.48 times, above the target of 1.3. The cause of the higher CPU time was not found.

## Offloading by itself

The same code with and without it: all ports, the standard mix at 250 queries/s and 800,000 rows/s, on a host at a load of
about 35.

| | p99 ms | CPU per query, ms |
|---|---|---|
| Off | 208, 151, 203 | 11.1, 10.9, 12.0 |
| On | 196, 180, 173 | 10.9, 11.9, 11.2 |
| On, a node paused | 214, 207, 215 | 11.5, 11.5, 11.0 |

So for a client that already spreads its requests, neither a gain nor a cost shows. This tail is probably refinement, which
may take 200 ms while a process is under 40% busy. Lowering that would cost certified answers, so it stays.

## Counting a query that evaluates models

With mixture models, nearly half of the estimation ran in threads. Such a query had a load of 1, so the next one stayed in its
process and contended for the GIL, while the average of thread CPU kept that process's load high after it had become idle. A query
now counts 3 while it evaluates models, its thread's time is left out of the average, and a forwarded query counts 0.25.

Six nodes, four gateways, the basic mix at 100 queries/s beside 500,000 rows/s, 20 s. Three alternating rounds at a host load
of 6 to 31; other work disturbed the first two runs.

| Variant | p99, ms | CPU per query, ms |
|---|---|---|
| Evaluation not counted | 412, 108, 116 | 23.7, 20.0, 21.2 |
| Counted (kept) | 348, 101, 121 | 23.3, 18.8, 25.3 |
| Counted, on the loop up to 12 ms instead of 25 | 156, 105, 98 | 23.7, 24.6, 23.2 |
| Counted, on the loop up to 50 ms | 114, 93, 112 | 20.8, 20.2, 22.8 |

**No gain shows by itself** with four processes. With 16, `benchmarks/throughput.py --seed 53` at cca27ba had a p99 of 375, 276
and 424 ms and 24 to 26 ms of CPU a query, beside 252, 130 and 117 ms and 11 to 12 ms for 0.2.0. That is below the earlier 472 to
1,105 ms, but the same commit also extends windows instead of adding them.

At 25 ms a query, 400 queries/s need 10 cores, so a local cluster now has a gateway per two cores, up to 16, instead of 8.

A profile of 5c372b4 under the four-gateway load: estimation 56% of the samples, inserts 8%, building model sets 3%, finishing 3%,
parsing and planning 2%, encoding and sending 1%. A cache of bound plans would thus save little, and was not built.

## Details of version 0.5.0

### Several hosts

Inserts, and queries with `min_watermark`, `include_group_ids`, a `timeout_ms` over 1,000 or over 16 KiB of SQL, always run where they arrive, so spread
more than about 1M rows/s over several ports.
