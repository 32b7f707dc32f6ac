# The own statements of `cdn_requests` covered under 95%

**Replaced** by [intervals from the sample's residuals](../design-based-intervals.md). [This code is deleted](../deleting-the-mixtures.md).

**Found by** [the first run on that table](../cdn-requests-first-result.md), and again on seed 91 with 10M rows.

| How it showed (seed 91, settled) | Cause | Fix |
|---|---|---|
| The share of `status_code < 500` missed on 13 of 14 days. | 429 and 500 share a coarse bin, which was divided as over all time, although 429 bursts in one incident. The term for "one value makes the bin's whole change" applied only to equalities and categories, and understated the change of an unevenly cut bin. | It also applies to a bound between two frequent values, and uses the change of the bin's rows. No day misses. |
| `ipv6_by_country` missed in 17 of 60 cells. | Each country has its own interaction of the two filters. The sample refuted the counts, but was too noisy to refute the averages, which were tested alone. | Sums and averages get at least the error scale of their counts. 5 of 60 miss. |
| `SUM(charge_usd)` by site, under two filters and a time range, missed in 29 of 84 cells, such as 25% low at ±4%. | In the mixture of a time group, the squares of the passing rows canceled, so their variance fell to its floor. Only the mixtures of keys had a guard against that. | Time groups have the same guard. 6 of 84 miss. |

**Failed attempts** at the third, both removed: dividing a bucket's change by the passing share of the sum (31 of 84 missed), and
a floor from the cut buckets of each single filter (30 of 84).

The twofold errors of sums under `plan` did not occur on seed 91. In a later run of seed 81, no day of the share and no
`SUM(response_bytes)` missed, `ipv6_by_country` missed in 7 of 60 cells, and `SUM(function_cpu_ms)` needed
[another fix](refuted-groups-stay-narrow.md).

**Result.** On 64 hosts, settled own cells with 10,000+ / 100,000+ rows went from 93.6 / 92.4% per query to 98.2 / 98.3% on seed 91
with the first two fixes, and from 98.5 / 97.9% to 99.3 / 99.0% on the new seed 57 with all.

**Cost.** With all fixes of the models together, on seed 57 and 64 hosts, the certified share per query of cells with 10,000+ rows
fell by 0.1 to 0.8 points on `cdn_requests` (5M rows), and by 2.0 to 3.9 on `freight` (10M). For 100,000+ rows it fell by up to 2.9
and 5.5. Refusals did not change.

**Tests.** `test_bound_between_two_codes_...` and `test_counts_that_the_sample_refutes_...` in `tests/model/test_key_interactions.py`,
and `test_pattern_with_impossible_squares_in_a_time_group_...` in `test_error_terms.py`.
