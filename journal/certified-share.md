# Raising the settled certified share

**Replaced** by [intervals from the sample's residuals](design-based-intervals.md). [This code is deleted](deleting-the-mixtures.md).

Pairs are the certified percentages of cells with 10,000+ and 100,000+ rows, as means over 280 to 350 ad hoc queries of
seed 3. Each is one run, and is uncertain by about a point. Baselines came from 32 simulated hosts. Most variants came from
six reports with the limits of 32 hosts, or from new trees beside the baseline's marginals. The report seed, 61, was run once at the end, and met every required settled row.

## The problem

Points gained by setting one constant to 0:

| Table | Certified | Largest terms |
|---|---|---|
| `freight` | 72.9 / 90.8 | `fine_dependence` 3.2 / 2.5, `shift` 1.7 / 1.4, `interaction` 1.8 / 1.1 |
| `ad_bids` | 76.2 / 89.9 | `shift` 2.0 / 1.2, `interaction` 1.0 / 1.1, `disagreement` 1.2 / 0.8 |
| `shipments_4` | 75.1 / 94.7 | `noise` 2.7 / 0.4, `time_variation` 1.4 / 0.1, `series_variation` 1.1 / 0.3 |
| `payments` | 76.2 / 92.8 | `trend` 1.4 / 1.1, `fine_dependence` 1.0 / 1.2, `shift` 1.1 / 0.7 |
| `wide` | 78.7 / 93.5 | `interaction` 2.0 / 1.2, `disagreement` 1.4 / 1.2, `shift` 1.9 / 0.7 |

Of the 137 MB of `shipments_4`, the pairs with `customer_id` took 26 MB and its exact totals 22 MB.

## Each change's own gain

| Change | Gain |
|---|---|
| No long pair lists for further group columns, and a share of 4% | `shipments_4` +4.6 / -0.7 |
| Up to 200 histogram bins, and a density share of 20% | `freight` +3.6 / +3.0 |
| Eight trees | `shipments_4` +1.3 / +1.3; `freight` -1.1 / 0, with two equal trees; `wide` -2.1 / -1.7, with half the columns a tree |
| No trees for identifiers, and no equal trees | `ad_bids` +1.9 / +1.6; `freight` +1.3 / +0.6 |
| 45 bins for smooth columns, and twice the component weights | `wide` +1.2 / +0.1. The bins cost `freight` 3.1 / 2.5, so narrow tables keep 90. |
| `small_group` of a count follows its rows, not the measure's values | `ad_bids` +0.5 / 0 |
| Time terms 10 to 35% smaller | +0.1 to +1.0 / up to +0.7 |
| Mixture terms about 20% smaller | +0.3 to +1.4 / up to +0.7 |

With smaller steps of the constants, all give 76.8 / 94.0 on `freight` and 80.7 / 93.8 on `ad_bids`.

## Rejected

- Five columns a tree cost `freight` 1.0 / 0.6. Sixteen trees, and more exact splits per key, gained nothing.
- Lower priorities for the table and the text columns, with a later taper, cost `freight` 2.9 points of the smaller cells.
- An error that all groups share, estimated from the sample, widened the intervals and raised the errors.
- At most 8 MB of exact totals, with a smaller density and a later taper, gave `shipments_4` +2.9 / +1.9, but small keys lose
  their exact sums.

## Faults found on the way

- The density's share of 14% broke the scenarios of `series_variation` and `disagreement` at 1 MB. It had been measured only
  with eight trees, so smaller windows keep 12%.
- An average of lognormal values was clipped to the minimum: 0.2 [0.2, 92] for 227. The clipped distance is now a bias. It
  removed that gross miss and changed no other cell's outcome in eight seeds of `attack_tails`.
- Small keys that one attribute selects erred together, but were added as independent: 4.7% off at ±1.0% in `ad_bids`. With 50
  small accounts of one region, coverage was 88% under a filter and 45 to 60% in a time range. The attribute's own family
  measures how much they share, and that part is now a bias. Both cover 100%, for 0 to 0.2 points of the ad hoc mix and up to
  2 points of the largest cells under two filters in `shipments_4`. The intervals are about 2.6 times as wide as needed.
- `SUM(revenue)` of one service in a month was 1.5% low at ±0.5% for every carrier. On weekends all services' means rose by 7% while
  the mix fell, so the finer totals showed nothing. Only the passing share moved, and `series_mix` now follows it, for 0.1 points.
- A rare text value with 166 rows in three hours was shown as 3 [1, 16] on its day. A Poisson test of its sampled rows changed
  nothing, since it had three. Short categories now get up to 256 free time buckets, and a significant arrival variance is no
  longer pooled with that of larger tiers.
- The noise of a cut bin used the cell's own values. In `many_to_many`, `weight_kg <> 20000` cuts the bin of the costliest rows, and
  hourly sums were 2 to 4% off at ±0.5%. `edge_noise` uses that bin's mean, for 0.1 points of `freight`.

## A second round, with 900 queries

With 250 queries, the same model of `freight` scored 75.0 / 93.4, and with 900, 80.6 / 95.0. Several apparent misses were
that noise. Only `ad_bids` still missed, under two filters. Seed 3; the pairs are its gains there, from 65.5 / 79.5.

| Change | Gain | Cost | Kept |
|---|---|---|---|
| Trees weighted by misfit to the power −1.5; −2 | +2.4 / +4.0; +2.9 / +4.8 | Gross misses per query from 0.006% to 0.012%; 0.044% | −1.5, with `disagreement` at 0.85 |
| The sample weighted as if the variance were 0.6 of its bound, not 0.35; all of it | +0.7 / +2.0; +0.9 / +2.3 | 0.1; 0.3 points of "within 2%" | 0.6 |
| The table's variance in a cut bin only for identifier-like columns | `shipments_2`, own queries: +1.1 / +2.7 | None seen | Yes |
| Trees chosen also by how much of the keys' dependence they resolve, in seven variants | -3.7 to 0 / -3.5 to +0.7 | Halves one query's gross misses in `freight`, but only where it costs 8 points of its standard mix under two filters | No |
| `fine_dependence` at the resolution of the profile, for keys with sums | 0; at most +1.5 in `payments` | A second variance in every request | No |
| Three times the component weights per query | 0 | CPU | No |

Eight trees cost no query CPU, because a query integrates two and each has fewer components: 0 to 11% less than four trees on
`freight` and `ad_bids`, in three alternating runs.

## What remained

These were open after this round. [The wrong intervals of single keys](key-interactions.md) has their causes and fixes.

- `freight`, standard mix: under `delay_minutes <= -12.6 AND piece_count >= 5` with the measure `cost_usd`, ten carriers are gross
  misses. Without a measure, other trees are chosen and the counts are right.
- Cluster sizes are measured between fine time buckets. A shipment's five events span days, so `customer_id` gets 1.1 instead of
  5, and a frequent customer's count in a week missed in 3 of 10 queries, by about 1.2 half-widths.
- The hourly counts of that `many_to_many` query, at 2M rows, are within about 0.1% but cover only 78%.
- On the report seed, `ad_bids` has 0.09% gross misses per query, near the limit of 0.1%. They are 17 cells of eight queries, 5 to
  11% off, nearly all grouped by publisher or campaign. Choosing trees by the keys' dependence is the first thing to try again.
- Two own queries of `shipments` cover too little, on two seeds. The counts of `core_carrier_weight_month` miss 10 of 49 sampled
  cells, probably through the same cluster size (1.7 for `weight_kg`). `core_carrier_ltl_revenue` misses 5 of 57, since
  `series_mix` only just covers the weekend's change. No miss exceeds 2.2% or 1.6 half-widths.
- Settled `flights` has 0.13% gross misses per cell and 0.23% per query on a cluster (seeds 71 to 73), over the limit of 0.1%. For
  carrier 9E, `origin = 'JFK' AND arr_delay <= 15` counts 10,455 ± 92 for a truth of 10,108. The estimate predates the narrower terms,
  which moved it from 2.9 to 3.6 half-widths. NULL has its own bin, so that guess was wrong. The estimates for NULL, `<= 15` and
  `> 15` add up to 15,227, where the carrier has 14,651 rows at JFK. So the mixture's interaction of the two columns is the likely
  cause, and that sum could serve as a check of it. `bench suite --table flights --state settled --seed 73 --mix own --hosts 1` shows it.
