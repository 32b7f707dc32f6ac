"""The features' totals, a model estimate and hard limits, for the slices of a vector of strata of one tier."""

import math
from typing import Any, NamedTuple

import numpy as np

from draftmark.model.estimation.cell_state import (
    FIRST_FILTER_FEATURE,
    HIGH,
    LOW,
    NOISE,
    ROWS,
    SUM,
    UNIT_ROUNDOFF,
    VALUES,
    ValueColumn,
)
from draftmark.model.estimation.filters import FIRST_CUT, INSIDE, MAX_CONTROL_COUNT, OTHER_CUT, OUTSIDE, Filters
from draftmark.model.estimation.stored_grids import ABSENT, BINS, ROUNDING_SHARE, TOTALS
from draftmark.model.estimation.time_extents import (
    INNER,
)
from draftmark.model.jit import compile_helper
from draftmark.model.vectors import (
    LANE_COUNT,
    Vector,
    broadcast,
    count_lanes,
    gather_vector,
    load_vector,
    prefetch_far,
    select,
)

_MAX_EXACT_INTEGER = 2.0**53
_MIN_ROW_COUNT = 1e-6  # The table's shares may deny a slice any row, but only its sample can show that.
_NOISE_LIMIT = 6.0  # In standard deviations. A sum of uniform errors exceeds it with a probability below 2e-8.
_IN_TOTALS = 4  # The row of the scratch array after those of the classes of bins.
SUMS_SHAPE = (5, 4, 3)  # [class, target or NOISE, part of the time range]
FEATURES_SHAPE = (FIRST_FILTER_FEATURE + 2 * MAX_CONTROL_COUNT, NOISE + 1)
# What a slice adds to its cell. The first six are the limits of the targets, and the next two its superset's totals.
HIGH_SUM, HIGH_NOISE, MIN_MATCH, MAX_MATCH, MINIMUM, MAXIMUM, ROUNDING, IS_OPEN = range(6, 14)
GUESSED_ROWS, GUESSED_VALUES, GUESSED_SUM, RANGE_ROWS, READ_ROWS, OUTPUT_COUNT = range(14, 20)


class GridReader(NamedTuple):
    address: Any  # Of `StoredGrids.values`.
    offsets: Any  # The address of each lane's distance from the first stratum, or 0 if the strata are consecutive.
    next_offset: Any  # The distance of the strata to prefetch, or 0.


@compile_helper
def _load_strata(grids: GridReader, index: int) -> Vector:
    if grids.next_offset:
        prefetch_far(grids.address + 8 * (index + grids.next_offset + LANE_COUNT // 2 - 1))
        prefetch_far(grids.address + 8 * (index + grids.next_offset + LANE_COUNT - 1))
    if grids.offsets:
        return gather_vector(grids.address + 8 * index, load_vector(grids.offsets, 0, np.uint32), np.float64)
    return load_vector(grids.address, index, np.float64)


@compile_helper
def _read_rows(grids: GridReader, index: int, low: int, high: int) -> Vector:
    return (
        _load_strata(grids, index + high) - _load_strata(grids, index + low)
        if low >= 0
        else _load_strata(grids, index + high)
    )


@compile_helper
def _read_parts(
    grids: GridReader,
    value: ValueColumn,
    tier: Any,
    extent: Any,
    kind: int,
    stratum: int,
    rows_range: tuple[int, int],
    sums: Any,
) -> None:
    """Add the half-open `rows_range` of the bins, or the totals, to `sums[target or NOISE, part]`.

    A negative start stands for a row of zeros.
    """
    grid, width, buckets = tier.grids[kind], tier.stratum_count, extent.parts[kind].buckets
    low, high, moment_stride = rows_range[0] * width, rows_range[1] * width, grid.height * width
    noise = previous_rows = previous_nulls = previous_sum = previous_removed = broadcast(0.0)
    if extent.has_sums and grid.noise_offset != ABSENT:
        noise = _load_strata(grids, grid.noise_offset + value.measure * width + stratum - tier.first_stratum)
    for edge in range(4):
        if edge and buckets[edge] == buckets[edge - 1]:
            continue
        index = grid.offset + stratum - tier.first_stratum + buckets[edge] * grid.moment_count * moment_stride
        rows = nulls = total = removed = broadcast(0.0)
        if buckets[edge]:
            rows = _read_rows(grids, index, low, high)
        if buckets[edge] and extent.has_sums:
            total = _read_rows(grids, index + (1 + value.measure) * moment_stride, low, high)
            if value.null_moment >= 0:
                nulls = _read_rows(grids, index + value.null_moment * moment_stride, low, high)
            if value.removed_moment >= 0:
                removed = _read_rows(grids, index + value.removed_moment * moment_stride, low, high)
        if edge:
            sums[ROWS, edge - 1] += rows - previous_rows
            sums[VALUES, edge - 1] += (rows - nulls) - (previous_rows - previous_nulls)
            sums[SUM, edge - 1] += total - previous_sum
            sums[NOISE, edge - 1] += noise * (rows - previous_rows + 2 * (removed - previous_removed))
        previous_rows, previous_nulls, previous_sum, previous_removed = rows, nulls, total, removed


@compile_helper
def _clear_sums(sums: np.ndarray, first_kind: int, stop_kind: int) -> None:
    for kind in range(first_kind, stop_kind):
        for target in range(NOISE + 1):
            for part in range(3):
                sums[kind, target, part] = broadcast(0.0)


@compile_helper
def _divide_or_zero(dividend: Vector, divisor: Vector) -> Vector:
    return select(divisor > 0, dividend / divisor, 0.0)


@compile_helper
def _weigh(sums: np.ndarray, kind: int, target: int, shares: np.ndarray) -> Vector:
    return sums[kind, target, 0] * shares[0] + sums[kind, target, INNER] + sums[kind, target, 2] * shares[2]


@compile_helper
def _add_parts(sums: np.ndarray, kind: int, target: int) -> Vector:
    return sums[kind, target, 0] + sums[kind, target, INNER] + sums[kind, target, 2]


@compile_helper
def _sum_possible(sums: np.ndarray, target: int) -> Vector:
    return _add_parts(sums, INSIDE, target) + _add_parts(sums, FIRST_CUT, target) + _add_parts(sums, OTHER_CUT, target)


@compile_helper
def _weigh_classes(sums: np.ndarray, target: int, shares: np.ndarray, steps: Any) -> tuple[Vector, Vector, Vector]:
    """Return the totals of feature 1 and of the filter's two features."""
    first, other = _weigh(sums, FIRST_CUT, target, shares), _weigh(sums, OTHER_CUT, target, shares)
    inside = _weigh(sums, INSIDE, target, shares)
    passing = inside + first * steps.shares[FIRST_CUT] + other * steps.shares[OTHER_CUT]
    return _weigh(sums, OUTSIDE, target, shares) + inside + first + other, passing, first + other


@compile_helper
def _bound_rounding(
    grids: GridReader, value: ValueColumn, tier: Any, stratum: int, extremes: tuple, used: tuple[Vector, Vector]
) -> Vector:
    """Bound the errors of the prefix sums, and of adding the `used` (rows, sum) one by one."""
    (low, high), (used_count, used_sum) = extremes, used
    grid = tier.grids[TOTALS]
    index = grid.offset + grid.bucket_count * grid.moment_count * tier.stratum_count + stratum - tier.first_stratum
    row_count, total = _load_strata(grids, index), _load_strata(grids, index + (1 + value.measure) * tier.stratum_count)
    cancelled = 2 * min(max(-low, 0.0), max(high, 0.0))
    magnitude, used_magnitude = abs(total) + row_count * cancelled, abs(used_sum) + used_count * cancelled
    is_exact = (magnitude < _MAX_EXACT_INTEGER) & value.is_integer
    return select(
        is_exact | (low > high), 0.0, magnitude * ROUNDING_SHARE + used_magnitude * (used_count * UNIT_ROUNDOFF)
    )


@compile_helper
def integrate_strata(
    grids: GridReader,
    filters: Filters,
    value: ValueColumn,
    tier: Any,
    extent: Any,
    stratum: int,
    is_decided: bool,
    scratch: tuple[np.ndarray, np.ndarray, np.ndarray],
) -> bool:
    """Fill the features and outputs of `scratch` for the strata from `stratum` on. Return False if none has a row.

    Unless `is_decided`, the limits hold for every subset of the matching rows.
    """
    sums, features, outputs = scratch
    _clear_sums(sums, _IN_TOTALS, _IN_TOTALS + 1)
    _read_parts(grids, value, tier, extent, TOTALS, stratum, (-1, 0), sums[_IN_TOTALS])
    # The smallest known superset of the matching rows.
    high_rows, high_values = _add_parts(sums, _IN_TOTALS, ROWS), _add_parts(sums, _IN_TOTALS, VALUES)
    high_sum, high_noise = _add_parts(sums, _IN_TOTALS, SUM), _add_parts(sums, _IN_TOTALS, NOISE)
    if not count_lanes(high_rows != 0):
        return False
    totals, bins = extent.parts[TOTALS], extent.parts[BINS]
    low_rows, low_sum = sums[_IN_TOTALS, ROWS, INNER], sums[_IN_TOTALS, SUM, INNER]
    coarse_rows = coarse_sum = broadcast(0.0)  # The same lower bounds, from the inner buckets of the bins.
    max_sum, noise, row_rate, value_rate = high_sum, high_noise, broadcast(1.0), broadcast(1.0)
    range_rows = max(_weigh(sums, _IN_TOTALS, ROWS, totals.shares), _MIN_ROW_COUNT)
    range_values = _weigh(sums, _IN_TOTALS, VALUES, totals.shares)
    range_sum = mean = select(range_values > 0, _weigh(sums, _IN_TOTALS, SUM, totals.shares), 0.0)
    if has_bins := extent.bin_level >= 0 and len(filters.steps) > 0:
        mean = _divide_or_zero(range_sum, range_values)
    for target in range(NOISE + 1):
        features[0, target] = _weigh(sums, _IN_TOTALS, target, totals.control_shares)
    read_rows = max(range_rows, features[0, ROWS])
    for index in range(len(filters.columns)):
        if not has_bins or index >= len(filters.steps):
            row_rate, value_rate = row_rate * filters.pass_rates[index], value_rate * filters.pass_rates[index]
            is_decided &= filters.columns[index].range_count == 0
            continue
        steps, feature = filters.steps[index, extent.bin_level], FIRST_FILTER_FEATURE + 2 * index
        _clear_sums(sums, 0, _IN_TOTALS)
        for step in range(steps.count):
            rows_range = steps.rows[step] if step else -1, steps.rows[step + 1]
            _read_parts(
                GridReader(grids.address, np.int64(0), grids.next_offset),
                value,
                tier,
                extent,
                BINS,
                stratum,
                rows_range,
                sums[steps.classes[step]],
            )
        for target in range(NOISE + 1):
            total, features[feature, target], features[feature + 1, target] = _weigh_classes(
                sums, target, bins.control_shares, steps
            )
            if index == 0:
                features[1, target] = total
        all_rows, passing_rows, _ = _weigh_classes(sums, ROWS, bins.shares, steps)
        all_values, passing_values, _ = _weigh_classes(sums, VALUES, bins.shares, steps)
        all_sum, passing_sum, _ = _weigh_classes(sums, SUM, bins.shares, steps)
        own_rate = _divide_or_zero(passing_rows, all_rows)
        row_rate *= own_rate
        if extent.has_sums:
            own_rate = _divide_or_zero(passing_values, all_values)
            passing_mean, all_mean = passing_sum / passing_values, all_sum / all_values
            new_mean = mean + (passing_mean - all_mean)
            if value.minimum >= 0:
                new_mean = select(all_sum > 0, mean * (max(passing_mean, 0.0) / all_mean), new_mean)
            mean = select(passing_values > 0, new_mean, mean)
        value_rate *= own_rate
        possible_rows, possible_sum = _sum_possible(sums, ROWS), _sum_possible(sums, SUM)
        possible_noise, is_smaller = _sum_possible(sums, NOISE), possible_rows < high_rows
        high_rows, high_values = (
            min(high_rows, possible_rows),
            select(is_smaller, _sum_possible(sums, VALUES), high_values),
        )
        high_sum, high_noise = (
            select(is_smaller, possible_sum, high_sum),
            select(is_smaller, possible_noise, high_noise),
        )
        max_sum, noise = min(max_sum, possible_sum), noise + possible_noise + _add_parts(sums, OUTSIDE, NOISE)
        touched_rows = possible_rows + _add_parts(sums, OUTSIDE, ROWS)
        low_rows -= touched_rows - _add_parts(sums, INSIDE, ROWS)
        low_sum -= possible_sum + _add_parts(sums, OUTSIDE, SUM) - _add_parts(sums, INSIDE, SUM)
        if index == 0:
            coarse_rows, coarse_sum = sums[INSIDE, ROWS, INNER], sums[INSIDE, SUM, INNER]
            if bins.control_shares[0] or bins.control_shares[2]:
                read_rows = touched_rows
        else:
            for kind in (OUTSIDE, FIRST_CUT, OTHER_CUT):
                coarse_rows, coarse_sum = coarse_rows - sums[kind, ROWS, INNER], coarse_sum - sums[kind, SUM, INNER]
    low_rows, min_sum = (
        select(is_decided, max(low_rows, coarse_rows, 0.0), 0.0),
        select(is_decided, max(low_sum, coarse_sum), 0.0),
    )
    excess, minimum, maximum = high_rows - low_rows, broadcast(value.minimum), broadcast(value.maximum)
    if extent.has_extremes:
        minimum = max(minimum, _load_strata(grids, extent.extreme_offsets[LOW] + stratum))
        maximum = min(maximum, _load_strata(grids, extent.extreme_offsets[HIGH] + stratum))
    min_match, max_match = max(minimum, value.min_match), min(maximum, value.max_match)
    has_values = (min_match <= max_match) & (high_values != 0)
    high_values, high_sum = select(has_values, high_values, 0.0), select(has_values, high_sum, 0.0)
    outputs[MIN_MATCH], outputs[MAX_MATCH] = (
        select(has_values, min_match, np.inf),
        select(has_values, max_match, -np.inf),
    )
    low_values = max(high_values - excess, 0.0) * extent.has_sums
    low_values = low_values if value.may_be_null else min(max(low_values, low_rows), high_values)
    low_limit = min_match * select(min_match < 0, high_values, low_values)
    high_limit = max_match * select(max_match < 0, low_values, high_values)
    outputs[ROUNDING] = broadcast(0.0)
    if extent.has_sums:
        outputs[ROUNDING] = _bound_rounding(grids, value, tier, stratum, (minimum, maximum), (high_rows, high_sum))
        margin, excess_values = _NOISE_LIMIT * math.sqrt(high_noise), min(excess, high_values)
        is_exact = (excess == 0) & (margin == 0)
        low_limit = max(low_limit, high_sum - margin - excess_values * max(maximum, 0.0))
        high_limit = min(high_limit, high_sum + margin - excess_values * min(minimum, 0.0))
        margin = 2 * _NOISE_LIMIT * math.sqrt(noise) if has_bins else margin * (2 if len(filters.steps) else 1)
        low_limit = select(is_exact, high_sum, select(minimum >= 0, max(low_limit, min_sum - margin), low_limit))
        high_limit = select(is_exact, high_sum, select(minimum >= 0, min(high_limit, max_sum + margin), high_limit))
    outputs[2 * ROWS + LOW], outputs[2 * ROWS + HIGH] = low_rows, high_rows
    outputs[2 * VALUES + LOW], outputs[2 * VALUES + HIGH] = low_values, high_values
    outputs[2 * SUM + LOW], outputs[2 * SUM + HIGH] = (
        select(has_values, low_limit, 0.0),
        select(has_values, high_limit, 0.0),
    )
    outputs[HIGH_SUM], outputs[HIGH_NOISE], outputs[MINIMUM], outputs[MAXIMUM] = (
        high_sum,
        high_noise,
        minimum,
        maximum,
    )
    outputs[IS_OPEN] = select((excess != 0) | (has_values & (value.address != 0 and not extent.has_sums)), 1.0, 0.0)
    outputs[GUESSED_ROWS], outputs[GUESSED_VALUES] = range_rows * row_rate, range_values * value_rate
    outputs[GUESSED_SUM], outputs[RANGE_ROWS], outputs[READ_ROWS] = (
        (range_values * mean if has_bins else range_sum) * value_rate,
        range_rows,
        read_rows,
    )
    return True
