"""Cells: the unions of consecutive bins by which windows, pairs and triples divide a feature."""

import math
from typing import Any

import numpy as np

from draftmark.model.jit import compile_helper
from draftmark.model.leaf_view import Leaves, load_words, locate_cdf
from draftmark.model.leaves.marginals import get_level_field
from draftmark.model.partials import bound_cut_error
from draftmark.model.quantize import decode_cdf
from draftmark.model.tiers import CATEGORICAL
from draftmark.model.vector_memory import gather_floats
from draftmark.model.vectors import Mask, Vector, broadcast_value, has_any_lane, select_value, unpack_bits

# Rows of a cell array: the passing fraction of each cell, the first moment of the passing part about the cell's
# center, the cell's mass, and the part of that mass that meets the other conditions.
FRACTION, MOMENT, MASS, JOINT_MASS = range(4)
MAX_CELL_COUNT = 80  # The most cells of any tier, and two more that interpolate_cells reads.

# Rounding to square-root codes moves a share p by up to about CODE_ERROR * sqrt(p * (1 - p) / sum of squared codes).
# Steady windows round alike, so the errors add linearly.
CODE_ERROR = 1.4
_LEVEL_TOLERANCE = 1e-15  # Two inlined copies of decode_cdf may differ by a few units in the last place.
_TAIL_VARIATION = 1.2  # In an outermost cell, the rate's slope is extrapolated and may be off by more than itself.
_FAR_TAIL_VARIATION = 0.25  # Over the root of the cut: rates change fastest toward the far end of a tail.
_CURVATURE_VARIATION = 0.8  # The slope is fitted, so most of the remaining error follows the change of slope.
_SLOPE_VARIATION = 0.1  # The fitted slope itself errs by about this share.
_MAX_ROUGHNESS = 4.0  # Beyond this, bound_cut_error already allows any split of the cell.


@compile_helper
def project_ranges(
    leaves: Leaves, feature: Any, weight: int, edges: int, count: int, cuts: np.ndarray, cells: np.ndarray
) -> None:
    """Fill the FRACTION, MOMENT and MASS of `count` cells from the levels of `cuts` under `weight`.

    `edges` is the byte offset of the bin indices that bound the cells.
    """
    bottom, first_cut, cdf, field = broadcast_value(0.0), 0, locate_cdf(feature, weight), get_level_field(weight)
    for first in range(0, count, 8):
        words = load_words(leaves, edges + first + 1, 0.0)
        for cell in range(first, min(first + 8, count)):
            top = broadcast_value(1.0)
            if cell + 1 < count:
                edge = unpack_bits(words, 8 * (cell - first), 8)
                top = decode_cdf(unpack_bits(load_words(leaves, cdf, 2 * edge), 0, 16))
            inverse, index = 1 / (top - bottom), first_cut
            fraction = moment = broadcast_value(0.0)
            while True:
                low = _locate_level(cuts[index, field], bottom, top, inverse)
                high = _locate_level(cuts[index + 1, field], bottom, top, inverse)
                overlap = select_value(top > bottom, high - low, 0.0)
                fraction, moment, index = fraction + overlap, moment + 0.5 * overlap * (high + low - 1), index + 2
                if index == len(cuts) or not has_any_lane(cuts[index, field] < top):
                    break
            while first_cut + 2 < len(cuts) and not has_any_lane(cuts[first_cut + 1, field] > top):
                first_cut += 2
            cells[FRACTION, cell], cells[MOMENT, cell], cells[MASS, cell] = min(fraction, 1.0), moment, top - bottom
            bottom = top


@compile_helper
def _locate_level(level: Vector, bottom: Vector, top: Vector, inverse_mass: Vector) -> Vector:
    """Return the share of the cell [bottom, top) below `level`: exactly 0 or 1 at its edges, whatever the rounding."""
    share = select_value(level >= top * (1 - _LEVEL_TOLERANCE), 1.0, (level - bottom) * inverse_mass)
    return select_value(level <= bottom * (1 + _LEVEL_TOLERANCE), 0.0, share)


@compile_helper
def _gather_neighbor(cells: np.ndarray, cell: Vector, offset: int, first: int, count: int) -> tuple[Vector, Vector]:
    """Return the MASS and JOINT_MASS of the cell at `offset` from `cell`; NaN if that is absent or empty."""
    mass, joint_mass = gather_floats(cells[MASS][offset:], cell), gather_floats(cells[JOINT_MASS][offset:], cell)
    is_present = (cell >= first - offset) & (cell < count - offset) & (mass > 0)
    return select_value(is_present, mass, np.nan), select_value(is_present, joint_mass, np.nan)


@compile_helper
def _measure_step(left: Any, right: Any) -> Vector:
    """Return the change of JOINT_MASS / MASS between two results of _gather_neighbor, per unit of mass."""
    return 2 * (right[1] * left[0] - left[1] * right[0]) / (left[0] * right[0] * (left[0] + right[0]))


@compile_helper
def _replace_nan(value: Vector) -> Vector:
    return select_value(math.isnan(value), 0.0, value)


@compile_helper
def limit_slope(left: Vector, right: Vector, rate: Vector) -> Vector:
    """Combine one-sided slopes (NaN if absent) so that the interpolated rate stays within 0 and 1."""
    limit = select_value(left * right > 0, 2 * min(abs(left), abs(right)), 0.0)
    slope = min(max((left + right) / 2, -limit), limit)
    slope = select_value(math.isnan(left) | math.isnan(right), _replace_nan(left) + _replace_nan(right), slope)
    limit = 2 * max(min(rate, 1 - rate), 0.0)
    return min(max(slope, -limit), limit)


@compile_helper
def _measure_bend(inner: Vector, outer: Vector) -> Vector:
    """Return the change from the slope `outer` to `inner`, at most `inner` itself; 0 if `outer` is NaN."""
    return _replace_nan(min(abs(inner - outer), abs(inner)))


@compile_helper
def _interpolate_cell(
    cells: np.ndarray, cell: Vector, first: int, count: int, own: Any, cut: Vector, rate: Vector, abruptness: float
) -> tuple[Vector, Vector]:
    """Return the correction and the misfit, per unit of its mass, of a numeric cell that the ranges cut."""
    mass, own = own[0], (select_value(cell >= first, own[0], np.nan), own[1])
    lower, upper = _gather_neighbor(cells, cell, -1, first, count), _gather_neighbor(cells, cell, 1, first, count)
    left, right = mass * _measure_step(lower, own), mass * _measure_step(own, upper)
    base, largest = max(min(rate, 1 - rate), 1e-9), max(max(0.0, abs(left)), abs(right))
    tail_variation = largest * (_TAIL_VARIATION + _FAR_TAIL_VARIATION / math.sqrt(cut))
    tail_variation += select_value(math.isnan(left) & math.isnan(right), base, 0.0)
    left_bend = _measure_bend(left, mass * _measure_step(_gather_neighbor(cells, cell, -2, first, count), lower))
    right_bend = _measure_bend(right, mass * _measure_step(upper, _gather_neighbor(cells, cell, 2, first, count)))
    variation = _CURVATURE_VARIATION * max(abs(left - right), max(left_bend, right_bend)) + _SLOPE_VARIATION * largest
    variation, inverse = select_value(math.isnan(left) | math.isnan(right), tail_variation, variation), 1 / base
    excess = min(largest * inverse, 1.0)
    misfit = bound_cut_error(cut, min(variation * inverse, _MAX_ROUGHNESS)) + abruptness * excess * excess * excess
    return gather_floats(cells[MOMENT], cell) * limit_slope(left, right, rate), base * misfit


@compile_helper
def find_cut_cell(cells: np.ndarray, count: int, previous: Vector) -> tuple[Vector, Mask]:
    """Return the last cell before `previous` that the ranges cut, or -1, and whether another one precedes it."""
    cell = earlier = broadcast_value(-1.0)
    for index in range(count):
        is_cut = (cells[FRACTION, index] > 0) & (cells[FRACTION, index] < 1) & (previous > index)
        earlier, cell = select_value(is_cut, cell, earlier), select_value(is_cut, index, cell)
    return cell, earlier >= 0


@compile_helper
def interpolate_cells(
    cells: np.ndarray, count: int, feature: Any, abruptness: float, is_multimodal: Mask, strength: float
) -> tuple[Vector, Vector, Vector]:
    """Account for the cells that the ranges cut, given the rate JOINT_MASS / MASS of the other conditions in each.

    Return the correction to sum(FRACTION * JOINT_MASS) for the rate's slope within those cells, its variance and its
    misfit. With `abruptness`, a cell whose rate stands out may hold that excess anywhere, as after an incident.
    A narrow range of a feature that `is_multimodal` selects one population, which need not resemble its cell.
    Dependence within the cells adds its `strength` times the error that any dependence could cause.
    """
    correction = variance = misfit = passing_cells = broadcast_value(0.0)
    for position in range(count * has_any_lane(is_multimodal)):
        passing_cells += cells[FRACTION, position]
    is_unordered = (is_multimodal & (passing_cells < 1)) | (feature.kind == CATEGORICAL)
    cell, has_more = broadcast_value(count), broadcast_value(True)
    while has_any_lane(has_more):
        cell, has_more = find_cut_cell(cells, count, cell)
        if not has_any_lane(cell >= 0):
            break
        index = max(cell, 0.0)
        fraction = gather_floats(cells[FRACTION], index)
        mass, joint_mass = gather_floats(cells[MASS], index), gather_floats(cells[JOINT_MASS], index)
        is_cut, cut = (cell >= 0) & (mass > 0) & (joint_mass > 0), fraction * (1 - fraction)
        rate = min(joint_mass / mass, 1.0)
        variance += select_value(is_cut, mass * cut * rate * (1 - rate), 0.0)
        # The rare values that share a cell of an unordered feature need not resemble each other.
        error = max(min(fraction, rate) - fraction * rate, fraction * rate - max(fraction + rate - 1, 0.0))
        is_interpolated = is_cut & ~is_unordered
        if has_any_lane(is_interpolated):
            terms = _interpolate_cell(cells, index, feature.first_bin, count, (mass, joint_mass), cut, rate, abruptness)
            correction += select_value(is_interpolated, mass * terms[0], 0.0)
            error = select_value(is_interpolated, terms[1], error)
        error = max(error, strength * min(fraction, 1 - fraction) * max(rate, 1 - rate))
        misfit += select_value(is_cut, mass * error, 0.0)
    return correction, variance, misfit
