# The first result on `ad_bids`

`ad_bids` (35 columns, three group columns, 58 statements) was written without reading the models' code or design notes,
and committed before any run against them (c491834). Its rows and statements have not changed since.

```sh
draftmark bench suite --table ad_bids --wide-rows 2e7 --seed 1 --queries 600
```

Each run has 20M rows on 32 simulated hosts, which are not stored, and about 2,970 queries of all mixes per state. That is
one seed and a third of the default query count, so the coverage test of single classes has almost no power. `streaming` is
the suite's state, not the throughput run for which the required figures are stated.

**The first run used the models of 2615328.** It missed the limit on gross misses in both states, and the certified share of
the table's own statements. The rerun, on seed 2 at 47d8b69, followed fixes that were made with the first run's cells in
hand, so it is not independent. Pairs are percentages of cells with 10,000+ / 100,000+ rows, as means per query unless stated.

| Settled | Required | **First** | Rerun |
|---|---|---|---|
| Coverage at 0.95, per cell; per query | 95 | 99.7; 99.0 | 99.9; 99.4 |
| Coverage at 0.99, per cell; per query | 99 | 99.8; 99.6 | 100.0; 99.8 |
| Gross misses, per cell; per query | 0.1 | **0.13; 0.14** | 0.03; 0.04 |
| Within 2%, standard mix | 90 / 95 | 91.6 / 97.8 | 91.1 / 96.3 |
| The same, per cell | 90 / 95 | 96.6 / 99.1 | 96.0 / 97.4 |
| Within 2%, own statements | 90 / 95 | **88.6 / 88.5** | **87.6 / 87.3** |
| Certified, ad hoc mix | 75 / 92 | 79.3 / 94.1 | 79.4 / 93.3 |
| The same, under two filters | 60 / 82 | 65.0 / 83.3 | 66.1 / 84.3 |
| Certified, standard mix | | 74.5 / 89.4 | 75.8 / 88.8 |
| Certified, own statements, 100,000+ rows | 90 | **80.1** | **78.0** |
| Half-width over error, two filters: stress mix (under 2% in the others) | 10 | 7.0 | 5.7 |
| Model bytes, of raw bytes | 4 | 3.85 | 3.75 |
| Missing groups; unmarked empty groups; wrongly marked groups | 0 | 0; 0; 0 | 0; 0; 0 |
| Empty groups, of those listed | Goal: 5 | 42 | 45 |

| Streaming | Required | **First** | Rerun |
|---|---|---|---|
| Coverage at 0.95, per cell; per query | 95 | 99.7; 98.2 | 99.9; 99.4 |
| Coverage at 0.99, per cell; per query | 99 | 99.8; 99.1 | 100.0; 99.9 |
| Coverage at 0.95, ad hoc mix under two filters | 95 | **93.9 / 93.8** | 99.2 / 99.2 |
| Gross misses, per cell; per query | 0.1 | **1.01; 0.60** | 0.02; 0.04 |
| Within 2%, standard mix | 85 / 95 | **82.4 / 93.5** | **74.3 / 88.4** |
| The same, per cell | 85 / 95 | 86.9 / 96.2 | **82.5 / 91.8** |
| Certified, ad hoc mix | 55 / 75 | 59.5 / 82.4 | **50.0 / 72.4** |
| The same, under two filters | | 39.5 / 61.8 | 30.0 / 46.4 |
| Certified, standard mix | | 55.4 / 78.0 | 47.2 / 70.6 |
| Certified, own statements, 100,000+ rows | | 64.7 | 53.5 |
| Half-width over error, two filters: ad hoc; standard; stress | 10 | 6.7; 5.3; 5.0 | **13.4**; 9.4; 16.9 |
| Model bytes, of raw bytes | | 2.21 | 1.89 |
| Missing groups; unmarked empty groups; wrongly marked groups | 0 | 0; 0; 0 | 0; 0; 0 |

A third run, at 87acc80, repeated seed 1. Streaming estimates became less accurate, not only wider. Their models also became
smaller; no run shows whether that is the cause.

| Seed 1 | Streaming: first | 87acc80 | Settled: first | 87acc80 |
|---|---|---|---|---|
| Gross misses, per cell | 1.01 | 0.01 | 0.13 | 0.02 |
| Within 2%, standard mix, per cell | 86.9 / 96.2 | **84.0 / 94.0** | 96.6 / 99.1 | 97.1 / 99.2 |
| Certified, ad hoc mix | 59.5 / 82.4 | **51.9 / 73.1** | 79.3 / 94.1 | 80.4 / 93.9 |
| The same, under two filters | 39.5 / 61.8 | 30.0 / 51.2 | 65.0 / 83.3 | 65.1 / 83.4 |
| Half-width over error there | 6.7 | **15.2** | | |
| Certified, own statements, 100,000+ rows | 64.7 | 55.4 | 80.1 | **76.8** |
| Model bytes, of raw bytes | 2.21 | 1.88 | 3.85 | 3.72 |

## Causes in the first run

- **Means by key under a filter** were 584 of the 635 gross cells while streaming. `AVG(floor_cpm) WHERE paid_cpm IS NOT NULL`
  by campaign gave 0.447 ± 2.2% for 0.306 on 40,000 rows. A fifth of the campaigns bid a fixed price, so winning selects other
  rows for them.
- **`order_value`,** which is 99.9% NULL and heavy-tailed, had 58 of the 80 settled ones: 93,583 ± 0.8% for 15,127.
- **Own statements that are not certified** compare two columns, have two to five filters, or ask for `MAX`, a percentile or
  `COUNT(DISTINCT)`. Grouping by `creative_id` is refused.
- **The scorer** counted 1,560 zero-width misses in each state. All were sums of `REAL` columns, which the product rounds to float32
  as PostgreSQL does, and were off by at most 5.2e-8. The scorer now allows that. The first run's coverage counts them as misses.

## On a cluster

At 1d34eb8, with 5M rows on three nodes, seed 3 and 1,000 queries, coverage per query was 99.5% streaming and 99.2% settled, with no
gross miss. The ad hoc mix certified 81 / 96 settled, but only **21 / 60** while the rows arrived, and the standard mix 10 / 27.
