# Sharing majority reads among a host's gateways

**Problem.** Promise 4 makes every query wait for a majority read that was sent after it arrived. Each process shared
reads only among its own queries, and at 30 to 50 queries/s a process there is little to share: 0.95 reads a query. A read
cost the gateway about 2 ms of CPU and etcd about 6 ms, more than most model queries.

All figures are from a 32-core VM that other work kept at a load of 15 to 55, with three etcd 3.4 members and TLS.

## Options

| Option | Evidence | Verdict |
|---|---|---|
| gRPC instead of etcd's JSON gateway | A throwaway HTTP/2 client cost one member 1.8 ms a request against 3.2 at 100 requests/s, and 1.4 against 2.3 at 600 | 1.7x, for a protocol implementation of our own. Not built. |
| A lighter HTTP client | aiohttp's client takes about 0.6 ms a query once reads are shared | It saves nothing in etcd, and shrinks as the rate grows. Not built. |
| A lease on the floor | Reasoning only | The promise would depend on clock rates, and each publication would stall queries for a lease. [view-lease.md](view-lease.md) later avoided the stall. |
| Longer windows in each process | By calculation, 25 ms cuts 33 reads/s to 27 at 36 queries/s | Too little. It also slows closed-loop clients. |
| One process reads for the host over RPC | Reasoning only | Its queries would delay everyone, and it needs an election. |
| **Inherited memory, no leader** | Below | Chosen |

## Design

Gateways of one command are forks, so an anonymous mapping made at import reaches exactly the processes that have the
same cluster and the same monotonic clock. No file, name or permission is involved. A reader publishes the send time and
the maximum of each read. A query may use any result sent after its arrival, which is the old rule; the clock only orders
two events on one host. A floor that the process has not confirmed itself takes a read of its own.

There is no lock, since a paused process would hold it. A checksum hides torn writes, and every other race costs only a
read. The process that first finds a read due sends it, which favours idle processes. A waiter reads for itself after 25 ms.
The catalog lease uses the same mechanism.

## Results

Four processes, `SELECT 1` at 400 queries/s, one run each:

| | Reads per query | Gateway CPU, ms | etcd CPU, ms, idle load included | p50, ms |
|---|---|---|---|---|
| Before | 1.0 | 3.8 | 5.2 | 6.2 |
| After | 0.27 | 2.4 | 2.5 | 12.1 |

That pair also had the template and result caches. The price is the wait for the next read: about 5 ms on average. With six
processes and the mix at 300 queries/s, reads per query fell from 0.95 to 0.35 in each of three alternating runs, etcd's
CPU from 4.2–4.5 to 2.7 ms a query, and p50 went from 16–19 to 18–19 ms. A host sends at most about 100 reads a second
under load, whatever its rate and process count.

Computing the answer during the wait, and checking the floor afterwards, would hide those 5 ms. It was not built: the
queries that overlap a publication would be computed twice, and they are near 1% of all.
