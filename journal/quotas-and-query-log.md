# Quotas, and the query log as a table

**Problem.** One team could use every scan thread and all of the gateways' CPU, and `SHOW QUERIES` took no `WHERE`.
All figures are from 3 nodes, 4 gateways and the clients on three cores of a busy machine.

## Counting across gateways

A user without a quota must pay nothing, since a query has about 1 ms.

| Option | Outcome |
|---|---|
| Each gateway allows its equal share | Not built. A client with one connection would get 1/G of its quota on G gateways. |
| Each gateway has a copy of the bucket, and reports its use twice a second | Not built. All copies spend the same refill: 20 gateways would admit 20 s of the quota at once, and then refuse for as long. |
| **One bucket on the first shard's nodes, from which gateways take 20 ms of tokens at a time** | About 100 successful calls a second for a quota at most, and none for other users. |

The first node that answers decides, and the gateway repeats the grant to the others, so a failover brings no new burst.
A node that was skipped for 5 s has missed those grants, and returns with a full bucket: one second had 198 queries instead of 100.

| Two members of a role, 8 clients on all gateways | Admitted in each second |
|---|---|
| 5 a second, 650 sent | 9, then 5 in each of 7 |
| 100 a second, 590 sent | 187, then 99 to 101 |
| The same with 12 clients on one gateway, which offloaded 428 queries | 181, then 98 to 102 |
| The same while each node in turn is paused for 2 s | 99 to 102, but for the 198. The slowest request took 211 ms. |

| Cost | Result |
|---|---|
| No quota | 0.6 µs a query with a token, 1.7 µs in a session (the added calls, timed alone) |
| `SELECT 1` with a call for each query (quota 99), three alternating medians | 3.2 to 3.5 ms; without a quota 2.8 to 3.0 |
| With a quota of 100,000 | 2.4 to 3.1 ms; without 2.7 to 3.0 |

## Scan cores

Slots alone cannot express half a core, and would leak when a gateway dies. A piece's cost is unknown before it runs, so it is paid
afterwards, in the seconds that the node's thread took. Each gateway also runs at most ceil(N) pieces and two scans of a quota at once.

| 8 clients scan 3M rows for 12 s | All CPU of the nodes, in cores (idle: 0.04) | Queries |
|---|---|---|
| No quota | 2.45 | 266 |
| 1 | 1.15 | 125 |
| 0.25 | 0.32 | 38 |

Beside 32 clients of a role with 0.25, another user's scan took a median of 72 ms; alone, 74 ms.

A quota could have widened other users' answers in three ways, which reading the code showed. A refinement that waited for it would have
raised the gateway's predicted scan costs. A refused one would have spent the gateway's scan budget. Its wide answer would have been cached for all.

Left open: a failed or cancelled piece is charged its elapsed time, up to 1 s, and so is a piece of an export. The loser of a hedge is free.
A waiting scan holds one of the gateway's 14 slots, so seven exhausted quotas can fill them, as long scans of seven users can.

## `draftmark_queries`

| Option | Outcome |
|---|---|
| Rewrite it to a `VALUES` list | Not built. Each of 470,000 cells would be an expression, and percentiles do not work over a subquery. |
| A stored table | Not built. It would need row policies, and its rows would be replicated and trained on. |
| **A table definition whose `RowSource` runs the nodes' scan functions in the gateway** | Every aggregate, join and view works without a change to the planner. |

A grouped query takes 0.77 s on 2,700 entries and 1.04 s on 52,000, of which 0.75 s is the wait for the gateways' entries.
`SELECT *` of the 52,000 takes 2.3 s as JSON.

A new table cannot take the name, or a writer could show an admin a forged log. The catalogs omit it, because tools that copy or drop every
listed table would fail on it. `DELETE` refuses it: its subqueries are scanned on the nodes, where the log would look empty, and `NOT IN` would match every row.

## Details of version 0.5.0

### Quotas

A change applies from the next statement. `SHOW` has the lowest value at the session's start.

All gateways count together, on the nodes of the first shard; while none of those answers, each gateway allows the whole quota.
A burst can use one second's quota at once. Scans pay afterwards, so each gateway can exceed the quota briefly, and then waits longer.

### Query log

It needs no grant, and works in joins, views and `INSERT`, but not in `DELETE` or with `as_of`. A view of it shows what its reader may see.
The catalogs do not list it, so create a view for a tool that needs them.
