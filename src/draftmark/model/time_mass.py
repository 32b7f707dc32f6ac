"""Integration over event time: a key's exact bucket totals, interpolated at the two ends of a range.

A time *position* is a bucket index plus the share of the whole table's rows in that bucket that come earlier.
"""

from typing import NamedTuple

import numpy as np

from draftmark.model.jit import compile_helper
from draftmark.model.leaf_model import Timeline
from draftmark.model.leaf_view import Leaf, get_dispersion, get_prefixes, get_total
from draftmark.model.partials import bound_cut_error
from draftmark.model.quantize import MAX_BUCKET_MISFIT, PREFIX_SCALE, decode_share
from draftmark.model.search import count_not_above
from draftmark.model.time_grid import PROFILE_FIRST, PROFILE_LAST, PROFILE_ROWS, TimeLevels

START, STOP, START_ERROR, STOP_ERROR = range(4)
WHOLE, COVERED, CENTER = range(3)  # The rows that cover_periods fills.

_MIN_POSITION_SHARE = 1e-6  # A time inside a bucket's range of rows must not count as one of its edges.
_DENSITY_NEIGHBORS = 2  # The finest buckets on each side whose density shows how uneven the table's arrivals are.
_DENSITY_NOISE_SIGMAS = 2.0  # A density step within this many Poisson deviations is noise.
_DENSITY_STEP_ROUGHNESS = 0.5  # About half of the step to a neighbor falls within the bucket.
_MAX_DENSITY_STEP = 4.0  # Beyond this step, bound_cut_error already allows any split of the bucket.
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
    estimate: float
    variance: float
    misfit: float
    low: float
    high: float
    hidden_mass: float  # Misfit that no filter reduces: an anomaly need not have the shape of the other rows.


class Coverage(NamedTuple):
    """The periods of one level that a range touches, and the share of its mass that whole periods leave unresolved."""

    first: int
    last: int
    unresolved: float


@compile_helper
def _get_density(timeline: Timeline, bucket: int) -> float:
    profile = timeline.profile
    return profile[PROFILE_ROWS, bucket] / max(
        profile[PROFILE_LAST, bucket] - profile[PROFILE_FIRST, bucket] + timeline.step_us, 1.0
    )


@compile_helper
def _measure_table_roughness(timeline: Timeline, bucket: int) -> float:
    bucket_count = len(timeline.starts)
    roughness = 1.0 if bucket_count == 1 else 0.0
    noise = _DENSITY_NOISE_SIGMAS / np.sqrt(timeline.profile[PROFILE_ROWS, bucket])
    for neighbor in range(max(bucket - _DENSITY_NEIGHBORS, 0), min(bucket + _DENSITY_NEIGHBORS + 1, bucket_count)):
        step = abs(_get_density(timeline, neighbor) / _get_density(timeline, bucket) - 1) - noise
        roughness = max(roughness, _DENSITY_STEP_ROUGHNESS * min(step, _MAX_DENSITY_STEP))
    return roughness


@compile_helper
def locate_time(timeline: Timeline, levels: TimeLevels, time: float, end: int, positions: np.ndarray) -> float:
    """Fill positions[level, end] and its error for `end` START or STOP. Return the table's rows before `time`."""
    fine = count_not_above(timeline.starts[1:], min(time, 1e300))
    rows, first, last = (
        timeline.profile[PROFILE_ROWS, fine],
        timeline.profile[PROFILE_FIRST, fine],
        timeline.profile[PROFILE_LAST, fine],
    )
    rows_before, error_rows = timeline.cumulative_rows[fine] + rows * (time > last), 0.0
    if first < time <= last:
        share = np.ceil((time - first) / timeline.step_us) * timeline.step_us / (last - first + timeline.step_us)
        share = min(max(share, _MIN_POSITION_SHARE), 1 - _MIN_POSITION_SHARE)
        rows_before += rows * share
        roughness = _measure_table_roughness(timeline, fine)
        # Where neighboring buckets differ much, arrivals come in bursts, and one can lie on either side of the cut.
        error_rows = rows * (bound_cut_error(share * (1 - share), roughness) + 1.5 * roughness * roughness)
    for level in range(len(levels.first_fine)):
        bucket = levels.bucket_of_fine[level, fine]
        low = timeline.cumulative_rows[levels.first_fine[level, bucket]]
        bucket_rows = max(timeline.cumulative_rows[levels.first_fine[level, bucket + 1]] - low, 1)
        positions[level, end] = bucket + (rows_before - low) / bucket_rows
        positions[level, START_ERROR + end] = error_rows / bucket_rows
    return rows_before


@compile_helper
def _get_prefix(prefixes: np.ndarray, bucket: int) -> float:
    """Return the code of the mass before `bucket`."""
    return np.float64(prefixes[bucket - 1]) if bucket > 0 else 0.0


@compile_helper
def _get_bucket_code(prefixes: np.ndarray, bucket: int) -> float:
    return prefixes[bucket] - _get_prefix(prefixes, bucket)


@compile_helper
def _interpolate_prefix(prefixes: np.ndarray, position: float) -> float:
    bucket = int(position)
    before = _get_prefix(prefixes, bucket)
    return before + (position - bucket) * (prefixes[bucket] - before) if position > bucket else before


@compile_helper
def _measure_excess(prefixes: np.ndarray, count_prefixes: np.ndarray, bucket: int) -> tuple[float, float]:
    """Return the share of a bucket's mass above what its rows would have at its lower and higher neighbor's mean."""
    mass, count = _get_bucket_code(prefixes, bucket), _get_bucket_code(count_prefixes, bucket)
    largest, smallest = 0.0, 1.0
    for side in range(2):
        neighbor = bucket - 1 + 2 * side
        if 0 <= neighbor < len(prefixes):
            neighbor_count = _get_bucket_code(count_prefixes, neighbor)
            if neighbor_count > 0:
                excess = 1 - count * _get_bucket_code(prefixes, neighbor) / (neighbor_count * mass)
                largest, smallest = max(largest, excess), min(smallest, excess)
    return largest, min(smallest, largest)


@compile_helper
def _bound_bucket_misfit(leaf: Leaf, weight: int, bucket: int, cut: float, relative_variance: float) -> float:
    """Bound the error, as a share of the bucket's mass, of cutting it in proportion to the table's rows."""
    misfit_code = leaf.record[leaf.offsets.bucket_misfits + bucket]
    roughness, peak_error = _MIN_ROUGHNESS + MAX_BUCKET_MISFIT * decode_share(misfit_code), 0.0
    if weight > 0:
        step, peak = _measure_excess(get_prefixes(leaf, weight), get_prefixes(leaf, 0), bucket)
        noise = np.sqrt(relative_variance)
        roughness += _MEAN_STEP_ROUGHNESS * max(0.0, step - _MEAN_NOISE_SIGMAS * noise)
        # A peak may lie entirely on either side.
        peak = max(peak, _LARGE_STEP_PEAK * step * step * step)
        peak_error = max(0.0, peak - noise) * min(_PEAK_CUT_SCALE * cut, 1.0)
    return peak_error + bound_cut_error(cut, roughness) + max(roughness - _BURST_ROUGHNESS, 0.0) / 2


@compile_helper
def _bound_hidden_mass(estimate: float, edge_mass: float, dispersion: float) -> float:
    if estimate >= _NARROW_RANGE_BUCKETS * edge_mass:
        return 0.0
    narrowness = 1 - estimate / (_NARROW_RANGE_BUCKETS * edge_mass)
    anomaly = _UNDETECTED_SIGMAS * np.sqrt(edge_mass * dispersion) * narrowness
    return min(anomaly, _MAX_HIDDEN_RATIO * (estimate + dispersion))


@compile_helper
def integrate_time(leaf: Leaf, weight: int, positions: np.ndarray) -> TimeMass:
    """Return the mass under `weight` between positions[START] and positions[STOP], for a key with buckets."""
    total, start, stop = get_total(leaf, weight), positions[START], positions[STOP]
    prefixes, scale = get_prefixes(leaf, weight), total * (1 / PREFIX_SCALE)
    if total == 0 or (start == 0 and stop == len(prefixes)):
        return TimeMass(total, 0.0, 0.0, total, total, 0.0)
    first, last = int(start), int(stop)
    low = max(0.0, _get_prefix(prefixes, last) - _get_prefix(prefixes, first + (start > first))) * scale
    estimate, high, variance, misfit, edge_mass = low, low, 0.0, 0.0, 0.0
    for end in range(1 + (last > first)):
        bucket = last if end else first
        share = min(stop, bucket + 1.0) - max(start, np.float64(bucket))
        if not 0 < share < 1:
            continue
        mass = _get_bucket_code(prefixes, bucket) * scale
        if mass == 0:
            continue
        dispersion, cut = min(get_dispersion(leaf, weight), mass), share * (1 - share)
        position_error = positions[START_ERROR + end] + positions[STOP_ERROR] * (first == last)
        estimate += mass * share
        high += mass
        variance += mass * cut * dispersion * _UNDETECTED_VARIANCE
        misfit += mass * (_bound_bucket_misfit(leaf, weight, bucket, cut, dispersion / mass) + position_error)
        edge_mass = max(edge_mass, mass)
    hidden_mass = _bound_hidden_mass(estimate, edge_mass, min(get_dispersion(leaf, weight), edge_mass))
    hidden_mass *= _HIDDEN_WEIGHT if weight > 0 else 1.0
    # Next to a huge outlier, the weight of a bucket's rows can round to zero. Only a count of zero is a proof.
    rounding = _ROUNDING_CODES * scale * (high > 0 or weight > 0)
    if weight == 0 and rounding < 0.5:
        estimate = estimate if high > low else np.rint(low)
        return TimeMass(estimate, variance, misfit, np.rint(low), np.rint(high), hidden_mass)
    return TimeMass(estimate, variance, misfit + rounding, max(low - rounding, 0.0), high + rounding, hidden_mass)


@compile_helper
def get_period_range(positions: np.ndarray, level: int) -> tuple[int, int]:
    """Return the first and last period of `level` that the range touches. `positions` is [level, (START, STOP)]."""
    first = min(int(positions[level, START]), (1 << level) - 1)
    return first, max(first, int(np.ceil(positions[level, STOP])) - 1)


@compile_helper
def cover_periods(
    levels: TimeLevels, leaf: Leaf, weight: int, level: int, positions: np.ndarray, masses: np.ndarray
) -> Coverage:
    """Divide a range among the periods of a coarser `level`.

    Fill masses[(WHOLE, COVERED), period] as shares of the range's mass, for the periods first to last and their two
    neighbors, and masses[CENTER, :2] with the center of the covered part of the first and last period, relative to
    the period's center and mass.
    """
    prefixes, bucket_level = get_prefixes(leaf, weight), leaf.offsets.bucket_level
    start = _interpolate_prefix(prefixes, positions[bucket_level, START])
    stop = _interpolate_prefix(prefixes, positions[bucket_level, STOP])
    inverse, (first, last) = 1 / max(stop - start, 1e-12), get_period_range(positions, level)
    bucket_of_fine, first_fine = levels.bucket_of_fine[bucket_level], levels.first_fine[level]
    before, unresolved = _get_prefix(prefixes, np.int64(bucket_of_fine[first_fine[max(first - 1, 0)]])), 0.0
    for period in range(max(first - 1, 0), min(last + 2, 1 << level)):
        after = np.float64(prefixes[bucket_of_fine[first_fine[period + 1]] - 1])
        low, high = max(before, start), min(after, stop)
        covered = max(0.0, high - low) * inverse
        masses[WHOLE, period], masses[COVERED, period] = (after - before) * inverse, covered
        if not first < period < last and covered > 0:
            unresolved += covered * max(0.0, 1 - covered / masses[WHOLE, period])
            masses[CENTER, int(period > first)] = (high + low - after - before) / (2 * (after - before))
        before = after
    return Coverage(first, last, unresolved)
