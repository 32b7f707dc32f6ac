"""Periods: the windows and epochs in which a leaf keeps its tables, and the mixture of those tables in a time range.

Each lane has its own time range, so a *step* counts periods from the first one that the lane's range touches.
"""

import math
from typing import NamedTuple

import numpy as np

from draftmark.model.jit import compile_helper
from draftmark.model.leaf_view import Leaves, load_squared_codes, load_words, locate_prefixes
from draftmark.model.leaves.time_mass import TimeMass
from draftmark.model.quantize import PREFIX_SCALE
from draftmark.model.spans import allocate_vectors
from draftmark.model.tiers import RESOLUTIONS
from draftmark.model.time_grid import TimeLevels
from draftmark.model.vector_memory import gather_floats, gather_words
from draftmark.model.vectors import Vector, broadcast_value, find_maximum, has_any_lane, select_value, unpack_bits

WINDOWS, PAIR_EPOCHS, TRIPLE_EPOCHS = range(3)

_MAX_PERIOD_COUNT = 1 << max(resolution.window_level for resolution in RESOLUTIONS)
_MIN_SQUARED_CODES = 255.0**2  # The largest cell of a table that is not empty has the code 255.
_MIN_INNER_CODES = 1e-20
_FIRST, _LAST = range(2)


class Periods(NamedTuple):
    """The periods that the current time ranges touch, for each kind: WINDOWS, PAIR_EPOCHS and TRIPLE_EPOCHS."""

    step_counts: np.ndarray  # [kind]: the most periods of any lane
    ends: np.ndarray  # Vectors [kind, (first, last period)]
    buckets: np.ndarray  # Vectors [kind, 1 + step]: the first bucket of a period, from one before to two after
    prefixes: np.ndarray  # Vectors [1 + step]: the prefix codes at `buckets`, for the last call of cover_periods
    shares: np.ndarray  # Vectors [step]: the share of the range's mass in each period, for that call too


class Edge(NamedTuple):
    """The first or last period of a range. Masses are shares of the range's mass."""

    period: Vector
    mass: Vector
    covered_mass: Vector
    center: Vector  # Of the covered part, relative to the period's center and mass.
    left_ratio: Vector  # For windows: the mass over its mean with that of the previous window.
    right_ratio: Vector


class Coverage(NamedTuple):
    first: Edge
    last: Edge  # Its covered_mass is 0 if it is also the first.
    unresolved: Vector  # The share of the range's mass that whole periods leave unresolved.


def allocate_periods() -> Periods:
    edge_count = _MAX_PERIOD_COUNT + 3
    ends, buckets = allocate_vectors(3, 2), allocate_vectors(3, edge_count)
    return Periods(np.empty(3, np.int64), ends, buckets, allocate_vectors(edge_count), allocate_vectors(edge_count))


@compile_helper
def _gather_indices(table: np.ndarray, indices: Vector) -> Vector:
    """Return the int16 table[index] for each of `indices`. Three more items must precede the table."""
    return unpack_bits(gather_words(table, indices - 3), 48, 16)


@compile_helper
def list_periods(
    levels: TimeLevels, bucket_level: int, level: int, start: Vector, stop: Vector, kind: int, periods: Periods
) -> None:
    """Fill one `kind` of `periods` for the ranges between the positions `start` and `stop` of its `level`."""
    first = min(math.floor(start), (1 << level) - 1)
    last = max(first, math.ceil(stop) - 1)
    periods.ends[kind, _FIRST], periods.ends[kind, _LAST] = first, last
    periods.step_counts[kind] = step_count = int(find_maximum(last - first)) + 1
    for index in range(step_count + 3):
        period = min(max(first + (index - 1), 0.0), 1 << level)
        if level == 0:
            periods.buckets[kind, index] = period * (1 << bucket_level)
        else:
            fine_bucket = _gather_indices(levels.first_fine[level], period)
            periods.buckets[kind, index] = _gather_indices(levels.bucket_of_fine[bucket_level], fine_bucket)


@compile_helper
def _measure_edge(period: Vector, step: Vector, prefixes: np.ndarray, mass: TimeMass, inverse: Vector) -> Edge:
    before, after = gather_floats(prefixes[1:], step), gather_floats(prefixes[2:], step)
    low, high, size = max(before, mass.start_code), min(after, mass.stop_code), after - before
    center = (high + low - after - before) / (2 * size)
    left_ratio = 2 * size / (after - gather_floats(prefixes, step))
    right_ratio = 2 * size / (gather_floats(prefixes[3:], step) - before)
    return Edge(period, size * inverse, max(0.0, high - low) * inverse, center, left_ratio, right_ratio)


@compile_helper
def _measure_unresolved(edge: Edge) -> Vector:
    return edge.covered_mass * max(0.0, 1 - edge.covered_mass / edge.mass)


@compile_helper
def cover_periods(leaves: Leaves, weight: int, mass: TimeMass, kind: int, periods: Periods) -> Coverage:
    """Divide the `mass` of the time ranges among the periods of one `kind`, in periods.shares."""
    step_count, prefixes = periods.step_counts[kind], periods.prefixes
    first, last = periods.ends[kind, _FIRST], periods.ends[kind, _LAST]
    inverse, neighbor_count = 1 / max(mass.stop_code - mass.start_code, 1e-12), int(kind == WINDOWS)
    for index in range(1 - neighbor_count, step_count + 2 + neighbor_count):
        bucket = periods.buckets[kind, index]
        is_inner, code = (bucket > 0) & (bucket < 1 << leaves.offsets.bucket_level), (bucket > 0) * PREFIX_SCALE
        if has_any_lane(is_inner):
            words = load_words(leaves, locate_prefixes(leaves, weight) - 4, 4 * bucket)
            code = select_value(is_inner, unpack_bits(words, 0, 32), code)
        prefixes[index] = code
    for step in range(step_count):
        covered = min(prefixes[step + 2], mass.stop_code) - max(prefixes[step + 1], mass.start_code)
        # The rows of an inner period can round to zero codes, and must not seem absent.
        covered = max(select_value((step > 0) & (first + step < last), _MIN_INNER_CODES, 0.0), covered)
        periods.shares[step] = select_value(first + step <= last, covered * inverse, 0.0)
    zero = broadcast_value(0.0)
    first_edge, last_edge = (
        _measure_edge(first, zero, prefixes, mass, inverse),
        Edge(last, zero, zero, zero, zero, zero),
    )
    unresolved = _measure_unresolved(first_edge)
    if step_count > 1:
        last_edge = select_value(last > first, _measure_edge(last, last - first, prefixes, mass, inverse), last_edge)
        unresolved += _measure_unresolved(last_edge)
    return Coverage(first_edge, last_edge, unresolved)


@compile_helper
def mix_tables(
    leaves: Leaves, start: int, size: int, kind: int, periods: Periods, squares: np.ndarray, table: np.ndarray
) -> Vector:
    """Fill table[:size] with the shares of the periods' tables from byte `start` on, weighted by periods.shares.

    Return the sum of each period's share over the root of its sum of squared codes. `squares` is scratch space.
    """
    first, last, rounding = periods.ends[kind, _FIRST], periods.ends[kind, _LAST], broadcast_value(0.0)
    for cell in range(size):
        table[cell] = 0.0
    for step in range(periods.step_counts[kind]):
        norm = load_squared_codes(leaves, start, min(first + step, last) * size, size, squares)
        norm = max(norm, _MIN_SQUARED_CODES)
        scale = periods.shares[step] / norm
        rounding += scale * math.sqrt(norm)
        for cell in range(size):
            table[cell] += scale * squares[cell]
    return rounding
