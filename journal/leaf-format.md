# The leaf format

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

## Left open

- One merger adds a whole window, in memory.
- There is no descent from coarse to fine models, so a gateway holds everything.
- Tables with more than 16 features get count-only pair tables, so a sum under two filters has a wide interval.
