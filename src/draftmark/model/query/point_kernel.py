"""The kernels that estimate from points: a ratio estimator within each group's exact total."""

from typing import NamedTuple

import numpy as np

from draftmark.model.jit import compile_helper, compile_hot_kernel
from draftmark.model.partials import COVARIANCE, Slots, add_partial, find_slot
from draftmark.model.query.point_scan import PRODUCTS, SAMPLED, SQUARES
from draftmark.model.search import count_not_above
from draftmark.model.spans import convert_to_spans
from draftmark.model.vector_memory import add_floats

TOTAL = PRODUCTS + 1  # A stratum has the sums of its points, then its total.
_FIELD_COUNT = TOTAL + 1
_MAX_PRIOR_POINTS = 4.0  # The prior weighs at most this many of a group's own points, whatever other groups' values.


class SampleWeights(NamedTuple):
    """Arrays with an item for each weight of the query."""

    grains: np.ndarray
    value_limits: np.ndarray  # The largest value of a weight without exact totals, whose ratio is to the count; else 0.
    count_positions: np.ndarray  # The weight that counts the values of this one's column.
    shares: np.ndarray  # Scratch space: one group's ratio,
    scales: np.ndarray  # and the factor of its noise, or 0 if hard limits replaced the noise.


@compile_hot_kernel
def add_strata(source: np.ndarray, first_key: int, keys: np.ndarray, groups: np.ndarray, target: np.ndarray) -> None:
    """Add source[key - first_key] to target[group], for each of `keys`."""
    source, keys, groups, target = convert_to_spans((source, keys, groups, target))
    for index in range(len(keys)):
        addends, sums = source[keys[index] - first_key], target[groups[index]]
        add_floats(sums, addends, _FIELD_COUNT)


@compile_hot_kernel
def add_exact_sums(sums: np.ndarray, partials: np.ndarray) -> None:
    for slot in range(len(sums)):
        for weight in range(partials.shape[1]):
            total = sums[slot, weight, SAMPLED]
            if total != 0:
                add_partial(partials[slot, weight], total, 0.0, 0.0, 0.0, total, total, 0.0)


@compile_helper
def _measure_prior_shares(
    strata: np.ndarray, sums: np.ndarray, cells: np.ndarray, slots: Slots, weights: SampleWeights, shares: np.ndarray
) -> None:
    """Fill the zeroed shares[cell, weight] with the matching share of all groups' points."""
    for slot in range(slots.slot_count[0]):
        index = count_not_above(cells[1:], slots.group_of_slot[slot] % slots.cell_count) if len(cells) > 1 else 0
        for weight in range(len(strata)):
            shares[index, weight] += sums[slot, weight, SAMPLED]
    for weight in range(len(strata)):
        sampled = 0.0
        for group in range(len(strata[weight])):
            sampled += strata[weight * (weights.value_limits[weight] == 0), group, SAMPLED]
        for index in range(len(cells)):
            shares[index, weight] /= max(sampled, 1e-300)


@compile_helper
def _add_ratio_estimate(
    stratum: np.ndarray,
    counts: np.ndarray,
    sums: np.ndarray,
    prior_share: float,
    weight: int,
    weights: SampleWeights,
    partial: np.ndarray,
) -> None:
    """Estimate one weight from its matching `sums`, the `stratum` of its denominator and that of the `counts`."""
    total, value_limit, grain = stratum[TOTAL], weights.value_limits[weight], weights.grains[weight]
    prior_mass = min(grain, _MAX_PRIOR_POINTS * weights.grains[0] * total / counts[TOTAL])
    prior_mass = weights.grains[0] if value_limit else prior_mass
    share = (sums[SAMPLED] + prior_mass * prior_share) / (stratum[SAMPLED] + prior_mass)
    scale = max(1.0, total / (stratum[SAMPLED] + prior_mass))
    if value_limit:
        variance = max(sums[SQUARES] - 2 * share * sums[PRODUCTS] + share**2 * stratum[SQUARES], 0.0)
    else:
        variance = (1 - share) ** 2 * sums[SQUARES] + share**2 * max(stratum[SQUARES] - sums[SQUARES], 0.0)
    high = total * value_limit if value_limit else total
    variance = add_partial(partial, total * share, variance * scale**2, 0.0, 0.0, 0.0, high, grain * scale)
    weights.shares[weight], weights.scales[weight] = share, scale * (variance > 0)


@compile_helper
def _compute_covariance(strata: np.ndarray, group: int, sums: np.ndarray, weight: int, weights: SampleWeights) -> float:
    """Return the covariance of the ratio estimates of `weight` and of its count."""
    count = weights.count_positions[weight]
    share, count_share, products = weights.shares[weight], weights.shares[count], sums[weight, PRODUCTS]
    if weights.scales[weight] == 0 or weights.scales[count] == 0:
        return 0.0
    if weights.value_limits[weight]:
        covariance = (1 - count_share) * products + share * (
            count_share * strata[0, group, SQUARES] - sums[count, SQUARES]
        )
    else:
        unmatched_products = max(strata[weight, group, PRODUCTS] - products, 0.0)
        covariance = (1 - share) * (1 - count_share) * products + share * count_share * unmatched_products
    return covariance * weights.scales[weight] * weights.scales[count]


@compile_hot_kernel
def add_sample_estimates(
    strata_array: np.ndarray,
    sum_array: np.ndarray,
    cells: np.ndarray,
    prior_shares: np.ndarray,
    weight_arrays: SampleWeights,
    matches_all: bool,
    slot_arrays: Slots,
    output: np.ndarray,
) -> None:
    """Estimate each of `cells` in each key group that has rows, sampled or not.

    `strata_array` is [weight, key group, field], with the count first. A group with few points leans toward the share
    of all groups, for which `prior_shares` [cell, weight] is zeroed scratch space.
    """
    strata, sums, weights, slots, partials = convert_to_spans(
        (strata_array, sum_array, weight_arrays, slot_arrays, output)
    )
    _measure_prior_shares(strata, sums, cells, slots, weights, prior_shares)
    for group in range(len(strata[0])):
        counts = strata[0, group]
        for index in range(len(cells) * (counts[TOTAL] > 0)):
            slot = find_slot(slots, group, cells[index])
            for weight in range(len(strata)):
                is_total_exact, partial = weights.value_limits[weight] == 0, partials[slot, weight]
                stratum, prior_share = strata[weight * is_total_exact, group], prior_shares[index, weight]
                if is_total_exact and (matches_all or stratum[TOTAL] == 0):
                    add_partial(partial, stratum[TOTAL], 0.0, 0.0, 0.0, stratum[TOTAL], stratum[TOTAL], 0.0)
                    weights.scales[weight] = 0.0
                else:
                    _add_ratio_estimate(stratum, counts, sums[slot, weight], prior_share, weight, weights, partial)
            for weight in range(len(strata)):
                partials[slot, weight, COVARIANCE] += _compute_covariance(strata, group, sums[slot], weight, weights)
