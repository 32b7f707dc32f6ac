# The byte format of a synopsis

**Problem.** Files may take 4% of the raw bytes, and the sample gets what the grids leave. On 500 hosts, all messages
must stay under 6%, of which the window reports are most. That leaves about two bits for a number.

**Decision.** One format serves files and messages; a file is a message with its reference embedded. All numbers go through
one static rANS coder with a histogram for each context. Each kernel serves both directions, so the predictions of the
encoder and the decoder cannot differ. zstd compresses only the header and the histograms.

| Part | Prediction |
|---|---|
| Rows of a stratum | Poisson, from its rate in the reference. The same number says whether the tier has the stratum. |
| Rows of a bucket or bin | Binomial, of the rows that remain. The last bin, and all after the rows run out, take no symbol. |
| Sums | Non-NULL rows times the stratum's mean, corrected by a least-squares fit that both sides run on decoded sums |
| Sample, extremes, summaries, reference | For each column, the best of: a constant, a multiple of an earlier column, or the last value that had the same earlier column. One earlier column is the context. |

The scale of the noise is a stratum's mean magnitude, or the table's standard deviation if that is smaller. So the
precision p bounds a relative error, about sqrt(p / rows), which is what the 2% goal needs. A stratum's own variance
was not tried: a synopsis has no sums of squares, and most strata have few sampled rows.

## Method

- **Report:** 1.5M `freight` rows, one of 167 hosts' share of a window of 250M. It has 2.8M entries, of which 1.53M have
  rows, with 9 moments (5 sums). The reference is from 3M rows of the preceding window.
- **Delta:** 24,000 rows under the same reference, with the counts of 7,264 strata and 732 sampled rows.
- **Files:** the settled synopses of 20M rows.

Sizes are exact. **Times are rough:** the host was shared and loaded, repeats differ by up to 50%, and Python's
`sum(range(n))` took 22 to 28 ns an item during these runs. Each is the best of 2 to 30 runs on one core.

## Entropy coder

"Entropy" is that of the symbols given their contexts, plus the raw bits. It omits the header and the histograms.

| Bytes | Entropy | rANS, whole message | zstd of each context's symbols, without the header |
|---|---|---|---|
| Report, p = 0.003 | 5,014,911 | 5,038,019 | 5,384,579 |
| Report, p = 0.1 | 3,157,296 | 3,179,772 | 3,710,968 |
| Report, p = 1 | 2,233,827 | 2,256,375 | 2,977,846 |
| Delta without its sample | 3,451 | 4,381 | 5,420 |
| Delta | 13,237 | 16,243 | 18,386 |

| A million Poisson counts: bits; ns to encode + decode | Mean 0.1 | 0.5 | 2 |
|---|---|---|---|
| Entropy | 0.49 | 1.34 | 2.46 |
| rANS, with the computation of the context | 0.48; 12 + 11 | 1.34; 11 + 12 | 2.46; 13 + 16 |
| zstd, of bytes that are already grouped | 1.02; 3 + 2 | 1.98; 4 + 1 | 2.66; 4 + 1 |

zstd was the plan, and is about five times as fast. But its Huffman codes need a bit for each symbol, which makes a report 7 to
32% larger. Nor can its decoder choose a context from the value just decoded, which the binomial counts need; the table
above grants it those contexts.

## Reports

| Bits for each entry with rows | p = 0.003 | 0.1 | 1 |
|---|---|---|---|
| **All** | **26.3** | **16.6** | **11.8** |
| Share of the raw bytes | 5.3% | 3.3% | 2.4% |
| Row counts | 3.45 | 3.45 | 3.45 |
| NULL counts | 2.54 | 2.54 | 2.54 |
| Sums | 19.3 | 9.6 | 4.7 |
| ... five normal sums whose deviation is the scale: 0.5 log2(1 + 1 / p) + 0.25 each (computed) | 22.2 | 9.9 | 3.8 |
| Extremes, new strata, buckets and summaries | 0.9 | 0.9 | 0.9 |
| All, without the least-squares fit | 28.5 | 18.3 | 12.9 |
| All, without the residuals' running magnitude as a context | 28.4 | 17.8 | 12.3 |
| All, without the first column's bins as the mean of the others | 26.8 | 17.0 | 12.0 |
| All, without the dither as a context | 26.4 | 16.7 | 12.1 |
| All, if the fit learns from every bucket and not from one in seven | 26.3 | 16.6 | 11.7 |

The goal of 14 bits needs p of about 0.3 (interpolated). Exact counts are a floor of 6 bits.

A report takes 0.4 to 0.6 s to encode and as long to decode: 35 to 40 ns each way for a number of an entry with rows, or
0.7 µs a row in all. **That misses the goal of a few ns.** The kernel of the moments is about half of it. It did not help
much to predict blocks of 256 entries in vectorized loops (the commit "Try predicting the sums of a grid in blocks"). In
alternating runs, both directions took 1.18, 1.21 and 1.08 s against 1.47, 1.34 and 0.98 s, for 1% more bytes and much more code.

## Deltas

| | Bytes | Of raw | ms to encode + decode |
|---|---|---|---|
| Header, the table's totals and summaries | 738 | 0.05% | 1.0 + 1.0 to 1.6 + 1.3 |
| With the strata's counts | 4,382 | 0.29% | 2.5 + 2.5 to 3.4 + 2.9 |
| With the sample, at 16 bytes a row | 16,243 | 1.06% | 4.0 + 3.6 to 5.7 + 5.1 |

Most of that time is Python and NumPy calls on small arrays. The reference has 570 KB for 253,000 strata, of which
233,000 are pairs.

## Sample

| Bytes for each of the earliest 400,000 sampled rows | `freight` | `shipments_2` | `cdn_requests` | `ad_bids` |
|---|---|---|---|---|
| Raw | 64 | 176 | 204 | 216 |
| Row storage's bit packing, sorted by the first group column and time | 16.2 | 23.3 | 50.6 | 41.9 |
| The old byte planes and zstd, in that order | 14.1 | 25.6 | 47.4 | 36.7 |
| Predicted columns and rANS, sorted by time | 12.5 | 14.9 | 37.1 | 26.4 |
| ... by the first group column and time | 12.5 | 14.2 | 36.1 | 26.8 |
| **... by all group columns and time** | **12.3** | **13.9** | **35.6** | **27.1** |
| ... and the size codes last, so that they are no context | 12.4 | 13.9 | 35.6 | 27.2 |
| ... and numbers with few values as frequency ranks, whose table is not counted | 12.3 | 14.2 | 34.9 | 27.0 |
| **The whole sample, of about 2M rows** | **12.1** | **13.9** | **35.0** | **27.0** |
| Its ns a row, to encode + decode | 540 + 200 | 880 + 380 | 1,310 + 600 | 1,800 + 720 |

Row storage's packing is made for scans, and is 32 to 68% larger, so it is not shared. The guess that sorting matters most was
wrong: a key saves about what the times then lose. The gain is in columns that others determine, such as a lane's cities.
A row's level is random, and costs 4.0 bits.

## Files

Bytes for each value of all grids, empty ones included, with the reference, extremes and summaries; then the share of the raw bytes.

| Precision of totals, bins | `freight` | `shipments_2` | `cdn_requests` | `ad_bids` |
|---|---|---|---|---|
| Lossless | 1.39; 1.12% | 1.38; 1.12% | 2.48; 1.93% | 1.71; 1.33% |
| 0.0001, 0.01 | 0.59; 0.47% | 0.57; 0.46% | 0.74; 0.58% | 0.58; 0.45% |
| 0.003, 0.003 | 0.53; 0.43% | 0.57; 0.46% | 0.75; 0.59% | 0.58; 0.45% |
| 0.1, 0.1 | 0.40; 0.32% | 0.39; 0.32% | 0.57; 0.44% | 0.42; 0.33% |

A lossless sum is the nearest decimal and its distance from that in units of the last place, so it keeps all bits.

## Sentinels

Three values of 1e9 among 200,000 near 50 took sums that exclude them from ±0.2% to ±24%. I expected one cause, and found four.

| Cause | Fix |
|---|---|
| The step of the rounding follows the column's mean and deviation. | Both come from values capped at 30 times the 99.5th percentile of the magnitudes, as sizes do. The files of four benchmark tables (2M rows, streaming) kept their sizes to three decimals of a percent. |
| Beside -3.4e38, float64 itself rounds the other values out of a stratum's prefix sums. | If a query divides such a stratum, its sums come from the sample alone. The choice uses no sampled row. Other strata keep their grids. |
| Size codes end at 2⁻⁶⁴, so such a row made *b* about 1e19. | Every sample has the rows of the last code, so they no longer count for *b*. Expressions still use them for hard limits. |
| The prior of unsummed rows was the column's mean, which the sentinels set. | A mean of over 100 times the scale of the sizes is taken from the ordinary bins. |

Half-widths of a filtered sum that excludes 30 sentinels among 2M rows, on a cluster of 3 hosts, one run:

| State | None | 1e9 | -3.4e38 |
|---|---|---|---|
| Deltas without a plan | 1.3% | 103% | 103% |
| Windows | 0.34% | 0.34% | 1.15% |
| After `OPTIMIZE TABLE` | 0.46% | 0.46% | 1.18% |

Deltas without a plan sample uniformly, so they must allow an unsampled sentinel. Huge values of both signs can cancel in the
sample's own sum and take the other rows with them, so *b* is at least 2⁻⁴⁷ of the smaller extreme. Such a column stays wide.
Not built: outliers stored apart from the grids, which would give their strata the grids' precision too.

## Limits

- The predictions use floating point, so they are part of the format, and the kernels avoid fast math. A `freight` file
  decoded to the same bits with AVX-512 and with generic x86-64 code. No other architecture was tested.
- The noise that a grid already has is stored rounded up, by at most 3.2%.
- The checksum detects damage. It does not stop a forged file, whose values the kernels would trust.
