"""Integration over several features: pair and triple tables give the dependence, marginals the level.

The tables of an epoch are moved to the marginals of the queried time range with their odds ratios kept.
"""

from typing import Any, NamedTuple

import numpy as np

from draftmark.model.jit import compile_helper
from draftmark.model.leaf_view import Leaf, Records
from draftmark.model.marginals import CODE_ERROR, FRACTION, JOINT_MASS, MASS, interpolate_cells
from draftmark.model.quantize import decode_share
from draftmark.model.tiers import Tiers

_TINY = 1e-14


class Joint(NamedTuple):
    """A joint share and its errors, given the shares of one order lower."""

    share: float
    variance: float
    down: float
    up: float


@compile_helper
def mix_epochs(codes: np.ndarray, coverage: Any, masses: np.ndarray, table: np.ndarray) -> None:
    """Fill `table` with the shares of the epochs' tables, weighted by the covered mass of each."""
    size = len(table)
    table[:] = 0
    for epoch in range(coverage[0], coverage[1] + 1):
        epoch_codes, norm = codes[epoch * size : (epoch + 1) * size], 0
        for cell in range(size):
            norm += np.int32(epoch_codes[cell]) * np.int32(epoch_codes[cell])
        scale = masses[1, epoch] / max(norm, 1)
        for cell in range(size):
            table[cell] += scale * (np.int32(epoch_codes[cell]) * np.int32(epoch_codes[cell]))


@compile_helper
def _solve_odds_ratio(ratio: float, first: float, second: float) -> float:
    """Return the joint share that has the odds `ratio` at the marginal shares `first` and `second`."""
    linear = 1 + (ratio - 1) * (first + second)
    root = np.sqrt(max(linear * linear - 4 * ratio * (ratio - 1) * first * second, 0.0))
    joint = 2 * ratio * first * second / (linear + root) if linear > 0 else (linear - root) / (2 * (ratio - 1))
    return min(max(joint, first + second - 1, 0.0), first, second)


@compile_helper
def bound_by_marginals(first: float, second: float) -> Joint:
    """Assume independence, within the Frechet bounds that hold under any dependence."""
    share = first * second
    return Joint(share, 0.0, share - max(first + second - 1, 0.0), min(first, second) - share)


@compile_helper
def get_pair_index(first: int, second: int, feature_count: int) -> int:
    return first * (2 * feature_count - first - 1) // 2 + second - first - 1


@compile_helper
def get_triple_index(first: int, second: int, third: int, feature_count: int) -> int:
    rest = feature_count - first
    earlier = (feature_count * (feature_count - 1) * (feature_count - 2) - rest * (rest - 1) * (rest - 2)) // 6
    return earlier + get_pair_index(second - first - 1, third - first - 1, rest - 1)


@compile_helper
def integrate_pair(
    records: Records,
    tiers: Tiers,
    leaf: Leaf,
    features: tuple[int, int],
    shares: tuple[float, float],
    sides: tuple[int, int],
    row_cells: np.ndarray,
    column_cells: np.ndarray,
    table: np.ndarray,
    unresolved: float,
    weight_variation: float,
) -> Joint:
    """Return the joint share of two features, from their mixed `table` and the marginal `shares` of the time range.

    `unresolved` is the share of the range in partly covered epochs. `weight_variation` is the weight's coefficient of
    variation if the table counts rows instead of that weight, else 0.
    """
    column_cells[MASS, : sides[1]], column_cells[JOINT_MASS, : sides[1]] = 0, 0
    first = second = joint = corner_misfit = 0.0
    column_fractions, column_masses, column_joints = (
        column_cells[FRACTION],
        column_cells[MASS],
        column_cells[JOINT_MASS],
    )
    for row in range(sides[0]):
        values, fraction, mass, passing = table[row * sides[1] :], row_cells[FRACTION, row], 0.0, 0.0
        for column in range(sides[1]):
            mass += values[column]
            passing += values[column] * column_fractions[column]
            column_masses[column] += values[column]
            column_joints[column] += values[column] * fraction
        row_cells[MASS, row], row_cells[JOINT_MASS, row] = mass, passing
        first, second, joint = first + mass * fraction, second + passing, joint + passing * fraction
    for row in range(sides[0]):
        row_cut = row_cells[FRACTION, row] * (1 - row_cells[FRACTION, row])
        for column in range(sides[1] * (row_cut > 0)):
            mass, cut = table[row * sides[1] + column], column_fractions[column] * (1 - column_fractions[column])
            if cut > 0 and mass > 0:  # A cell that dominates its row and column may hide a near-functional relation.
                corner_misfit += mass**3 / (row_cells[MASS, row] * column_masses[column]) * np.sqrt(cut * row_cut)
    row_terms = interpolate_cells(row_cells, sides[0], tiers.features[features[0]], 0.0)
    column_terms = interpolate_cells(column_cells, sides[1], tiers.features[features[1]], 0.0)
    joint = min(max(joint + row_terms[0] + column_terms[0], first + second - 1, 0.0), first, second)
    if min(first, 1 - first, second, 1 - second) < 1e-12:
        return bound_by_marginals(shares[0], shares[1])
    ratio = (
        (joint + _TINY)
        * (max(1 - first - second + joint, 0.0) + _TINY)
        / ((first - joint + _TINY) * (second - joint + _TINY))
    )
    share = _solve_odds_ratio(min(max(ratio, 1e-9), 1e9), shares[0], shares[1])

    neither = max(1 - shares[0] - shares[1] + share, 0.0)
    interaction = 1 / (
        1 / (share + _TINY) + 1 / (shares[0] - share + _TINY) + 1 / (shares[1] - share + _TINY) + 1 / (neither + _TINY)
    )
    spreads = shares[0] * (1 - shares[0]) + _TINY, shares[1] * (1 - shares[1]) + _TINY
    shift = abs(shares[0] - first) / np.sqrt(max(spreads[0], first * (1 - first)))
    shift += abs(shares[1] - second) / np.sqrt(max(spreads[1], second * (1 - second)))
    pair = get_pair_index(features[0], features[1], len(tiers.features))
    drift = decode_share(records.u8[leaf.start + tiers.offsets[leaf.tier].pair_drifts + pair])
    growth = max(shares[0] / first, 1.0) * max(shares[1] / second, 1.0)
    misfit = (row_terms[2] + column_terms[2] + corner_misfit) * min(growth, 4.0)
    misfit += np.sqrt(interaction) * (CODE_ERROR / 255 + 0.15 * shift + 0.5 * weight_variation)
    misfit += 1.2 * drift * np.sqrt(unresolved * min(spreads[0] * spreads[1], 4 * interaction))
    variance = row_terms[1] + column_terms[1] + interaction * (1.0 if weight_variation > 0 else unresolved)
    return Joint(share, variance, misfit, misfit)


@compile_helper
def _get_triple_limits(singles: Any, pairs: Any) -> tuple[float, float]:
    """Return the range of the triple share that is consistent with `singles` and `pairs`; pairs[i] omits i."""
    low = max(0.0, pairs[1] + pairs[2] - singles[0], pairs[0] + pairs[2] - singles[1], pairs[0] + pairs[1] - singles[2])
    rest = 1 - singles[0] - singles[1] - singles[2] + pairs[0] + pairs[1] + pairs[2]
    return low, max(0.0, min(pairs[0], pairs[1], pairs[2], rest))


@compile_helper
def solve_triple(singles: Any, pairs: Any) -> tuple[float, float]:
    """Return the triple share without a three-way interaction, and the variance of that interaction per row."""
    low, high = _get_triple_limits(singles, pairs)
    if high <= low:
        return min(low, pairs[0], pairs[1], pairs[2]), 0.0
    rest = 1 - singles[0] - singles[1] - singles[2] + pairs[0] + pairs[1] + pairs[2]
    share, curvature = (low + high) / 2, 1.0
    for _ in range(6):  # Newton's method on the log odds ratio, kept inside a shrinking bracket.
        odd = even = 1.0
        curvature = 0.0
        for index in range(4):
            # The four cells that gain mass with the triple share, and the four that lose it.
            gaining = share + (singles[index] - pairs[index - 1] - pairs[index - 2] if index < 3 else 0.0)
            losing = (pairs[index] if index < 3 else rest) - share
            odd, even = odd * gaining, even * losing
            curvature += 1 / max(gaining, 1e-30) + 1 / max(losing, 1e-30)
        low, high = (low, share) if odd > even else (share, high)
        candidate = share - 2 * (odd - even) / (odd + even + 1e-300) / curvature
        share = candidate if low <= candidate <= high else (low + high) / 2
    return share, 1 / curvature


@compile_helper
def bound_by_pairs(singles: Any, pairs: Any) -> Joint:
    low, high = _get_triple_limits(singles, pairs)
    share, _ = solve_triple(singles, pairs)
    return Joint(share, 0.0, max(share - low, 0.0), max(high - share, 0.0))


@compile_helper
def integrate_triple(
    singles: Any, pairs: Any, sides: Any, fractions: Any, table: np.ndarray, unresolved: float, weight_variation: float
) -> Joint:
    """Add the three-way interaction of the coarse `table` to the share that the finer `singles` and `pairs` imply."""
    first = second = third = first_second = first_third = second_third = joint = cut_share = 0.0
    for i in range(sides[0]):
        for j in range(sides[1]):
            values, mass, passing, cut = table[(i * sides[1] + j) * sides[2] :], 0.0, 0.0, 0.0
            for k in range(sides[2]):
                mass += values[k]
                passing += values[k] * fractions[2][k]
                cut += values[k] * fractions[2][k] * (1 - fractions[2][k])
            a, b = fractions[0][i], fractions[1][j]
            first, second, third = first + a * mass, second + b * mass, third + passing
            first_second, first_third = first_second + a * b * mass, first_third + a * passing
            second_third, joint = second_third + b * passing, joint + a * b * passing
            cut_share += cut + mass * (a * (1 - a) + b * (1 - b))
    implied, table_interaction = solve_triple((first, second, third), (second_third, first_third, first_second))
    share, interaction = solve_triple(singles, pairs)
    low, high = _get_triple_limits(singles, pairs)
    # The share of each filter's variance that lies within cells, where the table cannot see the interaction.
    spreads = first * (1 - first), second * (1 - second), third * (1 - third)
    blindness = min(
        1.0,
        cut_share / (spreads[0] + spreads[1] + spreads[2] + _TINY)
        + 0.02 / (min(spreads) * sides[0] + 0.02) * (cut_share > 0),
    )
    residual = (joint - implied) * min(interaction / (table_interaction + _TINY), 2.0)
    shift = 0.0
    for own, target in ((first, singles[0]), (second, singles[1]), (third, singles[2])):
        shift += abs(own - target) / np.sqrt(max(own * (1 - own), target * (1 - target)) + _TINY)
    misfit = abs(residual) * (2 * blindness + 0.3 * unresolved + 0.3 * weight_variation)
    misfit += interaction * 0.25 * blindness + np.sqrt(interaction) * (
        CODE_ERROR / 255 + 0.05 * shift + 0.2 * weight_variation
    )
    variance = interaction * (1.0 if weight_variation > 0 else min(1.0, unresolved + 2 * blindness))
    share = min(max(share + residual, min(low, share)), max(high, share))
    return Joint(share, variance, min(misfit, max(share - low, 0.0)), min(misfit, max(high - share, 0.0)))
