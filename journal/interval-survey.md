# A survey of all suite tables, before and after the last interval fixes

`bench suite --rows 4e6 --wide-rows 2.5e6 --attack-rows 1e6 --queries 150` ran on all 27 tables, with 1 and 64 simulated hosts, streaming
and settled: 78,000 queries a seed. The fixes were developed on seed 4177, and seed 5309 was new. Their costs were measured only together.

| Figure; shares in % per query | Before, 4177 | After, 4177 |
|---|---|---|
| Coverage at 0.95: all cells; 10,000+ rows | 99.74; 99.52 | 99.82; 99.61 |
| Gross misses, 10,000+ rows | 0.003 | 0.001 |
| Certified; within 2% | 60.0; 87.4 | 59.3; 87.3 |
| Certified on `freight`; on `attack_daily_values` | 48.2; 72.1 | 47.6; 68.9 |
| Median half-width: 100 to 10,000 rows; 10,000 to 100,000 | 17.8; 1.04 | 18.8; 1.07 |
| Refused queries | 76 | 76 |
| Combinations of table, state, hosts and mix below 95%, or with over 0.1% gross misses | 12 or more | 6 |

Settled training traffic grew by at most 0.04 points on `freight`, `ad_bids` and `cdn_requests`. CPU was not measured.

## What still fails

| Seed | Case | Cause |
|---|---|---|
| 4177, 5310 | `attack_rare_groups`, own, 1 host: 88 to 95% of the largest cells, off by about 0.3% | A filter rejects new rare lanes, which get the times of their coarse bin in a short range. An expected failure in `tests/model/test_rare_groups.py` shows it. |
| 4177 | `payments`, ad hoc: one query with gross misses. `cdn_requests`, own: 94.7% of large cells | [Interactions within one key](bug-gross-misses-of-single-keys.md) |
| 4177 | `attack_incidents`, own, both states: one of 12 queries with large cells misses narrowly | Probably chance: all such cells were covered on seed 5310. |
| 4177, 5309 | `flights`, own, streaming on 64 hosts: the cancellations of 8 February are 6 [0, 411] for 472 | Not traced |
| 5309 | `attack_wide` and `shipments_3`, stress, settled on 1 host: 0.27 and 0.12% gross misses | Not traced. The first is one average under three filters, 3.8% off at ±0.9%. |
| 91 | `ad_bids`, 10M rows, streaming on 64 hosts: 0.11% gross misses in the ad hoc mix, and 0.04% in three mixes | Not traced |

## Older cases that now hold

`payments` (seed 42, streaming, simulated) and `flights` (seed 4) have no gross miss of 10,000+ rows. Point masses, signed sums and short
incidents of `many_to_many` (seed 3) together cover 99.4%. With a model of 0.5% of the raw bytes, every class of `attack_keys` covers at
least 96%. Filters that select new rare lanes in ranges of 6 minutes to 80 hours cover 95% on 1 and 64 hosts, without a gross miss.
