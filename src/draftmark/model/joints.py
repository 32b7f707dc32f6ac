"""Integration over several features: pair and triple tables give the dependence, marginals the level.

The tables of an epoch are moved to the marginals of the queried time range with their odds ratios kept.
"""

from typing import Any, NamedTuple

import numpy as np

from draftmark.model.cells import CODE_ERROR, FRACTION, JOINT_MASS, MASS, interpolate_cells
from draftmark.model.jit import compile_helper

_TINY = 1e-14
_TABLE_CODE_ERROR = CODE_ERROR / 255  # A table's sum of squared codes is at least 255 squared.
_MAX_ODDS_RATIO = 1e9  # Keeps the quadratic in _solve_odds_ratio accurate when a quadrant is empty.
_MAX_MISFIT_GROWTH = 4.0  # Cell misfit grows with the marginals of the time range, whose own misfit covers the rest.
_PAIR_SHIFT_MISFIT = 0.15  # Per standard deviation that a marginal moves: the odds ratio is only roughly constant.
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

    share: float
    variance: float
    down: float
    up: float


class TableFit(NamedTuple):
    """How well a pair or triple table describes the queried rows."""

    unresolved: float  # The share of the range in partly covered epochs.
    weight_variation: float  # The weight's coefficient of variation if the table counts rows instead, else 0.


@compile_helper
def _limit_joint(joint: float, first: float, second: float) -> float:
    return min(max(joint, max(first + second - 1, 0.0)), min(first, second))


@compile_helper
def _solve_odds_ratio(ratio: float, first: float, second: float) -> float:
    """Return the joint share that has the odds `ratio` at the marginal shares `first` and `second`."""
    linear = 1 + (ratio - 1) * (first + second)
    root = np.sqrt(max(linear * linear - 4 * ratio * (ratio - 1) * first * second, 0.0))
    joint = 2 * ratio * first * second / (linear + root) if linear > 0 else (linear - root) / (2 * (ratio - 1))
    return _limit_joint(joint, first, second)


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
def _sum_pair_table(table: np.ndarray, row_count: int, column_count: int, rows: np.ndarray, columns: np.ndarray) -> Any:
    """Fill the MASS and JOINT_MASS of the cell arrays `rows` and `columns`. Return both shares and the joint one."""
    first = second = joint = 0.0
    for row in range(row_count):
        values, mass, passing = table[row * column_count :], 0.0, 0.0
        for column in range(column_count):
            mass += values[column]
            passing += values[column] * columns[FRACTION, column]
        rows[MASS, row], rows[JOINT_MASS, row] = mass, passing
        first, second, joint = (
            first + mass * rows[FRACTION, row],
            second + passing,
            joint + passing * rows[FRACTION, row],
        )
    for column in range(column_count):
        mass = passing = 0.0
        for row in range(row_count):
            mass += table[row * column_count + column]
            passing += table[row * column_count + column] * rows[FRACTION, row]
        columns[MASS, column], columns[JOINT_MASS, column] = mass, passing
    return first, second, joint


@compile_helper
def _bound_corners(
    table: np.ndarray, row_count: int, column_count: int, rows: np.ndarray, columns: np.ndarray
) -> float:
    """Bound the misfit of cells that both features cut: one that dominates its row and column may hide a function."""
    misfit = 0.0
    for row in range(row_count):
        row_cut = rows[FRACTION, row] * (1 - rows[FRACTION, row])
        for column in range(column_count if row_cut > 0 else 0):
            mass, cut = table[row * column_count + column], columns[FRACTION, column] * (1 - columns[FRACTION, column])
            if cut > 0 and mass > 0:
                misfit += mass * mass * mass / (rows[MASS, row] * columns[MASS, column]) * np.sqrt(cut * row_cut)
    return misfit


@compile_helper
def _measure_shift(table_share: float, share: float) -> float:
    """Return the distance between two shares, in standard deviations of one row."""
    return abs(share - table_share) / np.sqrt(max(share * (1 - share) + _TINY, table_share * (1 - table_share)))


@compile_helper
def integrate_pair(
    features: Any,
    shares: Any,
    rows: np.ndarray,
    columns: np.ndarray,
    table: np.ndarray,
    fit: TableFit,
    drift: float,
    modalities: Any,
) -> Joint:
    """Return the joint share of two `features`, from their mixed `table` and the marginal `shares` of the time range.

    `rows` and `columns` are their cell arrays, and `drift` is the change of their dependence within an epoch.
    `modalities` is nonzero for each feature that is multimodal.
    """
    row_count, column_count = features[0].pair_cell_count, features[1].pair_cell_count
    first, second, joint = _sum_pair_table(table, row_count, column_count, rows, columns)
    if min(min(first, 1 - first), min(second, 1 - second)) < 1e-12:
        return bound_by_marginals(shares[0], shares[1])
    variance, misfit = 0.0, _bound_corners(table, row_count, column_count, rows, columns)
    for side in range(2):
        cells, feature = (columns, features[1]) if side else (rows, features[0])
        terms = interpolate_cells(cells, feature.pair_cell_count, feature, 0.0, modalities[side] > 0)
        joint, variance, misfit = joint + terms[0], variance + terms[1], misfit + terms[2]
    joint = _limit_joint(joint, first, second)
    ratio = (joint + _TINY) * (max(1 - first - second + joint, 0.0) + _TINY)
    ratio /= (max(first - joint, 0.0) + _TINY) * (max(second - joint, 0.0) + _TINY)
    share = _solve_odds_ratio(min(max(ratio, 1 / _MAX_ODDS_RATIO), _MAX_ODDS_RATIO), shares[0], shares[1])

    neither = max(1 - shares[0] - shares[1] + share, 0.0)
    interaction = 1 / (
        1 / (share + _TINY) + 1 / (shares[0] - share + _TINY) + 1 / (shares[1] - share + _TINY) + 1 / (neither + _TINY)
    )
    spread = (shares[0] * (1 - shares[0]) + _TINY) * (shares[1] * (1 - shares[1]) + _TINY)
    shift = _measure_shift(first, shares[0]) + _measure_shift(second, shares[1])
    misfit *= min(max(shares[0] / first, 1.0) * max(shares[1] / second, 1.0), _MAX_MISFIT_GROWTH)
    misfit += np.sqrt(interaction) * (
        _TABLE_CODE_ERROR + _PAIR_SHIFT_MISFIT * shift + _PAIR_WEIGHT_MISFIT * fit.weight_variation
    )
    misfit += _PAIR_DRIFT_MISFIT * drift * np.sqrt(fit.unresolved * min(spread, 4 * interaction))
    variance += interaction * (1.0 if fit.weight_variation > 0 else fit.unresolved)
    return Joint(share, variance, misfit, misfit)


@compile_helper
def _list_triple_offsets(singles: Any, pairs: Any) -> Any:
    """For the triple share s, the eight cells hold s, s + gaining[i], pairs[i] - s and rest - s. pairs[i] omits i."""
    gaining = singles[0] - pairs[1] - pairs[2], singles[1] - pairs[0] - pairs[2], singles[2] - pairs[0] - pairs[1]
    return gaining, 1 - singles[0] - singles[1] - singles[2] + pairs[0] + pairs[1] + pairs[2]


@compile_helper
def _get_triple_limits(singles: Any, pairs: Any) -> tuple[float, float]:
    """Return the range of the triple share that is consistent with `singles` and `pairs`."""
    gaining, rest = _list_triple_offsets(singles, pairs)
    low = max(0.0, -min(gaining[0], min(gaining[1], gaining[2])))
    return low, max(0.0, min(min(pairs[0], pairs[1]), min(pairs[2], rest)))


@compile_helper
def _combine_cells(a: float, b: float, c: float, d: float) -> tuple[float, float]:
    """Return the product of four cells and the sum of their inverses."""
    product = a * b * c * d
    a, b, c, d = max(a, 1e-30), max(b, 1e-30), max(c, 1e-30), max(d, 1e-30)
    return product, ((a + b) * (c * d) + (c + d) * (a * b)) / ((a * b) * (c * d))


@compile_helper
def _solve_triple(singles: Any, pairs: Any) -> tuple[float, float]:
    """Return the triple share without a three-way interaction, and the variance of that interaction per row."""
    low, high = _get_triple_limits(singles, pairs)
    if high <= low:
        return min(min(low, pairs[0]), min(pairs[1], pairs[2])), 0.0
    gaining, rest = _list_triple_offsets(singles, pairs)
    share, curvature = (low + high) / 2, 1.0
    for _ in range(_NEWTON_STEP_COUNT):  # Newton's method on the log odds ratio, kept inside a shrinking bracket.
        odd, odd_curvature = _combine_cells(share + gaining[0], share + gaining[1], share + gaining[2], share)
        even, even_curvature = _combine_cells(pairs[0] - share, pairs[1] - share, pairs[2] - share, rest - share)
        curvature = odd_curvature + even_curvature
        low, high = (low, share) if odd > even else (share, high)
        candidate = share - 2 * (odd - even) / ((odd + even + 1e-300) * curvature)
        share = candidate if low <= candidate <= high else (low + high) / 2
    return share, 1 / curvature


@compile_helper
def bound_by_pairs(singles: Any, pairs: Any) -> Joint:
    low, high = _get_triple_limits(singles, pairs)
    share, _ = _solve_triple(singles, pairs)
    return Joint(share, 0.0, max(share - low, 0.0), max(high - share, 0.0))


@compile_helper
def _sum_triple_table(table: np.ndarray, fractions: Any) -> Any:
    """Return the table's single, pair and triple shares, and the variance of the filters within its cells."""
    first = second = third = first_second = first_third = second_third = joint = cut_share = 0.0
    for i in range(len(fractions[0])):
        for j in range(len(fractions[1])):
            values, mass, passing, cut = table[(i * len(fractions[1]) + j) * len(fractions[2]) :], 0.0, 0.0, 0.0
            for k in range(len(fractions[2])):
                mass += values[k]
                passing += values[k] * fractions[2][k]
                cut += values[k] * fractions[2][k] * (1 - fractions[2][k])
            a, b = fractions[0][i], fractions[1][j]
            first, second, third = first + a * mass, second + b * mass, third + passing
            first_second, first_third = first_second + a * b * mass, first_third + a * passing
            second_third, joint = second_third + b * passing, joint + a * b * passing
            cut_share += cut + mass * (a * (1 - a) + b * (1 - b))
    return (first, second, third), (second_third, first_third, first_second), joint, cut_share


@compile_helper
def _measure_blindness(singles: Any, cut_share: float, cell_count: int) -> float:
    """Return the share of the filters' variance that lies within cells, where the table cannot see the interaction."""
    a, b, c = singles[0] * (1 - singles[0]), singles[1] * (1 - singles[1]), singles[2] * (1 - singles[2])
    tail = _TAIL_BLINDNESS / (min(a, min(b, c)) * cell_count + _TAIL_BLINDNESS) * (cut_share > 0)
    return min(1.0, cut_share / (a + b + c + _TINY) + tail)


@compile_helper
def integrate_triple(singles: Any, pairs: Any, fractions: Any, table: np.ndarray, fit: TableFit) -> Joint:
    """Add the three-way interaction of the coarse `table` to the share that the finer `singles` and `pairs` imply."""
    table_singles, table_pairs, joint, cut_share = _sum_triple_table(table, fractions)
    implied, table_interaction = _solve_triple(table_singles, table_pairs)
    share, interaction = _solve_triple(singles, pairs)
    low, high = _get_triple_limits(singles, pairs)
    blindness = _measure_blindness(table_singles, cut_share, len(fractions[0]))
    residual = (joint - implied) * min(interaction / (table_interaction + _TINY), _MAX_INTERACTION_GROWTH)
    shift = 0.0
    for index in range(3):
        shift += _measure_shift(table_singles[index], singles[index])
    misfit = abs(residual) * (
        _BLIND_RESIDUAL_MISFIT * blindness + _SHIFTED_RESIDUAL_MISFIT * (fit.unresolved + fit.weight_variation)
    )
    misfit += interaction * _BLIND_INTERACTION_MISFIT * blindness + np.sqrt(interaction) * (
        _TABLE_CODE_ERROR + _TRIPLE_SHIFT_MISFIT * shift + _TRIPLE_WEIGHT_MISFIT * fit.weight_variation
    )
    unresolved = 1.0 if fit.weight_variation > 0 else min(1.0, fit.unresolved + _BLIND_VARIANCE * blindness)
    share = min(max(share + residual, min(low, share)), max(high, share))
    down, up = min(misfit, max(share - low, 0.0)), min(misfit, max(high - share, 0.0))
    return Joint(share, interaction * unresolved, down, up)
