# Exact totals and extremes on synopses

## The problem

Files dithered every sum and rounded the extremes. So `SUM(weight)` of a whole table had a half-width of 0.001%, `MAX` of
a subquery's sums was refused, and `MAX(cost)` by carrier was within 0.9%. Version 0.4.0 gave all three exactly.

## Options

| Option | Cost | Verdict |
|---|---|---|
| All grids lossless | 1.1 to 1.9% of the raw bytes instead of 0.5% ([coding](synopsis-coding.md)) | Rejected |
| All totals of single columns lossless | A streamed window of `freight` has 18,000 lanes in 25 MB: about 2.4% (computed) | Rejected |
| One exact total for each stratum, beside the dithered buckets | A second path through the estimator, at the same cost for small strata | Not built |
| Lossless tiers, those with the fewest values per row first, within a share of the raw bytes | Below | Chosen |

The shares are 0.2% in files, and 0.05% in reports on over 32 hosts. On fewer hosts, reports keep all totals, since each
has only a part of the rows by which the file decides. The choice depends on counts alone, and so not on the sample.

A stratum's extreme is a row's value unless some addend rounded it or a row was deleted. `Synopsis.attained_sets` records
that. I first meant to infer it from the absence of noise, but a measure without a scale gets no noise and still has
rounded extremes. That would have given a wrong `MAX` with zero width.

| Added bytes, % of raw; seed 2, 4M rows, one run | `freight` | `shipments_3` | `ad_bids` |
|---|---|---|---|
| Settled file | 0.067 | 0.038 | 0.064 |
| A report of 500,000 rows, of 8 hosts | 2.0 | 0.54 | 0.97 |
| A report of 1M rows, of 500 hosts | 0.021 | 0.021 | 0.030 |

## Comparison with 0.4.0

Both estimators answered the same statements offline, on three hosts. The figure of a statement is the largest median
half-width of its outputs.

| Statements | Count | Refused: 0.4.0 | Synopses | Exact: 0.4.0 | Synopses |
|---|---|---|---|---|---|
| Written shapes and an analyst's week, on 2.8M shipment events, settled and streaming | 282 | 59 | 32 | 52 | 69 |
| `tests/sweep`, six tables of 300,000 rows | 1,198 | 273 | 159 | 392 | 414 |
| `lineitem`, 2M rows | 4 | 0 | 0 | 0 | 0 |

The refusals include SQL that no mode supported. Before this work, the first row had 50 refused and 33 exact.

| Was answered, or exact | Now |
|---|---|
| Sums and extremes of the table and of large groups | Exact again |
| `COUNT(DISTINCT)` of identifiers and small integers | [Answered again](distinct-count-sketches.md) |
| `%` by a column | Answered again: the divisor bounds it. |
| Products and comparisons of two columns | 0.6 to 29%. Exact with a [generated column](generated-columns.md). |
| Sums by 1,500 lanes | 0.1%: the tiers of small lanes do not fit the share. |
| `MAX` by day | 32%: extremes have no time buckets. |
| Equality and ranges on an identifier, and its top values | 1.3 to 3.9%: identifiers have no bins. |
| Sums of identifiers and of numeric group columns; `COUNT` of a second timestamp, with deltas | From the sample: 1.4 to 7% |
| A quotient by a difference of timestamps | Refused. The half-width of 0.4.0 was over nine times the estimate. |
| `GROUP BY` a number with many values, under a filter that leaves few | Refused, in 2 of the 1,198 |

Of the sweep's statements, 87 more are over four times as wide as in 0.4.0, and over 2%. I did not sort all of them by cause.

## Details of version 0.5.0

### Where the width comes from

Up to 0.5% of outliers, such as sentinels, change little. Where float64 rounds the other values away, it is that of the sample alone. It stays wide with huge values of both signs, and until the table's first window.
