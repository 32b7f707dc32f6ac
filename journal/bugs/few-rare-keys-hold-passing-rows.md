# If a few rare lanes held all passing rows, nearly all of them missed

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** the independent test of answers.

**How it showed.** 30 of 9,000 lanes, with 40 to 130 rows each, were charters. `COUNT(*) WHERE cost > 10000` by lane missed in 28
to 30 of them, such as 71 [71, 79] for 117, and a `HAVING` listed none of its 8 lanes with `max_error_met` true. A filter on
text, `mode = 'charter'`, missed in 26 of 30.

**Cause.** The sample showed that the rare lanes differ: their relative variance *D* was in the hundreds. But each lane got the
standard deviation √*D*, which averages over the empty ones. That covers 99.7% of the listed groups and none of the true ones.

**Fix.** If one group in 1 + *D* has all the rows, its relative error is *D*. `assumed_keys.py` now uses the larger of √*D* and *D*
for counts. This needs no stored sum, so it holds for text filters and on any number of hosts. Nothing changes below *D* = 1.

If other lanes pass too, *D* is small, and only a lane's own totals can tell (`concentration`). They now include its NULLs in a
filtered column: under `volume IS NULL`, 9 of 30 lanes without any volume had still missed.

**Result.** Misses of `COUNT(*)` in the true groups, before and after, on 3M rows with simulated hosts:

| Charter lanes, hosts, state | `cost > 10000` | `mode = 'charter'` | The same in a time range |
|---|---|---|---|
| 30, 1, settled | 30, 0 | 26, 0 | 28, 0 |
| 30, 36, streaming | 27, 0 | 14, 0 | 29, 0 |
| 4, 64, settled | 4, 0 | 3, 0 | 4, 0 |

**Failed attempt.** For `customer_id = X` by carrier, the cut bin's error was raised by the share of the column's variance that
the keys explain. That share is near 0 for an identifier: 6 of about 950 groups missed with and without it.

**Cost.** Under such a filter, rare lanes get about their hard limits: the median width rose from 27 rows to 76.

**Tests.** The first two in `tests/model/test_concentrated_rows.py`.

The independent test of this fix used 12 such lanes, second filters and a mostly NULL measure. They were covered on clusters of 1 and 34 hosts.
