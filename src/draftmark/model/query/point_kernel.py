"""The kernels that estimate from points: a ratio estimator within each group's exact total."""

import numpy as np

from draftmark.model.jit import compile_helper, compile_hot_kernel
from draftmark.model.partials import Slots, add_partial, find_slot
from draftmark.model.query.point_scan import SAMPLED, SQUARES
from draftmark.model.search import count_not_above
from draftmark.model.spans import convert_to_spans

TOTAL = SQUARES + 1  # A stratum has the sums of its points, then its total.


@compile_hot_kernel
def add_strata(source: np.ndarray, first_key: int, keys: np.ndarray, groups: np.ndarray, target: np.ndarray) -> None:
    """Add source[key - first_key] to target[group], for each of `keys`."""
    source, keys, groups, target = convert_to_spans((source, keys, groups, target))
    for index in range(len(keys)):
        addends, sums = source[keys[index] - first_key], target[groups[index]]
        sums[SAMPLED], sums[SQUARES], sums[TOTAL] = (
            sums[SAMPLED] + addends[SAMPLED],
            sums[SQUARES] + addends[SQUARES],
            sums[TOTAL] + addends[TOTAL],
        )


@compile_hot_kernel
def add_exact_sums(sums: np.ndarray, partials: np.ndarray) -> None:
    for slot in range(len(sums)):
        for weight in range(partials.shape[1]):
            total = sums[slot, weight, SAMPLED]
            if total != 0:
                add_partial(partials[slot, weight], total, 0.0, 0.0, 0.0, total, total, 0.0)


@compile_helper
def _measure_prior_shares(
    strata: np.ndarray, sums: np.ndarray, cells: np.ndarray, slots: Slots, shares: np.ndarray
) -> None:
    """Fill the zeroed shares[cell, weight] with the matching share of all groups' points."""
    for slot in range(slots.slot_count[0]):
        index = count_not_above(cells[1:], slots.group_of_slot[slot] % slots.cell_count) if len(cells) > 1 else 0
        for weight in range(len(strata)):
            shares[index, weight] += sums[slot, weight, SAMPLED]
    for weight in range(len(strata)):
        sampled = 0.0
        for group in range(len(strata[weight])):
            sampled += strata[weight, group, SAMPLED]
        for index in range(len(cells)):
            shares[index, weight] /= max(sampled, 1e-300)


@compile_hot_kernel
def add_sample_estimates(
    strata_array: np.ndarray,
    sum_array: np.ndarray,
    cells: np.ndarray,
    prior_shares: np.ndarray,
    grains: np.ndarray,
    value_limits: np.ndarray,
    matches_all: bool,
    slot_arrays: Slots,
    output: np.ndarray,
) -> None:
    """Estimate each of `cells` in each key group that has rows, sampled or not.

    `strata_array` is [weight, key group, field], with the count first. A weight whose totals are only estimates has its
    largest value in `value_limits`, else 0. A group with few points leans toward the share of all groups, for which
    `prior_shares` [cell, weight] is zeroed scratch space.
    """
    strata, sums, slots, partials = convert_to_spans((strata_array, sum_array, slot_arrays, output))
    _measure_prior_shares(strata, sums, cells, slots, prior_shares)
    for group in range(len(strata[0])):
        row_count = strata[0, group, TOTAL]
        for index in range(len(cells) * (row_count > 0)):
            slot = find_slot(slots, group, cells[index])
            for weight in range(len(strata)):
                total, sampled, grain = strata[weight, group, TOTAL], strata[weight, group, SAMPLED], grains[weight]
                is_total_exact = value_limits[weight] == 0
                if total == 0 or (matches_all and is_total_exact):
                    add_partial(partials[slot, weight], total, 0.0, 0.0, 0.0, total, total, 0.0)
                    continue
                matched_squares = sums[slot, weight, SQUARES]
                prior_share = 1.0 if matches_all else prior_shares[index, weight]
                share = (sums[slot, weight, SAMPLED] + grain * prior_share) / (sampled + grain)
                scale = max(1.0, total / (sampled + grain))
                unmatched_squares = max(strata[weight, group, SQUARES] - matched_squares, 0.0)
                variance = (1 - share) ** 2 * matched_squares + share**2 * unmatched_squares
                high = total
                if not is_total_exact:
                    variance, high = variance + matched_squares, row_count * value_limits[weight]
                add_partial(
                    partials[slot, weight], total * share, variance * scale**2, 0.0, 0.0, 0.0, high, grain * scale
                )
