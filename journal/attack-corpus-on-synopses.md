# The attack corpus on synopses

## The problem

The tests of `tests/model` record every table that broke the mixtures. Most asserted that a few cells of one sample are
covered. The mixtures' intervals covered 99.8%, so that worked. An honest interval misses up to 2.5% of the time, and each
change of the sampling or of its allocation draws a new sample. Four of 618 tests failed on one sample, and others on the next.

## How a test judges coverage

| Option | Result |
|---|---|
| Freeze a seed that passes | Any change of the sample flips about five tests. |
| Always pool 20 or more draws | Not run. It costs 20 times the 13 CPU minutes of one draw. |
| For a limit on a share or count of misses: **pool further draws until the mean meets the same limit,** at most 100 | Chosen. Most tests need one draw, and the failed draws still count. |
| For a limit of no miss: redraw until the cell's miss rate is at most 5% | Each chance miss costs 20 or more draws, and a cell with the rate 2.5% often needs over 25. I had expected this to be cheap. |
| For that limit: **a sequential probability ratio test of 5% against 25%** | Chosen. One miss needs seven covers. Five misses in a row fail, and so does any miss by more than the interval's width. |

With one draw, a test notices a defect as often as before: only if that draw misses. `FIRST_DRAW` and `MIN_DRAW_COUNT` run
other and more draws. Hard limits, missing groups, marks and zero widths are asserted on each draw, unchanged.
The corpus passed on two independent sets of draws. All of `tests/model` takes 32 minutes of one core of a busy host.

## Suspects that were chance

| Case | Draws | Result |
|---|---|---|
| The groups that hold the rows of one identifier: at most 1 miss among 840 to 4,172 cells | 100 | 0.75 to 0.91 misses a draw, and over 1 in 17 to 24% of the draws. The two worst cells missed 7 and 6 times, and 4 times each in 300 new draws. |
| A rare join key with a large value: no miss among 9 cells | 200 in each of three states | 0.4 to 0.7% of the cells missed, and the worst cell 2%. |
| Counts by ranges of hours over a year, of which a cluster missed 4 of 10 | 200 | 0.5 to 4.5% missed. The error has a mean under 0.05 half-widths and a deviation of 0.41 to 0.47, where 1 / 2.24 is 0.45. The ranges share their sampled rows. |
| The suite's limit of 95% for each mix and size band, from 20 queries on | One seed; then three with five times the queries | 3 of 54 tables and states had 93.8 to 94.6%, and then 98.7 to 99.6%. At the size of its cluster test, 1 of 20 seeds failed, so that test repeats such a failure with five times the queries. |

The first limit is a miss rate of 0.1%, and its mean is near it. If that test fails, check single cells before suspecting a defect.

## Assertions on width and error that changed

Figures are half-widths, measured at 175c176 with the default settings.

| Test | Old limit | Measured | New limit |
|---|---|---|---|
| `sum_of_a_product_is_certified` | 0.5% | 1.2% | 2% |
| `comparison_of_columns_includes_their_rounding` | Exact | 2.4% | 4% |
| `float_totals_that_do_not_cancel...` | Exact | 0.007% | 0.02% |
| `unfiltered_counts_of_every_key_are_exact...`, the sum of the largest key | Exact | 0.02% | 0.1% |
| `identifier_text_is_counted_and_filtered` | Exact | 1.5% | 2% |
| `days_of_a_second_timestamp_are_narrow` | 2% | 7.7% | 12% |
| `second_timestamp_in_a_window_that_is_shorter_than_its_lags`, high over low | 1.01 | 1.28 | 1.4 |
| `hours_of_a_wide_table_are_covered`, counts | Exact | 9.3% in the worst hour | 15% |
| `filters_on_independent_columns_stay_narrow_by_hour` | 0.3%; 40% | 0.48%; 59% | 0.7%; 75% |
| `incident_of_another_value_does_not_widen_the_answer`, the width | 0.013 | 0.018 | 0.026 |
| `large_cells_are_tight`, the error | 0.5% | 1.4% | 3% |
| `opposite_interactions_of_two_keys_are_covered`, the larger error of two keys | 1.5% | 4.9 to 5.2% under `IS NULL`, otherwise under 1.5% | 7%; 4%, as means over draws |
| `integers_`, `repeated_doubles_that_share_a_fine_bin...`, the error | 35% in each of 50 cells | Up to 40% and 93% | 35% on average, and coverage |
| `pruning_keeps_null_and_largest_groups` | Under 10 groups, all as without pruning | 35 | Under 40. Leaders are as without pruning, and other intervals overlap. |
| `lane_with_only_selected_pairs_is_covered` | Exact | 0 to 528 for 106 | Coverage |
| Products, comparisons and extremes by cubes; `COUNT` of an identifier's NULLs and of its frequent value | Exact | From the sample | Coverage |
| `hard_limits_hold_with_a_sample_of_almost_all_rows` | The lower limit is the sampled sum | 0 for a group column | The limits hold |

[A review](test-reviews.md#the-switch-to-synopses) restored some of these and of the next ones.

Three assertions on coverage changed, since they held only for intervals wider than their confidence:

| Test | Before | Now |
|---|---|---|
| `a_sampled_percentile_never_has_zero_width...` | At confidence 0.8, no open median names one value | At most 20% name a wrong one |
| `selection_among_very_many_lanes_is_covered` | No miss among 70,000 lanes, whose intervals were hard limits | 0.1% |
| `signed_sums_of_combinations_cover` | 95% at 0.6 times the width | 95% |

These now need a scan: quotients by a sum or difference of doubles or times whose ranges overlap; `MAX` over a subquery's rounded sums;
and `GROUP BY` a text that gains over 65,536 values, also in a time range before them.

## Audit of the constants

Each constant of `model/estimation` was read for whether coverage depends on it.

| Constants | Why coverage does not depend on them |
|---|---|
| `allocation`: shares, priorities, pilot sizes, margins; `sample_order`: run sizes; `_MAX_ROUND_COUNT`; `DECODED_ROW_COST` | They choose a sampling rate. Weights, V and b use the rate that is read. |
| `pilot._PRIOR_ROW_COUNT`, the priors and scales; `_MIN_CONTROL_SHARE`; `MAX_CONTROL_COUNT`, `MAX_STEP_COUNT`; `_MIN_ROW_COUNT`; `_MAX_EXCLUDED_FACTOR` | They choose the prediction. The total is unbiased for any, and b follows from it. |
| All of `shrinkage`; `_MAX_MODEL_FACTOR`; `_MIN_VALUE_SHARE` | They move the estimate, after the bounds are final. |
| `_MIN_WIDTH_SHARE`, `_LIMIT_MARGIN`, `_MAX_BOX_COUNT`, `_MAX_FIELDS`; `_MIN_MAGNITUDE`, `_MAX_MAGNITUDE`; `_OVERFLOW_MARGIN` | They only widen, or refuse. |
| `top_groups`: candidate counts and shares | They order the work. A group is dropped by an upper bound, or else reported in the selection's error. |
| Limits of parts, slices, batches, blocks and prefetching | They select among equivalent paths, or refuse. |

| Dependence beyond the draw, the hard limits and z | Finding |
|---|---|
| `_ROUNDING_SHARE`, 2^-47 of the magnitudes | **A defect, fixed.** Adding 0.1 a million times rounds in one direction: [-9.55e-7, -9.49e-7] for 1e-11. The bound now grows with the rows. |
| `_NEGLIGIBLE_ROUNDING`, 1e-10 | An "exact" float sum can be off by that share. |
| `_NOISE_LIMIT`, 6 deviations of the dither | It clips intervals, and fails with a probability under 2e-8 for any data. |
| The probe of `computed_columns` uses the sample that it then predicts | Not unbiased in theory. In 400 draws of 15 cells with about 4, 20 and 100 sampled rows, no cell missed over 0.5%. |
| Early stopping; rates that follow the realized sample size | Covered by `test_redraws.py` |
| Sketches of distinct values | They rest on the hash and the library's standard error, not on the draw. [Audited later](test-reviews.md#the-switch-to-synopses). |

Ported tests that no earlier run on synopses had included found three more defects. None is a miss:

| Defect | Cause | State |
|---|---|---|
| Three values of 1e9 among 200,000 near 50 took sums that exclude them from ±0.2% to ±24% | Sizes, and the rounding of sums, are relative to the mean magnitude. | [Fixed](synopsis-coding.md#sentinels) |
| A text of 60 kB in 100,000 rows failed the pilot | The pilot decoded its dictionary. | Fixed |
| On over 32 hosts, one stray time among the newest rows makes a grouping by minute exceed the limit of buckets | Such a delta has one time bucket. | [Fixed](synopsis-fitting.md#stray-times) |

## The known misses of 0.4.0

| Case | Test |
|---|---|
| One group's interaction of two filters | `test_key_interactions`: `nonlinear_interaction_of_a_single_key` |
| A small cell that mostly fails a filter | `test_unmeasured_structure`: `small_cell_whose_rows_mostly_fail...` |
| A daily timetable; a tariff step | `test_tariffs_and_timetables` |
| Hours of the day; integer join keys | `test_scattered_filters` |
| An incident within the noise | `test_incidents`: `one_key_holds_the_incident_of_an_excluded_value` |
| Extreme durations; rare small divisors | `test_rare_rows` |
| Excluded extremes, trimmed tails and timeouts; a cell that one row dominates | `test_excluded_extremes` |
| A moving threshold; one fleet's strike | `test_changes_in_time` |
| Single cases of the suite | `test_attack_tables`, and `bench suite` |

On real clusters of 3 and of 48 nodes, all 30 scripts that reproduce wrong model answers of earlier versions passed at b8c108f,
as did the reports of excluded extremes, trimmed tails and timeouts: 1 of their 148 intervals in `model` mode missed.

## On the final estimator

Everything in this section ran at a141ab3b. It found no systematic miss.

### Each known case

Each named test passed. None is an expected failure.

| Miss of 0.4.0 | Test in `tests/model`, or run |
|---|---|
| One group's interaction of two filters | `test_key_interactions`: `nonlinear_interaction_of_a_single_key`, with the effect 0.05 |
| A small cell that mostly fails a filter | `test_unmeasured_structure`: `small_cell_whose_rows_mostly_fail...` |
| Hourly counts under a daily timetable | `test_tariffs_and_timetables`: `hourly_counts_of_a_lane_that_runs_once_a_day` |
| A tariff step inside a bin | `test_tariffs_and_timetables`: `average_of_a_weight_class_with_its_own_tariff` |
| Hours of the day; integer join keys | `test_scattered_filters`: `hours_of_a_daily_cycle...`, `hours_by_key...`, `join_on_integer_keys...`, `join_on_sparse_integer_keys` |
| An incident within the noise | `test_incidents`: `one_key_holds_the_incident_of_an_excluded_value`, with the excess 20 |
| Extreme durations | `test_rare_rows`: `average_allows_for_unsampled_extreme_differences` |
| Rare small divisors | `test_rare_rows`: `quotient_allows_for_new_and_for_computed_small_divisors`. A computed divisor that may be 0 needs a scan. |
| A small cell that one row dominates | `test_excluded_extremes`: `totals_by_lane_cover[draw_dominant_rows]` |
| A carrier of `many_to_many`: 8,972 [8,696, 9,256] for 10,628 | No test, and [its query was not recorded](interval-survey.md). That job, with its seed, rows, state and 64 hosts, now has no gross miss in 740 queries, and covers 99.6% per query. |
| Excluded placeholders and refunds; trimmed heavy tails | `test_excluded_extremes`: `totals_by_lane_cover`, with the other two distributions |
| Excluded timeouts | `test_excluded_extremes`: `daily_averages_without_the_timeouts_cover` |
| A moving threshold, in total and by fleet; one fleet's strike | Both tests of `test_changes_in_time` |
| 32 queries that missed on two tables of grocery deliveries, of 10M and 20M rows | No test. Two draws of each state cover 99.7% of 38,240 cells, and 99.3% of those with 10,000+ rows, without a gross miss. The average that was 58.87 [58.31, 59.42] for 60.54 is 60.36 [59.63, 60.99]. |

On real clusters of 3 and of 48 nodes, the 30 scripts of earlier wrong answers passed again. So did the reports of excluded extremes,
trimmed tails and timeouts: none of their 148 intervals in `model` mode missed.

### What `test_redraws.py` covers

It passes. It has 11 queries of `COUNT`, `SUM` and `AVG`, 100 draws, and three efforts: early stopping, a tight budget and neither.
Its states are settled and streaming on 3 hosts, and streaming on 500. Offline, the host count only selects the format for up to
32 hosts or for more, so 3 hosts stand for 1. It had no settled state on 500 hosts, and no effort with a `row_price`, which a busy gateway sets. Both have since been added.

Its assertions also passed once on 1 host in both states, and settled on 500. A further run had 100 other draws, and two more
efforts from `reduce_budget`, which read 3 to 17% of the rows that the unlimited effort reads:

| Highest miss rate in %: of a query; of one of the 192 cells | The test's efforts | With a `row_price` |
|---|---|---|
| 1 host, settled | 2.0; 5 | 1.3; 3 |
| 1 host, streaming | 2.8; 4 | 1.0; 4 |
| 500 hosts, settled | 1.8; 5 | 1.3; 5 |
| 500 hosts, streaming | 2.3; 5 | 1.1; 4 |

### The constants that coverage depends on

The first audit read only `model/estimation`. This one went through the declared constants there, in `sql/execution` and in
`gateway/keyed_estimates.py`. Those not listed here choose a rate, a prediction, an estimate or a path, or only widen or refuse.

| Constant | Dependence |
|---|---|
| `MISS_RATE_SAFETY_FACTOR`, 2 | The stated factor |
| `projection._MAX_CONTENDER_RATIO`, 3 | Selected groups. [It follows from that factor](independent-test-synopses.md#intervals-of-selected-groups), as the solution of (r + 1) / 4 = 1. |
| `executor._MIN_SHARE_REDUCTION`, 2 | **Since removed:** it is now only [the least step](selection-in-outer-queries.md). Nested selections stopped repeating at up to twice the miss rate that their contenders call for. Only measurements supported that: `test_planted_finds.py` passes, and outer selections cover 99.05% or more in each band [on clusters](independent-test-cluster-answers.md#on-the-final-estimator). |
| `_NOISE_LIMIT`, 6 | It fails with a probability under 2e-8. |
| `_NEGLIGIBLE_ROUNDING` and `_MAX_EXACT_ERROR`, 1e-10 | An "exact" float sum can be off by that share. |
| `UNIT_ROUNDOFF`, the rounding shares 2^-47 and 2^-44, `_INTEGER_TOLERANCE`, `_LIMIT_MARGIN` | Allowances for float64 rounding |
| The standard error of the library's HyperLogLog sketch | Distinct counts of identifiers |

`_STORED_MISS_SHARE` divides the miss rate between two sets of rows, so any value keeps the rate.

### The suite

`bench suite --rows 1e6 --wide-rows 5e5 --attack-rows 5e5 --seed 76243 --queries 300` ran once. A start with seed 5309 was stopped after a minute,
before any result was read, because the mixtures' survey had used that seed. **The run exits with status 1.** None of its 564 significance tests fails, and 55 of 56
tables and states hold. The other is `attack_sentinels`, settled: its `own` mix covers 94.6% with 10,000+ rows, and 88.8% with 100,000+, against a limit of 95%.

That is chance. `COUNT(*) WHERE pressure < 1e6` was [486,164, 498,875] for 499,992, and the mix asks for it under many time ranges that
hold most or all of the same rows. The same rows and queries were then answered from 200 new samples:

| | Result |
|---|---|
| The mix's mean coverage, with 10,000+ and 100,000+ rows | 99.39%; 99.32% |
| Misses of that count | 2 of 200 |
| Misses of the worst of 681 cells | 8 of 200 |
| Samples on which the mix is below the limit | 4 of 200 |

The limit treats a mix's queries as independent, although they share a sample. More queries do not help where they repeat one
total, so honest intervals fail it on some seeds. A verdict that pools redraws of a failed table would not; it was not built.
