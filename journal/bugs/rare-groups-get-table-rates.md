# Rare groups got the table's rates, with errors that were taken to cancel

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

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
  rows allow (formulas). It works on finished groups, so one test covers filters, time
  ranges, pairs of keys and any number of hosts.

| Attempt | Result |
|---|---|
| The sample as an unbiased estimate | Failed where rare values share a fine bin with others: 1.02M [0.74M, 1.36M] for 0.19M. The deviation within bins now counts as bias. |
| No guard on overflow | A table with values near 1e99 gave a NaN estimate. Such a group now gets its hard limits. |

Deltas needed no change: their intervals come from the sample, and covered 99.6% per query on such a table in 0.3.0.

**Result.** The test's 324 queries on `attack_rare_groups`, whose rare lanes are more expensive, cheaper, signed, mostly NULL or
new. Hosts are simulated, with 4M rows, or 10M on 500. The fix was developed on seed 1. Each cell has 0.3.0, then the fixed
version, which also has the other fixes of the models; shares are in % per query, and traffic in % of the raw bytes.

| Hosts, state, seed | Coverage at 0.95 | Gross misses | Certified | Training traffic |
|---|---|---|---|---|
| 1, settled, 62 | 95.1, 100.0 | 0, 0 | 34.5, 33.8 | 1.61, 1.61 |
| 32, streaming, 63 | 96.7, 100.0 | 0, 0 | 32.8, 32.2 | 16.59, 16.60 |
| 33, settled, 64 | 91.0, 99.8 | 4.6, 0 | 23.6, 27.8 | 6.57, 6.63 |
| 40, streaming, 65 | 92.2, 100.0 | 5.5, 0 | 21.1, 26.1 | 13.88, 14.03 |
| 41, streaming, 66 | 92.2, 99.8 | 5.5, 0 | 19.1, 24.7 | 13.81, 13.84 |
| 41, deltas, 66 | 99.8, 99.8 | 0, 0 | 12.0, 11.8 | 1.49, 1.50 |
| 500, settled, 61 | 91.1, 99.8 | 5.2, 0 | 25.4, 28.4 | 12.76, 12.86 |
| 500, streaming, 61 | 94.7, 99.8 | 1.1, 0 | 29.1, 27.5 | 28.39, 28.40 |

No query was refused. On `freight` (seed 58), traffic went from 12.96 to 13.66% for 20M settled rows on 500 hosts, whose model
grew by 4.6%, and from 5.08 to 5.06% for 30M scheduled rows on 100.

**Cost.** With this fix alone, on `freight`, `shipments_3` and `cdn_requests` (64 hosts, seed 91, both states, three mixes), the certified share of
cells with 10,000+ rows fell by at most 0.5 points, models grew by at most 3%, and no query was newly refused. Mean CPU per query rose by
7 to 26% in four of those six runs, and by 62 and 110% in two, in single runs on an overloaded host. A query with assumed
keys holds a second array of its groups for a moment. A few rare keys under a filter get their hard limits.

**The reverse filter**, which *rejects* new rare lanes that share a coarse bin with large ones, gave them the bin's
times: 0.27% off at ±0.18%. Such a query reads the selected keys' own totals if its time range has eight buckets of each, which
gives ±0.03% and holds. That costs a cell per key instead of one. Widening `value_drift` for rejected keys was tried first, and
still missed. Shorter ranges, time groups and further filters keep the table's bins, and 14 of 41 random ranges missed. The cut bin
held so many rows that its own change was within noise. Such a count now has the error of the sampled rows in that bin
(`value_times`), and none of the 41 misses. With the residual counted only if significant, one still did. The same term covers the
mean if a rejected lane has an incident. It costs 0.8 points of certified large cells on `freight` and `payments`.

**Tests.** `tests/model/test_rare_groups.py`, and the suite's table `attack_rare_groups`.
