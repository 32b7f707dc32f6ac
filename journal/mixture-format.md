# The model format: a mixture, calibrated on exact marginals

**Replaced** by [intervals from the sample's residuals](design-based-intervals.md). [This code is deleted](deleting-the-mixtures.md).

## The problem

The leaves of 0.2.0 had a fixed structure. Under ad hoc filters they certified 41 to 48% of the cells with 10,000+ rows
and 60 to 64% of those with 100,000+. On a 29-column table, revenue by carrier under two range filters was off by 0.9% and
shown as ±56%. A plain sample of the same size certified more of the large cells.

Pairs such as 80 / 93 are the certified percentages of those two size bands on the ad hoc mix, as means per query.

## Prototypes

Each was settled, trained in one process and given 3% of the raw bytes. The figures are single runs of 800 queries.

| Format | `freight` | `shipments` | `wide` | Coverage | Median ms |
|---|---|---|---|---|---|
| Leaves of 0.2.0 | 48 / 64 | 44 / 60 | 41 / 63 | 100 | 2 to 4 |
| A uniform sample of 12% of the rows | 44 / 83 | 36 / 86 | 38 / 96 | 95; 78 to 89 for small cells | 7 to 19 |
| A model per column set, without a query log | 60 / 77 | 40 / 58 | | 99 | 3 to 5 |
| The same, if queries repeat 300 logged column sets | 92 / 98 | 93 / 98 | | 99 | 1 |
| Latent classes by EM, regressed on exact sums | 79 / 92 | 82 / 93 | 85 / 97 | 98 | 23 to 29 |
| Classes by trees, raked and regressed, 44 fitted constants | 81 / 92 | 90 / 96 | 86 / 98 | 96 | 35 to 51 |
| **Its fast version, with 12 constants** | 80 / 93 | 83 / 95 | 74 / 92 | 99 | 1 to 1.4 |
| The true distribution with exact totals: the noise limit | 92 / 100 | 93 / 100 | 96 / 100 | | |

Two prototypes that started from different ideas both ended at a mixture that is calibrated on exact marginals. Without
the calibration, 47 to 56 points go. Column sets need a query log and took 9 µs a row.

On unseen tables the fast version certified 80 to 86 / 91 to 97, but its worst class covered 90% and up to 0.75% of its
cells were gross misses. It needed all rows in one process, and one of its constants was fitted to the benchmark's
anomalies. A second prototype trained on 500 simulated hosts with open buckets on each, at 4.0% (60 / 75) or 9.6%
(69 / 82) of the raw bytes, but knew the keys and their rates beforehand and used the slow estimator.

## One implementation of both

| Question | Options | Choice and reason |
|---|---|---|
| When does a host report? | Open buckets that close per key; one report per range of ticks | Per range of ticks. It keeps no state on the host, so a failover repeats a report. Late rows and backfills are ordinary rows, and the keys and their counts are known exactly before the plan is made. The cost is that a merge reads its rows again. |
| Resolution | Per key; per tier of keys within a factor of 1.4 in rows | Tiers. Offsets are computed, so a key costs its codes and its count, and every pair can be listed: no group is missing. A tier is also an independent block of a report. |
| Time buckets | One width per level; calendar buckets divided by row count | By row count. Bursts, gaps and a row from 1970 need no special case. |
| Error of a cut time bucket | Stored dispersions per key and bucket; neighbors at query time, plus one variance per family from the sample | The second. Dispersions need score sums at eight times the resolution from every host. |
| Arrivals | Within the totals; a grid of their own | Their own. It has one weight instead of up to 41, so it can be several levels finer. |
| Component weights | Exact for all splits; exact down to 8 rows per host and split, then significant splits of the sample | The second. Deeper reports would list each row's component, at about 3 bytes a row and family (computed). |
| A second timestamp | Histograms of the lag per time bucket; pass shares per fine time bin from the sample | The sample, which needs no report, and whose error has a known variance. |
| Unknown structure | Wider constants; a retained sample as evidence | The sample: a scale for the whole query from the marginal likelihood, and a test of each group. |
| Entropy coder | A library coder, called in stages; a binary coder inside the kernels | The second, since each context depends on the previous values. Sender and receiver run the same code. |

The first version, on 400 queries of seed 1, with 3.8% of the raw bytes and 6 to 16 hosts. Each line adds to the last.

| Change | `freight`, 50M | `payments`, 30M | `shipments`, 20M, three group columns | `wide`, 20M |
|---|---|---|---|---|
| As designed | 76.4 / 93.8 | | | 79.2 / 98.5 |
| The same without the sample | 75.8 / 92.0 | | | 77.6 / 95.9 |
| Measured roughness of fine time bins; a smaller gain for the sample; separate scales for small and large groups | 78.5 / 94.2 | 78.3 / 98.0 | 74.2 / 91.2 | |
| The same without the sample | 78.3 / 93.2 | 77.1 / 95.3 | 73.1 / 89.9 | |
| A smaller time variation for the sums of passing rows | 79.7 / 94.2 | 81.0 / 98.2 | 76.4 / 91.3 | |

Coverage was 98.1 to 98.9% throughout, and gross misses at most 0.09%. With 25 hosts of 2M `freight` rows each and a
rounding variance of a tenth of the sampling variance, all messages took 8.9% of the raw bytes and the model certified
78.7 / 94.3.

## Wrong guesses

- **Combining the sample by inverse variance improves the estimate.** It lowered `wide` from 98.3 to 96.6% within 2%. The
  error model bounds awkward cases, so it overstates the typical error, and the sample got too much weight.
- **Dispersion between adjacent buckets measures repeated rows.** It also measures drift: `wide`, whose rows are
  independent, got cluster sizes of up to 7. A contrast of odd against even bins took the largest on `payments` from 7.0 to
  2.7, but a column that follows time still gets hundreds.
- **A tiny budget degrades gracefully.** At 2M `freight` rows, fine bins and key lists took nearly all of 3.9%, and 20 / 39
  were certified.

## Under ingest

Self-contained windows kept the cluster's protocol, on the guess that a window would cost a query under 1 ms. It costs 2 to
5 ms, so parts of one structure must add before the query. Three alternating runs of `benchmarks/throughput.py`:

| Commit, seed | Gateway CPU per query, ms (0.2.0) | p99, ms (0.2.0) | 100,000+ rows within 2% (0.2.0) |
|---|---|---|---|
| 47d8b69, 52 | 26.8 (10.0) | 355 to 935 (118 to 140) | 97.1 to 98.8 (98.1 to 98.6) |
| 85b8921, 53: at most 24,000 points a delta, cached key sums, earlier merges | 28.1 (12.4) | 472 to 1,105 (157 to 185) | 88.8 to 90.1 (95.2 to 97.7) |

On a live gateway, estimation took 73% of the CPU: deltas 33, windows 26 and bounds 6. The limit on points was reverted as the
probable cause of the lost accuracy; the three changes were not measured separately. The format stays although it is slower
on `freight`, because it certifies about 25 points more of the ad hoc mix when settled.
