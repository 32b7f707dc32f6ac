# Sending models to gateways

**Replaced** by [intervals from the sample's residuals](design-based-intervals.md). [This code is deleted](deleting-the-mixtures.md).

The codec described here was written for leaves, and was removed with them; see [mixture-training.md](mixture-training.md).

## Problem

A gateway host receives every row's model once per level: as a delta, then in windows of about 20M, 130M, 850M rows and
up. The limit is 5% of the raw bytes, the goal 3%. With a 2% delta sample and zstd level 1, the levels summed to about
5.3%: 1.45, 1.18, 1.46 and 0.73 as measured below, and about 0.5 estimated for the rest. zstd kept 73 to 77% of a large
window, because its bytes are floats, cumulative codes and 8-bit tables without repeats.

## Options

Section sizes of the window of 1B freight rows, in MB, each compressed by zstd in byte planes:

| Section | Raw | No prediction | Less the count's row | Best earlier weight | Ratio to the count, from the previous cell | Best of nine per row |
|---|---|---|---|---|---|---|
| Time prefixes, differenced | 80 | 64 | 60 | 58 | 61 | 57 |
| CDFs, differenced | 72 | 55 | 47 | 44 | 45 | 41 |
| Window tables | 173 | 144 | 116 | 104 | 98 | 88 |
| Pair tables | 130 | 113 | 91 | 80 | 75 | 69 |
| Triple tables | 57 | 45 | 39 | 34 | 32 | 30 |

| Option | Verdict |
|---|---|
| Byte planes alone | The first guess, and wrong. A delta's values grew from 1.68 to 1.82 MB, since decimal fractions have no quiet byte. |
| Vectorized differences in NumPy | At best the last column, and it needs a trial per row. Not built. |
| Context mixing with an arithmetic coder | Not built. At an estimated 30 to 50 ns a byte, it would take half a core of every gateway host. |
| Fewer bits in points or prefixes | Rejected. Points must match equality filters, and prefixes give hard limits. |
| Storing the encoded form on the nodes | Not built. It would change what digests and sizes mean in released manifests. |
| A kernel that predicts each value, with zstd as the entropy coder | Chosen. |

A residual becomes a token and raw bits, and tokens are grouped by the running size of the residuals, so one coder serves
every width. Floats are sent as decimal digits and a rounding error. A prefix is sent as its bucket's decimal sum where
that is shorter than 32 bits. A table cell's ratio to the count comes from the left, upper or planar neighbor, whichever has
erred least. One traversal encodes and decodes, without fast-math, so that both sides agree.

A chunk carries its own plan. The decoder needs neither the file's header nor the record layout, and released files travel
unchanged.

## Result

Freight, seed 7, 32 pieces; percent of the raw bytes. `python -m benchmarks.model_transfer FILES`.

| Change, in order | Delta of 4M rows | 20M | 130M | 1B, settled |
|---|---|---|---|---|
| zstd | 1.45 | 1.18 | 1.46 | 0.73 |
| Prediction | 1.00 | 0.73 | 0.92 | 0.45 |
| A point's lane and carrier looked up from its combination | 0.89 | | | |
| Dispersions rounded up to 12 bits of mantissa | | 0.68 | not measured | not measured |
| Background windows of 1.5% instead of 2% (`history.md`) | 0.89 | 0.51 | 0.67 | 0.45 |

Over all levels the simulation gives 2.75% after one hour and 2.87% after five days (`training-schedule.md`). Short runs on
40 to 1,000 nodes, before the last change, measured 2.2 to 2.5%.

The price is CPU time: encoding takes 5 to 21 ns per byte of file and decoding 2 to 12, the least for deltas, on a shared
host. Gateways receive 13 MB of files a second, so a host spends about 0.09 cores. The decoder is bound by latency: each
token selects the context, and so the address, of the next. A cold start with 8.4 GB takes 159 CPU seconds.

Holders keep encoded chunks for 10 s, since all gateway hosts ask at once, and hosts spread over the holders for files of
32 MB or more. Neither was measured by itself.

## Left open

- A delta repeats its dictionaries and combinations every 2 s, about a sixth of its wire bytes. Referring to the previous
  file would remove that, but chunks would no longer be independent.
- Values without a short decimal form cost nearly all their bits, even if they repeat.
- The fixed cost per key makes the share rise at low ingest rates. That was not measured again.
