# The accuracy suite

Version 0.2.0 reported 99.98% coverage on `freight` and gave confident wrong answers on other tables. It had two
scorers, and neither saw a listed group without rows, a refusal or the width of an interval as a failure.
`experiments/coverage_attack` held the second; its last commit is 589413b, and its tables and query classes are now
`bench suite --table 'attack_*'`. Timings are from a 32-core machine at a load of 30.

## Truth on a cluster while rows stream

| Option | Verdict |
|---|---|
| `exact` with `as_of` at the answer's watermark | The product would judge itself, a refused query would have no truth, and nothing could be cached |
| Pause ingest for each round of queries | No query would meet a changing view |
| One batch in flight; DuckDB on the prefix that the acknowledgements place before the watermark | Chosen |

Only the last was built. A batch reaches several shards, so a watermark can split it; such a query is sent again in the
next step. DuckDB loads the rows once, in order, and answers each query when it reaches that query's prefix.

The cluster and the offline `streaming` state differ more than expected. On 2M rows of `shipments_2`, 27% of the cells
per query were certified offline and 9% on a cluster, with models of 14.6% and 8.2% of the raw bytes. The cluster's
queries also see 10% to 100% of the rows. Offline figures do not stand in for streaming ones.

The first cluster runs sent every job to the first gateway: 156 s of CPU there, 6 s on the second. Jobs now rotate.

## The test

A query's covered share is one observation, since its cells err together. A binomial test on the sum of the shares is
conservative, but it cannot see 100 queries that each cover 92% (p = 0.13 at 0.95). A z-test sees those, but loses power
when whole queries miss, because the misses inflate its variance. The suite doubles the smaller p-value.
`tests/bench/test_significance.py` simulates calibrated intervals with 1, 3 and 200 cells a query, and the rejection
rate stays under the level. Bonferroni's correction gives the same verdict as Holm's, since one rejection fails the run.

## Scoring rules that were in doubt

- Counting unmarked empty groups as misses took pooled coverage on 100,000 `freight` rows to 40%, before
  `may_be_empty` existed.
- No interval holds NULL. A true NULL is a miss only beside a zero-width value. That found `AVG` of 0 [0, 0] for lanes
  whose values in a time range are all NULL.
- Which groups `LIMIT` and `HAVING` select is not scored. `max_error_met` covers it, and the suite does not check that.

## Memory

One answer by lane has up to 54,000 cells. Per-query tallies would lose the medians and the examples of misses. The
suite instead keeps eight weighted cells of each aggregate, size band and combination of outcomes: 88,000 cells for
1,000 `freight` queries at two levels. Shares are exact, and every kind of miss keeps examples.

## Shipments

Five events share each shipment's price and weight, and rows arrive by `received_at`. Storing the rows takes 176 bytes
each. Independent rows would need no memory, but would lose the clustering, which raises the variance that intervals
must cover. The generator keeps only the arrival order, 5 bytes a row, and derives the rest from the shipment's index.

## Cost

| Part | CPU |
|---|---|
| Truth of one query, 20M `freight` rows; 8M `shipments` rows | 86 ms; 24 ms |
| Loading those rows into DuckDB | 13 s; 16 s |
| Two answers and their scoring, offline, 2M `freight` rows, under a profiler | 14 ms and 9 ms |
| Two answers on a gateway, model loading and ingest included | 30 ms |

Top-20 queries over `l_orderkey` had truths of up to a million groups, so nearly unique identifiers are only filtered.
