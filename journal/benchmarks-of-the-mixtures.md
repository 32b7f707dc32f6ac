# Benchmarks of the mixtures

These are the last published figures of the models of versions 0.2.0 to 0.4.0, which [synopses replaced](deleting-the-mixtures.md).
Their commands work at commit 1315b77. Here, a cell is certified if its half-width is at most 2%.

## Accuracy

Answers are in `model` mode, and DuckDB computes the truth. Figures are percentages, per cell unless marked "per query". A
cell is *certified* if its half-width is at most 2%. Except for coverage, a pair such as 90 / 95 is for cells with 10,000+ and
100,000+ rows.

| Measure | Target | Worst table | Met | Run |
|---|---|---|---|---|
| Coverage at 0.95 / 0.99 | 95 / 99 | 99.3 / 99.7, `ad_bids` settled | Yes | Cluster |
| | | 99.2, `cdn_requests` / 99.8, `ad_bids`, settled; 99.3 / 99.8, `wide` streaming | Yes | Large |
| Gross misses per query | 0.1 | 0.09, `flights` settled | Yes | Cluster |
| | | 0.04, `shipments_3` settled | Yes | Large |
| Within 2%, settled: standard mix; own queries | 90 / 95 | 90.9, `cdn_requests` / 95.5, `shipments_2`; 64.8 / 82.1, `cdn_requests` | No | Large |
| Certified per query, ad hoc mix, settled | 75 / 92 | 64.4 / 83.4, `cdn_requests` | No | Large |
| ... under two filters | 60 / 82 | 47.5 / 70.5, `cdn_requests` | No | Large |
| Within 2%, `throughput` state: standard mix; own queries | 85 / 95 | 82.7, `cdn_requests` / 93.7, `shipments_4`; 59.1 / 75.6, `cdn_requests` | No | Large |
| Certified per query, ad hoc mix, `throughput` state | 55 / 75 | 48.9 / 71.5, `cdn_requests` | No | Large |
| Certified, `freight`, basic mix, settled | 81 / 92 | 94.7 / 99.1 | Yes | Large |
| ... streaming | 54 / 79 | 71.0 / 95.8 | Yes | Large |
| ... settled, 100,000+ rows under two filters | 70 | 95.4 | Yes | Large |
| Certified per query, 100,000+ rows, wide tables' own queries, settled | 90 | 73.1, `cdn_requests` | No | Large |
| Ratio of median half-width to median error under two filters, where that half-width is over 2% | 10 | 8.2, `cdn_requests` settled; on seeds 61 and 83, 9.4 and 6.2 for `lineitem` streaming, and 10.4 and 10.04 for `ad_bids` in `throughput` | No | Large |
| Missing groups; unmarked empty groups | 0; 0 | 0; 0 | Yes | Both |
| Groups with 10,000+ rows that have `may_be_empty` | Under 1 | 0 | Yes | Cluster |

Neither run has the 500 queries a class that a full test of coverage needs. The cluster run has small tables. The large run
has one seed and no stress mix, and its figures under two filters come from 81 to 202 settled queries and fewer streaming
ones. They are uncertain by several points: settled `shipments_4` has 67 under two filters on seed 83, and 62 on seed 61.
The error model was tuned on seeds that include 61 and, for `flights`, 73. It was not tuned on seeds 81 to 83.

### Large tables

```sh
draftmark bench suite --table TABLE --seed 61 --queries 250 --mix ad_hoc --mix standard --mix own   # freight: also --mix basic
```

Generated rows stream through the model code on 32 simulated hosts, and are not stored. `wide`, `shipments` and `ad_bids` have
20M rows, and the others 50M. A table takes 2 to 12 minutes of CPU in each state, after 2 to 5 minutes for the truth.

Settled, at commit 1c2cf9b, with `--state settled --seed 83 --queries 800`:

| Table | Within 2%, standard | Certified, standard | Certified per query: ad hoc | ... under two filters | Within 2%, own | Certified per query, own |
|---|---|---|---|---|---|---|
| `freight` | 98.1 / 99.7 | 91.8 / 98.3 | 81.2 / 95.7 | 77.5 / 93.3 | | |
| `payments` | 97.9 / 99.8 | 89.9 / 98.1 | 81.5 / 96.3 | 71.8 / 91.4 | | |
| `wide` | 99.0 / 99.9 | 91.9 / 99.4 | 81.0 / 95.2 | 75.3 / 93.1 | | |
| `many_to_many` | 99.1 / 99.9 | 94.0 / 98.6 | 84.6 / 95.3 | 81.4 / 94.1 | | |
| `shipments_2` | 94.7 / 95.5 | 83.9 / 91.6 | 80.1 / 96.5 | 72.3 / 92.5 | 96.4 / 99.3 | 81.6 / 92.1 |
| `shipments_3` | 95.9 / 96.7 | 84.9 / 93.2 | 83.1 / 95.1 | 75.3 / 91.0 | 97.4 / 99.3 | 83.1 / 93.2 |
| `shipments_4` | 94.8 / 98.2 | 78.4 / 92.5 | 79.0 / 94.1 | 67.2 / 90.2 | 97.1 / 99.0 | 83.4 / 90.7 |
| `ad_bids` | 96.6 / 98.2 | 87.5 / 91.2 | 78.0 / 93.5 | 62.7 / 89.6 | 99.5 / 99.5 | 92.7 / 93.8 |
| `lineitem` | 99.8 / 100.0 | 98.4 / 99.6 | 96.9 / 98.9 | 98.0 / 99.4 | 100.0 / 100.0 | 100.0 / 100.0 |

Streaming, at commit e182f73, with `--state streaming --seed 61`:

| Table | Within 2%, standard | Certified, standard | Certified per query: ad hoc | ... under two filters | Within 2%, own | Certified per query, own |
|---|---|---|---|---|---|---|
| `freight` | 95.5 / 99.1 | 73.9 / 95.5 | 60.7 / 86.4 | 46.6 / 73.3 | | |
| `payments` | 94.6 / 99.0 | 75.6 / 93.4 | 64.0 / 86.9 | 52.5 / 86.1 | | |
| `wide` | 95.1 / 99.3 | 73.5 / 94.6 | 68.3 / 84.5 | 51.0 / 63.3 | | |
| `many_to_many` | 96.5 / 99.6 | 79.3 / 96.2 | 62.8 / 90.1 | 49.0 / 81.3 | | |
| `shipments_2` | 93.6 / 96.0 | 65.2 / 90.5 | 60.5 / 84.5 | 40.3 / 62.5 | 88.4 / 92.0 | 49.5 / 67.5 |
| `shipments_3` | 91.7 / 94.3 | 71.8 / 84.2 | 58.7 / 81.3 | 32.7 / 62.4 | 89.9 / 93.6 | 49.7 / 68.5 |
| `shipments_4` | 87.9 / 92.6 | 65.7 / 77.2 | 53.3 / 76.0 | 27.1 / 48.8 | 86.1 / 90.5 | 47.3 / 63.6 |
| `ad_bids` | 92.5 / 97.4 | 75.9 / 93.3 | 63.1 / 86.0 | 43.1 / 65.6 | 95.0 / 94.5 | 65.9 / 68.1 |
| `lineitem` | 99.8 / 100.0 | 96.6 / 99.1 | 83.9 / 95.1 | 87.0 / 96.4 | 100.0 / 100.0 | 100.0 / 100.0 |

The same with `--state throughput`, which is an optimistic simulation of the [one-host run](#five-minutes).
Coverage is at least 99.3 / 99.8, and gross misses at most 0.03. **[The run itself](#five-minutes) is less accurate.**

| Table | Within 2%, standard | Certified, standard | Certified per query: ad hoc | ... under two filters | Within 2%, own | Certified per query, own |
|---|---|---|---|---|---|---|
| `freight` | 90.9 / 98.7 | 61.0 / 93.1 | 54.9 / 82.1 | 43.4 / 70.6 | | |
| `payments` | 91.2 / 96.6 | 67.0 / 88.1 | 60.4 / 84.6 | 54.1 / 86.3 | | |
| `wide` | 92.5 / 99.4 | 60.3 / 93.0 | 66.9 / 86.3 | 51.3 / 73.7 | | |
| `many_to_many` | 94.4 / 99.3 | 71.5 / 93.3 | 56.9 / 86.0 | 47.0 / 76.7 | | |
| `shipments_2` | 91.0 / 96.0 | 58.8 / 90.3 | 61.8 / 91.6 | 41.5 / 76.4 | 86.6 / 92.7 | 41.2 / 58.0 |
| `shipments_3` | 91.0 / 95.6 | 67.5 / 86.2 | 55.1 / 86.2 | 35.0 / 75.1 | 86.6 / 93.3 | 44.0 / 60.4 |
| `shipments_4` | 88.3 / 93.7 | 62.5 / 77.7 | 50.0 / 79.1 | 27.3 / 59.7 | 83.1 / 91.1 | 40.3 / 56.8 |
| `ad_bids` | 91.5 / 97.5 | 70.1 / 93.2 | 59.0 / 82.1 | 44.0 / 66.8 | 92.8 / 94.5 | 58.4 / 64.7 |
| `lineitem` | 99.6 / 99.8 | 94.2 / 99.6 | 78.3 / 94.8 | 84.6 / 94.0 | 100.0 / 100.0 | 100.0 / 100.0 |

The next two tables pool all mixes, and give "settled; streaming". Coverage and gross misses are the worse of the figures per
cell and per query. Empty groups are a share of the listed groups.

| Table | Coverage at 0.95 / 0.99 | Certified per query, all sizes | Gross misses | Empty groups | Model bytes of raw |
|---|---|---|---|---|---|
| `freight` | 99.5 / 99.9; 99.5 / 99.9 | 46; 35 | 0.004; 0.025 | 19; 22 | 3.8; 3.3 |
| `payments` | 99.7 / 100.0; 99.6 / 99.9 | 42; 32 | 0; 0 | 30; 24 | 3.8; 2.7 |
| `wide` | 99.6 / 100.0; 99.3 / 99.8 | 49; 37 | 0; 0 | 1.1; 0.3 | 3.8; 2.7 |
| `many_to_many` | 99.6 / 99.9; 99.3 / 99.9 | 45; 37 | 0.015; 0.009 | 21; 31 | 3.9; 3.9 |
| `shipments_2` | 99.5 / 99.9; 99.5 / 99.9 | 41; 30 | 0.012; 0 | 14; 25 | 3.9; 3.0 |
| `shipments_3` | 99.5 / 99.9; 99.6 / 100.0 | 43; 33 | 0.038; 0 | 14; 25 | 3.9; 3.1 |
| `shipments_4` | 99.6 / 99.9; 99.6 / 100.0 | 42; 30 | 0.018; 0 | 45; 39 | 3.9; 6.7 |
| `ad_bids` | 99.3 / 99.8; 99.3 / 99.9 | 39; 35 | 0.015; 0.024 | 30; 30 | 3.9; 3.0 |
| `lineitem` | 99.8 / 100.0; 99.6 / 100.0 | 60; 50 | 0.003; 0 | 20; 26 | 3.8; 4.0 |

### A table that the models were not tuned on

The first large run of `cdn_requests`: 20M rows at commit 85c3a22, with `--seed 81 --queries 600`.

| State | Within 2%, standard | Certified, standard | Certified per query: ad hoc | ... under two filters | Within 2%, own | Certified per query, own |
|---|---|---|---|---|---|---|
| Settled | 90.9 / 98.1 | 63.4 / 82.7 | 64.4 / 83.4 | 47.5 / 70.5 | 64.8 / 82.1 | 64.8 / 73.1 |
| Streaming | 83.7 / 96.3 | 54.2 / 76.7 | 52.7 / 72.8 | 30.7 / 49.8 | 59.9 / 73.8 | 51.7 / 60.8 |
| `throughput` | 82.7 / 96.1 | 52.5 / 75.0 | 48.9 / 71.5 | 27.0 / 48.4 | 59.1 / 75.6 | 45.6 / 59.7 |

Pooled coverage is at least 99.2 / 99.9, and gross misses are at most 0.021. Under half of the settled standard cells of its
heavy-tailed byte and charge columns are certified. Of its 28 own statements, one needs `exact` when settled, and two otherwise.
With version 0.4's intervals, their settled cells are covered 99.3 / 99.0% per query (5M rows, 64 hosts, `--seed 57`).

### On a cluster

```sh
draftmark cluster up --directory /tmp/cluster --nodes 4 --gateways 3
draftmark bench suite --directory /tmp/cluster --rows 2e6 --wide-rows 2e6 --attack-rows 1e6 --queries 150 \
    --seed 71 --seed 72 --seed 73 --processes 10
```

At commit 73ad11d, on one 32-core host, in 17 minutes. Of 113,893 queries, 79 were refused: 71 need `exact`, and 8 may
have over 1,000,000 groups. No zero-width interval missed.

The row of `flights` is from commit d4733b6. Its gross misses are in one query, with an average of 134.2 ± 1.4 for a truth
of 130.0. Seeds 81 to 83 had none.

| Table | Coverage at 0.95 / 0.99 | Certified per query, all sizes | Gross misses | Empty groups | Model bytes of raw |
|---|---|---|---|---|---|
| `freight` | 99.6 / 99.9; 99.7 / 100.0 | 18; 9 | 0; 0 | 56; 58 | 5.6; 16.8 |
| `payments` | 99.8 / 100.0; 99.7 / 99.9 | 12; 7 | 0; 0.027 | 60; 58 | 3.9; 8.6 |
| `wide` | 99.7 / 100.0; 99.7 / 100.0 | 21; 7 | 0; 0 | 20; 21 | 3.8; 7.8 |
| `many_to_many` | 99.4 / 99.9; 99.5 / 99.9 | 17; 8 | 0; 0 | 67; 63 | 4.9; 16.6 |
| `shipments_2` | 99.5 / 99.9; 99.6 / 99.9 | 21; 10 | 0.007; 0 | 41; 57 | 3.9; 6.2 |
| `shipments_3` | 99.6 / 99.9; 99.7 / 99.9 | 20; 11 | 0; 0 | 41; 53 | 3.9; 7.5 |
| `shipments_4` | 99.3 / 99.8; 99.7 / 100.0 | 18; 10 | 0.008; 0 | 65; 47 | 8.6; 31.8 |
| `ad_bids` | 99.3 / 99.7; 99.6 / 100.0 | 21; 10 | 0.023; 0 | 56; 53 | 3.9; 12.5 |
| `lineitem` | 99.8 / 99.9; 99.7 / 100.0 | 43; 19 | 0; 0 | 22; 26 | 3.8; 6.6 |
| `flights` | 99.3 / 99.9; 99.8 / 100.0 | 15; 10 | 0.091; 0 | 41; 46 | 11.8; 18.0 |
| `attack_incidents` | 99.9 / 100.0; 99.8 / 99.9 | 24; 14 | 0; 0 | 20; 17 | 12.2; 9.9 |
| `attack_periodic` | 99.7 / 100.0; 99.7 / 100.0 | 27; 10 | 0; 0 | 21; 56 | 12.0; 17.9 |
| `attack_cycles` | 99.5 / 99.8; 99.6 / 99.9 | 39; 22 | 0; 0 | 5; 6 | 9.7; 10.3 |
| `attack_dependence` | 99.7 / 99.9; 99.5 / 100.0 | 24; 13 | 0; 0 | 11; 10 | 5.8; 6.5 |
| `attack_prices` | 99.8 / 100.0; 99.9 / 100.0 | 27; 16 | 0; 0 | 7; 7 | 8.6; 9.2 |
| `attack_small_keys` | 99.9 / 100.0; 100.0 / 100.0 | 24; 14 | 0; 0 | 33; 34 | 9.3; 12.6 |
| `attack_sentinels` | 99.8 / 100.0; 99.8 / 100.0 | 57; 30 | 0; 0 | 4; 8 | 9.7; 10.0 |
| `attack_year` | 100.0 / 100.0; 99.9 / 100.0 | 30; 15 | 0; 0 | 11; 13 | 11.2; 11.6 |
| `attack_daily_values` | 99.9 / 100.0; 99.7 / 100.0 | 31; 18 | 0; 0 | 12; 13 | 12.1; 12.1 |
| `attack_tails` | 99.9 / 100.0; 99.8 / 99.9 | 14; 9 | 0; 0 | 29; 33 | 8.1; 11.6 |
| `attack_texts` | 100.0 / 100.0; 99.9 / 100.0 | 20; 11 | 0; 0 | 26; 30 | 10.6; 21.7 |
| `attack_coarse_times` | 99.9 / 100.0; 99.8 / 100.0 | 23; 20 | 0; 0 | 48; 41 | 10.8; 10.7 |
| `attack_flat` | 99.8 / 100.0; 99.5 / 99.9 | 65; 30 | 0; 0 | 2; 60 | 6.9; 9.5 |
| `attack_keys` | 99.4 / 99.9; 99.7 / 99.9 | 40; 19 | 0; 0 | 5; 5 | 8.1; 11.1 |
| `attack_wide` | 99.8 / 100.0; 99.9 / 100.0 | 17; 5 | 0; 0 | 7; 8 | 4.0; 4.7 |

### At equal bytes

`python -m experiments.equal_bytes --rows 2e7 --seed 41 --queries 100`, at commit 7d34be3: the basic mix on settled `freight`,
with about 48 MB (3.8% of the raw bytes) for each method. Cells with 10,000+ rows:

| Method | Within 2% | Median error | The same with 1 / 2 / 3 filters | Median half-width | Coverage at 0.95 |
|---|---|---|---|---|---|
| Draftmark | 99.6 | 0.04 | 0.06 / 0.16 / 0.16 | 0.31 | 99.3 |
| Stratified sample, compressed | 72.8 | 0.94 | 0.99 / 0.89 / 0.98 | 3.9 | 97.3 |
| Density and regression per column pair, in the style of DBEst | 62.7 | 0.61 | 1.0 / 5.3 / 5.5 | | No intervals |
| Stratified sample | 50.5 | 2.0 | 2.1 / 1.8 / 1.8 | 8.0 | 96.5 |
| Uniform sample | 49.0 | 2.1 | 2.2 / 1.7 / 2.1 | 6.7 | 95.4 |

## Estimation CPU

```sh
python -m benchmarks.query_cpu build DIRECTORY --table TABLE --state STATE --rows ROWS --seed 171
python -m benchmarks.query_cpu measure DIRECTORY --seed 172
```

`benchmarks.query_cpu` times the models alone, on rows that are generated and not stored.
Figures are ms per query, mean / p99, at 979bb42. They are medians of three runs of 500 queries per mix, with six such
processes on an otherwise idle host of 32 vCPUs. The last column divides the two means by those of 2fecc7d, which ran alternately.

The state `throughput` has four windows and ten deltas. The one-host run has larger windows and more deltas.
The scaled states have copies of one window of 250M rows, and of deltas of 4M rows.

| Table | State; rows | Standard | Worst run | Ad hoc | A new delta, per process | Of 2fecc7d |
|---|---|---|---|---|---|---|
| `lineitem` | `throughput`; 20M | **7.8 / 32** | 8.4 / 33 | **6.7 / 27** | 17 | 0.86; 0.80 |
| `many_to_many` | `throughput`; 100M | **7.5 / 38** | 7.7 / 41 | **5.2** / 19 | 24 | 0.89; 0.75 |
| `freight` | `throughput`; 100M | **6.7 / 36** | 7.2 / 43 | **5.2** / 19 | 14 | 0.82; 0.78 |
| `payments` | `throughput`; 50M | 3.8 / 17 | 4.0 / 18 | 3.2 / 10 | 6 | 0.89; 0.78 |
| `shipments_4` | `throughput`; 20M | 3.5 / 22 | 3.6 / 22 | 2.5 / 6 | 28 | 0.86; 0.87 |
| `ad_bids` | `throughput`; 20M | 3.3 / 12 | 3.4 / 12 | 3.1 / 9 | 14 | Within its range |
| `cdn_requests` (85c3a22, seeds 81 and 82) | `throughput`; 20M | 3.5 / 14 | **4.2** / 18 | 2.7 / 8 | 14 | Not measured |
| `wide` | `throughput`; 20M | 2.9 / 11 | 2.9 / 12 | 2.9 / 7 | 10 | Within its range |
| `lineitem` | Settled; 20M | **4.1** / 16 | 4.8 / 21 | 3.3 / 11 | | 0.67; 0.64 |
| `freight` | Settled; 50M | **4.1** / 20 | 4.2 / 21 | 3.3 / 10 | | 0.82; 0.72 |
| `freight` | Scaled to 1B rows: 24 models | **9.9 / 55** | 10.3 / 56 | **8.1 / 35** | 21 | 0.82; 0.83 |
| `freight` | Scaled to 60 TB: 33 models | **33 / 269** | 34 / 305 | | 28 | 0.92 |

**Bold figures miss the target of 4 / 25 ms. At 60 TB a query by lane takes 73 ms, and the gateway's targets are 10 ms, and 25 by
lane.** The cost grows with the windows in a query's time range, with their size, with the deltas' points and with the values of
the grouped column ([breakdown](estimation-vectors.md)). The other tables' settled states, and `shipments_3`, were last
timed at e182f73: at most 4.3 / 16 ms.

## One host

One 32-core machine runs 32 nodes, 16 query gateways, 3 ingest gateways and the clients. They send 400 queries/s beside 2M rows/s.

### Five minutes

`python -m benchmarks.sustained --generator TABLE --seed 94 --check 100`, one run each of commit 069e4fd. It settles 60M rows, adds
600M under the standard mix, and pauses a node from 150 to 180 s. **Bold figures miss their target.**

| | `freight` | `many_to_many` | Target |
|---|---|---|---|
| Failed queries, of 120,000 | 0 | 0 | 0 |
| p50 / p99, ms | 30 / 204 | 28 / 189 | p99 under 300 |
| p99 of the first; of the last 30 s | 171; 229 | 146; 214 | |
| p99 during the pause, over that of the 30 s before | 1.01 | 0.94 | 1.3 |
| Gateway CPU per query, ms | **22.3** | **21.1** | 12 |
| ... in the first; in the last 30 s | 16.1; 27.7 | 15.1; 26.0 | |
| Node cores, refinement and audits included | **13.8** | **13.7** | 10 |
| Deltas: at most; at the end | 27; 19 | 28; 20 | No growth |
| Model MB after 30 s; at the end | 332; 884 | 363; 771 | |
| Acknowledged to visible, at most, s | 8.6 | 10.6 | 15 |

The number of deltas levels off, but a query's cost grows with the models, and only 3 cores were idle at the end. Longer runs,
higher rates and the other tables have not been measured at this commit.

Another 100 queries of each mix ran in `model` mode, and were scored against `exact` at their watermarks. No group was missing.
With so few queries, these percentages are uncertain by several points, and more so per cell.

| Cells with 10,000+ / 100,000+ rows | `freight` | `many_to_many` | Target |
|---|---|---|---|
| Coverage at 0.95, per query, worse mix | 98.6 / 98.5 | 98.3 / 99.0 | 95 |
| Within 2%, standard mix | **75.8** / 96.4 | **64.6 / 92.3** | 85 / 95 |
| ... per query | **80.1 / 94.9** | **77.4 / 91.6** | 85 / 95 |
| Within 2%, ad hoc mix | 80.8 / 97.1 | 77.2 / 96.2 | |
| Certified per query, standard mix | 49.6 / 62.1 | 53.7 / 69.4 | |
| Certified per query, ad hoc mix | **52.7 / 66.4** | **49.2 / 67.3** | 55 / 75 |

These figures supersede those of the simulated `throughput` state, which are too high. On this machine, the first start compiled
the kernels in 53 s.

### Against 0.3.0

```sh
python benchmarks/throughput.py --seed 193 --query-gateways 16 --rows 2e7 --dataset-rows 6e7 --duration 15 --warmup 3 --check 8
```

This settles 20M `freight` rows and runs the load for 15 s, with a node paused for 5 s. The two commits ran alternately, on one 32-core host.

| | 0.3.0 (eb3d38c) | 0.4.0 (19fd1ab) | Ratio of the medians |
|---|---|---|---|
| Gateway CPU per query, ms | 15.2, 15.3, 19.5 | 30.4, 35.3, 35.8 | 2.3 |
| Failed queries, of 6,000 | 0, 0, 0 | **45, 111, 201** | |
| p50, ms | 23, 24, 28 | 58, 66, 83 | 2.8 |
| p99, ms | 206, 198, 206 | **901**, and twice over 1% failed | |
| p99 after the pause, ms | 194, 162, 174 | 248, **369, 520** | 2.1 |
| Acknowledged to visible, p99, s | 9.9, 6.9, 5.5 | 8.9, 5.4, 7.9 | 1.15 |
| Initial load, million rows/s | 4.4, 4.0, 4.4 | 4.4, 4.1, 3.5 | 0.92 |

So 0.4.0 **misses** the target of 400 queries/s within 0.3 s on this host. Over 1% of the queries before the pause failed in each run, and under 1% during and
after it. Allow 2.3 times the gateway cores of 0.3.0; a run with that many was not measured.

Unless they name 0.4, the other figures on this page predate its fixes. Those also widen some intervals, which lowers certified shares
by several points on `freight`, and by more for periodic times; [the journal](interval-survey.md) has each step.

### Against 0.4.0

The same command, with both commits alternately on one quiet 32-core host. They have the same models, and no difference exceeds the runs' spread.

| | 0.4.0 (4c165f7) | 0.5.0 (2c4f9a3) |
|---|---|---|
| Gateway CPU per query, ms | 29.5, 29.5, 32.8 | 30.7, 31.8, 32.1 |
| Failed queries, of 6,000 | 21, 5, 84 | 6, 93, 40 |
| p50, ms | 48, 44, 66 | 51, 61, 54 |
| p99, ms | 448, 284, over 1% failed | 315, over 1% failed, 763 |
| Acknowledged to visible, p99, s | 11.3, 9.5, 11.9 | 7.9, 11.2, 7.6 |

In each run, the 8 checked answers had all their cells covered, and those with 100,000+ rows within 2%.

### Against earlier versions

```sh
python benchmarks/throughput.py --seed 93 --query-gateways 16 --rows 2e7 --dataset-rows 6e7 --duration 15 --warmup 3 --check 8 --mix basic
```

This settles 20M `freight` rows and runs the load for 15 s, with a node paused for 5 s. The first working version, a430663, has no
`--mix`. It ran alternately with 236fb6b, and no query failed.

| | a430663 | 236fb6b | Ratio: of the medians; of the last pair |
|---|---|---|---|
| Cores that the hypervisor withheld | 4.5, 5.4, 0.0 | 4.0, 0.4, 0.1 | |
| Gateway CPU per query, ms | 23.6, 21.3, 15.3 | 15.9, 15.5, 13.3 | 0.73; 0.87 |
| p99, ms | 3,130, 1,073, 136 | 243, 139, 108 | 0.13; 0.79 |
| Node cores | 10.1, 8.2, 10.0 | 7.2, 9.2, 9.9 | 0.92; 0.99 |
| Acknowledged to visible, p99, s | 5.0, 4.8, 3.8 | **13.4, 6.6, 7.0** | 1.5; 1.8 |
| Cells with 100,000+ rows within 2%, in 8 answers, % | 71, 73, 70 | 98, 88, 88 | |

Only the last pair ran undisturbed, and the ranges of CPU and latency overlap. Version 0.2.0 took 10.9 to 11.4 ms a query and
had a p99 of 139 to 142 ms, in 36 s runs from 60M rows with seed 56.

### Against DuckDB and ClickHouse

```sh
python -m benchmarks.peers load DIRECTORY --rows 1e8 --seed 23 --threads 4
python -m benchmarks.peers measure DIRECTORY --threads 4 --queries 100
```

Three runs of commit 979bb42 on a busy host, with the basic mix on **100M** `freight` rows. Each engine runs inside the measuring
process. Draftmark answers from the settled model of 32 simulated hosts, without a gateway.

| | CPU per query, ms | Times Draftmark's | Cells with 10,000+ rows within 2%, % |
|---|---|---|---|
| Draftmark | 8.3, 7.3, 6.3 | | 98.2 |
| DuckDB | 523, 484, 496 | 63, 66, 79 | 100 |
| ClickHouse | 662, 614, 623 | 80, 84, 99 | 100 |
| ClickHouse, `SAMPLE 0.01` | 54, 52, 52 | 6.5, 7.1, 8.3 | 31.7 |

The targets of 1,000 and 50 times are for 1B rows, which were **not measured**. Scans that cost ten times as much would still miss
the first.

## 470 separate servers

470 servers of one core and 4 GB run one node each, with `freight` under `'arrival'` on 940 shards. Thirty other machines run etcd
(24 cores), ingest and `exact` gateways (40), query gateways (96) and clients (52). Connections use TLS, through tunnels that use the
machines' own cores, whose speed differs by up to a factor of two. The figures are from one run of commit 8583561, with c3e17f0
applied after the backfill. [journal/scale.md](scale.md) has every run, including those on 50 servers.

Start the cluster as in [operations](../docs/operations.md#several-hosts), then run the [multi-host tools](../docs/benchmark-tools.md#several-hosts):

```sh
S="python -m benchmarks.scale --seed 8500 --rows 4.48e9 --placement arrival --ca-file ca.pem --host-count $COUNT --host-index $INDEX"
$S --run backfill ingest --urls "$INGEST" --probe-urls "$QUERY" --end-row 3.2e9 --rate 14e6 --processes 4 --connections 8
$S ingest --urls "$INGEST" --probe-urls "$QUERY" --first-row 3.2e9 --end-row 4.48e9 --rate 2e6 --batch-rows 4000 --processes 1 --connections 64 &
$S --run $MIX score --urls "$QUERY" --exact-urls "$EXACT" --duration-s 585 --mix $MIX --mode model &   # standard, ad_hoc
$S query --urls "$QUERY" --row-count 3.2e9 --ingest-rate 2e6 --rate 400 --duration-s 600 --connections 1800
```

The backfill stored 3.2 billion rows (205 GB raw) at 13.5M rows/s, each visible within 10.6 s. **Its training did not keep up:** ten
jobs failed, for the reason that c3e17f0 fixes. The nodes were restarted with it, and the idle table settled before the load.

### Ten minutes with faults

The load is 400 queries/s on 1,800 connections and 1.96M rows/s of 2M offered, with two `exact` queries always running beside it.

| Phase | Queries | Failed | p50 / p99, ms | Windows | Acknowledged to visible, at most |
|---|---|---|---|---|---|
| **All, 3.2 to 4.4 billion rows** | 240,003 | 0 | 37 / **225** | 1 to 3 | 14.6 s |
| The first 30 s | 11,694 | 0 | 39 / 339 | 1 | 5.8 s |
| A server is paused for 30 s | 12,003 | 0 | 34 / 230 | 1 | 5.7 s |
| Three links of a server are cut for 30 s | 11,971 | 0 | 40 / 250 | 2 | 5.8 s |
| The controller is paused for 45 s | 19,165 | 0 | 35 / 197 | 3 | 14.6 s, for rows just before it |
| The 30 s after a server is destroyed | 11,929 | 0 | 39 / 250 | 3 | 5.9 s |
| `OPTIMIZE TABLE` retrains 3.3 billion rows in 383 s, through all four faults | 153,243 | 0 | 36 / 221 | 1 to 3 | 14.6 s |
| The last 80 s, beside a merge | 31,985 | 0 | 38 / 206 | 2 to 3 | 6.3 s |

Training kept up, with at most 27 deltas. Gateways used 55 ms of CPU per query, at 4 queries/s for each of 96 processes.

The checks of promises 2 to 4 found no violation in 271,316 answers. **Promise 1 was checked fully only for the backfill.** One of six
producers was ended before it wrote its acknowledgements, so the checker flags 14,568 later counts as too high, and the totals were not
compared with the generator's. The excess never fell, and was always a whole number of batches. Visibility is that of the other five
producers. Both checks passed on 50 servers, at commit dac3fec. A [fault test of 260 nodes](bugs/counts-on-many-nodes.md) on 11 cores
found no missing or duplicate row, but **failed** `progress`: after the controller was paused, a batch took 82 s to become visible.
That load needs more cores: on eight, 260 nodes stall without any fault, and 190 pass.

Another 244 queries in `model` mode were scored against `exact` at 0.95. No group was missing. The 74,308 cells with 1 to 99 rows, which
lie on few of the shards, were covered at 99.98% or more. That commit's rule for `may_be_empty` needed no proof: three empty groups
were unmarked, and 145 groups with 10,000+ rows were marked.

| Cells with 10,000+ / 100,000+ rows, mean per query, % | Standard mix | Ad hoc mix | Target |
|---|---|---|---|
| Covered | 99.3 / 98.8 | 99.4 / 99.4 | 95 |
| Within 2% | 86 / 93 | 88 / 94 | 90 / 95: missed |
| Certified | 52 / 68 | 59 / 72 | 65 / 80 on the ad hoc mix: missed |

Most rows were in a settled window, whereas the targets are for a table without one.

| Measure | Result | Target |
|---|---|---|
| `ingest` and `replication`, of the raw bytes ingested | 72% | 80% |
| `training`, with `OPTIMIZE TABLE` | 22% | |
| ... without it, for a row that passes every level ([estimated](../docs/training.md#many-hosts)) | About 15% | 10%: missed |
| `training` to settle the table, of its raw bytes | 3.2% | |
| `models`, per gateway host | 1.3% | 5% |
| Settled `model_bytes` of `raw_bytes` | 0.12% | 2% |
| Peak memory of a node: median; largest | 2.0; 2.7 GB | 3 GB |

`sent_bytes` added up to 228 MB/s. The network counters of the nodes and of the ingest and `exact` gateways showed 231 MB/s.

### Under `'key'`

A new table on the same cluster took 2M rows/s, in batches of 65,536, and 400 queries/s for 95 s, up to 240M rows. None of 37,953 queries
failed, and the history broke no promise. p50 was 33 ms and **p99 363 ms**; 12% of the answers were refined from rows. Only one first-level
job finished, so ad hoc cells were certified at 29 / 49%, and covered at 98.8%. `training` took 5.0% of the raw bytes, and rows 116%.

### Version 0.4.0 on 64 gateway cores

In one traced run of the same load on 1.0 to 1.4 billion rows, p50 was 50 ms and **p99 499 ms**, or 291 ms without the slowest of eight gateway hosts.
Throughput ended near 1,200 queries/s, and at 15.8M rows/s on 28 ingest gateway cores. The [journal](where-the-time-goes.md) splits each time into its stages.

## 64 gateway cores

The same tools and kind of machines, in one run of commit 49e40ff with seed 8201: 12 servers of two cores, eight gateway hosts of
eight cores, and 1,800 client connections. `freight` arrives at 2M rows/s throughout. Each rate of the standard mix lasts 33 s, with
one server paused for 12 s of it. The table grows from step to step, and so does the cost of a query.

| Queries/s | Rows; windows; deltas | Answered per second | Their p50 / p99, ms | Refused: 429; 503 | p99 of a 429, ms | Gateway cores |
|---|---|---|---|---|---|---|
| 800 | 135M; 1; 14 | 801 | 47 / **162** | 0; 0 | | 20 |
| 1,600 | 220M; 2; 18 | 1,599 | 73 / 1,690 | 0.01%; 0.1% | | 44 |
| 2,400 | 344M; 2; 22 | 1,906 | 405 / 2,464 | 19%; 1.4% | 1,771 | 56 |
| 3,200 | 440M; 2; 25 | 1,388 | 435 / 1,960 | 57%; 0.1% | 659 | 59 |
| 4,000 | 534M; 4; 22 | 1,128 | 395 / 1,704 | 71%; 0.6% | 599 | 53 |
| 6,000 | 637M; 5; 24 | 933 | 423 / 2,107 | 84%; 0.1% | 839 | 56 |

**The targets of 4,000 queries/s and 12 ms of CPU are missed.** A query took 25 ms at 800/s, and 49 to 65 ms later, with 1.0B rows in 14
windows. About 80% of that is estimation ([breakdown](gateway-serving-cost.md)). At 800/s, p99 was 171 ms before the pause
and 152 ms during it. No promise was broken in 303,263 answers. A gateway host received 2.6% of the raw bytes as models. Rows were visible
within 9 s up to 3,200/s, and within 17 s above it.

## Cluster runs with the models of 0.4.0 and earlier

### Local loading

[`benchmarks.growth`](benchmark-harness.md#loading-streaming-and-growth), one run each of commit 4b407fb, seed 23. Each server has two
virtual EPYC cores and loads 40M `freight` rows. Meanwhile 8 gateway cores answer 100 standard queries/s on that table, and serve the
fault test's load on other tables. Connections use TLS, through tunnels that use the machines' own cores, whose speed differs by up
to a factor of two.

| | 10 servers | 40 servers | Target |
|---|---|---|---|
| Rows/s until models answer for the last row | 2.30M, over 174 s | 12.4M, over 129 s: 5.4 times | 3 times |
| The same per core | 115,000 | 155,000 | 100,000; goal 250,000 |
| Per core until the last first-level window is built | **85,000**, over 235 s | 100,000, over 199 s | |
| Network bytes until the load ends, of raw | 51% | 43% | 60% |
| Failed queries during the load | 0 of 17,637 | 0 of 13,245 | 0 |
| Their p99; in the worst 20 s | 178; 223 ms | 116; 204 ms | 300 ms |
| Peak memory of a node during its load | 2.1 GB | 2.2 GB | 3 GB |

Both histories passed the checker, and the exact totals equalled those of the files. One of the 10 servers took 170 s and the
others at most 138 s; without it, the ratio is about 4.4.

**Training is slower than the load.** When the loads ended, 46% and 71% of the rows were still in deltas, whose intervals are wider,
and no second level was built during the runs. A much longer load [waits for training](../docs/loading.md#loading-in-place), and may
stay below 100,000 rows/s per core; that is not measured.

### Doubling under load

One run of commit 050c4c1 with seed 21, on such servers in three zones: three nodes become six under the fault test's load at
125,000 rows/s, two consumers and schema changes. Then a gateway and a node are each killed and paused, and a zone's nodes are killed. The checker passed.

| Check | Result |
|---|---|
| Largest deviation from the mean bytes, from 260 MB per node | 19% after 52 s, and 4% after 62 s |
| Estimates while doubling; without the zone | All 2,438 complete; all 1,422 complete |
| Exact queries | None was wrong. Apart from those sent to a stopped gateway, one or more failed only after the zone was lost. |
| Records from librdkafka's mock cluster, through 5 kills and 5 pauses of consumers | 6,003,000, each stored once |
| JSON records of six fields per consumer CPU second | 154,000, 204,000, 185,000 |
| Exact answers after 33 schema changes, deletions and optimizations | All right |
| A restricted user's forbidden requests, over HTTP and PostgreSQL | All 31 refused; the query log had its queries |

### Ingest by format and batch size

Thousand rows/s through one gateway into four nodes with three replicas, and the gateway's CPU per row in µs. These are
single 4 s runs of `python -m benchmarks.batch_sizes` on a 32-core AMD EPYC virtual machine at a load average of 30.

| Rows a batch | Connections | Arrow | Parquet | CSV | NDJSON |
|---|---|---|---|---|---|
| 100 | 256 | 41 (22) | 18 (53) | 19 (49) | 24 (38) |
| 1,000 | 256 | 359 (3.0) | 148 (6.8) | 151 (6.2) | 139 (7.2) |
| 10,000 | 100 | 1,396 (0.80) | 849 (1.2) | 462 (2.9) | 500 (4.7) |
| 100,000 | 10 | 2,582 (0.56) | 2,703 (0.60) | 1,630 (1.4) | 693 (3.3) |
| 1,000,000 | 4 | 3,897 (0.39) | 3,932 (0.42) | 2,152 (1.1) | 601 (3.5) |

From 10,000 rows a batch, the nodes add 1.1 to 2.0 µs a row in all, before background training.

### Replication and failover

Three nodes on one 32-core virtual machine with one disk, while other jobs kept its load average between 15 and 75.

The longest time for which any shard acknowledged nothing, with etcd, at 10 MB/s
(`python benchmarks/replication/measure.py failover --repeats 4 --rate-mb-s 10 --entry-bytes 32768`):

| Event | Runs | Minimum | Median | Maximum |
|---|---|---|---|---|
| SIGKILL | 4 | 2.10 s | 2.49 s | 2.61 s |
| SIGSTOP | 4 | 1.97 s | 2.30 s | 2.49 s |
| SIGTERM | 4 | 0.05 s | 0.05 s | 0.07 s |
| Return to the preferred replica | 12 | 0.06 s | 0.16 s | 0.25 s |

The log alone, without storing rows, in 10 s samples (`python benchmarks/replication/measure.py throughput
--coordinator embedded --rate-mb-s 130 --entry-bytes 1048576`, and the same with 330 and 4194304):

| Offered, before replication | Achieved | Cores, all nodes | p99 latency |
|---|---|---|---|
| 130 MB/s in 1 MiB entries (3 samples) | 127 to 130 MB/s | 1.2 | 33 to 160 ms |
| 330 MB/s in 4 MiB entries (10 samples) | 72 to 328 MB/s, median 260 | 1.4 to 2.8 | 0.15 to 3.3 s |

None of these samples had an election. At 330 MB/s the three replicas write 1 GB/s, close to the disk's 1.3 GB/s. An
idle node of 12 uses 0.65% of a core, 11 MiB of private memory and about 12 sockets (`measure.py idle --nodes 12
--coordinator embedded`). For replication, a node connects only to the nodes with which it shares a shard.

### Visibility and table isolation

`python -m benchmarks.refresh --duration-s 30 --fault FAULT` ingests freight rows at 500,000 rows/s into 4 nodes with 3
etcd members, and sends about 30 `COUNT(*)` queries a second. The cluster used 4 to 5 cores of one 32-core host, which
other work kept at a load average of 20 to 45. Each row is one run; a pause lasts 12 s. Every answer was `complete`.

| Fault | Acknowledged to visible: p50 | p99 | max | Query p99 |
|---|---|---|---|---|
| None (45 s) | 1.7 s | 3.3 s | 3.6 s | 20 ms |
| Controller's node killed (the slower of two runs) | 1.6 s | 4.5 s | 4.7 s | 20 ms |
| Controller's node paused | 1.5 s | 3.0 s | 4.3 s | 18 ms |
| Another gateway paused | 1.6 s | 2.9 s | 3.0 s | 20 ms |
| One etcd member paused | 1.5 s | 3.2 s | 3.3 s | 24 ms |

With `--rows-per-s 2000000 --duration-s 18 --nodes 8 --producers 4`, the same loaded host ingested 1.4M and 1.5M rows/s in
two runs, with rows visible after 10.1 s and 7.8 s at p99.

On an otherwise idle 7-node cluster, a 100-row insert is visible after 0.08 s (median) if a query waits for
it, and after 0.23 s if none does.

`python -m benchmarks.table_isolation WORKLOAD` inserts single rows into a small table while other tables strain the
cluster. Each row is one run on the same host, at a load average of 15 to 30. Every answer was `complete`.

| Workload | Nodes, cores | Small table visible: p50 | max | The other tables |
|---|---|---|---|---|
| `many-keys`: 16M rows, four group columns of 2M values | 3, 5 | 0.03 s | 5.0 s | Coarsened to one group column, and optimized after 56 s |
| `shipments`: 20M rows, a fourth group column of 200,000 values | 3, 5 | 0.05 s | 2.0 s | Coarsened to three at 15M rows; the rebuild took 58 s |
| `many-tables`: 600 tables share 200 inserts a second | 3, not limited | 3.6 s | 14.7 s | |
| The same with `--nodes 6` | 6, 8 | 0.9 s | 4.0 s | |
| `repeated-optimize`: 42 statements, 1.5 s apart, under ingest | 3, 5 | 0.04 s | 0.2 s | All returned, in at most 9.3 s |

### Table changes

`python -m benchmarks.table_changes [--kill]` changes a table of 5M rows and four columns, under up to 50,000 new rows/s,
on 3 nodes of one shared 32-core host. Each figure is the time until the statement has returned and the state is `ok`.
In these runs, with 5 kills in all, each of the 3,558 `COUNT(*)` answers was `complete` and right, and none was refused.

| Statement | No fault | With node kills (two runs) |
|---|---|---|
| `SET (group_columns)`, from one column to two | 3.3 s | 3.2 s, 3.2 s |
| `DELETE` of 2.5% of the rows | 4.4 s | 8.6 s, 4.1 s |
| `DELETE` of 10% | 4.5 s | 12.5 s, 9.5 s |
| `ADD`, `RENAME` or `DROP COLUMN` | 1.0 s | 1.0 s, 1.0 s |

### Loading files

Million rows decoded and validated per CPU second, for ten columns (four of them text), as the median of seven runs on
a busy 32-core machine: `python -m benchmarks.decoding`.

| Rows per batch | Arrow | Arrow without dictionaries | Parquet | CSV | NDJSON |
|---|---|---|---|---|---|
| 100 | 0.17 | 0.27 | 0.04 | 0.03 | 0.06 |
| 65,536 | 11 | 6.7 | 4.0 | 1.3 | 0.32 |
| 1,000,000 | 20 | 11 | 7.8 | 1.3 | 0.42 |

A CSV file with decimal commas, whose timestamps are all distinct and have them too, decodes at 0.09 million.

### Client interfaces

Milliseconds per uncached `model` query over 2M rows, as the median and range of five alternating rounds on a busy
32-core machine: `python -m benchmarks.interfaces ./cluster`. Latency includes decoding in the client.

| Interface | Gateway CPU, 1 group | Latency | Gateway CPU, 10,000 groups | Latency |
|---|---|---|---|---|
| HTTP, JSON | 4.3 (3.8 to 4.3) | 6.5 | 22.7 (21.3 to 25.3) | 60 |
| Python client (Arrow) | 4.6 (4.3 to 4.8) | 6.9 | 16.0 (15.3 to 19.3) | 19 |
| PostgreSQL, text | 3.8 (3.7 to 4.1) | 5.2 | 29.3 (27.7 to 30.0) | 55 |
| PostgreSQL, binary | 3.9 (3.3 to 4.1) | 5.3 | 22.3 (17.7 to 23.7) | 33 |
