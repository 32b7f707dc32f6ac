# Rare groups got the table's rates, with errors that were taken to cancel

**Found by** the independent test of many hosts.

**How it showed.** 20,000 rare lanes held 2% of 10M rows and cost five times the mean. On 33 to 66 hosts, their `SUM(cost)` was
547M ± 0.4% for a true 1,001M, with `max_error_met` true. By lane, an unfiltered sum covered 36% and a filtered count 24%.
The same mistake needed no sum and no filter: the rows of new rare lanes in an earlier time range were 7,168 [6,754, 7,605] for 0.

**Cause.** There were three.

1. On over 32 hosts, traffic limits the exact totals, and the other small keys had no sums at all.
2. A key without the needed sums gets the table's mean, pass rate or time distribution. Its error came from the variance between
   *all* keys, weighted by rows, in which rare keys hardly count. It was then divided by the number of keys, as if they were independent.
3. The sample would have refuted the total, but queries without a filter did not read it.

**Fix.**

- Keys that lose their exact totals to the traffic limit get rounded ones, which take a host a few bits each.
  Nothing else can show that 20 lanes with five sampled rows in all lead a top-N.
- `cells/assumed_keys.py` sums the cells of keys that lack the needed sums apart, and gives them the errors that their own sampled
  rows allow ([formulas](../docs/error-model.md#assumed-keys)). It works on finished groups, so one test covers filters, time
  ranges, pairs of keys and any number of hosts.

| Attempt | Result |
|---|---|
| The sample as an unbiased estimate | Failed where rare values share a fine bin with others: 1.02M [0.74M, 1.36M] for 0.19M. The deviation within bins now counts as bias. |
| No guard on overflow | A table with values near 1e99 gave a NaN estimate. Such a group now gets its hard limits. |

Deltas needed no change: their intervals come from the sample, and covered 99.6% per query on such a table in 0.3.0.

**Result.** 360 queries on 4M rows whose rare lanes are more expensive, cheaper, signed, mostly NULL or new, on 48 simulated hosts,
with the seed that the fix was developed on:

| Settled | 0.3.0 | Fixed |
|---|---|---|
| Coverage per query at 0.95, % | 91.9 | 99.6 |
| Gross misses per query, % | 3.8 | 0 |
| Training traffic, % of the raw bytes | 12.78 | 12.85 |

**Cost.** On `freight`, `shipments_3` and `cdn_requests` (64 hosts, seed 91, both states, three mixes), the certified share of
cells with 10,000+ rows fell by at most 0.5 points, models grew by at most 3%, and no query was newly refused. A query with assumed
keys holds a second array of its groups for a moment. A few rare keys under a filter get their hard limits.

**Still open.** The reverse filter, which *rejects* new rare lanes that share a coarse bin with large ones, gives them the bin's
times: 0.27% off at ±0.18%. A test that is expected to fail shows it.

**Tests.** `tests/model/test_rare_groups.py`, and the suite's table `attack_rare_groups`.
