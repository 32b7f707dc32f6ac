# A scan replaces a slower model

**Problem.** On an idle cluster with 11.2M events, spend by the industry of 60,000 joined customers took 373 to 675 ms in `auto`, and stayed wide.
`exact` took 111 and 127 ms. The models evaluate a list of keys for each industry, which used up the timeout, so nothing was refined.

| Option | Outcome |
|---|---|
| Make that model query faster | It fixes one shape. The next slow one has the same fault. |
| Scan at once if earlier queries of the shape were slow | A first run can be far slower than later ones (2,314 ms, then 131 ms, for a histogram), and a shape that is never run is never measured again. Not built. |
| Run both and take the first | Every query pays for a scan. Not built. |
| **Stop the model after as long as the scan would take** | Chosen. If the prediction holds, the query takes at most twice as long as the scan, and is then exact. |

The limit is at least 100 ms of CPU, so that a cold model on a small table still answers, and the scan is planned only once a query leaves the event
loop. A model that ends just below the limit could still be slower and wider than a scan, since an idle gateway scanned for at most 60 ms. That
bound is now at least 1.5 times what the query has taken, within the remaining time. A first version kept the usual margin of 40% of that time, and
left a join to 1,500 lanes wide in 117 to 127 ms, against 101 ms for `exact`.

**Result.** Three nodes on four cores of a host with a load average of 31; nine runs of `auto` and six of `exact`:

| Query | `auto` | `exact` |
|---|---|---|
| Spend by industry | Exact in all nine, in 229 to 383 ms; two took over 300 ms | 129 to 201 ms |
| Cost by the region of 1,500 lanes | Exact in five, in 189 to 256 ms; wide in four, in 116 to 122 ms and once 279 ms | 97 to 119 ms |

So a gap remains where the model and the scan each take over a third of the timeout. One scan was late, and its pessimistic cost correction
probably kept the next three from scanning. Letting such a scan pass the timeout would close the gap, and break the timeout instead.

**Closing the gap.** This replaces the bound of 1.5 above. On a second cluster with the same rows, the region query was wide in nine of nine runs, and
four of those were later than the median of `exact`. Three limits could each prevent the scan: the remaining time, the budget, and a prediction for 8 cores that
late scans had inflated.

| Option | Outcome |
|---|---|
| Run the exact plan again after a wide answer | It covers outer queries too, but repeats the scans of joined tables, and starts a late scan again from the beginning. Not built. |
| Always scan at low priority, as `exact` does | No slower run in 27. But a drill-down that fits the budget would lose its priority and its early hedge. |
| **Scan if the prediction is at most twice the elapsed time, at low priority only beyond the budget** | Chosen. The scan may pass the default timeout, up to six times the elapsed time. An explicit `timeout_ms` still holds. |

The decision is repeated after each scan of some keys, since those add to the elapsed time. With a load average of 33, alternating the modes:

| Query | `auto` | `exact` |
|---|---|---|
| Cost by region | Exact in nine of nine, in 196 to 303 ms | 111 to 226 ms |
| Spend by industry | Exact in nine of nine, in 232 to 339 ms | 119 to 234 ms |
| Cost per tonne-kilometre | Wide in eight, in 66 to 97 ms; exact once, in 339 ms | 186 to 404 ms |

In 24 runs of eight other queries, one answer was wide in 99 ms, against 73 to 97 ms for `exact`. It was that query's first run after a restart, and its
cause was not traced. The rule cannot see a prediction that is over twice too high, or the work after its decision, such as a later aggregation.
`tests/gateway/test_scan_decision.py` checks it on a simulated clock.

**Timeouts.** Imprecise top identifiers took a scan of up to 10 s under the default timeout, although they had estimates. They now keep the timeout, and get
the 10 s only where they would be refused. Apart from that scan, three things may exceed it, because the alternative is an error: a model computation without a faster scan,
the rows of a join, and, without `timeout_ms`, the scan of a query that the models refuse.

## Details of version 0.5.0

These supplement [the manual](../docs/refinement.md).

While queries rarely overlap, a scan replaces a model computation that has used 100 ms of CPU and as long as the scan is predicted to take.
It does so earlier if the scan then still ends within the timeout. The scan must fit the gateway's budget. If it fails, the models answer.

Such a gateway also returns a wide answer only if `exact` would clearly be later: it scans the whole query if that is predicted to take at
most twice as long as the query already has. Beyond the budget, that scan runs at low priority. Without `timeout_ms`, it may pass the
default timeout, and ends after at most six times that time, within 10 s of the query's start.
