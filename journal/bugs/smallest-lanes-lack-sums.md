# On many hosts the smallest lanes had no sums, and HAVING ruled them out on the table's mean

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the independent test of answers.

**How it showed.** On 42 hosts, 109 of 60,000 lanes had a few rows at 300 times the usual cost. `SUM(cost)` by lane missed 28 to 46
of them: 213 [10, 7,099] for 53,692. `HAVING SUM(cost) > 15000` omitted 17 lanes, with `max_error_met` true.

**Cause.** Exact totals may take 32 MB, but the rounded ones that replace them on over 32 hosts
([the earlier fix](rare-groups-get-table-rates.md)) had only a quarter of the budget, here 1 MB. The other lanes got the table's mean,
with an error from sampled rows that included no such lane. That holds at a rate, but a selection looks for the exceptions.

**Fix.**

- Both kinds of totals have one limit, which is 32 MB or a quarter of the budget.
  Choosing keys by their sums was not needed for that, and would take a further round of messages.
- Past that limit, and for small pairs, a query that selects groups by a measure (`Aggregation.is_selected`) gives a group with under 20
  expected sampled rows the hard limits of its keys without totals. Larger groups keep the interval that their own sample allows.

A first version took the added keys' rounding deviations from the grids' bytes, which cost a streaming table 2 to 5 points of certified
cells. They are now on top of the budget, as the totals are.

**Result.** On the same 42 hosts, 0 of 109 lanes miss, unfiltered, filtered or in a time range, and no certified `HAVING` omits one.

**Cost.** With [the fix of pairs](small-pairs-ignore-lane-totals.md), on 3M rows of `freight` and 64 simulated hosts (seed 71, about 480
queries in each state). Each cell has the value before, then after.

| State | Traffic, % of the raw bytes | Certified cells of 10,000+ rows, % per query: ad hoc; standard; stress |
|---|---|---|
| Settled | 16.67, 16.98 | 50.0, 50.5; 54.0, 54.0; 40.7, 41.2 |
| Streaming | 41.90, 42.52 | 48.6, 47.9; 59.2, 58.1; 46.6, 46.4 |

Traffic on one host is unchanged. A model grows by about 6 bytes for each added key and measure.

**Tests.** `test_many_hosts_keep_the_sums_of_the_smallest_lanes` and `test_only_hard_limits_exclude_a_lane_past_the_byte_limit_of_totals`
in `tests/model/test_unsummed_keys.py`.
