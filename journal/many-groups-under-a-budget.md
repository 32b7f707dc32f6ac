# Many groups under a budget of sampled rows

**Problem.** A smaller budget saved almost no CPU. On the standard mix, 20M, 2M and 0.5M sampled rows took 26, 22 and 21 ms a
query (`freight`, 400M rows, 500 hosts). The smallest runs of 18,000 lanes took the whole budget, and a top-100 query estimated
nearly all lanes, often twice: 18% of the queries were half of the CPU.

**Decision.** A cell that cannot get 200 rows of the budget reads none. A top query first bounds all groups cheaply. The mean fell
from 20.4 to 11.9 ms at a budget of 2M, and p99 from 177 to 45. **That is still far from the 6 ms of a whole query.**

## Each change's gain

400 standard queries on `freight` with 400M rows, streamed on one host into four synopses. Times are CPU from SQL text to table,
in ms. The four versions ran as processes on the same two vCPUs, alternating at each query, so all caches were cold. The host's
load average was 24 to 27 on 32 vCPUs. The means are those of three runs; the other columns are their medians.

| Budget of 2M rows | Mean | p99 | Top lanes | By lane | By carrier | By category | Total |
|---|---|---|---|---|---|---|---|
| Start | 20.1, 20.6, 20.5 | 175 | 53.0 | 38.2 | 15.7 | 10.2 | 4.9 |
| Unread cells; top groups by the grids' limits | 17.2, 17.3, 17.3 | 138 | 45.0 | **25.9** | 14.7 | 9.7 | 4.7 |
| A screen of the sample, and a limit on contenders | 12.7, 12.7, 12.5 | 43 | **19.8** | 25.8 | 14.5 | 9.7 | 4.6 |
| One call of each kernel for all synopses; strata by rows times parts | 11.9, 12.0, 11.8 | 45 | 18.4 | 25.6 | 13.8 | **7.4** | 4.4 |

With the full budget of 20M rows and no limit on contenders, one run took 27.3, 26.0, 26.5 and 25.1 ms: only a busy gateway gains.
In batches of 20 queries, which keeps the caches warmer, the last version took 8.8 to 10.1 ms.

The same rows with four separate deltas, as under ingest, took 13.9, 14.5 and 13.6 ms in such batches, at a load average of 50. A filter on
carriers selects scattered pairs, each of which took a whole vector: 330 ns. Gathering 16 of them into one gave 13.7, 13.5 and 12.6 ms.

## Unread cells

Whether a cell is read depends only on the grids, so its interval stays valid: it is the hard limits. The size that decides is the
geometric mean of the models' count and the hard limit, since dependent filters can match far more rows than the models expect.

| Ad hoc mix, 500 hosts: certified; within 2% | Before | After |
|---|---|---|
| Budget 0.5M | 33.5 / 46.5; 69.2 / 81.4 | 33.9 / 50.5; 70.7 / 85.7 |
| Budget 2M | 41.6 / 64.2; 77.8 / 92.2 | 41.8 / 65.8; 78.1 / 93.1 |
| Budget 20M | 46.1 / 75.2; 80.6 / 96.3 | The same |

The price is that small groups have much wider intervals on a busy gateway. The first version also dropped the matches of
scattered rows from an unread cell, so a group without `may_be_empty` had a count with the lower bound 0.

## Top groups

| Bound on the other lanes | Candidates for the top 100 of 18,000 |
|---|---|
| Totals of all time | Nearly all, under any time range or filter |
| The grids' limits for the time range and each filter | 200 to 700 with at most one filter; mostly 2,000 to 18,000 with more, or with signed values |
| ... and one scan of the table's sample | Under 1,000 only if the hundredth lane has over about 10,000 rows, and the values have one sign |

A lane without a sampled row is bounded by z² times the largest weight, which is 860 rows at the sample's full rate. The screen
uses a miss rate divided by the `LIMIT`: at the plain rate, the 15 or so leaders near the cut would together be dropped in about 6% of
the queries (computed).

So no honest bound excludes the small lanes from a selective top query. A busy gateway therefore estimates only three times the
`LIMIT`, reports the others' bound as the selection error, and widens the intervals as for a selection among all contenders.
That takes z from 2.24 to as much as 3.5. An idle gateway estimates every contender, so that refinement can decide them.

Not built: choosing the candidates from the pilot alone would need no widening, since the other rows are independent of it. Strata
of under 64 sampled rows have no pilot, though.

## Wrong guesses

- That hard limits for the time range and each filter would prune enough. They saved 15% of a top query.
- That the calls of NumPy for each synopsis were a third of a small query. Replacing about 400 of them with records of addresses
  saved 0.2 ms of 4.6. The first use of each piece of code in a query costs the most, since a scan has evicted it; repeating it is cheap.
  The change stays, because a gateway under ingest reads five to eight synopses, not four.
- That non-temporal prefetches would then keep that code cached. They took 10.2, 10.4 and 9.0 ms, against 10.1, 9.8 and 8.8.

## What is left

| Part of 9.5 ms | ms | Next step |
|---|---|---|
| Scans, pilots and their plans | 3.5 | 1.1M rows at about 12 bytes need 0.8 to 2.2 ms of memory bandwidth. 14% of the rows are reread. |
| Grids | 1.2 | Fewer synopses; the small strata of a query by lane dominate. |
| Cells | 0.7 | A cell has about 900 bytes, so 18,000 exceed the cache. Blocks of cells need an allocation in advance. |
| Python and NumPy in the estimator | 3.0 | A path for conjunctions that runs less distinct code |
| SQL | 1.1 | |
