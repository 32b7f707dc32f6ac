# Accuracy under ingest

**Replaced** by [intervals from the sample's residuals](design-based-intervals.md). [This code is deleted](deleting-the-mixtures.md).

## The problem

The suite's `streaming` state certified 48 / 70% of the ad hoc mix on its worst tables, against a target of 55 / 75. Pairs are
for cells with 10,000+ / 100,000+ rows, as means per query. [Scanning live deltas](delta-scans.md) had blamed the deltas.

Unless stated, figures are single runs of seed 3 with 200 ad hoc queries, on a shared host. Differences of a point are noise.

## Coverage of deltas

`bench suite --state deltas` at 51de788: the 15 attack tables, seeds 1 to 3, and 33,000 queries at each sample rate.

| Sample rate | Lowest table and size band | Lowest single sample and band | All cells with 100,000+ rows, at 0.95 / 0.99 |
|---|---|---|---|
| 4% | 97.4 | 96.5 | 98.9 / 99.9 |
| 0.3%, as in a bulk load | 98.1 | 94.2, in 103 queries | 99.1 / 99.9 |

So the margin of 1.5 holds. Percentiles had their own margin, of 1.21 in variance, and covered 96.7 / 98.1% at 100,000+ rows.
With 1.56 they cover 97.7 / 99.0%.

Reading that code found a wrong answer. The rank's variance assumed one sample rate on both sides of the percentile. With a
column that follows time, and models of different rates, 73% of the intervals held. Each point now counts with its side's weight.

## Where the error came from

| Models, at 51de788 | `freight` | `ad_bids` | `shipments_4` |
|---|---|---|---|
| `streaming`: four windows, and 4% of the rows in deltas | 46 / 78 | 44 / 68 | 51 / 78 |
| ... with exact deltas | 49 / 80 | 46 / 68 | 52 / 78 |
| ... with one window instead of four, from 4 hosts | 61 / 85 | 71 / 82 | 67 / 89 |
| ... with four settled windows, from 4 hosts | 60 / 87 | 70 / 84 | 65 / 88 |
| Two large windows, and 12% in deltas sampled at 2% | 50 / 79 | 52 / 78 | |
| ... at 6% | 56 / 84 | 60 / 82 | |
| ... at 18% | 61 / 90 | 68 / 83 | |
| ... exact | 69 / 90 | 73 / 83 | |

**The guess that deltas limit the suite's state was wrong.** A limit meant for 500 hosts held each window to 10 MB, or half its budget.

That state also differs from the one-host run, which has a settled window, twice the share in deltas, and a lower sample rate.
It was kept, and `--state throughput` was added with that run's shares and rate. Its windows are still a ninth of the real size.

## Each change

| Change | State | `freight` | `ad_bids` | Cost |
|---|---|---|---|---|
| Small windows keep their budget on up to 32 hosts | `streaming` | 46 / 78 to 54 / 83 | 44 / 68 to 63 / 80 | On 32 hosts, a level's traffic rises from 3.6 to 6.3% of the raw bytes, and from 4.4 to 8.8%. |
| 60,000 points a second, within 2 to 6% of the rows | Above | About +2 / +2, interpolated | 52 / 78 to 60 / 82 | The scan reads 1.5 times the points at 2M rows/s, and 3 times on wide tables. |
| Windows under 18 MB get the settled share | `throughput` | 50 / 81 to 52 / 84 | 52 / 69 to 58 / 80 | None at 128 MB/s, whose windows are larger |
| Keys of a third of the rows get bins | `throughput` | Cells within 2%: 84 to 87 | 91 to 92, at a quarter | About 1 point certified on `ad_bids` |

A window of 1.4M `ad_bids` rows had no sums by bin for its largest campaign, since the sample and the list of pairs took 40% of
its 7.7 MB. It had 7% of the table's rows, and made half-widths up to 20 times wider.

On 12 two-core servers, deltas were 45 to 70 s old and their scan took 12 of a query's 57 ms. So the points per second now fall
with the age of the oldest delta, down to the base rate of 2%.

## At the real size

450M `freight` rows, as in the middle of a five-minute run: 150M settled, a window of 208M in two steps, one of 64M in four
steps, and seven deltas. The steps were chosen by hand.

| Variant of 9ccea0f | Certified | Within 2%, per query | Per cell |
|---|---|---|---|
| None | 60 / 79 | 83 / 95 | 76 / 98 |
| Deltas sampled at 20% | 63 / 82 | 85 / 95 | 77 / 98 |
| The newest window trained at once, in 86 MB instead of 35 | 63 / 81 | 88 / 95 | 85 / 98 |
| It may grow to 4 times its first bytes | 60 / 79 | 84 / 95 | 76 / 98 |
| ... and is planned for 4 times its first rows | 60 / 79 | 85 / 95 | 79 / 98 |
| Its keys of a quarter of the rows get bins | 61 / 79 | 86 / 95 | 84 / 98 |
| At e89dcf1, with that change in both windows and other changes of the error model | 62 / 81 | 86 / 95 | 83 / 98 |

A cluster of 4 nodes at 688fe69 took 500,000 rows/s after 25M settled rows, with a node paused for 20 of 60 s (`benchmarks/throughput.py`,
seed 62). Its 200 checked ad hoc answers, in `auto` mode, certified 70 / 94% of the cells with 10,000 to 100,000 rows and with more, and covered 98.2 / 99.6%.

## Rejected

| Option | Result |
|---|---|
| Background windows of 3.5% instead of 2.3% | +3 to 5 / +3 points, for 1.3 to 1.6 times the traffic. Training and queries already miss their CPU targets. |
| The settled shares of density and sample, without planned growth | No gain; `freight` cells within 2% fell from 90 to 81. |
| A planned growth of 4 | -3 / -2 on `freight` where windows are not extended |
| Extended windows of 3 times their first bytes | +1 / +1 on `shipments_4`. Extensions can only add time buckets, and leave the bytes unused. |
| Averaging with a window's sample also in groups that have rows in deltas | +1 / +1.5 certified, but 1 to 4 points fewer cells of the standard mix within 2% |
| The windows' pass rates as a prior for deltas (not built) | Exact deltas gain only 3 to 7 points at the run's shares. It needs a second, unfiltered pass over the windows, and would narrow intervals where a new incident is likeliest. |
| Thinning old deltas below 2% (not built) | 58 deltas took 10.5 ms a query, against 5.2 for 8. A third of the points costs 6 to 8 points certified. |

## Merging

The merger expanded each compact delta into a model file, and merged those by their values. It now adds the row counts in the
reference's codes. CPU seconds per tick of `freight`, in two alternating runs:

| Hosts, rows of each | Before | After |
|---|---|---|
| 80, 300,000 | 0.59, 0.45 | 0.18, 0.11 |
| 500, 8,000 | 0.83, 0.65 | 0.51, 0.34 |

Half of the rest is decompression, which still grows with the hosts. A gateway's preparation per tick does not grow with the
deltas: 17 to 32 ms with 8, and 19 to 35 ms with 58, or 62 ms when the oldest leave.

## What still misses

On seed 61 at e182f73, the `throughput` state certifies 50.0 / 79.1% on `shipments_4` and 54.9 / 82.1% on `freight`; the other
seven tables meet 55 / 75. Under two filters, `shipments_4` has 27 / 60%, against 62 / 88% settled. Exact deltas gained it only a point in
the `streaming` state, so the likely limit is the bytes of small windows, whose keys include 200,000 customers. That was not decomposed again.

Its deltas also take its streaming models to 6.7% of the raw bytes, since each has the totals of every customer and column.

## A second round

**None of this round's changes is in the product.** Figures are single runs of seed 3. The first table has 400 queries a mix in the
`throughput` state of `shipments_4`, from 2fecc7d. "Within 2%" is per cell.

| Variant | Certified | Within 2%: standard | Own |
|---|---|---|---|
| None | 59.3 / 86.5 | 88.6 / 96.1 | 84.4 / 91.8 |
| Deltas sampled at 12% | 61.4 / 86.6 | 89.6 / 96.9 | 86.9 / 94.3 |
| Exact deltas | 65.1 / 87.5 | 91.2 / 97.1 | 90.7 / 94.6 |
| Tiers of twice the budget in the largest background window | 63.3 / 87.8 | 89.9 / 96.4 | 86.6 / 93.3 |
| ... in the two smaller ones | 63.0 / 90.4 | 89.5 / 96.6 | 84.7 / 92.1 |
| ... in all three | 68.8 / 93.5 | 91.4 / 97.1 | 87.5 / 94.5 |
| Background tiers of at least 65% of the budget, not 20% | 64.2 / 91.1 | 90.3 / 96.9 | 86.4 / 94.0 |
| Deltas in strata: inside, cut by and outside the time range | 59.4 / 86.5 | 88.8 / 96.1 | 86.3 / 93.3 |
| The last two together | 64.3 / 91.1 | 90.6 / 97.0 | 88.5 / 96.0 |

A window of 41 MB had about 6 MB of grids, since the exact totals of 181,000 customers took 20 MB.

Commit 8c95f56 has the last two changes. It was reverted because its cost in the five-minute run is unmeasured. Applied to all four
windows, the larger tiers added 29% to their bytes, 38% to their reports and 20% to their training CPU. On seed 117 with 250 queries, that
commit certified 62.4 / 91.4. Within 2% were 87.3 / 97.1 of the standard mix and 88.7 / 94.5 of the own queries. Pooled coverage per query
was 99.5 without a gross miss, but 93.8 in the 27 ad hoc queries with two filters and 100,000+ rows. That seed has no baseline.

### The simulated state is too kind

The guess that it copies the real run was wrong. It has no extensions and 8% of the rows in deltas, whereas
[the real run](gateway-serving-cost.md#five-minutes-on-one-host) had an estimated 20 to 40%. Offline, with 332M `freight` rows and 300 queries a mix:

| Models | Certified | Within 2%, standard |
|---|---|---|
| 60M rows settled; 180M in 170 MB; 60M in 45 MB; 32M in deltas at 3% | 61.8 / 83.4 | 88.6 / 99.0 |
| The deltas at 10% | 67.2 / 85.7 | 91.9 / 99.4 |
| The newest window's rows in deltas at 2% | 56.1 / 79.3 | 82.5 / 97.8 |
| The newest window in 26 MB | 60.6 / 81.4 | 87.8 / 98.9 |
| ... and the large one extended from 30M rows, to 70 MB | 58.3 / 80.1 | 87.0 / 98.9 |
| ... or to 138 MB | 59.5 / 80.6 | 86.7 / 99.0 |

So `freight` would meet both targets if training kept up, and the windows' bytes matter little. None of these rows is as low as the real
run's 43 / 60, and **that gap is not fully explained**. The run draws its time ranges for the middle of the stream, so early ones reach past the newest row.

### Shorter first-level jobs

One run of 150 s after 20M settled rows, on a 32-core host that lost 3.7 cores to its hypervisor, tried these together:

- Each report runs on a node that has three of its shards, and needs 110 MB of raw rows instead of 2.5M rows.
- First-level jobs have niceness 2 and start with at most 50 MB, and the merger decodes in ten threads.
- The scored time ranges follow the stream.

The jobs still grew: 11M, 40M, 54M, 53M and 102M rows took 19, 25, 26, 49 and 55 s, the last two beside a merge. The run certified 36 / 57,
had 71 / 92 of the standard mix within 2%, and a p99 of 235 ms. It had no baseline. The changes were dropped.

| Seconds | Summaries | Plan | Reports | Assembly |
|---|---|---|---|---|
| 20M rows, settled on the idle host | 0.9 | 3.6 | 5.8 | 1.8 |
| 40M rows under load | 2.4 | 2.1 | 17.1 | 3.1 |
| 102M rows, beside a merge | 10.3 | 9.5 | 30.8 | 3.1 |

Reports are the bottleneck: ten of them take up to four shards each, while 4 to 9 cores are idle. The next thing to measure is
sixteen slots for first-level jobs, with windows of at most 32 MB, or 52 MB once extended.
