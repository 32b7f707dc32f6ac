# Fitting synopses: plans, resolutions and streams

**Problem.** A host must turn each row into grids and a sample once, so that reports add without translation, files stay
within 4% of the raw bytes, and 500 hosts exchange at most 6%.

**Decision.** A plan gives each stratum one step of a ladder of resolutions. One mutable builder takes rows and synopses
alike, so fitting, merging, coarsening and subtracting are the same addition. [The byte format](synopsis-coding.md) is separate.

| Part | Choice | Why |
|---|---|---|
| Buckets | A grid records its nominal width. Buckets that touch one interval of that width unite. | Sparse buckets do not show a tier's resolution. One rule covers late rows, stray rows and coarsening. |
| Core ranges | Several, split at long gaps of the pilot's times | With one range, a backfill from another decade takes all resolution from the rest. |
| Pairs | A hash table in numba | Arrow's `index_in` rebuilds its table in each call. |
| Columns that follow time | No bins in a streaming plan | All future rows would share the last bin, and every plan would need a new structure. Its cost in accuracy was not measured. |
| Sizes | Scaled so that a level meets the budget | Levels are 14 to 25% apart: `freight` sampled 2.6% of its rows where 3% were allowed. |
| Copies of a window | The holders of its deltas each attach the sample to a copy of the merged report. | Otherwise a sampled row travels five times instead of three. |
| Window size | At least 50,000 rows a reporter | Every report has an entry for each stratum with rows, whatever the resolution. |

## Method

A pair is the share of cells with 10,000+ / 100,000+ rows, on 300 ad hoc queries of seed 7, at confidence 0.95. Each row
is one run with one sample, so a point means little. **Compare rows only within a table:** the estimator changed between
tables, by up to 9 points on the same synopsis. Coverage was 98.4 or more in every run with grids.

A stratum's scale is weight × rows^exponent, times a factor that meets the budget. Its totals have a × scale^b buckets,
its bins c × scale^0.5 buckets, and a column as many bins as the scale leaves.

## Settled, `freight`, 20M rows

Exponent 0.7, a = 4, b = 1, c = 1.5 and size weight 1, unless stated. The estimator is that of 63747e3.

| Change | Grid values | Sampled rows | Certified | Within 2% |
|---|---|---|---|---|
| None | 10.3M | 2.09M | 61.7 / 97.0 | 94.1 / 100 |
| Half the grids | 5.3M | 2.37M | 62.4 / 97.6 | 94.3 / 100 |
| More grids | 17.1M | 1.50M | 58.7 / 94.5 | 91.5 / 99.6 |
| a = 1 | 10.3M | 2.09M | 63.9 / 97.3 | 93.9 / 100 |
| a = 1, c = 0.25 | 10.6M | 2.09M | 56.1 / 95.8 | 92.5 / 99.9 |
| a = 2, b = 0.7, c = 0.5 | 10.5M | 2.09M | 56.8 / 97.1 | 92.8 / 99.9 |
| **a = 1, and a value priced at its real 0.55 bytes instead of 1.5** | 13.9M | 2.37M | 67.3 / 97.9 | 95.2 / 100 |
| ... more grids | 22.8M | 2.37M | 69.5 / 97.9 | 95.9 / 100 |
| ... c = 3 | 14.3M | 2.37M | 67.0 / 97.8 | 94.6 / 100 |
| ... a = 2, b = 0.7, c = 2 (chosen) | 14.1M | 2.37M | 68.1 / 98.0 | 95.4 / 100 |
| ... exponent 0.5 | 13.5M | 2.37M | 63.2 / 97.6 | 94.9 / 100 |
| ... exponent 1 (0.9 was chosen) | 11.9M | 2.37M | 69.6 / 97.9 | 95.7 / 100 |
| ... size weight 0.3 | 13.9M | 2.68M | 68.7 / 98.6 | 95.8 / 100 |
| ... size weight 4 | 13.9M | 2.39M | 67.1 / 97.5 | 95.4 / 99.9 |

With the chosen ladder, table weight 2, size weight 0.5, and the estimator of a55ba9d, which had no control
for grouping by time:

| Change | Grid values | Sampled rows | Certified | Within 2% |
|---|---|---|---|---|
| None. The estimator of 63747e3 gave 71.2 / 98.6 and 94.9 / 99.1 here, without dither. | 8.4M | 2.99M | 61.6 / 96.9 | 92.5 / 99.9 |
| Table weight 0.3 (1 was chosen) | 8.2M | 2.99M | 62.8 / 96.9 | 92.3 / 99.9 |
| ... c = 0.8 | 8.2M | 2.99M | 61.7 / 96.8 | 92.9 / 99.9 |
| ... bins' buckets grow as scale^0.3 | 7.9M | 2.99M | 59.9 / 97.2 | 91.9 / 99.9 |
| ... a = 1, c = 1, at least 6 bins | 8.2M | 2.99M | 61.5 / 96.8 | 93.0 / 99.9 |
| ... a = 4 | 8.2M | 2.99M | 62.6 / 96.8 | 92.2 / 99.9 |
| Table weight 0.5, pair weight 0.02 instead of 0.1 | 8.2M | 2.99M | 61.7 / 96.9 | 92.5 / 99.9 |
| Table weight 0.5, size weight 2 (chosen) | 8.3M | 2.99M | 63.7 / 97.0 | 93.3 / 99.9 |
| Table weight 0.5, more grids | 14.0M | 2.99M | 64.0 / 96.8 | 92.5 / 99.9 |
| Table weight 0.5, still more | 22.1M | 2.70M | 63.8 / 95.8 | 91.9 / 99.9 |

After that defect was fixed (be56cee), the defaults certified 73.9 / 99.6. Size weight 0.5 gave 72.2 / 99.0, table weight 2
with category weight 0.2 gave 73.9 / 99.6, and a = 1 with c = 1 gave 71.7 / 99.6. So the choices stood.

The default is about 8M values, because a gateway holds 8 bytes for each: 5% of the raw bytes.

On `shipments_2`, with 21.7M values and 2.99M sampled rows, the default certified 66.9 / 97.5. Bins for categories of up to
5,000 values instead of 1,000 gave 66.7 / 97.5, and of up to 100 gave 67.1 / 97.5: they do not pay. A weight of 0.05 instead
of 0.2 for categories other than group columns gave 68.0 / 97.5; 0.1 was chosen. Bins for identifiers of over 250 values were not tried.

## Streaming, `freight`, 400M rows on 500 hosts

A faster proxy of the simulation: each plan's grids are coarsened from one fine fit, and one reporter's window stands for
all. The newest 4% of the rows are in deltas, and the sample has about 2.6% of the rest. Precisions are (0.04, 0.1).

| Change | Reports, % of raw | Certified | Within 2% |
|---|---|---|---|
| None | 2.97 | 44.8 / 70.8 | 76.8 / 93.0 |
| Only the sample, and each stratum's totals | | 36.2 / 48.4 | 70.1 / 86.9 |
| A quarter of the budget | 1.91 | 42.2 / 64.2 | 73.7 / 90.9 |
| Three times the budget | 4.73 | 46.5 / 73.6 | 79.7 / 94.4 |
| Precisions (0.01, 0.02) | 3.45 | 44.9 / 71.0 | 76.7 / 93.0 |
| Precisions (0.2, 0.5); (0.1, 0.3) was chosen | 2.53 | 44.2 / 70.0 | 76.7 / 93.1 |
| Exponent 0.7 | 2.83 | 43.8 / 69.2 | 77.5 / 93.1 |
| a = 4, b = 1 | 2.98 | 45.0 / 70.5 | 76.9 / 93.0 |
| c = 0.7 | 3.41 | 43.4 / 68.1 | 76.4 / 93.0 |
| a = 5, c = 5 | 2.85 | 44.7 / 68.6 | 76.2 / 91.6 |
| Pair weight 0.2 instead of 0.02 | 3.04 | 44.8 / 71.4 | 77.1 / 93.4 |
| Table weight 0.2, category weight 0.03 | 2.84 | 43.5 / 70.0 | 77.1 / 93.0 |
| Four plans' synopses combined into three (chosen) | | 44.8 / 70.9 | 76.8 / 93.1 |
| ... into two | | 43.3 / 67.8 | 75.0 / 92.1 |

The optimum is flat: no change of shape gains as much as the budget does. The first full simulation had no floor on a
window's rows, finer precisions and copies of whole window files, and its traffic was 9.5%, with 4.1% for reports.

## Results on seed 11

Every message went through the real byte format, and no row was stored. Each row is binned once. The streams end with 4% of
their rows in deltas. Accuracy is on 300 ad hoc queries, with the estimator of a53d0a1.

| 20M rows | Settled: file, % of raw | Certified | Within 2% | Streaming on 32 hosts: files, % of raw | Traffic, % of raw |
|---|---|---|---|---|---|
| `freight` | 3.17 | 73.6 / 100 | 96.6 / 100 | 3.73 | 38 |
| `shipments_2` | 1.44 | 76.3 / 97.2 | 94.6 / 99.4 | 2.91 | 19 |
| `cdn_requests` | 2.94 | 60.8 / 96.0 | 93.1 / 99.6 | 3.88 | 25 |
| `ad_bids` | 2.17 | 72.2 / 99.3 | 96.9 / 100 | 3.65 | 24 |

On few hosts, most traffic is lossless deltas and their copies, here of ticks of only 200,000 rows. Before the sample's
budget allowed for one entry a stratum in each window, the streamed files of `freight` took 5.0% on seed 7.

| `freight` on 500 hosts, % of raw | 400M rows | 4 billion rows |
|---|---|---|
| Deltas | 1.39 | 1.10 |
| Two copies of delta files | 1.59 | 1.16 |
| Window reports | 3.35 | 2.16 |
| Two copies of merged reports | 0.34 | 0.17 |
| Plans, and an estimate for pilots | 0.96 | 0.14 |
| **All traffic** | **7.63** | **4.73** |
| ... if whole window files were copied (computed) | 9.1 | 5.8 |
| Files | 0.94 | 0.64 |
| Sampled rows, % of all rows | 4.2 | 3.1 |
| CPU, µs a row: fitting; merging; coding | 1.7; 0.5; 2.8 | 1.5; 0.25; 1.4 |
| Certified; within 2% | 44.6 / 69.4; 78.9 / 92.2 | Not scored here |

The sampled rows include the higher rates before 100M rows. The run of 4 billion rows had size weight 0.5, table weight 2 and
category weight 0.2. It took 15,000 CPU seconds with the generator, and 40 minutes on 12 to 14 shared cores.

## Speed

**Times are rough:** the host was shared and oversubscribed. A `freight` row of a report needs about 120 vector additions, 40
steps of binary search and 6 counting sorts, so the computed roofline is about 0.1 µs.

| Report of 693,000 rows, ns a row | First version | Now |
|---|---|---|
| Adding rows: one prefetching kernel for totals, bins and extremes, with explicit vectors | 1,797 | 392 |
| Lookups in Arrow and in the hash table of pairs | 390 | 48 |
| All of the fit | 2,409 | 1,236 |
| Merging | 422 | 76 |

The rest is mostly proportional to the grids' size, and not to the rows: allocating, growing and copying dense arrays, which late
rows make several times longer than a window. A delta's fit is mostly the lookup of its texts in the plan's dictionaries.

## Stray times

220 rows of 1970 and 2096 among 2M made an hourly query evaluate over a million groups for 8 s, and then fail. A delta without a plan
or on over 32 hosts has one bucket, and the rows outside a plan's core ranges share one, so a bucket spanned the gap.

| Option | Result |
|---|---|
| Split such buckets | Not built. Buckets unite by a planned width, which these deltas lack, and each bucket costs an entry for each stratum. |
| The time column's summary lists the ranges that have rows and are over a day apart | Chosen. Ranges add and subtract, and the byte format already allowed any number of bins. Ordinary rows have one range, and no further bytes. |

A gateway intersects buckets and ranges, for the groups and for the share of a cut bucket. On 3 hosts, the query now lists its 338 groups
in every state. Fitting takes 0.3 ns a row more, or 9 ns if a block spans over a day. A synopsis keeps 16 ranges, and one for each 1,024
rows, up to 255; beyond that it closes the shortest gaps. Over a million groups of time are now refused before any pass.

## Wrong guesses

- That more bins in fewer time buckets would win, since cut bins cause much of the error. They lost up to 8 points.
- That the oldest plan's coarse tiers would spoil the sum of all old plans. With three synopses, it cost nothing.
- That a probe of the pilot prices a sampled row. It also charged the dictionaries, and overpriced the row by about a quarter.

## Limits

- A large stratum that appears after the plan has the coarsest resolution until the next plan.
- Synopses with different group columns do not add; the table needs a rebuild.
- If two structures differ in any column, their sum has no bins.
- The simulation has no failures and only the placement `arrival`, and it ends a plan only when the table has grown.
