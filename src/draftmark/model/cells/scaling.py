"""The cheap estimate of a cell: its exact totals times its mixture's rates."""

import numpy as np

from draftmark.model.cells.groups import add_cell, compute_mean_and_variance, compute_row_squares, set_moments
from draftmark.model.cells.integration import integrate_key
from draftmark.model.cells.marginals import Request
from draftmark.model.cells.time_groups import ROWS
from draftmark.model.cells.windows import Window, allocate_window, sum_totals
from draftmark.model.format.model import (
    ARRIVALS,
    COUNT,
    MOMENT_COUNT,
    PROFILE,
    SUM,
    TOTALS,
    TOTALS_ROUNDING_SHARE,
    VALID,
    ComponentWeights,
)
from draftmark.model.simd.lanes import TINY, compile_inline, compile_kernel

_ENTRY_COUNT = 32
_ALWAYS_CALIBRATED_KEY_COUNT = 48
MIN_CALIBRATED_ROW_COUNT = 4000  # Of expected passing rows in a cell, for all further keys.


@compile_kernel
def scale_keys(
    request: Request,
    keys: np.ndarray,
    weights: ComponentWeights,
    split_values: np.ndarray,
    key_dependence: float,
    key_groups: np.ndarray,
    groups: np.ndarray,
) -> np.ndarray:
    """Add the cells of `keys` to `groups[key_groups[key], time group]`, except for the keys that are worth calibrating.

    Return for those the expected passing rows of a cell, and -1 for the others. `split_values` has only the empty and
    the full subset of the filters.
    """
    pass_counts, scratch = (
        np.full(len(keys), -1.0),
        (np.empty(2 * MOMENT_COUNT), np.empty(MOMENT_COUNT), np.zeros((2, 3))),
    )
    arguments = request, keys, weights, split_values, key_dependence, key_groups, groups
    _scale_keys(*arguments, allocate_window(request), scratch, pass_counts)
    return pass_counts


@compile_inline
def _scale_keys(
    request: Request,
    keys: np.ndarray,
    weights: ComponentWeights,
    split_values: np.ndarray,
    key_dependence: float,
    key_groups: np.ndarray,
    groups: np.ndarray,
    window: Window,
    scratch: tuple[np.ndarray, np.ndarray, np.ndarray],
    pass_counts: np.ndarray,
) -> None:
    (values, rates, errors), tiers, constants, tier_index = scratch, request.marginals.tiers, request.constants, 0
    has_filters, group_rows = len(request.filters.columns) > 1, request.time_groups.sums[:, ROWS]
    table_squares, max_share = (
        compute_row_squares(split_values[0, MOMENT_COUNT:]),
        max(group_rows) / request.grid.row_counts[0],
    )
    cluster_size = 1.0
    for column in request.filters.columns[request.filters.columns[0] < 0 :]:
        cluster_size = max(cluster_size, request.cluster_sizes[column])
    for position, key in enumerate(keys):
        while key >= tiers[tier_index].first_key + tiers[tier_index].key_count:
            tier_index += 1
        tier, key_row_count = tiers[tier_index], np.float64(request.marginals.row_counts[key])
        integrate_key(weights, key, _ENTRY_COUNT, split_values, values)
        passing, (key_mean, key_variance) = values[MOMENT_COUNT:], compute_mean_and_variance(values)
        share, valid_share = min(abs(passing[COUNT]), 1), min(abs(passing[VALID] / (values[VALID] + TINY)), 1)
        pass_count = key_row_count * max_share * share
        is_large = position < _ALWAYS_CALIBRATED_KEY_COUNT or pass_count >= MIN_CALIBRATED_ROW_COUNT
        if has_filters and tier.bucket_counts[PROFILE] and is_large:
            pass_counts[position] = pass_count
            continue
        if not has_filters:
            share = valid_share = 1.0
        expected_mean, variance = compute_mean_and_variance(passing)
        if passing[VALID] < 1e-6:
            expected_mean, variance = compute_mean_and_variance(split_values[0, MOMENT_COUNT:])
        slope = min(variance / key_variance, 1)
        for time_group in range(groups.shape[1]):
            if tier.bucket_counts[TOTALS]:
                _, count, min_count, max_count = sum_totals(request, tier, key, time_group, key_variance, window)
                valid_rate, total = window.means[TOTALS, 0, VALID], window.means[TOTALS, 0, SUM]
                mean = (
                    expected_mean + slope * (total / (valid_rate + TINY) - key_mean)
                    if has_filters
                    else total / (valid_rate + TINY)
                )
                count_cut, measure_cut = window.cut_rows[ARRIVALS, 0], window.cut_rows[TOTALS, 0]
                measure_cut += window.cut_variances[TOTALS, 0, SUM] / (key_variance * valid_rate + TINY)
                measure_cut += window.cut_variances[TOTALS, 0, VALID] / (valid_rate * (1 - valid_rate) + 1e-3)
                measure_cut += constants.rounding**2 * request.rounding_ratio * TOTALS_ROUNDING_SHARE * count
            else:  # Nothing is known of the key's times or values.
                time_share = group_rows[time_group] / request.grid.row_counts[0]
                count, max_count = key_row_count * time_share, key_row_count * (time_share > 0)
                min_count, valid_rate, mean = key_row_count * (time_share == 1), values[VALID], expected_mean
                count_cut, measure_cut = key_row_count * count * (1 - time_share), 2 * (count + count**2)
            if max_count == 0:
                continue
            set_moments(rates, share, valid_share * valid_rate, mean, variance)
            row_squares, answers = compute_row_squares(rates), (share**2, rates[SUM] ** 2, 0.0)
            for aggregate in range(3):
                square = share * row_squares[aggregate]
                explained = square * (valid_share if aggregate else share)
                residual = square - explained + has_filters * 1e-3 * table_squares[aggregate]
                error = count_cut * answers[aggregate] + measure_cut * abs(explained - answers[aggregate])
                error += (
                    constants.noise**2 * cluster_size * count + (constants.key_dependence * key_dependence * count) ** 2
                ) * residual
                is_exact = min_count == max_count and not has_filters
                errors[0, aggregate] = error + (not is_exact) * constants.noise**2 * max(
                    row_squares[aggregate], table_squares[aggregate]
                )
            group = groups[key_groups[position], time_group]
            add_cell(group, count, rates, errors)
            group.min_count += min_count * (not has_filters)
            group.max_count += max_count
