# The wrong intervals of single keys

**Replaced** by [intervals from the sample's residuals](design-based-intervals.md). [This code is deleted](deleting-the-mixtures.md).

## The problem

Settled `flights` had 0.23% gross misses per query on a cluster, and `ad_bids` 0.09%, against a limit of 0.1%. Printing every
tree's table of patterns for 28 of the worst cells showed these causes.

| Cause | Example |
|---|---|
| Within a component, every key has the table's histograms | The component of cancelled flights is not split by origin. Carrier 9E got 2.2% of its rows as cancelled at JFK, for a truth of 4.9%, with both marginals nearly right. |
| Each term rested on one observed difference, which can be 0 by chance | One tree matched both marginals of a publisher, took all the weight, and so removed `disagreement`. The count was 10.6% off at ±1.0%. |
| A key fills a bin unlike the table | LAX has two distances in one bin, with different departure times. No neighboring bin has rows, so `bin_mean` was 0. |
| A bin drifts inside while its size is steady | `air_time` follows the seasons. |
| Cluster sizes came from short buckets of all families | `weight_kg` of `shipments` got 2.3 for about 5. A shipment's events span days, and families with `event_type` separate them. |
| Hosts round in units of the key's sampled deviation, and queries assumed the mixture's | A sum of `cost_usd` with no cut bin was 2.0% off at ±0.4%. |

## Method

Tuning used `ad_bids` and `shipments_4` of seed 61, `freight` and streaming `many_to_many` of seed 3, and `flights` of seeds 4 and 73.
Gross misses are too rare to compare variants, so the measure was the *tail*: the mean per query, over cells with 10,000+ rows,
of error / (half-width + 0.2%) − 1, clipped to [0, 5], in percent. Each variant was a constant read at run time, so one took
4 s a table. Figures are single runs, averaged over four or five tables. The baselines differ between rows, since they include the
changes kept so far.

## Each change's own gain

| Change | Tail | Certified, ad hoc | Note |
|---|---|---|---|
| A count regresses on the sums of a filtered column | −0.09 | 0 | For counts under several filters, `ad_bids` went from 88 to 93% within 2%, and `freight` from 95 to 99%. |
| Large cells of SUM and AVG do so in a second pass | −0.04 | +0.65 | +1.4 under two filters. The prototype took 4 to 9% of a query's CPU. |
| `typical_drift` | −0.065 | −0.6 | −0.22 on `flights` |
| `bin_tilt` | −0.04 | 0 | It removed most gross misses of `ad_bids`, which were one query's. |
| `key_misfit` | −0.035 | −0.2 | |
| `tree_misfit` | −0.02 | −0.2 | It removed the last gross misses of `flights`. |
| A floor on `disagreement` for equally good trees, and a smaller constant | −0.03 | 0 | |
| `value_drift` | −0.025 | −0.1 | Hourly counts under `weight_kg <> 20000` went from 85 to 94% coverage. |
| The keys' misfit breaks ties among trees | +0.01 | +0.1 | Smaller errors on `freight` |
| Cluster sizes per family; also over 20 periods | −0.03; −0.01 | −0.3; −0.2 | On `shipments` alone. The counts of `core_carrier_weight_month` went from 85 to 100% coverage. |
| Rounding at the key's deviation | 0 | 0 | It affects few keys. |
| 35% of a squared bias is independent between windows | Up to +0.04 | +0.2 to +1.6 | Streaming states only, measured at 30%. It also lowers the ratio of width to error by up to 0.6. |

| Table | Gross misses per query | Tail | Certified, ad hoc | Under two filters |
|---|---|---|---|---|
| `ad_bids` | 0.095 to 0.010 | 0.66 to 0.25 | 79.2 / 94.7 to 79.2 / 95.1 | 65.1 / 86.2 to 65.8 / 84.9 |
| `shipments_4`, 1,600 ad hoc queries | 0.035 to 0 | 0.29 to 0.11 | 78.0 / 95.9 to 77.9 / 95.5 | 62.5 / 88.0 to 62.2 / 87.3 |
| `freight` | 0.022 to 0 | 0.52 to 0.16 | 79.9 / 94.8 to 79.6 / 95.0 | 69.5 / 90.8 to 70.2 / 92.8 |
| `flights`, seed 73 | 0.152 to 0 | 1.33 to 0.61 | 76.3 to 75.3 | 55.2 to 52.7 |
| `many_to_many`, streaming | 0.002 to 0.002 | 0.29 to 0.20 | 66.0 / 90.7 to 65.8 / 92.1 | 46.8 / 79.0 to 48.0 / 83.8 |

The on-time share of 9E at JFK is now 68.9 ± 1.4% for a truth of 69.0%; it was 71.4 ± 0.7%. The new measurements take 0.3 to 0.4% of
training CPU.

On seeds that tuning did not use, before (2fecc7d) and after (1c2cf9b):

| Table | Gross misses per query | Coverage per query | Certified, ad hoc | Under two filters | Own queries |
|---|---|---|---|---|---|
| `flights`, seeds 81 to 83 | 0.062 to 0.003 | 99.2 to 99.4 | | | |
| `ad_bids`, seed 83 | 0.034 to 0.012 | 99.2 to 99.3 | 78.1 / 93.2 to 78.0 / 93.5 | 62.6 / 89.0 to 62.7 / 89.6 | 92.5 / 93.6 to 92.7 / 93.8 |
| `shipments_4`, seed 83 | 0.016 to 0.012 | 99.3 to 99.6 | 78.6 / 93.8 to 79.0 / 94.1 | 67.0 / 87.9 to 67.2 / 90.2 | 84.6 / 92.8 to 83.4 / 90.7 |

A suspected 0.25% on streaming `many_to_many` did not reproduce: it had 0.002% on seed 3 before, and 0.011% on seed 83 after.

## Rejected

| Option | Result |
|---|---|
| Each key's own misfit in place of the family's mean | Tail +0.015, at equal width. The guess was that per-key evidence must be better, but a key that happens to fit is the very case that misses. |
| Tilting each component to the key's marginals before raking (NumPy prototype) | The mean log error fell by at most 4% with two trees. The auxiliary measure gave up to 13%. |
| Three or eight trees per query, in the same prototype | Better on `shipments_4`, worse on `ad_bids` and `freight` |
| Choosing trees mainly by the keys' misfit | `freight` gained, and `ad_bids` lost 0.7 / 1.5 points. |
| A constant interaction bias of 0.005 √*r* | It lowered the tail by 16 to 68%, for 3 to 7 points under two filters on the large tables. |
| The floor on `disagreement` for any second tree | Small windows have a poor second tree: streaming `many_to_many` lost about 6 points under two filters. |
| No regression of counts on the query's own measure | Larger errors. The guess was that it had moved the counts of `freight`'s ten carriers. |
| `value_drift` for all filters | −0.56 points for a tail of −0.02 |
| A bias in the squared edge of a cut bin | Nothing beside `bin_tilt` |

These were run-time switches of a prototype, which was not committed.

## Faults found on the way

- The first blend weighted the two counts by their stated errors. Where the auxiliary pass found a misfit, it widened, and lost
  to the wrong narrow count: 12% off at ±1.6% in the new test. The gap now counts as an error of the first pass.
- The regression damps a large shift of a sum. With binary columns no residual remains, so no term covered the omitted part.
  The damping now fades with the residual.
- The scenarios of `mixture_drift`, `min_bias` and `evidence` used binary columns, and became exact. They now use text or random signs, with unchanged effects.
- `SUM(spend_usd)` by `billing_date` was twice the truth on one day, in `ad_bids` with several windows. Long days were added as
  independent of the sample, but a short one added the sampled rows of all days, and the evidence then preferred the doubled sum.
  All parts of a window now use the sample. The runs in the `throughput` state that showed this predate the fix (d4733b6).
- Empty fine bins made range filters look like single values, which cost `freight` 0.7 points.

## Open

- `core_carrier_two_ranges` on `shipments_4`, seed 83, went from ±2.1% to ±8.8%, and its median error from 0.7 to 1.4%. The second tree
  fits the keys' histograms well and the table's dependence 240 times worse, so the floor on `disagreement` applies. Requiring
  both misfits to be similar is untried.
- Under two filters, `ad_bids` in the `throughput` state still has half-widths of 10.04 and 10.4 times the error on two seeds, against a limit of 10.
  They are about 6% wide. Treating 50 to 70% of the squared biases as independent lowered the ratio by 0.5, but doubled its gross misses.
- `core_carrier_ltl_revenue` covers 97% on `shipments_3`, but is 1.6% low for the median carrier. Keys follow the table's change in
  counts and totals within a bucket, and not its change in the mean of the passing rows.
- The hourly counts of `many_to_many` still cover only 94%, at ±0.16%.
- An AVG gains nothing from the second pass, and two text filters have no auxiliary measure.
- Most remaining gross misses have one filter that cuts a bin in which the key is unlike the table, such as `sched_dep_time >= 600`
  for MIA (2.3% off at ±0.3%). The worst is one publisher's `SUM(video_length_s)` under a range of `paid_cpm`: 9,657 ± 800 for 2,478.
