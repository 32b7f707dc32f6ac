# The effort of a query under load

[A later decision](steady-state.md#other-changes) replaced the budget's range and the fixed target utilization.

A query may read 20M sampled rows, which takes tens of milliseconds. A gateway that cannot afford that refused queries, although
a tenth of the rows gives nearly as good an answer. Offline, for the ad hoc mix on 400M rows of `freight` from one host:

| Budget of sampled rows | Certified, 10,000+ / 100,000+ rows | Within 2% |
|---|---|---|
| 1M | 45.5 / 67.4 | 81.0 / 92.1 |
| 2M | 48.3 / 73.6 | 83.3 / 94.8 |
| Unlimited | 51.9 / 83.1 | 86.1 / 98.2 |

Each gateway process now has a controller (`gateway/effort.py`). Every 0.25 s it multiplies the budget by (0.7 / utilization)²,
within 0.5 and 1.25, down to 500,000 rows. Utilization is the CPU time of the event loop and the model threads, times the ratio of
wall time to CPU time in queries on the loop, so a saturated host counts too. The budget never depends on a query's own draw.

| Case | Effort |
|---|---|
| Queries do not overlap | Full: a lone client can keep a process busy, and delays nobody. |
| `timeout_ms` above the default | Full |
| The answer would be refused for a visible error | Repeated in full |
| `ORDER BY ... LIMIT` under a reduced budget | One contender for each 3,000 rows, except in a subquery, which would refuse the selection error |

With simulated clocks, the budget settles within 5% of the one that gives a utilization of 0.7 (`tests/gateway/test_effort.py`).
No other rule was tried, and the controller's own gain on a cluster was not measured. On 4 shared vCPUs that also ran three nodes
at 250,000 rows/s, two gateways answered 60 queries/s without a failure, and refused 1.3% of 100 queries/s. That table had at
most 40M rows, so few of its queries could read more than the minimum.
