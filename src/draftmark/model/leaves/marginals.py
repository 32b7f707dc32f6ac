"""Integration over one feature: the share of a key's whole mass that passes a set of ranges.

A feature *position* is a bin index plus the share of that bin's rows below a value.
"""

import math
from typing import Any, NamedTuple

import numpy as np

from draftmark.model.columns import NULL_VALUE
from draftmark.model.jit import compile_helper
from draftmark.model.leaf_view import Leaves, load_code_pair, load_floats, load_words, locate_cdf
from draftmark.model.partials import bound_cut_error
from draftmark.model.quantize import CDF_SCALE, LOGIT_SCALE, decode_cdf, decode_share
from draftmark.model.tiers import CATEGORICAL
from draftmark.model.vector_memory import gather_floats
from draftmark.model.vectors import Mask, Vector, broadcast_value, has_any_lane, select_value, unpack_bits

# A cut is one end of a range within a leaf: its position, the roughness of the density there, the share of its bin that
# may be one lump, and its cumulative share under the count and under the last other weight.
# Range i has the cuts 2 * i and 2 * i + 1.
POSITION, ROUGHNESS, LUMP, _COUNT_LEVEL, _WEIGHT_LEVEL = range(5)
CUT_FIELD_COUNT = 5

_ZERO_LOGIT_CODE = 128
ODDS_OF_CODE = np.exp((np.arange(256) - _ZERO_LOGIT_CODE) / LOGIT_SCALE)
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

    share: Vector
    variance: Vector
    misfit: Vector
    low: Vector
    high: Vector
    change: Vector  # The share that a brief change may have moved, whose rows can be unusual in other features too.


@compile_helper
def get_level_field(weight: int) -> int:
    return _WEIGHT_LEVEL if weight else _COUNT_LEVEL


@compile_helper
def _load_codes(leaves: Leaves, feature: Any, weight: int, index: Vector) -> tuple[Vector, Vector, Vector, Vector]:
    """Return the CDF's codes at the knots index - 1 to index + 2. Those outside the feature's knots are arbitrary."""
    words = load_words(leaves, locate_cdf(feature, weight) - 2, 2 * index)
    return unpack_bits(words, 0, 16), unpack_bits(words, 16, 16), unpack_bits(words, 32, 16), unpack_bits(words, 48, 16)


@compile_helper
def _decode_bin_share(code: Vector, next_code: Vector) -> Vector:
    return select_value(next_code > code, decode_cdf(next_code) - decode_cdf(code), 0.0)


@compile_helper
def _decode_bin_shares(codes: Any) -> tuple[Vector, Vector, Vector]:
    """Return the shares of the three bins between the results of _load_codes."""
    left, right = _decode_bin_share(codes[0], codes[1]), _decode_bin_share(codes[2], codes[3])
    return left, _decode_bin_share(codes[1], codes[2]), right


@compile_helper
def _get_code_step(code: Vector) -> Vector:
    """Return the derivative of decode_cdf."""
    return 6.0 / CDF_SCALE**3 * code * (CDF_SCALE - code)


@compile_helper
def _has_neighbor(feature: Any, neighbor: Vector) -> Mask:
    return (neighbor >= feature.first_bin) & (neighbor < feature.bin_count)


@compile_helper
def _measure_density_step(leaves: Leaves, feature: Any, index: Vector, low: Vector, high: Vector) -> Vector:
    """Return the largest relative difference between the density of the bin [low, high) and that of a neighbor."""
    shares, step = _decode_bin_shares(_load_codes(leaves, feature, np.int64(0), index)), broadcast_value(0.0)
    for side in range(2):
        knot = load_floats(leaves, feature.knots, 8 * min(max(index + (3 * side - 1), 0.0), feature.bin_count))
        width = knot / 2 - high / 2 if side else low / 2 - knot / 2
        other = shares[2 * side] * (high / 2 - low / 2) / width
        is_compared = _has_neighbor(feature, index + (2 * side - 1)) & (width > 0)
        step = max(step, select_value(is_compared, abs(other - shares[1]) / (other + shares[1] + 1e-30), 0.0))
    return step


@compile_helper
def _find_last_knot(leaves: Leaves, feature: Any, value: float) -> Vector:
    """Return the index of the last knot that is at most `value`, or 0 if there is none."""
    index, length = broadcast_value(0.0), feature.bin_count + 1
    while length > 1:
        half = length >> 1
        index = select_value(load_floats(leaves, feature.knots + 8 * half, 8 * index) <= value, index + half, index)
        length -= half
    return index


@compile_helper
def locate_value(leaves: Leaves, feature: Any, value: float, odds_of_code: np.ndarray) -> tuple[Vector, Vector, Vector]:
    """Return the position, roughness and lump of the cut at `value`."""
    bin_count, first_bin, zero = feature.bin_count, feature.first_bin, broadcast_value(0.0)
    if value == NULL_VALUE:
        return zero, zero, zero
    if feature.kind == CATEGORICAL or value == np.inf or value < _BELOW_ALL_NUMBERS:
        return broadcast_value(min(max(value, 0.0) + first_bin, np.float64(bin_count))), zero, zero
    knot = _find_last_knot(leaves, feature, value)
    index, edge_cut = min(knot, bin_count - 1), (max(knot, first_bin), zero, zero)
    low, high = load_floats(leaves, feature.knots, 8 * index), load_floats(leaves, feature.knots + 8, 8 * index)
    is_inside = _has_neighbor(feature, knot) & (low < value)
    if not has_any_lane(is_inside):
        return edge_cut
    tilt_code, lump_code = load_code_pair(leaves, feature.bin_shapes, 2 * index)
    odds, logit = gather_floats(odds_of_code, tilt_code), abs(tilt_code - _ZERO_LOGIT_CODE) * (1 / LOGIT_SCALE)
    flat = (value / 2 - low / 2) / (high / 2 - low / 2)
    share = min(max(_MIN_BIN_SHARE, flat * odds / (flat * odds + 1 - flat)), 1 - 2 * _MIN_BIN_SHARE)
    step = _measure_density_step(leaves, feature, index, low, high)
    half_share, tilt = select_value(flat < 0.5, odds, 1.0) / (odds + 1), min(logit * (1 / _LOPSIDED_LOGIT), 1.0)
    lump = decode_share(lump_code) + _LOPSIDED_LUMP * half_share * tilt * tilt * tilt
    roughness = _MIN_ROUGHNESS + _TILT_ROUGHNESS * logit + _STEP_ROUGHNESS * step
    return select_value(is_inside, (index + share, roughness, lump), edge_cut)


@compile_helper
def _limit_weight_slope(slope: Vector) -> Vector:
    return min(max(slope, -_MAX_WEIGHT_SLOPE), _MAX_WEIGHT_SLOPE)


@compile_helper
def _measure_weight_slope(leaves: Leaves, feature: Any, index: Vector, masses: Any) -> tuple[Vector, Vector]:
    """Return the relative change of a weight's mean across a bin, and its roughness, judged by the neighbors."""
    counts = _decode_bin_shares(_load_codes(leaves, feature, np.int64(0), index))
    slope = largest = neighbor_count = broadcast_value(0.0)
    for side in range(2):
        direction = 2 * side - 1
        is_compared = _has_neighbor(feature, index + direction) & (counts[2 * side] > 0)
        ratio = masses[2 * side] * counts[1] / (counts[2 * side] * masses[1])
        step = select_value(is_compared, _limit_weight_slope(direction * (ratio - 1)), 0.0)
        slope, largest, neighbor_count = slope + step, max(largest, abs(step)), neighbor_count + is_compared
    return select_value(
        neighbor_count == 2,
        (slope / 2, _INTERPOLATED_SLOPE_ROUGHNESS * largest),
        (_limit_weight_slope(2 * slope), _EXTRAPOLATED_SLOPE_ROUGHNESS * largest + (neighbor_count == 0)),
    )


@compile_helper
def _count_forced_codes(leaves: Leaves, feature: Any, weight: int, knot: Vector, codes: Any, is_needed: Mask) -> Vector:
    """Return how many codes `knot` may be off: next to a huge outlier, each non-empty bin is rounded up to one code."""
    count = broadcast_value(0.0)
    for side in range(2):
        index, size, is_forced = knot + (side - 1), codes[side + 1] - codes[side], is_needed
        while True:
            is_forced &= (size <= 1) & (index >= 0) & (index < feature.bin_count)
            if not has_any_lane(is_forced):
                break
            count, index = count + size * is_forced, index + (2 * side - 1) * is_forced
            neighbors = _load_codes(leaves, feature, weight, index)
            size = neighbors[2] - neighbors[1]
    return count


@compile_helper
def _bound_bin_error(
    lump: Vector, fraction: Vector, low_fraction: Vector, roughness: Vector, lump_factor: Vector
) -> tuple[Vector, Vector]:
    """Return the variance and misfit, per unit of a bin's mass, of taking its part from low_fraction to fraction."""
    variance = abs((fraction - low_fraction) * (1 - fraction + low_fraction))
    lump *= max(lump_factor, min(fraction, 1 - fraction) < _EDGE_FRACTION)
    return variance, min(bound_cut_error(variance, roughness) + lump, 1.0)


@compile_helper
def integrate_bins(leaves: Leaves, feature: Any, weight: int, cuts: np.ndarray) -> Marginal:
    """Integrate the ranges between `cuts` over all time, and set each cut's level."""
    share = variance = misfit = inner = outer = zero = broadcast_value(0.0)
    field = get_level_field(weight)
    for index in range(len(cuts) >> 1):
        low, high = cuts[2 * index, POSITION], cuts[2 * index + 1, POSITION]
        is_within_bin = (math.floor(low) == math.floor(high)) & (low > math.floor(low))
        high = select_value(is_within_bin, max(high, low + _MIN_BIN_SHARE), high)
        # A narrow range can be one lump, also if it starts at a knot.
        lump_factor = select_value(
            (high <= math.floor(low) + 1) & (high - low < 0.5),
            _LUMP_WEIGHT if weight > 0 else 1.0,
            select_value(is_within_bin, 1.0, _INTERIOR_LUMP),
        )
        low_fraction = rounding = zero
        low_codes = high_codes = zero, zero  # At the knots on both sides of each cut.
        for end in range(2):
            cut, position = cuts[2 * index + end], high if end else low
            if not has_any_lane((position > 0) & (position < feature.bin_count)):  # Such as an unbounded end.
                cut[field] = level = select_value(position > 0, 1.0, 0.0)
                low_codes, high_codes = high_codes, (level * CDF_SCALE, level * CDF_SCALE)
                continue
            bin_index = math.floor(position)
            fraction, codes = position - bin_index, _load_codes(leaves, feature, weight, bin_index)
            code, next_code = codes[1], select_value(fraction > 0, codes[2], codes[1])
            low_codes, high_codes = high_codes, (code, next_code)
            level, step = decode_cdf(code), max(_get_code_step(code), _get_code_step(next_code))
            if weight > 0:
                step *= _SUMMATION_SLACK + _count_forced_codes(leaves, feature, weight, bin_index, codes, step > 0)
            rounding += step
            is_cut = next_code > code
            if has_any_lane(is_cut):
                masses, roughness = _decode_bin_shares(codes), cut[ROUGHNESS]
                if weight > 0:
                    slope, slope_roughness = _measure_weight_slope(leaves, feature, bin_index, masses)
                    fraction -= 0.5 * slope * fraction * (1 - fraction)
                    roughness += slope_roughness + leaves.dependence.weights[feature.number, weight]
                level += select_value(is_cut, masses[1] * fraction, 0.0)
                errors = _bound_bin_error(cut[LUMP], fraction, low_fraction, roughness, lump_factor)
                if end == 0:
                    low_fraction = select_value(is_cut & is_within_bin, fraction, 0.0)
                    is_cut &= ~is_within_bin
                variance += select_value(is_cut, masses[1] * errors[0], 0.0)
                misfit += select_value(is_cut, masses[1] * errors[1], 0.0)
            cut[field] = level
        has_rows = (high > low) & (high_codes[1] > low_codes[0])
        share += select_value(has_rows, max(cuts[2 * index + 1, field] - cuts[2 * index, field], 0.0), 0.0)
        misfit += select_value(has_rows, rounding, 0.0)
        outer += select_value(has_rows, _decode_bin_share(low_codes[0], high_codes[1]) + rounding, 0.0)
        inner += select_value(has_rows, max(0.0, _decode_bin_share(low_codes[1], high_codes[0]) - rounding), 0.0)
    return Marginal(min(share, 1.0), variance, misfit, inner, min(outer, 1.0), zero)
