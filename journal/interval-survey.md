# A survey of all suite tables, before and after the last interval fixes

**Replaced** by [intervals from the sample's residuals](design-based-intervals.md). [This code is deleted](deleting-the-mixtures.md).

`bench suite --rows 4e6 --wide-rows 2.5e6 --attack-rows 1e6 --queries 150` ran on all 27 tables, with 1 and 64 simulated hosts, streaming
and settled: 78,000 queries a seed. The fixes were developed on seed 4177, and seed 5309 was new. Their costs were measured only together.

| Figure; shares in % per query | Before, 4177 | After, 4177 |
|---|---|---|
| Coverage at 0.95: all cells; 10,000+ rows | 99.74; 99.52 | 99.82; 99.61 |
| Gross misses, 10,000+ rows | 0.003 | 0.001 |
| Certified; within 2% | 60.0; 87.4 | 59.3; 87.3 |
| Certified on `freight`; on `attack_daily_values` | 48.2; 72.1 | 47.6; 68.9 |
| Median half-width: 100 to 10,000 rows; 10,000 to 100,000 | 17.8; 1.04 | 18.8; 1.07 |
| Refused queries | 76 | 76 |
| Combinations of table, state, hosts and mix below 95%, or with over 0.1% gross misses | 12 or more | 6 |

Settled training traffic grew by at most 0.04 points on `freight`, `ad_bids` and `cdn_requests`. CPU was not measured.

## What failed then

| Seed | Case | Cause |
|---|---|---|
| 4177, 5310 | `attack_rare_groups`, own, 1 host: 88 to 95% of the largest cells, off by about 0.3% | A filter rejects new rare lanes, which get the times of their coarse bin in a short range. An expected failure in `tests/model/test_rare_groups.py` shows it. |
| 4177 | `payments`, ad hoc: one query with gross misses. `cdn_requests`, own: 94.7% of large cells | [Interactions within one key](bugs/gross-misses-of-single-keys.md) |
| 4177 | `attack_incidents`, own, both states: one of 12 queries with large cells misses narrowly | Probably chance: all such cells were covered on seed 5310. |
| 4177, 5309 | `flights`, own, streaming on 64 hosts: the cancellations of 8 February are 6 [0, 411] for 472 | See below |
| 5309 | `attack_wide` and `shipments_3`, stress, settled on 1 host: 0.27 and 0.12% gross misses | See below. The first is one average under three filters, 3.8% off at ±0.9%. |
| 91 | `ad_bids`, 10M rows, streaming on 64 hosts: 0.11% gross misses in the ad hoc mix, and 0.04% in three mixes | See below |

## Older cases that now hold

`payments` (seed 42, streaming, simulated) and `flights` (seed 4) have no gross miss of 10,000+ rows. Point masses, signed sums and short
incidents of `many_to_many` (seed 3) together cover 99.4%. With a model of 0.5% of the raw bytes, every class of `attack_keys` covers at
least 96%. Filters that select new rare lanes in ranges of 6 minutes to 80 hours cover 95% on 1 and 64 hosts, without a gross miss.

## Three more seeds

The same survey ran on seeds 6421, 7433 and 8547. Each gross miss that failed a mix was traced, as were those of seeds 5309 and 91. *Old* is the code
of the first survey, *mid* has the fixes of the first seven causes below, and *new* has all, with the later ones for [sums in cut bins](bugs/sums-change-within-a-cut-bin.md) and for values that share a bin. Some runs were stopped early, for lack of time.

| Seed, code | Jobs of 54 | Coverage; of 10,000+ rows | Gross misses | Certified | Refused | Failed combinations |
|---|---|---|---|---|---|---|
| 6421, old | 54 | 99.84; 99.66 | 0.003 | 59.7 | 78 | 7 |
| 6421, old | 40 | 99.83; 99.64 | 0.004 | 58.4 | 78 | 7 |
| 6421, mid | The same 40 | 99.85; 99.67 | 0.000 | 58.2 | 77 | 1: `flights`, own |
| 7433, old | 54 | 99.83; 99.67 | 0.001 | 59.3 | 71 | 2: `ad_bids`, own |
| 8547, mid | 42 | 99.83; 99.65 | 0.000 | 57.8 | 69 | 2: `ad_bids`, ad hoc; `attack_rare_groups`, own (94.4%) |
| 8547, mid | 4: `freight`, `ad_bids`, `payments` | 99.67; 99.19 | 0.001 | 48.0 | 0 | 1: `ad_bids`, ad hoc |
| 8547, new | The same 4 | 99.75; 99.46 | 0.000 | 46.9 | 0 | 0 |

No run had a hard miss. The first attempt, on 11 tables of seed 6421, failed: a term for columns that follow time divided 0 by 0, and gave NULL
sums in up to 3% of a table's large cells. It also did not help the case that it was for, and was removed. Training traffic on `ad_bids`, `freight` and
`payments` was unchanged to 0.01 points. Query CPU was not measured.

| Case | Cause |
|---|---|
| `attack_wide`, 5309 | [The mixture's variance](bugs/mixture-variance-too-small.md) |
| `shipments_3`, 5309; `freight`, 6421 | [Drift within a cut bin](bugs/drift-within-a-cut-bin.md), of rows and of sums |
| `flights`; `shipments_2`, 6421 | [The share of a cut fine bin, and the disregarded sample](bugs/cut-fine-bin-of-integers.md) |
| `ad_bids`, 91 | [Keys without sums](bugs/interaction-of-keys-without-sums.md) |
| `attack_cycles`, 6421 | [A dependence that changes in time](bugs/interaction-changes-in-time.md) |
| `payments`, 6421 | [A small neighboring bucket](bugs/small-bucket-hides-a-trend.md) |
| `ad_bids`, 7433, 1 host | [An auxiliary count](bugs/auxiliary-count-moves-an-exact-sum.md) |
| `ad_bids`, 8547 | [One bucket of totals](bugs/window-without-totals-in-time.md) |
| `ad_bids`, 7433, 64 hosts | [The odds ratio of a small cell](bugs/odds-ratio-of-a-small-cell.md). Open. |
| `flights`, own, 6421, mid | Chance. The blizzard's count now rests on its sampled rows: 83, 81 and 114 on three seeds, where 108 are expected. With nine statements, one narrow miss fails the mix. |
| `shipments_2` and `shipments_3`, 6421 | A window's late-arriving rows lie at one end of a cut bin of `received_at`: 22,428 [22,109, 22,800] for 23,591. With the new code it is a narrow miss, up to 23,393. |

## Seed 9203, and 500 hosts

All 54 jobs ran on this new seed at 43fdf67. Of 77,957 queries, 76 were refused, and none had a hard miss.

| Hosts, state | Coverage; of 10,000+ rows | Gross misses, 10,000+ rows | Certified |
|---|---|---|---|
| 1, settled | 99.84; 99.60 | 0.000 | 67.7 |
| 1, streaming | 99.90; 99.74 | 0.000 | 62.9 |
| 64, settled | 99.82; 99.75 | 0.000 | 52.5 |
| 64, streaming | 99.87; 99.73 | 0.001 | 53.2 |
| 500, settled | 99.82; 99.68 | 0.000 | 46.5 |
| 500, streaming | 99.86; 99.72 | 0.000 | 48.5 |

The rows for 500 simulated hosts have `attack_rare_groups`, `freight`, `shipments_2` and `shipments_3`: 6,024 queries, of which 30 were refused. No mix failed there, and
the lowest coverage of large cells was 98.9%. With so few rows for each host, training traffic was 31 to 51% of the raw bytes when settled, and 68 to 151% when streaming.

Two combinations failed on 64 hosts:

| Case | Cause |
|---|---|
| `attack_tails`, ad hoc, settled: 0.11% gross misses among all cells | [Correlations of a mostly NULL column](bugs/correlations-of-mostly-null-columns.md). Fixed. |
| `attack_rare_groups`, own, streaming: 91.2% of large cells. On seed 8547, settled: 94.4%. | Chance, as below. Nothing was changed, and both still fail. |

In both of those runs, one total missed: that of a measure over all large lanes, by 1.14 and 1.05 half-widths, or about 0.06% of the value. Its only error is the dither of the hosts'
reports. The mix asks for that same total three to five times, under time ranges that include all rows, and has only 36 or 38 queries with large cells. To test the
formula, the table was trained on 119 more seeds, settled and streaming. The 357 such totals had errors with a mean of −0.03 half-widths and a deviation of 0.394, where the formula
gives 0.392. Six were at a bound or beyond it, to two digits, so the interval covers at least 98%.

Single gross misses within the limit were not traced. The one with over 10,000 rows is a carrier of `many_to_many`, streaming on 64 hosts, under filters on the cost and the
pieces: 8,972 [8,696, 9,256] for 10,628.

All 54 jobs ran again at 2c423dc, with the fixes of the correlations, of [sparse measures](bugs/mixture-misplaces-a-sparse-measure.md), of
[rejected pairs](bugs/rejected-pair-holds-the-excess.md) and of merged keys. Coverage was 99.86%, and 99.71% for large cells. As before, 59.1% were certified and 76 queries were refused; no table lost over 0.11 points of
its certified share. Only the mix of `attack_rare_groups` failed. The 500 hosts were not run again.
