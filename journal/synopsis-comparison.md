# Synopses against the models of 0.4.0

**The new models meet the required accuracy at 20M rows, and miss two of four figures at 4 billion rows. They take 5 to 22
times the gateway memory, and are too slow for 6 ms a query.** All of this is offline: generated rows go through the real byte
format on simulated hosts, and no row is stored. Gateways still use the old models.

Both sides have the same rows and queries: seed 11, and 400 ad hoc queries, or 300 at 4 billion rows. Tuning used seed 7, except
that the default budget was chosen from the curve below. Each figure is one run, at 2c4f9a3. A pair is the percentage of cells
with 10,000+ / 100,000+ rows, mean per query. A cell is certified if both bounds are within 2% of its estimate.
[The baseline](models-baseline-0.4.0.md) and [fitting](synopsis-fitting.md) have the commands that build each side.

```sh
python -m benchmarks.synopsis_scores CACHE FILE freight --seed 11 --rows 4e9 --budget 6e6 --budget 2e7 [--sample-alone]
```

## Accuracy

"Sample alone" has the same sampled rows and estimator, and of the grids only each stratum's row count.

| Certified; within 2% | Required | 0.4.0 | Synopses | Sample alone |
|---|---|---|---|---|
| Four tables of 20M rows, settled | 67 / 95; 91 / 99 | 67.0 / 86.2; 90.0 / 97.8 | 70.1 / 98.2; 95.1 / 99.7 | 37.0 / 88.3; 83.3 / 99.1 |
| The same, streaming on 32 hosts | 60 / 90 | 54.6 / 76.8; 85.6 / 95.7 | 61.9 / 97.1; 92.3 / 99.3 | 33.8 / 82.4; 79.8 / 96.7 |
| `freight`, 400M rows, streaming on 500 hosts | | 35.4 / 49.6; 73.8 / 85.5 | 46.4 / 74.8; 81.0 / 96.6 | 39.9 / 55.5; 72.4 / 91.3 |
| `freight`, 4 billion rows, the same | 48 / 75; 85 / 94 | 46.6 / 55.5; 82.8 / 89.2 | 53.2 / **73.4**; **82.4** / 95.5 | 46.7 / 54.9; 72.1 / 84.7 |

At 400M rows the models add **19.3** certified points at 100,000+ rows, where 20 are required. Coverage is 98.6 to 99.3 / 98.4
to 99.5 in these ten runs. None has a refusal, a missing or unmarked empty group, a zero-width miss, or a gross miss of 10,000+ rows.

| Certified; within 2% | Settled | Streaming |
|---|---|---|
| `freight` | 73.1 / 100; 96.3 / 100 | 59.9 / 98.7; 93.6 / 99.9 |
| `shipments_2` | 74.7 / 96.5; 93.9 / 99.1 | 67.8 / 95.9; 92.2 / 98.2 |
| `cdn_requests` | 59.7 / 96.8; 93.0 / 99.7 | 55.6 / 96.4; 90.5 / 99.0 |
| `ad_bids` | 72.8 / 99.5; 97.1 / 100 | 64.2 / 97.4; 92.7 / 99.9 |

## The curve at 4 billion rows

The sample has 3% of the rows. Its stream ran with three weights that were tuned further afterwards.

| Budget of sampled rows | Mean rows read | Certified | Within 2% | By lane, within 2% | By carrier |
|---|---|---|---|---|---|
| 2M | 1.4M | 44.4 / 52.2 | 74.1 / 85.2 | 50.4 / 73.3 | 53.4 / 72.5 |
| 6M | 3.6M | 50.3 / 64.9 | 79.2 / 91.2 | 59.6 / 84.7 | 63.1 / 83.3 |
| **20M, the default** | 8.3M | 53.2 / 73.4 | 82.4 / 95.5 | 64.4 / 92.4 | 69.4 / 91.6 |
| None | 13.1M | 54.2 / 76.8 | 83.6 / 97.3 | 66.9 / 95.4 | 71.4 / 94.9 |

The other classes are within 2% in 87 to 100% of their cells. So the gap is in thousands of groups of 10,000 to 100,000 rows,
each with a few hundred matching sampled rows. Reading more cannot close it. No larger sample was run, since 3% is the limit.

## Cost

| | 0.4.0 | Synopses | Required |
|---|---|---|---|
| Traffic at 4 billion rows, % of raw | 10.6, computed, without copies of files | 4.7, with two copies | 6 |
| Traffic at 400M rows | 4.8, the same | 7.6 | |
| Times that a row is binned, at 4 billion rows | 2.9, computed | 1; a delta also counts it | 1 |
| Training CPU there, µs a row, on a loaded host | 6.6, computed | 3.2 | 4 for all of a node's work |
| Files at 20M rows, % of raw | 2.9 to 5.1 | 1.4 to 3.9 | 4 |
| Gateway memory at 20M rows, MB | 48 to 167 | **342 to 1,713** | |
| ... at 400M rows; 4 billion | 67; 524 | **1,402; 11,626** | 16,000 at 60 TB |
| Laying out all synopses, s: 400M rows; 4 billion | | 10; 78 to 109 | |

The old files are mapped as they are. A synopsis is decoded, and its sample has an order for each stratum set.

CPU per ad hoc query on `freight`, from SQL text to table, in ms. Both estimators alternated at each query in one process, three times:

| Streaming | 0.4.0: mean | p99 | Synopses: mean | p99 |
|---|---|---|---|---|
| 20M rows | 22.7, 23.8, 24.6 | 107 to 146 | 10.4, 13.6, 14.5 | 39 to 53 |
| 400M rows | 16.0, 14.7, 12.4 | 44 to 56 | 16.1, 16.2, 13.3 | 52 to 65 |
| 4 billion rows | 49.5, 41.7, 30.3 | 151 to 223 | **65.1, 63.1, 46.8** | 207 to 277 |

So at the default budget, the synopses take about half the time at 20M rows, and 1.3 to 1.5 times as long at 4 billion.

## What this says to do next

1. **A better estimate for mid-sized groups.** It raises the share within 2%, and lets the budget and so the CPU fall. The leads are
   the regression on each stratum's means (1.6 points at 400M rows), and a mixture.
2. **Sums for the newest rows on many hosts.** Only 73 / 89% of unfiltered cells were certified at 4 billion rows, before the last
   allocation. The 4% of rows in deltas have no sums by stratum, which is the probable cause.
3. **Memory.** Cap each stratum's rows in the copies, and narrow the grids. 60 TB also needs thinning by age.
4. **An incremental store.** A new delta now means merging and laying out the deltas' synopsis again.
5. **What the old models do and these do not:** exact unfiltered float sums on few hosts, `COUNT(DISTINCT)` of identifiers, and cubes.

## After the move to the cluster

The same commands at d0fef0b, with the nodes' own steps, sketches and exact totals in the files. The small tables have the new seed 31.
Each figure is one run, on a loaded host.

| Certified; within 2% | Settled | Streaming on 32 hosts |
|---|---|---|
| `freight` | 74.3 / 99.6; 97.7 / 100 | 61.3 / 97.9; 93.6 / 99.9 |
| `shipments_2` | 74.0 / 98.2; 95.6 / 99.4 | 69.1 / 96.8; 95.1 / 99.8 |
| `cdn_requests` | 68.8 / 97.9; 94.4 / 99.8 | 62.6 / 97.2; 93.0 / 99.5 |
| `ad_bids` | 75.2 / 100; 97.1 / 100 | 68.5 / 99.9; 95.0 / 100 |

At 400M rows the models now add 21.5 certified points, for 9.2% traffic. At 4 billion rows, seed 11, with 5.8% traffic and 11.2 GB:

| Budget of sampled rows | Mean rows read | Certified | Within 2% | CPU, ms: mean; p99 |
|---|---|---|---|---|
| 2M | 1.2M | 48.3 / 62.0 | 76.4 / 90.4 | 10; 40 |
| 6M | 3.2M | 53.0 / 71.3 | 80.8 / 94.1 | 17; 70 |
| 20M | 6.6M | 54.8 / 76.4 | **83.5** / 96.7 | 30; 164 |

**The share within 2% still misses the required 85.** [The estimate's proxy](synopsis-estimate.md) had predicted 84.9, and 5.3% traffic. It
refitted the grids of an older stream, whose sample gave up no bytes to exact totals. Which of the differences costs the 1.4 points was not traced.
