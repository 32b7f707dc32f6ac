"""Integration over event time: a key's exact bucket totals, interpolated at the two ends of a range.

A time *position* is a bucket index plus the share of the whole table's rows in that bucket that come earlier.
"""

from typing import Any, NamedTuple

import numpy as np

from draftmark.model.accumulate import PROFILE_FIRST, PROFILE_LAST, PROFILE_ROWS
from draftmark.model.jit import compile_helper
from draftmark.model.leaf_model import Timeline
from draftmark.model.leaf_view import Leaf, Records, get_dispersion, get_prefixes, get_total
from draftmark.model.partials import bound_cut_error
from draftmark.model.quantize import MAX_BUCKET_MISFIT, PREFIX_SCALE, decode_share
from draftmark.model.search import count_not_above
from draftmark.model.time_grid import TimeLevels

START, STOP, START_ERROR, STOP_ERROR = range(4)
_MIN_ROUGHNESS = 0.02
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


@compile_helper
def _get_density(timeline: Timeline, bucket: int) -> float:
    profile = timeline.profile
    return profile[PROFILE_ROWS, bucket] / max(
        profile[PROFILE_LAST, bucket] - profile[PROFILE_FIRST, bucket] + timeline.step_us, 1.0
    )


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
        share = min(max(share, 1e-6), 1 - 1e-6)
        roughness = 1.0 if len(timeline.starts) == 1 else 0.0
        for neighbor in range(max(fine - 2, 0), min(fine + 3, len(timeline.starts))):
            step = abs(_get_density(timeline, neighbor) / _get_density(timeline, fine) - 1) - 2 / np.sqrt(rows)
            roughness = max(roughness, 0.5 * min(step, 4.0))
        rows_before += rows * share
        error_rows = rows * bound_cut_error(share * (1 - share), roughness)
    for level in range(len(levels.first_fine)):
        bucket = levels.bucket_of_fine[level, fine]
        low = timeline.cumulative_rows[levels.first_fine[level, bucket]]
        bucket_rows = max(timeline.cumulative_rows[levels.first_fine[level, bucket + 1]] - low, 1)
        positions[level, end] = bucket + (rows_before - low) / bucket_rows
        positions[level, START_ERROR + end] = error_rows / bucket_rows
    return rows_before


@compile_helper
def get_prefix(prefixes: np.ndarray, bucket: int) -> float:
    """Return the code of the mass before `bucket`."""
    return np.float64(prefixes[np.uint64(bucket - 1)]) if bucket > 0 else 0.0


@compile_helper
def interpolate_prefix(prefixes: np.ndarray, position: float) -> float:
    bucket = int(position)
    before = get_prefix(prefixes, bucket)
    return before + (position - bucket) * (prefixes[bucket] - before) if position > bucket else before


@compile_helper
def _measure_excess(prefixes: np.ndarray, count_prefixes: np.ndarray, bucket: int) -> tuple[float, float]:
    """Return the share of a bucket's mass above what its rows would have at its lower and higher neighbor's mean."""
    mass = prefixes[bucket] - get_prefix(prefixes, bucket)
    count = count_prefixes[bucket] - get_prefix(count_prefixes, bucket)
    largest, smallest = 0.0, 1.0
    for neighbor in (bucket - 1, bucket + 1):
        if 0 <= neighbor < len(prefixes):
            neighbor_count = count_prefixes[neighbor] - get_prefix(count_prefixes, neighbor)
            if neighbor_count > 0:
                excess = 1 - count * (prefixes[neighbor] - get_prefix(prefixes, neighbor)) / (neighbor_count * mass)
                largest, smallest = max(largest, excess), min(smallest, excess)
    return largest, min(smallest, largest)


@compile_helper
def integrate_time(records: Records, offsets: Any, leaf: Leaf, weight: int, positions: np.ndarray) -> TimeMass:
    """Return the mass under `weight` between positions[START] and positions[STOP], for a key with buckets."""
    total, start, stop = get_total(records, offsets, leaf, weight), positions[START], positions[STOP]
    prefixes, scale = get_prefixes(records, offsets, leaf, weight), total / PREFIX_SCALE
    if total == 0 or (start == 0 and stop == len(prefixes)):
        return TimeMass(total, 0.0, 0.0, total, total, 0.0)
    first, last = int(start), int(stop)
    low = max(0.0, get_prefix(prefixes, last) - get_prefix(prefixes, first + (start > first))) * scale
    estimate, high, variance, misfit, edge_mass, edge_dispersion = low, low, 0.0, 0.0, 0.0, 0.0
    for end in range(1 + (last > first)):
        bucket = last if end else first
        share = min(stop, bucket + 1) - max(start, bucket)
        if not 0 < share < 1:
            continue
        mass = (prefixes[bucket] - get_prefix(prefixes, bucket)) * scale
        if mass == 0:
            continue
        dispersion, cut = min(get_dispersion(records, offsets, leaf, weight), mass), share * (1 - share)
        roughness = _MIN_ROUGHNESS + MAX_BUCKET_MISFIT * decode_share(
            records.u8[leaf.start + offsets.bucket_misfits + bucket]
        )
        if weight > 0:
            step, peak = _measure_excess(prefixes, get_prefixes(records, offsets, leaf, 0), bucket)
            noise = np.sqrt(dispersion / mass)
            roughness += 2 * max(0.0, step - 1.5 * noise)
            misfit += (
                mass * max(0.0, peak - noise, 1.5 * step**3 - noise) * min(8 * cut, 1.0)
            )  # A peak may lie entirely on either side.
        position_error = positions[START_ERROR + end] + positions[STOP_ERROR] * (first == last)
        estimate += mass * share
        high += mass
        variance += mass * cut * dispersion
        misfit += mass * (bound_cut_error(cut, roughness) + position_error)
        edge_mass, edge_dispersion = max(edge_mass, mass), max(edge_dispersion, dispersion)
    hidden_mass = 0.0
    if estimate < _NARROW_RANGE_BUCKETS * edge_mass:
        narrowness = 1 - estimate / (_NARROW_RANGE_BUCKETS * edge_mass)
        hidden_mass = min(
            _UNDETECTED_SIGMAS * np.sqrt(edge_mass * edge_dispersion) * narrowness, 2 * (estimate + edge_dispersion)
        )
    rounding = 2 * scale * (high > 0)
    if weight == 0 and rounding < 0.5:
        return TimeMass(
            estimate if high > low else np.rint(low), variance, misfit, np.rint(low), np.rint(high), hidden_mass
        )
    return TimeMass(estimate, variance, misfit + rounding, max(low - rounding, 0.0), high + rounding, hidden_mass)


@compile_helper
def cover_periods(
    levels: TimeLevels, bucket_level: int, level: int, prefixes: np.ndarray, positions: np.ndarray, masses: np.ndarray
) -> tuple[int, int, float]:
    """Divide a range among the periods of a coarser `level`. `positions` is [level, (START, STOP)].

    Fill masses[(whole, covered), period] as shares of the range's mass, for the periods first to last and their two
    neighbors, and masses[2, :2] with the center of the covered part of the first and last period, relative to the
    period's center and mass. Return first, last, and the share of the range's mass that whole periods leave unresolved.
    """
    start = interpolate_prefix(prefixes, positions[bucket_level, START])
    stop = interpolate_prefix(prefixes, positions[bucket_level, STOP])
    period_count, inverse = 1 << level, 1 / max(stop - start, 1e-12)
    first = min(int(positions[level, START]), period_count - 1)
    last = max(first, int(np.ceil(positions[level, STOP])) - 1)
    bucket_of_fine, first_fine = levels.bucket_of_fine[bucket_level], levels.first_fine[level]
    before, unresolved = get_prefix(prefixes, bucket_of_fine[first_fine[max(first - 1, 0)]]), 0.0
    for period in range(max(first - 1, 0), min(last + 2, period_count)):
        after = get_prefix(prefixes, bucket_of_fine[np.uint32(first_fine[period + 1])])
        covered = max(0.0, min(after, stop) - max(before, start)) * inverse
        masses[0, period], masses[1, period] = (after - before) * inverse, covered
        if not first < period < last and covered > 0:
            unresolved += covered * max(0.0, 1 - covered / masses[0, period])
            center = (min(after, stop) + max(before, start) - after - before) / (2 * (after - before))
            masses[2, int(period > first)] = center
        before = after
    return first, last, unresolved
