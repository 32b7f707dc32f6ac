"""Integration over event time: a key's exact bucket totals, interpolated at the two ends of a range."""

import math
from typing import NamedTuple

import numpy as np

from draftmark.model.jit import compile_helper
from draftmark.model.leaf_view import Leaves, load_code, load_dispersion, load_total, load_words, locate_prefixes
from draftmark.model.leaves.time_positions import START, START_ERROR, STOP, STOP_ERROR
from draftmark.model.partials import bound_cut_error
from draftmark.model.quantize import MAX_BUCKET_MISFIT, PREFIX_SCALE, decode_share
from draftmark.model.vectors import Vector, broadcast_value, has_any_lane, select_value, unpack_bits

_UNDETECTED_VARIANCE = 1.8  # Departures from the table's arrival rate that hide in the noise add to that noise.
_BURST_ROUGHNESS = 1.5  # From here on, the bound grows to the whole bucket wherever it is cut.
_MIN_ROUGHNESS = 0.02  # Training cannot measure a departure from the table's arrival rate below this.
_MEAN_NOISE_SIGMAS = 1.5  # A step in a weight's mean within this many standard errors is noise.
_MEAN_STEP_ROUGHNESS = 2.0  # The whole step in the mean may happen within the bucket, on either side of the cut.
_LARGE_STEP_PEAK = 1.5  # Times the cube of a step: a large step on one side only can be the start of a peak.
_PEAK_CUT_SCALE = 8.0  # A peak counts fully once f * (1 - f) reaches 1/8, for a cut at the share f.
_HIDDEN_WEIGHT = 1.7  # The rows of an anomaly can also be much heavier than the others.
_MAX_HIDDEN_RATIO = 2.0  # An undetected anomaly is at most this multiple of the range's estimate plus one row.
_ROUNDING_CODES = 2.0  # Each end of a range errs by at most one prefix code.
# A range of a few buckets is finer than what training tested, and may consist largely of an anomaly that stayed
# within this many standard deviations of its bucket's mass.
_NARROW_RANGE_BUCKETS = 4.0
_UNDETECTED_SIGMAS = 1.5


class TimeMass(NamedTuple):
    estimate: Vector
    variance: Vector
    misfit: Vector
    low: Vector
    high: Vector
    hidden_mass: Vector  # Misfit that no filter reduces: an anomaly need not have the shape of the other rows.
    total: Vector  # Over all time.
    dispersion: Vector
    start_code: Vector  # The prefix code at each end of the range.
    stop_code: Vector


@compile_helper
def _load_bucket(leaves: Leaves, weight: int, bucket: Vector) -> tuple[Vector, Vector]:
    """Return the code of the mass before `bucket`, and that of its own mass."""
    words = load_words(leaves, locate_prefixes(leaves, weight) - 4, 4 * bucket)
    before = select_value(bucket > 0, unpack_bits(words, 0, 32), 0.0)
    return before, unpack_bits(words, 32, 32) - before


@compile_helper
def _load_neighborhood(leaves: Leaves, weight: int, bucket: Vector) -> tuple[Vector, Vector, Vector]:
    """Return the mass codes of the buckets bucket - 1 to bucket + 1, with 0 for those that do not exist."""
    earlier = load_words(leaves, locate_prefixes(leaves, weight) - 8, 4 * bucket)
    later = load_words(leaves, locate_prefixes(leaves, weight), 4 * bucket)
    before, after = select_value(bucket > 0, unpack_bits(earlier, 32, 32), 0.0), unpack_bits(later, 0, 32)
    left = before - select_value(bucket > 1, unpack_bits(earlier, 0, 32), 0.0)
    right = select_value(bucket + 1 < 1 << leaves.offsets.bucket_level, unpack_bits(later, 32, 32) - after, 0.0)
    return left, after - before, right


@compile_helper
def _measure_excess(leaves: Leaves, weight: int, bucket: Vector) -> tuple[Vector, Vector]:
    """Return the share of a bucket's mass above what its rows would have at its lower and higher neighbor's mean."""
    masses, counts = _load_neighborhood(leaves, weight, bucket), _load_neighborhood(leaves, np.int64(0), bucket)
    largest, smallest = broadcast_value(0.0), broadcast_value(1.0)
    for neighbor in range(0, 3, 2):
        excess = 1 - counts[1] * masses[neighbor] / (counts[neighbor] * masses[1])
        excess = select_value(counts[neighbor] > 0, excess, np.nan)
        largest, smallest = max(largest, excess), min(smallest, excess)
    return largest, min(smallest, largest)


@compile_helper
def _bound_bucket_misfit(leaves: Leaves, weight: int, bucket: Vector, cut: Vector, relative_variance: Vector) -> Vector:
    """Bound the error, as a share of the bucket's mass, of cutting it in proportion to the table's rows."""
    misfit_code = load_code(leaves, leaves.offsets.bucket_misfits, bucket)
    roughness, peak_error = _MIN_ROUGHNESS + MAX_BUCKET_MISFIT * decode_share(misfit_code), broadcast_value(0.0)
    if weight > 0:
        step, peak = _measure_excess(leaves, weight, bucket)
        noise = math.sqrt(relative_variance)
        roughness += _MEAN_STEP_ROUGHNESS * max(0.0, step - _MEAN_NOISE_SIGMAS * noise)
        # A peak may lie entirely on either side.
        peak = max(peak, _LARGE_STEP_PEAK * step * step * step)
        peak_error = max(0.0, peak - noise) * min(_PEAK_CUT_SCALE * cut, 1.0)
    return peak_error + bound_cut_error(cut, roughness) + max(roughness - _BURST_ROUGHNESS, 0.0) / 2


@compile_helper
def _bound_hidden_mass(estimate: Vector, edge_mass: Vector, dispersion: Vector) -> Vector:
    is_narrow = estimate < _NARROW_RANGE_BUCKETS * edge_mass
    if not has_any_lane(is_narrow):
        return broadcast_value(0.0)
    narrowness = 1 - estimate / (_NARROW_RANGE_BUCKETS * edge_mass)
    anomaly = _UNDETECTED_SIGMAS * math.sqrt(edge_mass * dispersion) * narrowness
    return select_value(is_narrow, min(anomaly, _MAX_HIDDEN_RATIO * (estimate + dispersion)), 0.0)


@compile_helper
def integrate_time(leaves: Leaves, weight: int, positions: np.ndarray) -> TimeMass:
    """Return the mass under `weight` between positions[START] and positions[STOP], for keys with buckets."""
    total, dispersion, zero = load_total(leaves, weight), load_dispersion(leaves, weight), broadcast_value(0.0)
    start, stop, bucket_count = positions[START], positions[STOP], 1 << leaves.offsets.bucket_level
    whole = TimeMass(total, zero, zero, total, total, zero, total, dispersion, zero, broadcast_value(PREFIX_SCALE))
    is_partial, scale = (total > 0) & ((start > 0) | (stop < bucket_count)), total * (1 / PREFIX_SCALE)
    if not has_any_lane(is_partial):
        return whole
    first, last = min(math.floor(start), bucket_count - 1), min(math.floor(stop), bucket_count - 1)
    first_before, first_code = _load_bucket(leaves, weight, first)
    last_before, last_code = _load_bucket(leaves, weight, last)
    low = max(0.0, last_before + last_code * (stop >= last + 1) - first_before - first_code * (start > first)) * scale
    estimate, high, variance, misfit, edge_mass = low, low, zero, zero, zero
    for end in range(2):
        bucket, mass = (last, last_code * scale) if end else (first, first_code * scale)
        share = min(stop, bucket + 1.0) - max(start, bucket)
        is_cut = (share > 0) & (share < 1) & (mass > 0) & ((last > first) | (end == 0))
        if not has_any_lane(is_cut):
            continue
        mass, cut = select_value(is_cut, mass, 0.0), share * (1 - share)
        bucket_dispersion = min(dispersion, mass)
        error = positions[START_ERROR + end] + positions[STOP_ERROR] * (first == last)
        error += _bound_bucket_misfit(leaves, weight, bucket, cut, bucket_dispersion / mass)
        estimate += mass * share
        high += mass
        variance += mass * cut * bucket_dispersion * _UNDETECTED_VARIANCE
        misfit += select_value(is_cut, mass * error, 0.0)
        edge_mass = max(edge_mass, mass)
    hidden_mass = _bound_hidden_mass(estimate, edge_mass, min(dispersion, edge_mass))
    # Next to a huge outlier, the weight of a bucket's rows can round to zero. Only a count of zero is a proof,
    # and only while one row takes at least one code.
    rounding = select_value((high > 0) | (weight > 0) | (scale > 1), _ROUNDING_CODES * scale, 0.0)
    if weight > 0:
        hidden_mass *= _HIDDEN_WEIGHT
    else:
        is_exact, counts = rounding < 0.5, (math.floor(low + 0.5), math.floor(high + 0.5))
        estimate = select_value(is_exact & (high <= low), counts[0], estimate)
        low, high, rounding = select_value(is_exact, (counts[0], counts[1], zero), (low, high, rounding))
    misfit, low, high = misfit + rounding, max(low - rounding, 0.0), high + rounding
    start_code, stop_code = first_before + (start - first) * first_code, last_before + (stop - last) * last_code
    part = TimeMass(estimate, variance, misfit, low, high, hidden_mass, total, dispersion, start_code, stop_code)
    return select_value(is_partial, part, whole)
