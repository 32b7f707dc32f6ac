"""Integration over one feature: the share of a key's mass, within a time range, that passes a set of ranges.

A feature *position* is a bin index plus the share of that bin's rows below a value.
"""

from typing import Any, NamedTuple

import numpy as np

from draftmark.model.columns import NULL_VALUE
from draftmark.model.jit import compile_helper, inline_helper
from draftmark.model.leaf_view import Leaf, Records
from draftmark.model.partials import bound_cut_error
from draftmark.model.quantize import (
    CDF_SCALE,
    DRIFT_CUMULATIVE,
    DRIFT_PEAK,
    LOGIT_SCALE,
    decode_cdf,
    decode_share,
)
from draftmark.model.search import count_not_above
from draftmark.model.tiers import BINS, CATEGORICAL, HAS_NULLS, KIND, WINDOW, Tiers

_ODDS = np.exp((np.arange(256) - 128) / LOGIT_SCALE)
_MIN_BIN_SHARE = 1e-9
_LOPSIDED_LOGIT = 3.0
_SUMMATION_SLACK = 6.0  # Weights are summed in float32, which errs by more than the 16-bit codes do.
# Rounding to square-root codes moves a share p by up to about CODE_ERROR * sqrt(p * (1 - p) / sum of squared codes).
# Steady windows round alike, so the errors add linearly.
CODE_ERROR = 1.4

# Rows of a partition's cell array: the passing fraction of each cell, the first moment of the passing part about
# the cell's center, the cell's mass, and the part of that mass that meets the other conditions.
FRACTION, MOMENT, MASS, JOINT_MASS = range(4)


class Marginal(NamedTuple):
    """Shares of a key's whole mass. `variance` is per unit of mass and dispersion, as everywhere in the kernels."""

    share: float
    variance: float
    misfit: float
    low: float
    high: float


@compile_helper
def get_cell_count(tiers: Tiers, tier: int, partition: int, feature: int) -> int:
    return tiers.cell_starts[tier, partition, feature + 1] - tiers.cell_starts[tier, partition, feature]


@inline_helper
def get_cdf(records: Records, tiers: Tiers, leaf: Leaf, feature: int, weight: int) -> np.ndarray:
    starts, feature_count = tiers.cell_starts[leaf.tier, BINS], len(tiers.features)
    start = (
        ((leaf.start + tiers.offsets[leaf.tier].cdfs) >> 1) + weight * (starts[feature_count] + feature_count) + feature
    )
    return records.u16[start + starts[feature] : start + starts[feature + 1] + 1]


@compile_helper
def _get_bin_share(cdf: np.ndarray, index: int) -> float:
    return decode_cdf(cdf[np.uint64(index + 1)]) - decode_cdf(cdf[np.uint64(index)])


@compile_helper
def _get_code_step(code: int) -> float:
    return 6.0 / CDF_SCALE**3 * code * (CDF_SCALE - np.int64(code))


@compile_helper
def locate_value(records: Records, tiers: Tiers, leaf: Leaf, feature: int, value: float) -> tuple[float, float, float]:
    """Return the position of `value`, the roughness of the density there, and the share of its bin that may be one lump."""
    bin_count, first_bin = get_cell_count(tiers, leaf.tier, BINS, feature), tiers.features[feature, HAS_NULLS]
    if value == NULL_VALUE:
        return 0.0, 0.0, 0.0
    if tiers.features[feature, KIND] == CATEGORICAL or value == np.inf or value < -1.7e308:
        return min(max(value, 0.0) + first_bin, bin_count), 0.0, 0.0
    start = (leaf.start >> 3) + tiers.knot_starts[leaf.tier, feature]
    knots = records.f64[start : start + bin_count + 1]
    index = count_not_above(knots, value) - 1
    if index < first_bin or index == bin_count or knots[index] == value:
        return np.float64(max(index, first_bin)), 0.0, 0.0
    width = knots[index + 1] / 2 - knots[index] / 2
    shape = leaf.start + tiers.offsets[leaf.tier].bin_shapes + 2 * (tiers.cell_starts[leaf.tier, BINS, feature] + index)
    flat = (value / 2 - knots[index] / 2) / width
    tilted = flat * _ODDS[records.u8[shape]]
    share = min(max(tilted / (tilted + 1 - flat), _MIN_BIN_SHARE), 1 - 2 * _MIN_BIN_SHARE)
    cdf, step = get_cdf(records, tiers, leaf, feature, 0), 0.0
    mass = _get_bin_share(cdf, index)
    for neighbor in (index - 1, index + 1):
        if first_bin <= neighbor < bin_count and knots[neighbor + 1] > knots[neighbor]:
            other = _get_bin_share(cdf, neighbor) * width / (knots[neighbor + 1] / 2 - knots[neighbor] / 2)
            step = max(step, abs(other - mass) / (other + mass + 1e-30))
    odds, logit = _ODDS[records.u8[shape]], abs(np.int64(records.u8[shape]) - 128) / LOGIT_SCALE
    # In a lopsided bin, such as a tail, little is known beyond the mass of the half that holds the value.
    half_share = (odds if flat < 0.5 else 1.0) / (odds + 1)
    lump = decode_share(records.u8[shape + 1]) + 1.4 * half_share * min(logit / _LOPSIDED_LOGIT, 1.0) ** 3
    return index + share, 0.02 + 0.2 * logit + 0.3 * step, lump


@compile_helper
def _measure_weight_slope(cdf: np.ndarray, count_cdf: np.ndarray, index: int, first_bin: int) -> tuple[float, float]:
    """Return the relative change of a weight's mean across a bin, and its roughness, judged by the neighbors."""
    mean = _get_bin_share(cdf, index) / _get_bin_share(count_cdf, index)
    slope, largest, neighbor_count = 0.0, 0.0, 0
    for direction in (-1, 1):
        neighbor = index + direction
        if first_bin <= neighbor < len(cdf) - 1 and count_cdf[neighbor + 1] > count_cdf[neighbor]:
            step = direction * (_get_bin_share(cdf, neighbor) / _get_bin_share(count_cdf, neighbor) / mean - 1)
            step = min(max(step, -1.9), 1.9)
            slope, largest, neighbor_count = slope + step, max(largest, abs(step)), neighbor_count + 1
    if neighbor_count == 2:
        return slope / 2, 0.3 * largest
    return min(max(2 * slope, -1.9), 1.9), 1.5 * largest + (neighbor_count == 0)


@compile_helper
def integrate_bins(
    cdf: np.ndarray, count_cdf: np.ndarray, is_weighted: bool, first_bin: int, locations: np.ndarray, levels: np.ndarray
) -> Marginal:
    """Integrate over all time. `locations` is [range, end, locate_value's result]. Fill `levels[range, end]`."""
    share = variance = misfit = inner = outer = 0.0
    for index in range(len(locations)):
        low, high = locations[index, 0, 0], locations[index, 1, 0]
        is_within_bin = int(low) == int(high) and low > int(low)
        if is_within_bin:
            high = max(high, low + _MIN_BIN_SHARE)
        low_fraction = rounding = 0.0
        for end in range(2):
            position = high if end else low
            bin_index = int(position)
            code, fraction = cdf[np.uint64(bin_index)], position - bin_index
            level = decode_cdf(code)
            rounding += max(_get_code_step(code), _get_code_step(cdf[np.uint64(bin_index + (fraction > 0))]))
            if fraction > 0 and cdf[bin_index + 1] > code:
                mass, roughness = _get_bin_share(cdf, bin_index), locations[index, end, 1]
                if is_weighted:
                    slope, slope_roughness = _measure_weight_slope(cdf, count_cdf, bin_index, first_bin)
                    fraction, roughness = (
                        fraction - 0.5 * slope * fraction * (1 - fraction),
                        roughness + slope_roughness,
                    )
                level += mass * fraction
                if is_within_bin and end == 0:
                    low_fraction = fraction
                else:
                    cut = abs((fraction - low_fraction) * (1 - fraction + low_fraction))
                    variance += mass * cut
                    point_mass = locations[index, end, 2] * (
                        1.0 if min(fraction, 1 - fraction) < 1e-6 or is_within_bin else 0.7
                    )
                    misfit += mass * min(bound_cut_error(cut, roughness) + point_mass, 1.0)
            levels[index, end] = level
        rounding *= _SUMMATION_SLACK if is_weighted else 1.0
        touched = decode_cdf(cdf[int(np.ceil(high))]) - decode_cdf(cdf[int(low)])
        if high > low and touched > 0:
            share += max(levels[index, 1] - levels[index, 0], 0.0)
            misfit += rounding
            outer += touched + rounding
            inner += max(0.0, decode_cdf(cdf[int(high)]) - decode_cdf(cdf[int(np.ceil(low))]) - rounding)
    return Marginal(min(share, 1.0), variance, misfit, inner, min(outer, 1.0))


@compile_helper
def project_ranges(
    records: Records,
    tiers: Tiers,
    leaf: Leaf,
    partition: int,
    feature: int,
    weight: int,
    levels: np.ndarray,
    cells: np.ndarray,
) -> int:
    """Fill the FRACTION, MOMENT and MASS of a partition's cells from the ranges' CDF `levels`. Return the count."""
    cell_count, cdf = (
        get_cell_count(tiers, leaf.tier, partition, feature),
        get_cdf(records, tiers, leaf, feature, weight),
    )
    edges = records.u8[leaf.start + tiers.offsets[leaf.tier].edges + tiers.edge_starts[leaf.tier, partition, feature] :]
    bottom, first_range = 0.0, 0
    for cell in range(cell_count):
        top = decode_cdf(cdf[edges[cell + 1]])
        fraction = moment = 0.0
        while first_range < len(levels) and levels[first_range, 1] <= bottom:
            first_range += 1
        for index in range(first_range, len(levels) * (top > bottom)):
            if levels[index, 0] >= top:
                break
            if levels[index, 0] <= bottom and levels[index, 1] >= top:
                fraction = 1.0
                break
            low, high = (
                max(levels[index, 0] - bottom, 0.0) / (top - bottom),
                min((levels[index, 1] - bottom) / (top - bottom), 1.0),
            )
            fraction += high - low
            moment += 0.5 * (high - low) * (high + low - 1)
        cells[FRACTION, cell], cells[MOMENT, cell], cells[MASS, cell] = min(fraction, 1.0), moment, top - bottom
        bottom = top
    return cell_count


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
def interpolate_cells(
    cells: np.ndarray, count: int, feature: np.ndarray, abruptness: float
) -> tuple[float, float, float]:
    """Account for the cells that the ranges cut, given the rate JOINT_MASS / MASS of the other conditions in each.

    Return the correction to sum(FRACTION * JOINT_MASS) for the rate's slope within those cells, its variance and its
    misfit. With `abruptness`, a cell whose rate stands out may hold that excess anywhere, as after an incident.
    """
    correction = variance = misfit = 0.0
    for cell in range(count):
        fraction, mass = cells[FRACTION, cell], cells[MASS, cell]
        if not (0 < fraction < 1 and mass > 0 and cells[JOINT_MASS, cell] > 0):
            continue
        rate, cut = min(cells[JOINT_MASS, cell] / mass, 1.0), fraction * (1 - fraction)
        variance += mass * cut * rate * (1 - rate)
        if feature[KIND] == CATEGORICAL:  # The rare values that share a cell need not resemble each other.
            misfit += mass * max(min(fraction, rate) - fraction * rate, fraction * rate - max(fraction + rate - 1, 0.0))
            continue
        first = feature[HAS_NULLS]
        left, right = mass * _get_step(cells, cell - 1, first, count), mass * _get_step(cells, cell, first, count)
        correction += mass * cells[MOMENT, cell] * limit_slope(left, right, rate)
        base = max(min(rate, 1 - rate), 1e-9)
        largest = max(0.0 if np.isnan(left) else abs(left), 0.0 if np.isnan(right) else abs(right))
        if np.isnan(left) or np.isnan(right):
            # Rates change fastest toward the far end of a tail.
            variation = largest * (1.2 + 0.25 / np.sqrt(cut + 1e-3)) + base * (np.isnan(left) and np.isnan(right))
        else:
            variation = abs(left - right)
            for inner, outer in (
                (left, _get_step(cells, cell - 2, first, count)),
                (right, _get_step(cells, cell + 1, first, count)),
            ):
                if not np.isnan(outer):
                    variation = max(variation, min(abs(inner - mass * outer), abs(inner)))
            variation = 0.8 * variation + 0.1 * largest
        misfit += (
            mass
            * base
            * (bound_cut_error(cut, min(variation / base, 4.0)) + abruptness * min(largest / base, 1.0) ** 3)
        )
    return correction, variance, misfit


@compile_helper
def _get_window_share(codes: np.ndarray, fractions: np.ndarray) -> float:
    total = passing = 0.0
    for cell in range(len(codes)):
        mass = np.float64(codes[cell]) * codes[cell]
        total += mass
        passing += mass * fractions[cell]
    return passing / total if total > 0 else np.nan


@compile_helper
def _bound_drift(
    records: Records, tiers: Tiers, leaf: Leaf, feature: int, weight: int, window: int, covered: float
) -> float:
    """Bound the error, as a share of a window's mass, of assuming a constant shape in the `covered` part of it."""
    offsets, feature_count = tiers.offsets[leaf.tier], len(tiers.features)
    codes = records.u8[leaf.start + offsets.drifts + 2 * window * (feature_count + tiers.weight_count) :]
    cumulative, peak = (
        decode_share(codes[2 * feature + DRIFT_CUMULATIVE]),
        decode_share(codes[2 * feature + DRIFT_PEAK]),
    )
    if weight > 0:
        cumulative += 0.5 * decode_share(codes[2 * (feature_count + weight) + DRIFT_CUMULATIVE])
        peak += 0.5 * decode_share(codes[2 * (feature_count + weight) + DRIFT_PEAK])
    extent = max(min(covered, 1 - covered), 1 / (1 << (offsets.bucket_level - offsets.window_level)))
    return 1.3 * min(cumulative, max(peak * extent, 4 * cumulative * extent))


@compile_helper
def integrate_windows(
    records: Records,
    tiers: Tiers,
    leaf: Leaf,
    feature: int,
    weight: int,
    overall: Marginal,
    levels: np.ndarray,
    coverage: Any,
    range_share: float,
    masses: np.ndarray,
    cells: np.ndarray,
) -> Marginal:
    """Restrict `overall` to a time range that holds `range_share` of the key's mass.

    `coverage` and `masses` come from cover_periods at the window level. The result's share, variance and misfit are
    relative to the range's mass; its limits stay relative to the key's.
    """
    offsets, (first, last, unresolved) = tiers.offsets[leaf.tier], coverage
    share, variance, misfit = overall.share, overall.variance, overall.misfit
    cell_count, window_count = get_cell_count(tiers, leaf.tier, WINDOW, feature), 1 << offsets.window_level
    starts = tiers.cell_starts[leaf.tier, WINDOW]
    table = records.u8[
        leaf.start + offsets.windows + (weight * starts[len(tiers.features)] + starts[feature]) * window_count :
    ]
    if cell_count > 0:
        project_ranges(records, tiers, leaf, WINDOW, feature, weight, levels, cells)
        joint_masses = cells[JOINT_MASS, :cell_count]
        joint_masses[:], rounding = 0, 0.0
        for window in range(first, last + 1):
            codes, norm = table[window * cell_count : (window + 1) * cell_count], 0
            for cell in range(cell_count):
                norm += np.int32(codes[cell]) * np.int32(codes[cell])
            scale = masses[1, window] * range_share / max(norm, 1)
            rounding += masses[1, window] / np.sqrt(max(norm, 255**2))
            for cell in range(cell_count):
                joint_masses[cell] += scale * (np.int32(codes[cell]) * np.int32(codes[cell]))
        passing = 0.0
        for cell in range(cell_count):
            passing += cells[FRACTION, cell] * joint_masses[cell]
        if passing == 0 and overall.share > 1e-12 and masses[1, first] > 0 and masses[1, last] > 0:
            return Marginal(0.0, 0.0, 0.0, 0.0, 0.0)
        correction, cell_variance, cell_misfit = interpolate_cells(cells, cell_count, tiers.features[feature], 0.5)
        share = (passing + correction) / range_share
        growth = (
            share / max(overall.share, 1e-12) if overall.share < 0.5 else (1 - share) / max(1 - overall.share, 1e-12)
        )
        variance = variance * range_share + cell_variance / range_share
        misfit = misfit * min(max(growth, 1.0), 1 / range_share) + cell_misfit / range_share
        misfit += CODE_ERROR * rounding * np.sqrt(max(share * (1 - share), 0.0))
    for end in range(1 + (last > first)):
        window = last if end else first
        mass, covered = masses[0, window], masses[1, window] / masses[0, window]
        if not 0 < covered < 1 - 1e-9:
            continue
        rate, drift = overall.share, _bound_drift(records, tiers, leaf, feature, weight, window, covered)
        if cell_count > 0:
            rate = _get_window_share(table[window * cell_count : (window + 1) * cell_count], cells[FRACTION])
            if np.isnan(rate):
                continue
            left = right = np.nan
            if window > 0:
                other = _get_window_share(table[(window - 1) * cell_count : window * cell_count], cells[FRACTION])
                left = (rate - other) * 2 * mass / (mass + masses[0, window - 1])
            if window + 1 < window_count:
                other = _get_window_share(table[(window + 1) * cell_count : (window + 2) * cell_count], cells[FRACTION])
                right = (other - rate) * 2 * mass / (mass + masses[0, window + 1])
            # Neighbors suggest a trend, but only as much of it applies as training measured within this window.
            trend = masses[1, window] * masses[2, end] * limit_slope(left, right, rate)
            share += min(max(trend, -0.7 * mass * drift), 0.7 * mass * drift)

        misfit += mass * min(drift, 2 * min(rate, 1 - rate) + overall.misfit)
    share = min(max(share, 0.0), 1.0)
    spread = max(share * (1 - share), 0.5 * overall.share * (1 - overall.share))
    return Marginal(share, variance + unresolved * spread, misfit, overall.low, overall.high)
