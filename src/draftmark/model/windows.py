"""The restriction of a feature's marginal to a time range, from the feature's distribution in each time window."""

from typing import Any

import numpy as np

from draftmark.model.cells import CODE_ERROR, FRACTION, JOINT_MASS, interpolate_cells, limit_slope, project_ranges
from draftmark.model.jit import compile_helper
from draftmark.model.leaf_view import Leaf, add_table, get_cdf, get_codes
from draftmark.model.marginals import Marginal
from draftmark.model.quantize import DRIFT_CUMULATIVE, DRIFT_PEAK, decode_share
from draftmark.model.time_mass import CENTER, COVERED, WHOLE, Coverage

_MIN_SQUARED_CODES = 255.0**2  # The largest cell of a table that is not empty has the code 255.
_WINDOW_ABRUPTNESS = 0.5  # Up to half of a cell's excess in a time range may lie on the wrong side of a cut.
_WEIGHT_DRIFT = 0.5  # The drift of a weight's mean reaches a filter's share only through their correlation.
_DRIFT_SLOPE = 4.0  # A linear trend accumulates its error near a window's edge at 4 times its largest value.
_DRIFT_MARGIN = 1.3  # Training measures drift on a few probe cells, whose edges are not the query's.
_MAX_TREND_DRIFT = 0.7  # The share of the drift bound that the trend of the neighboring windows may correct.
_MAX_DRIFT_RATIO = 2.0  # Drift at most triples the smaller of the passing and the failing share.
_MIN_SPREAD_RATIO = 0.5  # A range's share can be 0 by chance, so its variance keeps half of the whole key's.


@compile_helper
def _get_window_codes(leaf: Leaf, feature: Any, weight: int, window: int) -> np.ndarray:
    cell_count = feature.window_cell_count
    return get_codes(leaf, feature.windows + weight * feature.window_stride + window * cell_count, cell_count)


@compile_helper
def _measure_window_share(leaf: Leaf, feature: Any, weight: int, window: int, cells: np.ndarray) -> float:
    """Return the passing share of one window; NaN if it is empty or does not exist."""
    if not 0 <= window < 1 << leaf.offsets.window_level:
        return np.nan
    codes, total, passing = _get_window_codes(leaf, feature, weight, window), 0.0, 0.0
    for cell in range(len(codes)):
        mass = np.float64(codes[cell]) * codes[cell]
        total += mass
        passing += mass * cells[FRACTION, cell]
    return passing / total


@compile_helper
def _bound_drift(leaf: Leaf, feature: Any, weight: int, window: int, covered: float) -> float:
    """Bound the error, as a share of a window's mass, of assuming a constant shape in the `covered` part of it."""
    codes = get_codes(leaf, feature.drifts + window * feature.drift_stride, 2)
    cumulative, peak = decode_share(codes[DRIFT_CUMULATIVE]), decode_share(codes[DRIFT_PEAK])
    if weight > 0:
        start = leaf.offsets.drifts + window * feature.drift_stride + 2 * (len(leaf.features) + weight)
        codes = get_codes(leaf, start, 2)
        cumulative += _WEIGHT_DRIFT * decode_share(codes[DRIFT_CUMULATIVE])
        peak += _WEIGHT_DRIFT * decode_share(codes[DRIFT_PEAK])
    extent = max(min(covered, 1 - covered), 1 / (1 << (leaf.offsets.bucket_level - leaf.offsets.window_level)))
    return _DRIFT_MARGIN * min(cumulative, extent * max(peak, _DRIFT_SLOPE * cumulative))


@compile_helper
def _mix_windows(
    leaf: Leaf, feature: Any, weight: int, coverage: Coverage, masses: np.ndarray, range_share: float, cells: np.ndarray
) -> tuple[float, float]:
    """Fill the cells' JOINT_MASS with their mass in the time range. Return its passing part and its rounding error."""
    passing = rounding = 0.0
    for window in range(coverage.first, coverage.last + 1):
        codes, covered = _get_window_codes(leaf, feature, weight, window), masses[COVERED, window]
        norm = add_table(codes, covered * range_share, window == coverage.first, cells[JOINT_MASS])
        rounding += covered / np.sqrt(max(norm, _MIN_SQUARED_CODES))
    for cell in range(feature.window_cell_count):
        passing += cells[FRACTION, cell] * cells[JOINT_MASS, cell]
    return passing, CODE_ERROR * rounding


@compile_helper
def _correct_edge_windows(
    leaf: Leaf, feature: Any, weight: int, overall: Marginal, coverage: Coverage, masses: np.ndarray, cells: np.ndarray
) -> tuple[float, float]:
    """Return the correction to the range's share, and its misfit, for the drift within partly covered windows."""
    correction = misfit = 0.0
    for end in range(1 + (coverage.last > coverage.first)):
        window = coverage.last if end else coverage.first
        mass = masses[WHOLE, window]
        covered = masses[COVERED, window] / mass
        if not 0 < covered < 1 - 1e-9:
            continue
        rate, drift = overall.share, _bound_drift(leaf, feature, weight, window, covered)
        if feature.window_cell_count > 0:
            rate = _measure_window_share(leaf, feature, weight, window, cells)
            if np.isnan(rate):
                continue
        if feature.window_cell_count > 0 and drift > 0:
            # Neighbors suggest a trend, but only as much of it applies as training measured within this window.
            left = rate - _measure_window_share(leaf, feature, weight, window - 1, cells)
            right = _measure_window_share(leaf, feature, weight, window + 1, cells) - rate
            left *= 2 * mass / (mass + masses[WHOLE, max(window - 1, 0)])
            right *= 2 * mass / (mass + masses[WHOLE, window + 1])
            trend = masses[COVERED, window] * masses[CENTER, end] * limit_slope(left, right, rate)
            limit = _MAX_TREND_DRIFT * mass * drift
            correction += min(max(trend, -limit), limit)
        misfit += mass * min(drift, _MAX_DRIFT_RATIO * min(rate, 1 - rate) + overall.misfit)
    return correction, misfit


@compile_helper
def integrate_windows(
    leaf: Leaf,
    feature: Any,
    weight: int,
    overall: Marginal,
    cuts: np.ndarray,
    coverage: Coverage,
    masses: np.ndarray,
    range_share: float,
    cells: np.ndarray,
) -> Marginal:
    """Restrict `overall` to a time range that holds `range_share` of the key's mass.

    `coverage` and `masses` come from cover_periods at the window level. The result's share, variance and misfit are
    relative to the range's mass; its limits stay relative to the key's.
    """
    share, variance, misfit = overall.share, overall.variance, overall.misfit
    cell_count = feature.window_cell_count
    if cell_count > 0:
        edges = get_codes(leaf, feature.window_edges, cell_count + 1)
        project_ranges(get_cdf(leaf, feature, weight), edges, cuts, cells)
        passing, rounding = _mix_windows(leaf, feature, weight, coverage, masses, range_share, cells)
        are_edges_covered = masses[COVERED, coverage.first] > 0 and masses[COVERED, coverage.last] > 0
        if passing == 0 and overall.share > 1e-12 and are_edges_covered:
            return Marginal(0.0, 0.0, 0.0, 0.0, 0.0)
        correction, cell_variance, cell_misfit = interpolate_cells(
            cells, cell_count, feature, _WINDOW_ABRUPTNESS, False
        )
        share = (passing + correction) / range_share
        is_rare = overall.share < 0.5
        growth = (share if is_rare else 1 - share) / max(overall.share if is_rare else 1 - overall.share, 1e-12)
        variance = variance * range_share + cell_variance / range_share
        misfit = misfit * min(max(growth, 1.0), 1 / range_share) + cell_misfit / range_share
        misfit += rounding * np.sqrt(max(share * (1 - share), 0.0))
        if weight > 0 and overall.misfit >= min(overall.share, 1 - overall.share):
            misfit = max(misfit, min(share, 1 - share))  # The smaller side may be all rounding, in the windows too.
    correction, drift = _correct_edge_windows(leaf, feature, weight, overall, coverage, masses, cells)
    share = min(max(share + correction, 0.0), 1.0)
    spread = max(share * (1 - share), _MIN_SPREAD_RATIO * overall.share * (1 - overall.share))
    return Marginal(share, variance + coverage.unresolved * spread, misfit + drift, overall.low, overall.high)
