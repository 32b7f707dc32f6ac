"""Cells: the unions of consecutive bins by which windows, pairs and triples divide a feature."""

from typing import Any

import numpy as np

from draftmark.model.jit import compile_helper
from draftmark.model.partials import bound_cut_error
from draftmark.model.quantize import decode_cdf
from draftmark.model.tiers import CATEGORICAL

# Rows of a cell array: the passing fraction of each cell, the first moment of the passing part about the cell's
# center, the cell's mass, and the part of that mass that meets the other conditions.
FRACTION, MOMENT, MASS, JOINT_MASS = range(4)
MAX_CELL_COUNT = 80  # The most cells of any tier, padded for add_table.

# Rounding to square-root codes moves a share p by up to about CODE_ERROR * sqrt(p * (1 - p) / sum of squared codes).
# Steady windows round alike, so the errors add linearly.
CODE_ERROR = 1.4
_LEVEL_TOLERANCE = 1e-15  # Two inlined copies of decode_cdf may differ by a few units in the last place.
_TAIL_VARIATION = 1.2  # In an outermost cell, the rate's slope is extrapolated and may be off by more than itself.
_FAR_TAIL_VARIATION = 0.25  # Over the root of the cut: rates change fastest toward the far end of a tail.
_MIN_TAIL_CUT = 1e-3  # Bounds the growth of that term.
_CURVATURE_VARIATION = 0.8  # The slope is fitted, so most of the remaining error follows the change of slope.
_SLOPE_VARIATION = 0.1  # The fitted slope itself errs by about this share.
_MAX_ROUGHNESS = 4.0  # Beyond this, bound_cut_error already allows any split of the cell.


@compile_helper
def project_ranges(cdf: np.ndarray, edges: np.ndarray, cuts: np.ndarray, cells: np.ndarray) -> None:
    """Fill the FRACTION, MOMENT and MASS of the cells between the bin indices `edges`, from the levels of `cuts`."""
    bottom, first_cut = 0.0, 0
    for cell in range(len(edges) - 1):
        top = decode_cdf(cdf[edges[cell + 1]])
        fraction = moment = 0.0
        if len(cuts) == 2:
            fraction, moment = _measure_overlap(cuts[0].level, cuts[1].level, bottom, top)
        else:
            while first_cut < len(cuts) and cuts[first_cut + 1].level <= bottom:
                first_cut += 2
            index = first_cut
            while index < len(cuts) and cuts[index].level < top:
                overlap = _measure_overlap(cuts[index].level, cuts[index + 1].level, bottom, top)
                fraction, moment, index = fraction + overlap[0], moment + overlap[1], index + 2
        cells[FRACTION, cell], cells[MOMENT, cell], cells[MASS, cell] = min(fraction, 1.0), moment, top - bottom
        bottom = top


@compile_helper
def _locate_level(level: float, bottom: float, top: float) -> float:
    """Return the share of the cell [bottom, top) below `level`: exactly 0 or 1 at its edges, whatever the rounding."""
    share = 1.0 if level >= top * (1 - _LEVEL_TOLERANCE) else (level - bottom) / (top - bottom)
    return 0.0 if level <= bottom * (1 + _LEVEL_TOLERANCE) else share


@compile_helper
def _measure_overlap(low_level: float, high_level: float, bottom: float, top: float) -> tuple[float, float]:
    """Return the fraction of the cell [bottom, top) that a range covers, and its moment, without branches."""
    low, high = _locate_level(low_level, bottom, top), _locate_level(high_level, bottom, top)
    fraction = high - low if top > bottom else 0.0
    return fraction, 0.5 * fraction * (high + low - 1)


@compile_helper
def _get_step(cells: np.ndarray, cell: int, first: int, count: int) -> float:
    """Return the change of JOINT_MASS / MASS from `cell` to the next, per unit of mass; NaN if either is absent."""
    if cell < first or cell + 1 >= count or cells[MASS, cell] <= 0 or cells[MASS, cell + 1] <= 0:
        return np.nan
    change = cells[JOINT_MASS, cell + 1] / cells[MASS, cell + 1] - cells[JOINT_MASS, cell] / cells[MASS, cell]
    return 2 * change / (cells[MASS, cell] + cells[MASS, cell + 1])


@compile_helper
def limit_slope(left: float, right: float, rate: float) -> float:
    """Combine one-sided slopes (NaN if absent) so that the interpolated rate stays within 0 and 1."""
    if np.isnan(left) or np.isnan(right):
        slope = (0.0 if np.isnan(left) else left) + (0.0 if np.isnan(right) else right)
    else:
        limit = 2 * min(abs(left), abs(right)) * (left * right > 0)
        slope = min(max((left + right) / 2, -limit), limit)
    limit = 2 * max(min(rate, 1 - rate), 0.0)
    return min(max(slope, -limit), limit)


@compile_helper
def _measure_bend(inner: float, outer: float) -> float:
    """Return the change from the slope `outer` to `inner`, at most `inner` itself; 0 if `outer` is NaN."""
    return 0.0 if np.isnan(outer) else min(abs(inner - outer), abs(inner))


@compile_helper
def _interpolate_cell(cells: np.ndarray, cell: int, first: int, count: int, rate: float, abruptness: float) -> Any:
    """Return the correction and the misfit, per unit of its mass, of a numeric cell that the ranges cut."""
    mass, cut = cells[MASS, cell], cells[FRACTION, cell] * (1 - cells[FRACTION, cell])
    left, right = mass * _get_step(cells, cell - 1, first, count), mass * _get_step(cells, cell, first, count)
    base = max(min(rate, 1 - rate), 1e-9)
    largest = max(0.0 if np.isnan(left) else abs(left), 0.0 if np.isnan(right) else abs(right))
    if np.isnan(left) or np.isnan(right):
        variation = largest * (_TAIL_VARIATION + _FAR_TAIL_VARIATION / np.sqrt(cut + _MIN_TAIL_CUT))
        variation += base * (np.isnan(left) and np.isnan(right))
    else:
        left_bend = _measure_bend(left, mass * _get_step(cells, cell - 2, first, count))
        right_bend = _measure_bend(right, mass * _get_step(cells, cell + 1, first, count))
        variation = _CURVATURE_VARIATION * max(abs(left - right), max(left_bend, right_bend))
        variation += _SLOPE_VARIATION * largest
    excess = min(largest / base, 1.0)
    misfit = bound_cut_error(cut, min(variation / base, _MAX_ROUGHNESS)) + abruptness * excess * excess * excess
    return cells[MOMENT, cell] * limit_slope(left, right, rate), base * misfit


@compile_helper
def interpolate_cells(
    cells: np.ndarray, count: int, feature: Any, abruptness: float, is_multimodal: bool
) -> tuple[float, float, float]:
    """Account for the cells that the ranges cut, given the rate JOINT_MASS / MASS of the other conditions in each.

    Return the correction to sum(FRACTION * JOINT_MASS) for the rate's slope within those cells, its variance and its
    misfit. With `abruptness`, a cell whose rate stands out may hold that excess anywhere, as after an incident.
    A narrow range of a feature that `is_multimodal` selects one population, which need not resemble its cell.
    """
    correction = variance = misfit = passing_cells = 0.0
    for cell in range(count * is_multimodal):
        passing_cells += cells[FRACTION, cell]
    is_unordered = feature.kind == CATEGORICAL or (is_multimodal and passing_cells < 1)
    for cell in range(count):
        fraction, mass = cells[FRACTION, cell], cells[MASS, cell]
        cut = fraction * (1 - fraction)
        if not (cut > 0 and mass > 0 and cells[JOINT_MASS, cell] > 0):
            continue
        rate = min(cells[JOINT_MASS, cell] / mass, 1.0)
        variance += mass * cut * rate * (1 - rate)
        if is_unordered:  # The rare values that share a cell need not resemble each other.
            misfit += mass * max(min(fraction, rate) - fraction * rate, fraction * rate - max(fraction + rate - 1, 0.0))
        else:
            terms = _interpolate_cell(cells, cell, feature.first_bin, count, rate, abruptness)
            correction, misfit = correction + mass * terms[0], misfit + mass * terms[1]
    return correction, variance, misfit
