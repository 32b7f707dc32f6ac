# The leaf format

**Replaced** by [intervals from the sample's residuals](design-based-intervals.md). [This code is deleted](deleting-the-mixtures.md).

## Problem

A model must answer any conjunction of filters, for any schema, within 2% on large cells, from about 1% of the raw
bytes; it must add across shards; and it must know its own error. Earlier single-process studies on 1B rows gave these
leads, as shares of cells with 10,000+ rows within 2%:

| Lead | Figure |
|---|---|
| Separate models per lane and per carrier, instead of per pair | 97 / 93% against 88 / 79% |
| Shapes per time window, instead of one per key | 83 to 93% |
| Residual tables over a Gaussian copula, two and three filters | 64 to 80%, and 23 to 52% |
| Knots per key, instead of table-wide, on one lane's distance | 31 to 99% |
| Each shard's leaves kept apart, 500 shards | 60 ms a query against 3 ms |

None of them had NULLs, negative values, text filters, AVG or streaming.

## Options

| Option | Verdict |
|---|---|
| Gaussian copula plus residual tables | Not built. The studies got most of the gain from the tables, and the copula has no meaning for text, NULL or a union of ranges. It also needs quadrature per key. |
| Mixtures of products (k-d cells) | Not built. Cost grows with the cells per key, and the bias is first-order in the correlation within a cell. |
| Leaves plus a sampled residual | Built as an experiment. It loses at equal bytes; see `benchmark-harness.md`. |
| Plain contingency tables at decreasing resolution | Chosen. |

A leaf is totals per time bucket, then one-way, time-by-feature, pair and triple tables, each under every *weight*.
A weight is a non-negative function of a row: 1, "x is not NULL", the positive part of x, the negative part of x. That
one device covers COUNT(x), signed sums and AVG. NULL is a bin and text is an integer code, so neither has its own path.

Tables are combined by keeping odds ratios while matching the finer marginals: in closed form for pairs, by Newton's
method for triples. Within a cell, the conditional rate gets a limited slope from its neighbors, which is what the
copula did for smooth dependence.

Keys come in families: the table, each group column, and the combination of all. The combination family was against the
studies' advice, but with tiers it costs little: most pairs get only a count or totals, and the few large ones get
leaves. `pair_groups` cells with 10,000+ rows were 97% within 2%.

## Sizes

Fourteen tiers run from a bare count to 9 MB. A key's allowance is proportional to a power of its row count, scaled to
fill a budget that grows with the square root of the raw bytes. The first run (100M freight rows, 32 shards, exponent
0.6, 3.0% of raw) had 97.3% and 99.4% of the 10,000+ and 100,000+ cells within 2%, before any tuning.

| Change | Carrier cells within 2% | Pieces, % of raw |
|---|---|---|
| First run: float32 pieces, capped at the key's raw bytes | 96.0 | 35 |
| 16-bit coarse tables, cap 0.25 | 93.4 | 13 |
| Cap 0.5 when settled, exponent 0.7 | 95.7 | 24 |

Wrong guess: that additive statistics are cheap to send. A model of one byte a row, merged exactly over S shards, costs
S bytes a row until the pieces turn sparse. Sending binned tuples would be smaller for mid-sized keys, but those are
rows, so the resolution of a widely spread key is capped instead. The share falls as shards hold more rows.

## Time

Buckets come from one nested grid per window, which splits the heaviest bucket at its roundest timestamp. Equal-width
buckets would spend most of a young window on its 1% of late events, and quantile buckets would not align with
`date_trunc`. Within a bucket a key is interpolated along the whole table's arrival curve, so daily cycles cost nothing.
Change points are not detected; drift within a window is measured and widens the interval.

## The newest rows

Training takes two rounds, which a tick cannot wait for. Leaves per tick were rejected on paper: at 1,000 shards a shard
has 4,000 rows a tick, so nearly every key would get totals only. A Poisson sample has the same error on any number of
shards. Outliers are sampled in proportion to size, which bounds any point's contribution, and estimates are ratios
within each key's exact total. A tick with at most 8,192 rows keeps them all, so small tables are exact. Settled models
hold no points.

## Merging once, not per query

The starting design had shards answer each query, with a gateway cache as a later step. The cache was built first,
because leaves that add make a per-shard model unnecessary. Scatter exists as `experiments/scatter.py`: on 16 shards and
20M rows it took 69 ms of CPU a query against 14 ms, and a 1 s pause of one shard stalled it for 1 s.

## Last published figures

The [mixture](mixture-format.md) replaced this format. Each command below needs version 0.2.0, or the commit that it names.

### The suite

```sh
draftmark bench suite --table freight --table shipments_4 --table flights --table attack_flat --table attack_keys \
    --table attack_coarse_times --rows 2e6 --wide-rows 2e6 --seed 1 --queries 200 --hosts 4
```

At commit aceb9e0, with generated rows that stream through the model code. The models were tuned on this seed, and the run
is too small to test single classes.

| Worst of six tables | Streaming | Settled |
|---|---|---|
| Coverage per query at 0.95 / 0.99, % | 99.8 / 99.9 (`flights`) | 99.7 / 99.8 (`attack_coarse_times`) |
| Certified per query, cells of every size, % | 18 (`flights`) | 11 (`flights`) |
| Gross misses; missing groups; unmarked empty groups | 0; 0; 0 | 0; 0; 0 |
| Marked groups among those with 10,000+ rows, % | 36 (`shipments_4`) | 24 (`attack_flat`) |

### Large tables

These figures are from version 0.2.0, whose standard mix is `--mix basic` and whose stress mix had 16 classes.

Generated shards stream through the model code without being stored, and DuckDB gives the truth. Each row pools seeds 21,
22 and 23 in `model` mode, on 32 shards that each train their own piece; the models were tuned on other seeds.

```sh
draftmark bench accuracy --rows 1e9 --seed 21 --seed 22 --seed 23 --mix basic --mix stress   # 11 minutes once the truth is cached
```

| Data, all figures in % | Coverage at 0.95 / 0.99 | Lowest of 23 classes at 0.95 | Within 2%: 10,000+ / 100,000+ rows | Median half-width, 10,000+ | Model bytes of raw |
|---|---|---|---|---|---|
| `freight`, 1B rows, settled | 99.98 / 100.0 | 99.8 | 98.0 / 99.4 | 0.33 | 0.95 |
| ... `--placement arrival --shards 500`, seed 21 only | 99.98 / 99.99 | 97.3 | 73.8 / 95.7 | 8.0 | 0.14 |
| `freight`, 100M rows, settled | 99.99 / 100.0 | 99.6 | 97.9 / 99.3 | 0.36 | 3.0 |
| ... with four times the leaves (`--windows 4`) | 99.99 / 100.0 | 99.6 | 97.2 / 99.2 | 0.36 | 6.0 |
| ... `--state streaming` | 99.99 / 100.0 | 99.0 | 91.7 / 97.0 | 2.3 | 2.1 |
| ... `--placement arrival --shards 500` | 99.99 / 100.0 | 99.4 | 77.7 / 95.9 | 3.6 | 0.63 |
| `payments`, 30M rows | 99.99 / 100.0 | 99.6 | 96.3 / 99.7 | 0.43 | 5.3 |
| `wide`, 10M rows of 40 columns | 100.0 / 100.0 | 98.2 | 98.9 / 99.9 | 0.48 | 4.5 |
| `flights`, 336,776 real rows | 99.92 / 99.97 | 99.0 | 75.5 / 95.5 | 2.2 | 8.7 |

The lowest class is over both mixes; the other columns are for the standard mix. No group was missing. Points were under
0.01% of each settled model. Split by class and size band, three combinations are under their stated rate, each by one
cell or two: `tariff_step` with 100,000+ rows on `wide` (8 of 9 at 0.95), and at 0.99 `far_tail` (184 of 186) and
`short_incident` (79 of 81) on the 1B rows in arrival order. That placement is the weak case: every key is in each of 500
pieces, so the limit on their size leaves most of the model's budget unused.

| `freight`, 1B rows, 10,000+ matching rows | Within 2% | The same, 100,000+ | Median error | Median half-width |
|---|---|---|---|---|
| No further filter | 99.3 | 99.9 | 0.000 | 0.00 |
| One filter | 98.6 | 99.7 | 0.04 | 0.74 |
| Two filters | 93.4 | 98.4 | 0.23 | 4.6 |
| Three filters | 81.1 | 92.0 | 0.48 | 10 |
| By lane | 99.0 | 99.9 | 0.002 | 0.03 |
| By carrier | 97.2 | 99.4 | 0.05 | 0.71 |
| By hour | 96.6 | 98.1 | 0.06 | 0.95 |

### At equal bytes

`python -m experiments.equal_bytes --rows 1e8 --seed 21 --queries 100`, with 192 MB for each method. Cells with 10,000+
rows, in %:

| Method | Within 2% | Median error | The same with 1 / 2 / 3 filters | Coverage |
|---|---|---|---|---|
| Leaves | 98.1 | 0.04 | 0.07 / 0.13 / 0.24 | 99.7 |
| Leaves with a sampled residual correction | 96.4 | 0.06 | 0.10 / 0.22 / 0.66 | 99.4 |
| Density and regression per column pair, in the style of DBEst | 83.5 | 0.09 | 0.22 / 0.92 / 7.3 | No intervals |
| Stratified sample, compressed | 58.6 | 1.5 | 1.2 / 2.0 / 1.0 | 96.1 |
| Stratified sample | 38.5 | 3.1 | 2.4 / 3.8 / 1.8 | 94.7 |
| Uniform sample | 39.1 | 3.0 | 2.4 / 3.3 / 1.7 | 94.0 |

With three filters, the compressed sample has the narrower intervals.

### Merging 500 shards

`python -m experiments.merging --rows 1e8 --seed 21 --queries 100`. Coverage per query at 0.95 / median half-width, in %,
for cells with 10,000+ rows:

| Merge | By hour (1,354 cells) | By carrier (7,968 cells) |
|---|---|---|
| A model per shard, variances summed | 91.7 / 0.61 | 92.7 / 2.7 |
| A model per shard, widths summed | 100 / 13 | 100 / 22 |
| Draftmark: pieces added into one model | 100 / 2.1 | 99.9 / 0.88 |

## Left open

- One merger adds a whole window, in memory.
- There is no descent from coarse to fine models, so a gateway holds everything.
- Tables with more than 16 features get count-only pair tables, so a sum under two filters has a wide interval.

## One host and peers in version 0.2.0

`python benchmarks/throughput.py --seed 42 --query-gateways 16`: one 32-core machine runs 32 nodes, 16 query gateways, 3
ingest gateways and the clients. It loads and settles 150M rows, then sends 400 queries/s for 36 s beside 2M rows/s, and
pauses one node for the middle 12 s. The baseline commit a430663 and version 0.2.0 ran alternately on an otherwise idle
machine; the table has all three runs of each. No query failed.

| | Baseline | Current | Ratio of medians |
|---|---|---|---|
| Load, M rows/s, on three replicas | 3.8, 4.3, 4.2 | 5.2, 5.8, 5.0 | 1.24 |
| Gateway CPU per query, ms | 30.3, 24.3, 27.3 | 11.9, 10.8, 14.7 | 0.44 |
| p50, ms | 74, 25, 33 | 25, 22, 30 | 0.74 |
| p99, ms | 1,122, 228, 326 | 181, 141, 234 | 0.56 |
| ... before the pause | 292, 224, 268 | 204, 125, 236 | |
| ... during it | 676, 203, 294 | 143, 152, 239 | |
| Acknowledged to visible, p99, s | 4.1, 3.3, 3.6 | 3.8, 3.4, 3.9 | |
| Cells with 100,000+ rows within 2%, in 40 checked answers, % | 96.7, 98.0, 97.4 | 98.7, 99.1, 98.8 | |

Coverage was 100.0% in every run. With `--rate 1000 --query-gateways 20 --seed 43` the host is saturated: no query failed
in three runs, at a p99 of 627, 302 and 363 ms.

`python -m benchmarks.retraining` retrains every shard at once under the same traffic. In one run, p99 rose from 80 to
315 ms without the training slots and the low priority, and from 108 to 194 ms with them. Rows stayed visible within 5 s.

On 12 cores (`taskset`), six nodes and two gateways stored 2M rows/s for 170 s with 9.2 cores busy, and rows were visible
after 3.3 s at p99. First-level training kept up, but no merge finished in that time.

The following are single runs with 4 nodes and 38M rows on a busy host, without ingest
([journal](gateway-tail-latency.md)):

| Measure | Result |
|---|---|
| Dashboards: `bench load --rate 500 --distinct-queries 40`, one gateway process | 1.5 ms of CPU per query |
| Queries that read any row, in `auto` mode | 2 to 6.5% |
| Drill-downs and incidents within 2% in `auto` mode, at 160 queries/s on four processes | 465 of 480, with a p99 of about 200 ms. Above 55% utilization, most wide ones stay wide. |
| Bytes between servers per uncached query | 600 with etcd, and 430 with nodes |
| Refusals under overload | 21 ms at p50, under 100 ms at p99 |
| p99 of other queries in the same process: alone; beside an exact scan; beside a 51 MB result | 60; 54; 125 ms (medians of three runs) |

### Peers

`python -m benchmarks.peers load DIR --rows 1e9 --seed 21`, then `python -m benchmarks.peers measure DIR`: 60 queries of
the standard mix in one process, on the same rows, with warm caches and 8 threads for each peer, on a half-busy 32-core
host. Draftmark's time is from SQL text to Arrow table, without HTTP, on a model of generated shards.

| Engine | CPU per query, ms | Against Draftmark | Cells with 10,000+ rows within 2% |
|---|---|---|---|
| Draftmark, settled | 7.9 | | 98.2% |
| DuckDB, exact, in arrival order | 4,840 | 611x | 100% |
| ClickHouse, exact | 5,257 | 663x | 100% |
| ClickHouse, `SAMPLE 0.01` | 220 | 28x | 30.2% |
| ClickHouse, hourly rollups, on the 30% of queries that they can answer | 55, against 2.7 | 20x | 100% |

Draftmark takes 34 ms by lane, 11 for the top lanes, 6 by carrier and 3 to 5 otherwise.
