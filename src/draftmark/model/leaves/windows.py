"""The restriction of a feature's marginal to a time range, from the feature's distribution in each time window."""

import math
from typing import Any

import numpy as np

from draftmark.model.jit import compile_helper
from draftmark.model.leaf_view import Leaves, load_code_pair, load_squared_codes
from draftmark.model.leaves.cells import (
    CODE_ERROR,
    FRACTION,
    JOINT_MASS,
    MASS,
    interpolate_cells,
    limit_slope,
    project_ranges,
)
from draftmark.model.leaves.marginals import Marginal
from draftmark.model.leaves.periods import WINDOWS, Edge, cover_periods, mix_tables
from draftmark.model.leaves.prefetch_queue import advance_prefetch
from draftmark.model.leaves.time_mass import TimeMass
from draftmark.model.leaves.workspace import Workspace
from draftmark.model.quantize import DRIFT_CUMULATIVE, DRIFT_PEAK, decode_share
from draftmark.model.vector_memory import load_tuple, store_tuple
from draftmark.model.vectors import Vector, broadcast_value, has_any_lane, select_value

_UNRESOLVED, _ROUNDING, _FIRST_CELL = range(3)  # In Workspace.windows.
_WINDOW_ABRUPTNESS = 0.5  # Up to half of a cell's excess in a time range may lie on the wrong side of a cut.
_WEIGHT_DRIFT = 0.5  # The drift of a weight's mean reaches a filter's share only through their correlation.
_DRIFT_SLOPE = 4.0  # A linear trend accumulates its error near a window's edge at 4 times its largest value.
_DRIFT_MARGIN = 1.3  # Training measures drift on a few probe cells, whose edges are not the query's.
_MAX_TREND_DRIFT = 0.7  # The share of the drift bound that the trend of the neighboring windows may correct.
_MAX_DRIFT_RATIO = 2.0  # Drift at most triples the smaller of the passing and the failing share.
_STEP_NOISE_SIGMAS = 2.0  # A step between two windows' shares within this many standard errors is noise.
_STEP_ABRUPTNESS = 3.0  # A step of a third of the share counts fully as a brief change; smaller ones are mostly trends.
_SUBPOPULATION_DRIFT = 1.5  # A small part of a cell, such as a far tail, can drift against the rest of it.
_MIN_SPREAD_RATIO = 0.5  # A range's share can be 0 by chance, so its variance keeps half of the whole key's.


@compile_helper
def _locate_windows(feature: Any, weight: int) -> int:
    return feature.windows + weight * feature.window_stride


@compile_helper
def _measure_window_share(leaves: Leaves, feature: Any, weight: int, window: Vector, work: Workspace) -> Vector:
    """Return the passing share of one window; NaN if it is empty or does not exist."""
    count, existing = feature.window_cell_count, min(max(window, 0.0), (1 << leaves.offsets.window_level) - 1)
    total = load_squared_codes(leaves, _locate_windows(feature, weight), existing * count, count, work.squares)
    passing = broadcast_value(0.0)
    for cell in range(count):
        passing += work.squares[cell] * work.cells[0, FRACTION, cell]
    return select_value(window == existing, passing / total, np.nan)


@compile_helper
def _bound_drift(leaves: Leaves, feature: Any, weight: int, window: Vector, covered: Vector) -> Vector:
    """Bound the error, as a share of a window's mass, of assuming a constant shape in the `covered` part of it."""
    offsets, codes = leaves.offsets, load_code_pair(leaves, feature.drifts, window * feature.drift_stride)
    cumulative, peak = decode_share(codes[DRIFT_CUMULATIVE]), decode_share(codes[DRIFT_PEAK])
    if weight > 0:
        start = offsets.drifts + 2 * (len(leaves.features) + weight)
        codes = load_code_pair(leaves, start, window * feature.drift_stride)
        cumulative += _WEIGHT_DRIFT * decode_share(codes[DRIFT_CUMULATIVE])
        peak += _WEIGHT_DRIFT * decode_share(codes[DRIFT_PEAK])
    extent = max(min(covered, 1 - covered), 1 / (1 << (offsets.bucket_level - offsets.window_level)))
    return _DRIFT_MARGIN * min(cumulative, extent * max(peak, _DRIFT_SLOPE * cumulative))


@compile_helper
def _bound_brief_change(rate: Vector, neighbor: Vector, row_share: Vector) -> Vector:
    """Return the share of a window that a brief change may have moved across the filter; NaN without a `neighbor`.

    Windows have finer cells than the probes that measure drift. `row_share` is one row's share of the window's mass.
    """
    step, spread = abs(rate - neighbor), max(rate * (1 - rate), neighbor * (1 - neighbor))
    abruptness = min(_STEP_ABRUPTNESS * step / spread, 1.0)
    excess = max(step * step - _STEP_NOISE_SIGMAS**2 * 2 * spread * row_share, 0.0)
    return math.sqrt(excess) * abruptness * abruptness


@compile_helper
def _correct_edge_window(
    leaves: Leaves, feature: Any, weight: int, overall: Marginal, edge: Edge, row_share: Vector, work: Workspace
) -> tuple[Vector, Vector, Vector]:
    """Return the correction to the range's share, its misfit and Marginal.change, for a partly covered window."""
    correction, covered = broadcast_value(0.0), edge.covered_mass / edge.mass
    is_partial = (covered > 0) & (covered < 1 - 1e-9)
    if not has_any_lane(is_partial):
        return correction, correction, correction
    rate, change, drift = overall.share, correction, _bound_drift(leaves, feature, weight, edge.period, covered)
    if feature.window_cell_count > 0:
        previous = following = rate
        for offset in range(-1, 2):
            previous, rate = rate, following
            following = _measure_window_share(leaves, feature, weight, edge.period + offset, work)
        # Neighbors suggest a trend, but only as much of it applies as training measured within this window.
        slope = limit_slope((rate - previous) * edge.left_ratio, (following - rate) * edge.right_ratio, rate)
        limit = _MAX_TREND_DRIFT * edge.mass * drift
        correction = min(max(edge.covered_mass * edge.center * slope, -limit), limit)
        for neighbor in (previous, following):
            change = max(change, _bound_brief_change(rate, neighbor, row_share / edge.mass))
        drift = max(drift, min(change, min(covered, 1 - covered)))
        is_partial &= ~math.isnan(rate)
    misfit = edge.mass * min(drift, _MAX_DRIFT_RATIO * min(rate, 1 - rate) + overall.misfit)
    # A change that stays within the noise of this feature can still dominate a small cell under several filters.
    change = max(change, _STEP_NOISE_SIGMAS * math.sqrt(rate * (1 - rate) * row_share / edge.mass))
    zero = broadcast_value(0.0)
    return select_value(is_partial, (correction, misfit, edge.mass * min(change, covered)), (zero, zero, zero))


@compile_helper
def cover_windows(leaves: Leaves, weight: int, mass: TimeMass, edges: np.ndarray, work: Workspace) -> Vector:
    """Prepare mix_windows and fill `edges`. Return the share of the range that whole windows leave unresolved."""
    coverage = cover_periods(leaves, weight, mass, WINDOWS, work.periods)
    store_tuple(edges[0], coverage.first)
    store_tuple(edges[1], coverage.last)
    return coverage.unresolved


@compile_helper
def mix_windows(
    leaves: Leaves, feature: Any, weight: int, unresolved: Vector, mixture: np.ndarray, work: Workspace
) -> None:
    """Fill `mixture`, a row of work.windows, with the feature's distribution in the time range."""
    start, count = _locate_windows(feature, weight), feature.window_cell_count
    mixture[_UNRESOLVED] = unresolved
    if count > 0:
        mixture[_ROUNDING] = mix_tables(
            leaves, start, count, WINDOWS, work.periods, work.squares, mixture[_FIRST_CELL:]
        )


@compile_helper
def integrate_windows(
    leaves: Leaves,
    feature: Any,
    weight: int,
    overall: Marginal,
    cuts: np.ndarray,
    edges: np.ndarray,
    mixture: np.ndarray,
    mass: TimeMass,
    work: Workspace,
) -> Marginal:
    """Restrict `overall` to a time range that holds `mass`.

    `edges` come from cover_windows and `mixture` from mix_windows. The result's share, variance and misfit are
    relative to the range's mass; its limits stay relative to the key's.
    """
    share, variance, misfit, zero = overall.share, overall.variance, overall.misfit, broadcast_value(0.0)
    cells, cell_count, is_empty = work.cells[0], feature.window_cell_count, broadcast_value(False)
    range_share, row_share = mass.estimate / mass.total, mass.dispersion / mass.estimate
    if cell_count > 0:
        advance_prefetch(leaves.records, work.prefetch_queue)
        project_ranges(leaves, feature, weight, feature.window_edges, cell_count, cuts, cells)
        passing, cut_mass, inverse = zero, zero, 1 / range_share
        first, last = load_tuple(edges[0], Edge), load_tuple(edges[1], Edge)
        for cell in range(cell_count):
            cells[JOINT_MASS, cell] = mixture[_FIRST_CELL + cell] * range_share
            passing += cells[FRACTION, cell] * cells[JOINT_MASS, cell]
            cut_mass += cells[FRACTION, cell] * (1 - cells[FRACTION, cell]) * cells[MASS, cell]
        advance_prefetch(leaves.records, work.prefetch_queue)
        is_last_covered = (last.covered_mass > 0) | (last.period == first.period)
        is_empty = (passing == 0) & (overall.share > 1e-12) & (first.covered_mass > 0) & is_last_covered
        correction, cell_variance, cell_misfit = interpolate_cells(
            cells, cell_count, feature, _WINDOW_ABRUPTNESS, broadcast_value(False), 0.0
        )
        share = (passing + correction) * inverse
        rarer = select_value(overall.share < 0.5, (share, overall.share), (1 - share, 1 - overall.share))
        variance = variance * range_share + cell_variance * inverse
        misfit = misfit * min(max(rarer[0] / max(rarer[1], 1e-12), 1.0), inverse) + cell_misfit * inverse
        misfit += CODE_ERROR * mixture[_ROUNDING] * math.sqrt(max(share * (1 - share), 0.0))
        cut_share = min(cut_mass / max(overall.share * (1 - overall.share), 1e-12), 1.0)
        misfit += _SUBPOPULATION_DRIFT * cut_share * cut_share * abs(share - overall.share)
        if weight > 0:  # The smaller side may be all rounding, in the windows too.
            misfit = select_value(overall.misfit >= rarer[1], max(misfit, min(share, 1 - share)), misfit)
    change = zero
    for end in range(2):
        edge = load_tuple(edges[end], Edge)
        correction, drift, edge_change = _correct_edge_window(leaves, feature, weight, overall, edge, row_share, work)
        share, misfit, change = share + correction, misfit + drift, change + edge_change
    share = min(max(share, 0.0), 1.0)
    spread = max(share * (1 - share), _MIN_SPREAD_RATIO * overall.share * (1 - overall.share))
    marginal = Marginal(share, variance + mixture[_UNRESOLVED] * spread, misfit, overall.low, overall.high, change)
    return select_value(is_empty, Marginal(zero, zero, zero, zero, zero, zero), marginal)
