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
