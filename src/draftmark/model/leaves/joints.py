"""Integration over several features: pair and triple tables give the dependence, marginals the level.

The tables of an epoch are moved to the marginals of the queried time range with their odds ratios kept.
"""

import math
from typing import Any, NamedTuple

import numpy as np

from draftmark.model.jit import compile_helper
from draftmark.model.leaves.cells import CODE_ERROR, FRACTION, JOINT_MASS, MASS, find_cut_cell, interpolate_cells
from draftmark.model.vector_memory import gather_floats
from draftmark.model.vectors import Mask, Vector, broadcast_value, has_any_lane, select_value

_TINY = 1e-14
_TABLE_CODE_ERROR = CODE_ERROR / 255  # A table's sum of squared codes is at least 255 squared.
_MAX_ODDS_RATIO = 1e9  # Keeps the quadratic in _solve_odds_ratio accurate when a quadrant is empty.
_MAX_MISFIT_GROWTH = 4.0  # Cell misfit grows with the marginals of the time range, whose own misfit covers the rest.
_PAIR_SHIFT_MISFIT = 0.15  # Per standard deviation that a marginal moves: the odds ratio is only roughly constant.
_CONFOUNDING_MISFIT = 0.5  # If both marginals move, time explains part of their dependence, which a time range removes.
_PAIR_WEIGHT_MISFIT = 0.5  # Per coefficient of variation: a weight's odds ratio can differ from the count's.
_PAIR_DRIFT_MISFIT = 1.2  # Training measures the drift of a pair's dependence at one split, not the query's.
_NEWTON_STEP_COUNT = 6  # Brings the triple share well within its misfit.
_TAIL_BLINDNESS = 0.02  # A filter that passes less than this share of a cell hides the interaction from the table.
_MAX_INTERACTION_GROWTH = 2.0  # Limits the extrapolation of a table's residual to the marginals of the time range.
_BLIND_RESIDUAL_MISFIT = 2.0  # Cut cells dilute the residual, so the true one can be several times as large.
_SHIFTED_RESIDUAL_MISFIT = 0.3  # The residual of another period or weight resembles the table's to about this share.
_BLIND_INTERACTION_MISFIT = 0.25  # The three-way log odds ratio that may hide within cut cells.
_TRIPLE_SHIFT_MISFIT = 0.05  # Like _PAIR_SHIFT_MISFIT, for what the pairs leave unexplained.
_TRIPLE_WEIGHT_MISFIT = 0.2  # Like _PAIR_WEIGHT_MISFIT, for what the pairs leave unexplained.
_BLIND_VARIANCE = 2.0  # With half of the variance within cells, the interaction's noise is fully unresolved.


class Joint(NamedTuple):
    """A joint share and its errors, given the shares of one order lower."""

    share: Vector
    variance: Vector
    down: Vector
    up: Vector


class PairSummary(NamedTuple):
    """What a pair table says of the ranges of its two features. The shares are the table's own."""

    first: Vector
    second: Vector
    odds_ratio: Vector
    variance: Vector
    misfit: Vector
    drift: Vector  # The change of the dependence within an epoch.
    unresolved: Vector


class TableFit(NamedTuple):
    """How well a pair or triple table describes the queried rows."""

    unresolved: Vector  # The share of the range in partly covered epochs.
    weight_variation: Vector  # The weight's coefficient of variation if the table counts rows instead, else 0.


@compile_helper
def _limit_joint(joint: Vector, first: Vector, second: Vector) -> Vector:
    return min(max(joint, max(first + second - 1, 0.0)), min(first, second))


@compile_helper
def _solve_odds_ratio(ratio: Vector, first: Vector, second: Vector) -> Vector:
    """Return the joint share that has the odds `ratio` at the marginal shares `first` and `second`."""
    linear = 1 + (ratio - 1) * (first + second)
    root = math.sqrt(max(linear * linear - 4 * ratio * (ratio - 1) * first * second, 0.0))
    terms = select_value(linear > 0, (2 * ratio * first * second, linear + root), (linear - root, 2 * (ratio - 1)))
    return _limit_joint(terms[0] / terms[1], first, second)


@compile_helper
def bound_by_marginals(first: Vector, second: Vector) -> Joint:
    """Assume independence, within the Frechet bounds that hold under any dependence."""
    share = first * second
    return Joint(share, broadcast_value(0.0), share - max(first + second - 1, 0.0), min(first, second) - share)


@compile_helper
def get_pair_index(first: int, second: int, feature_count: int) -> int:
    return first * (2 * feature_count - first - 1) // 2 + second - first - 1


@compile_helper
def get_triple_index(first: int, second: int, third: int, feature_count: int) -> int:
    rest = feature_count - first
    earlier = (feature_count * (feature_count - 1) * (feature_count - 2) - rest * (rest - 1) * (rest - 2)) // 6
    return earlier + get_pair_index(second - first - 1, third - first - 1, rest - 1)


@compile_helper
def _sum_pair_table(table: np.ndarray, row_count: int, column_count: int, rows: np.ndarray, columns: np.ndarray) -> Any:
    """Fill the MASS and JOINT_MASS of the cell arrays `rows` and `columns`. Return both shares and the joint one."""
    first = second = joint = zero = broadcast_value(0.0)
    for column in range(column_count):
        columns[MASS, column] = columns[JOINT_MASS, column] = zero
    for row in range(row_count):
        values, fraction, mass, passing = table[row * column_count :], rows[FRACTION, row], zero, zero
        for column in range(column_count):
            value = values[column]
            mass, passing = mass + value, passing + value * columns[FRACTION, column]
            columns[MASS, column] += value
            columns[JOINT_MASS, column] += value * fraction
        rows[MASS, row], rows[JOINT_MASS, row] = mass, passing
        first, second, joint = first + mass * fraction, second + passing, joint + passing * fraction
    return first, second, joint


@compile_helper
def _bound_corners(
    table: np.ndarray, row_count: int, column_count: int, rows: np.ndarray, columns: np.ndarray
) -> Vector:
    """Bound the misfit of cells that both features cut: one that dominates its row and column may hide a function."""
    misfit, row, has_more_rows = broadcast_value(0.0), broadcast_value(row_count), broadcast_value(True)
    while has_any_lane(has_more_rows):
        row, has_more_rows = find_cut_cell(rows, row_count, row)
        column, has_more_columns = broadcast_value(column_count), row >= 0
        while has_any_lane(has_more_columns):
            column, has_more_columns = find_cut_cell(columns, column_count, column)
            if not has_any_lane(column >= 0):
                break
            i, j = max(row, 0.0), max(column, 0.0)
            a, b = gather_floats(rows[FRACTION], i), gather_floats(columns[FRACTION], j)
            mass = gather_floats(table, i * column_count + j)
            error = mass * mass * mass / (gather_floats(rows[MASS], i) * gather_floats(columns[MASS], j))
            error *= math.sqrt(a * (1 - a) * b * (1 - b))
            misfit += select_value((row >= 0) & (column >= 0) & (mass > 0), error, 0.0)
    return misfit


@compile_helper
def _measure_shift(table_share: Vector, share: Vector) -> Vector:
    """Return the distance between two shares, in standard deviations of one row."""
    return abs(share - table_share) / math.sqrt(max(share * (1 - share) + _TINY, table_share * (1 - table_share)))


@compile_helper
def summarize_pair(
    features: Any,
    rows: np.ndarray,
    columns: np.ndarray,
    table: np.ndarray,
    drift: Vector,
    unresolved: Vector,
    are_multimodal: tuple[Mask, Mask],
    strengths: tuple[float, float],
) -> PairSummary:
    """Integrate the mixed `table` of two `features`, whose cell arrays are `rows` and `columns`."""
    row_count, column_count = features[0].pair_cell_count, features[1].pair_cell_count
    first, second, joint = _sum_pair_table(table, row_count, column_count, rows, columns)
    variance, misfit = broadcast_value(0.0), _bound_corners(table, row_count, column_count, rows, columns)
    for side in range(2):
        cells, feature = (columns, features[1]) if side else (rows, features[0])
        terms = interpolate_cells(cells, feature.pair_cell_count, feature, 0.0, are_multimodal[side], strengths[side])
        joint, variance, misfit = joint + terms[0], variance + terms[1], misfit + terms[2]
    joint = _limit_joint(joint, first, second)
    ratio = (joint + _TINY) * (max(1 - first - second + joint, 0.0) + _TINY)
    ratio /= (max(first - joint, 0.0) + _TINY) * (max(second - joint, 0.0) + _TINY)
    ratio = min(max(ratio, 1 / _MAX_ODDS_RATIO), _MAX_ODDS_RATIO)
    return PairSummary(first, second, ratio, variance, misfit, drift, unresolved)


@compile_helper
def integrate_pair(summary: PairSummary, shares: Any, weight_variation: Vector) -> Joint:
    """Return the joint share of two features, from their table and the marginal `shares` of the time range."""
    first, second, ratio, variance, misfit, drift, unresolved = summary
    is_degenerate = min(min(first, 1 - first), min(second, 1 - second)) < 1e-12
    share = _solve_odds_ratio(ratio, shares[0], shares[1])
    neither = max(1 - shares[0] - shares[1] + share, 0.0)
    product, others = _combine_cells(
        share + _TINY, shares[0] - share + _TINY, shares[1] - share + _TINY, neither + _TINY
    )
    interaction = product / others
    spread = (shares[0] * (1 - shares[0]) + _TINY) * (shares[1] * (1 - shares[1]) + _TINY)
    shifts = _measure_shift(first, shares[0]), _measure_shift(second, shares[1])
    misfit *= min(max(shares[0] / first, 1.0) * max(shares[1] / second, 1.0), _MAX_MISFIT_GROWTH)
    misfit += math.sqrt(interaction) * (
        _TABLE_CODE_ERROR + _PAIR_SHIFT_MISFIT * (shifts[0] + shifts[1]) + _PAIR_WEIGHT_MISFIT * weight_variation
    )
    misfit += _CONFOUNDING_MISFIT * min(shifts[0] * shifts[1], 1.0) * math.sqrt(spread)
    misfit += _PAIR_DRIFT_MISFIT * drift * math.sqrt(unresolved * min(spread, 4 * interaction))
    variance += interaction * select_value(weight_variation > 0, 1.0, unresolved)
    return select_value(is_degenerate, bound_by_marginals(shares[0], shares[1]), Joint(share, variance, misfit, misfit))


@compile_helper
def _list_triple_offsets(singles: Any, pairs: Any) -> Any:
    """For the triple share s, the eight cells hold s, s + gaining[i], pairs[i] - s and rest - s. pairs[i] omits i."""
    gaining = singles[0] - pairs[1] - pairs[2], singles[1] - pairs[0] - pairs[2], singles[2] - pairs[0] - pairs[1]
    return gaining, 1 - singles[0] - singles[1] - singles[2] + pairs[0] + pairs[1] + pairs[2]


@compile_helper
def _get_triple_limits(singles: Any, pairs: Any) -> tuple[Vector, Vector]:
    """Return the range of the triple share that is consistent with `singles` and `pairs`."""
    gaining, rest = _list_triple_offsets(singles, pairs)
    low = max(0.0, -min(gaining[0], min(gaining[1], gaining[2])))
    return low, max(0.0, min(min(pairs[0], pairs[1]), min(pairs[2], rest)))


@compile_helper
def _combine_cells(a: Vector, b: Vector, c: Vector, d: Vector) -> tuple[Vector, Vector]:
    """Return the product of four cells, and that product times the sum of their inverses."""
    a, b, c, d = max(a, 1e-30), max(b, 1e-30), max(c, 1e-30), max(d, 1e-30)
    return (a * b) * (c * d), (a + b) * (c * d) + (c + d) * (a * b)


@compile_helper
def _solve_triple(singles: Any, pairs: Any) -> tuple[Vector, Vector]:
    """Return the triple share without a three-way interaction, and the variance of that interaction per row."""
    low, high = _get_triple_limits(singles, pairs)
    is_fixed, fixed_share = high <= low, min(min(low, pairs[0]), min(pairs[1], pairs[2]))
    gaining, rest = _list_triple_offsets(singles, pairs)
    share, inverse_curvature = (low + high) / 2, (low, high)
    for _ in range(_NEWTON_STEP_COUNT):  # Newton's method on the log odds ratio, kept inside a shrinking bracket.
        odd, odd_others = _combine_cells(share + gaining[0], share + gaining[1], share + gaining[2], share)
        even, even_others = _combine_cells(pairs[0] - share, pairs[1] - share, pairs[2] - share, rest - share)
        inverse_curvature = odd * even, odd_others * even + even_others * odd  # As a numerator and a denominator.
        low, high = select_value(odd > even, (low, share), (share, high))
        candidate = share - 2 * (odd - even) * inverse_curvature[0] / ((odd + even) * inverse_curvature[1])
        share = select_value((low <= candidate) & (candidate <= high), candidate, (low + high) / 2)
    interaction = inverse_curvature[0] / inverse_curvature[1]
    return select_value(is_fixed, fixed_share, share), select_value(is_fixed, 0.0, interaction)


@compile_helper
def bound_by_pairs(singles: Any, pairs: Any) -> Joint:
    low, high = _get_triple_limits(singles, pairs)
    share, _ = _solve_triple(singles, pairs)
    return Joint(share, broadcast_value(0.0), max(share - low, 0.0), max(high - share, 0.0))


@compile_helper
def _sum_triple_table(table: np.ndarray, fractions: Any) -> Any:
    """Return the single, pair and triple shares, and the variance within cells of the filters and of their product."""
    first = second = third = first_second = first_third = second_third = joint = cut_share = zero = broadcast_value(0.0)
    joint_square = zero
    for i in range(len(fractions[0])):
        for j in range(len(fractions[1])):
            values, mass, passing, cut = table[(i * len(fractions[1]) + j) * len(fractions[2]) :], zero, zero, zero
            for k in range(len(fractions[2])):
                mass += values[k]
                passing += values[k] * fractions[2][k]
                cut += values[k] * fractions[2][k] * (1 - fractions[2][k])
            a, b = fractions[0][i], fractions[1][j]
            first, second, third = first + a * mass, second + b * mass, third + passing
            first_second, first_third = first_second + a * b * mass, first_third + a * passing
            second_third, joint = second_third + b * passing, joint + a * b * passing
            cut_share += cut + mass * (a * (1 - a) + b * (1 - b))
            joint_square += a * a * b * b * (passing - cut)
    return (first, second, third), (second_third, first_third, first_second), joint, cut_share, joint - joint_square


@compile_helper
def _measure_blindness(singles: Any, cut_share: Vector, cell_count: int) -> Vector:
    """Return the share of the filters' variance that lies within cells, where the table cannot see the interaction."""
    a, b, c = singles[0] * (1 - singles[0]), singles[1] * (1 - singles[1]), singles[2] * (1 - singles[2])
    tail = _TAIL_BLINDNESS / (min(a, min(b, c)) * cell_count + _TAIL_BLINDNESS) * (cut_share > 0)
    return min(1.0, cut_share / (a + b + c + _TINY) + tail)


@compile_helper
def integrate_triple(
    singles: Any, pairs: Any, fractions: Any, table: np.ndarray, fit: TableFit, strength: float
) -> Joint:
    """Add the three-way interaction of the coarse `table` to the share that the finer `singles` and `pairs` imply."""
    table_singles, table_pairs, joint, cut_share, cut_joint = _sum_triple_table(table, fractions)
    implied, table_interaction = _solve_triple(table_singles, table_pairs)
    share, interaction = _solve_triple(singles, pairs)
    low, high = _get_triple_limits(singles, pairs)
    blindness = _measure_blindness(table_singles, cut_share, len(fractions[0]))
    residual = (joint - implied) * min(interaction / (table_interaction + _TINY), _MAX_INTERACTION_GROWTH)
    shift = broadcast_value(0.0)
    for index in range(3):
        shift += _measure_shift(table_singles[index], singles[index])
    misfit = abs(residual) * (
        _BLIND_RESIDUAL_MISFIT * blindness + _SHIFTED_RESIDUAL_MISFIT * (fit.unresolved + fit.weight_variation)
    )
    misfit += interaction * _BLIND_INTERACTION_MISFIT * blindness + math.sqrt(interaction) * (
        _TABLE_CODE_ERROR + _TRIPLE_SHIFT_MISFIT * shift + _TRIPLE_WEIGHT_MISFIT * fit.weight_variation
    )
    unresolved = select_value(fit.weight_variation > 0, 1.0, min(1.0, fit.unresolved + _BLIND_VARIANCE * blindness))
    share = min(max(share + residual, min(low, share)), max(high, share))
    below, above = max(share - low, 0.0), max(high - share, 0.0)
    exposure = strength * min(_BLIND_VARIANCE * cut_joint / (joint + _TINY), 1.0)
    down, up = min(max(misfit, exposure * below), below), min(max(misfit, exposure * above), above)
    return Joint(share, interaction * unresolved, down, up)
