"""Integration over one feature: the share of a key's whole mass that passes a set of ranges.

A feature *position* is a bin index plus the share of that bin's rows below a value.
"""

from typing import Any, NamedTuple

import numpy as np

from draftmark.model.columns import NULL_VALUE
from draftmark.model.jit import compile_helper
from draftmark.model.leaf_view import Leaf, get_cdf, get_codes
from draftmark.model.partials import bound_cut_error
from draftmark.model.quantize import CDF_SCALE, LOGIT_SCALE, decode_cdf, decode_share
from draftmark.model.search import count_not_above
from draftmark.model.spans import cast_span
from draftmark.model.tiers import CATEGORICAL

# One end of a range within one leaf: its position, the roughness of the density there, the share of its bin that may
# be one lump, and its cumulative share under the current weight. Range i has the cuts 2 * i and 2 * i + 1.
CUT_DTYPE = np.dtype([(name, np.float64) for name in ("position", "roughness", "lump", "level")])

_ZERO_LOGIT_CODE = 128
_ODDS = np.exp((np.arange(256) - _ZERO_LOGIT_CODE) / LOGIT_SCALE)
_BELOW_ALL_NUMBERS = -1.7e308  # The lower bound of an unbounded range, whose distance to a knot would overflow.
_MIN_BIN_SHARE = 1e-9  # A value inside a bin must not count as one of its edges.
_MIN_ROUGHNESS = 0.02  # No density is known to be flat within a bin.
_TILT_ROUGHNESS = 0.2  # Per unit of logit: the tilt is a one-parameter fit, which errs more as it grows.
_STEP_ROUGHNESS = 0.3  # Per unit of relative step to a neighboring bin: part of that step lies within the bin.
_LOPSIDED_LOGIT = 3.0  # From this tilt on, a bin is a tail, where little is known beyond the mass of each half.
_LOPSIDED_LUMP = 1.4  # Times the share of the half that holds the value; it makes up for _INTERIOR_LUMP.
_LUMP_WEIGHT = 3.0  # The rows of one repeated value can weigh this many times their bin's mean.
_INTERIOR_LUMP = 0.7  # A cut away from a bin's edges already puts part of a lump on the right side.
_EDGE_FRACTION = 1e-6  # A cut nearer than this to a bin's edge may miss a whole lump.
_MAX_WEIGHT_SLOPE = 1.9  # A relative slope of 2 would make a weight's mean zero at one edge of the bin.
_INTERPOLATED_SLOPE_ROUGHNESS = 0.3  # With two neighbors, only the curvature of the mean is unknown.
_EXTRAPOLATED_SLOPE_ROUGHNESS = 1.5  # With one neighbor, the bin is a tail, where the mean can change faster.
_SUMMATION_SLACK = 6.0  # Weights are summed in float32, which errs by more than the 16-bit codes do.


class Marginal(NamedTuple):
    """Shares of a key's whole mass. `variance` is per unit of mass and dispersion, as everywhere in the kernels."""

    share: float
    variance: float
    misfit: float
    low: float
    high: float


@compile_helper
def _get_bin_share(cdf: np.ndarray, index: int) -> float:
    return decode_cdf(cdf[index + 1]) - decode_cdf(cdf[index])


@compile_helper
def _get_code_step(code: int) -> float:
    """Return the derivative of decode_cdf."""
    return 6.0 / CDF_SCALE**3 * code * (CDF_SCALE - np.int64(code))


@compile_helper
def _measure_density_step(cdf: np.ndarray, knots: np.ndarray, index: int, first_bin: int) -> float:
    """Return the largest relative difference between the density of a bin and that of a neighbor."""
    mass, width, step = _get_bin_share(cdf, index), knots[index + 1] / 2 - knots[index] / 2, 0.0
    for side in range(2):
        neighbor = index - 1 + 2 * side
        if first_bin <= neighbor < len(cdf) - 1 and knots[neighbor + 1] > knots[neighbor]:
            other = _get_bin_share(cdf, neighbor) * width / (knots[neighbor + 1] / 2 - knots[neighbor] / 2)
            step = max(step, abs(other - mass) / (other + mass + 1e-30))
    return step


@compile_helper
def locate_value(leaf: Leaf, feature: Any, value: float) -> tuple[float, float, float]:
    """Return the position, roughness and lump of the cut at `value`."""
    bin_count, first_bin = feature.bin_count, feature.first_bin
    if value == NULL_VALUE:
        return 0.0, 0.0, 0.0
    if feature.kind == CATEGORICAL or value == np.inf or value < _BELOW_ALL_NUMBERS:
        return min(max(value, 0.0) + first_bin, np.float64(bin_count)), 0.0, 0.0
    knots = cast_span(leaf.record, feature.knots, np.float64, bin_count + 1)
    index = count_not_above(knots, value) - 1
    if index < first_bin or index == bin_count or knots[index] == value:
        return np.float64(max(index, first_bin)), 0.0, 0.0
    codes = get_codes(leaf, feature.bin_shapes + 2 * index, 2)
    odds, logit = _ODDS[codes[0]], abs(np.int64(codes[0]) - _ZERO_LOGIT_CODE) * (1 / LOGIT_SCALE)
    flat = (value / 2 - knots[index] / 2) / (knots[index + 1] / 2 - knots[index] / 2)
    share = min(max(flat * odds / (flat * odds + 1 - flat), _MIN_BIN_SHARE), 1 - 2 * _MIN_BIN_SHARE)
    step = _measure_density_step(get_cdf(leaf, feature, 0), knots, index, first_bin)
    half_share, tilt = (odds if flat < 0.5 else 1.0) / (odds + 1), min(logit * (1 / _LOPSIDED_LOGIT), 1.0)
    lump = decode_share(codes[1]) + _LOPSIDED_LUMP * half_share * tilt * tilt * tilt
    return index + share, _MIN_ROUGHNESS + _TILT_ROUGHNESS * logit + _STEP_ROUGHNESS * step, lump


@compile_helper
def _limit_weight_slope(slope: float) -> float:
    return min(max(slope, -_MAX_WEIGHT_SLOPE), _MAX_WEIGHT_SLOPE)


@compile_helper
def _measure_weight_slope(cdf: np.ndarray, count_cdf: np.ndarray, index: int, first_bin: int) -> tuple[float, float]:
    """Return the relative change of a weight's mean across a bin, and its roughness, judged by the neighbors."""
    mass, count = _get_bin_share(cdf, index), _get_bin_share(count_cdf, index)
    slope, largest, neighbor_count = 0.0, 0.0, 0
    for side in range(2):
        direction = 2 * side - 1
        neighbor = index + direction
        if first_bin <= neighbor < len(cdf) - 1 and count_cdf[neighbor + 1] > count_cdf[neighbor]:
            ratio = _get_bin_share(cdf, neighbor) * count / (_get_bin_share(count_cdf, neighbor) * mass)
            step = _limit_weight_slope(direction * (ratio - 1))
            slope, largest, neighbor_count = slope + step, max(largest, abs(step)), neighbor_count + 1
    if neighbor_count == 2:
        return slope / 2, _INTERPOLATED_SLOPE_ROUGHNESS * largest
    return _limit_weight_slope(2 * slope), _EXTRAPOLATED_SLOPE_ROUGHNESS * largest + (neighbor_count == 0)


@compile_helper
def _count_forced_codes(cdf: np.ndarray, knot: int) -> np.int64:
    """Return how many codes `knot` may be off: next to a huge outlier, each non-empty bin is rounded up to one code."""
    first = last = knot
    while first > 0 and cdf[first] - cdf[first - 1] <= 1:
        first -= 1
    while last < len(cdf) - 1 and cdf[last + 1] - cdf[last] <= 1:
        last += 1
    return np.int64(cdf[last] - cdf[first])


@compile_helper
def _bound_bin_error(cut: Any, fraction: float, low_fraction: float, roughness: float, lump_factor: float) -> Any:
    """Return the variance and misfit, per unit of a bin's mass, of taking its part from low_fraction to fraction."""
    variance = abs((fraction - low_fraction) * (1 - fraction + low_fraction))
    lump = cut.lump * max(lump_factor, min(fraction, 1 - fraction) < _EDGE_FRACTION)
    return variance, min(bound_cut_error(variance, roughness) + lump, 1.0)


@compile_helper
def integrate_bins(leaf: Leaf, feature: Any, weight: int, cuts: np.ndarray) -> Marginal:
    """Integrate the ranges between `cuts` over all time, and set each cut's level."""
    cdf, count_cdf = get_cdf(leaf, feature, weight), get_cdf(leaf, feature, 0)
    share = variance = misfit = inner = outer = 0.0
    for index in range(len(cuts) >> 1):
        low, high = cuts[2 * index].position, cuts[2 * index + 1].position
        is_within_bin = int(low) == int(high) and low > int(low)
        if is_within_bin:
            high = max(high, low + _MIN_BIN_SHARE)
        lump_factor = 1.0 if is_within_bin else _INTERIOR_LUMP
        if high <= int(low) + 1 and high - low < 0.5:  # A narrow range can be one lump, also if it starts at a knot.
            lump_factor = _LUMP_WEIGHT if weight > 0 else 1.0
        low_fraction = rounding = 0.0
        for end in range(2):
            cut, position = cuts[2 * index + end], high if end else low
            bin_index = int(position)
            fraction = position - bin_index
            code, next_code = cdf[bin_index], cdf[bin_index + (fraction > 0)]
            level = decode_cdf(code)
            step = max(_get_code_step(code), _get_code_step(next_code))
            rounding += step * (_SUMMATION_SLACK + _count_forced_codes(cdf, bin_index)) if weight > 0 else step
            if next_code > code:
                mass, roughness = decode_cdf(next_code) - level, cut.roughness
                if weight > 0:
                    slope, slope_roughness = _measure_weight_slope(cdf, count_cdf, bin_index, feature.first_bin)
                    fraction -= 0.5 * slope * fraction * (1 - fraction)
                    roughness += slope_roughness
                level += mass * fraction
                if is_within_bin and end == 0:
                    low_fraction = fraction
                else:
                    errors = _bound_bin_error(cut, fraction, low_fraction, roughness, lump_factor)
                    variance, misfit = variance + mass * errors[0], misfit + mass * errors[1]
            cut.level = level
        outer_codes = cdf[int(low)], cdf[int(np.ceil(high))]
        if high > low and outer_codes[1] > outer_codes[0]:
            share += max(cuts[2 * index + 1].level - cuts[2 * index].level, 0.0)
            misfit += rounding
            outer += decode_cdf(outer_codes[1]) - decode_cdf(outer_codes[0]) + rounding
            inner += max(0.0, decode_cdf(cdf[int(high)]) - decode_cdf(cdf[int(np.ceil(low))]) - rounding)
    return Marginal(min(share, 1.0), variance, misfit, inner, min(outer, 1.0))
