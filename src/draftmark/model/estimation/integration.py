"""Integrates the grids of one synopsis over each slice: the features' totals, a model estimate and hard limits.

Each formula is evaluated for a vector of strata of one tier.
"""

import math
from typing import Any, NamedTuple

import numpy as np

from draftmark.model.estimation.cell_state import (
    CELL,
    FIRST_FILTER_FEATURE,
    HIGH,
    LOW,
    MAX_ROWS,
    MAX_SUM,
    MODEL_ROWS,
    MODEL_SUM,
    NOISE,
    ROWS,
    SUM,
    UNIT_ROUNDOFF,
    UNSUMMED,
    VALUES,
    Slices,
    ValueColumn,
)
from draftmark.model.estimation.filters import FIRST_CUT, INSIDE, MAX_CONTROL_COUNT, OTHER_CUT, OUTSIDE, Filters
from draftmark.model.estimation.source_table import (
    Selection,
    SourceTable,
    get_filters,
    get_grids,
    get_selection,
    get_time_profile,
    get_value,
)
from draftmark.model.estimation.stored_grids import ABSENT, BINS, ROUNDING_SHARE, TOTALS
from draftmark.model.estimation.time_windows import (
    INNER,
    MAX_PIECE_COUNT,
    TimeRanges,
    divide_range,
    fill_window,
)
from draftmark.model.jit import compile_helper, compile_hot_kernel
from draftmark.model.vectors import (
    CACHE_LINE_BYTES,
    LANE_COUNT,
    VECTOR_BYTES,
    Vector,
    allocate_stack,
    broadcast,
    count_lanes,
    gather_vector,
    load_vector,
    pack_mask,
    prefetch_far,
    prefetch_range,
    select,
    store_vector,
    transpose_vectors,
    unpack_mask,
    view_array,
)

_MAX_EXACT_INTEGER = 2.0**53
_MIN_ROW_COUNT = 1e-6  # The table's shares may deny a slice any row, but only its sample can show that.
_NOISE_LIMIT = 6.0  # In standard deviations. A sum of uniform errors exceeds it with a probability below 2e-8.
_MAX_CONSECUTIVE_SPAN = 3 * LANE_COUNT  # Selected strata that are further apart are gathered into one vector.
_IN_TOTALS = 4  # The row of the scratch array after those of the classes of bins.
_SUMS_SHAPE = (5, 4, 3)  # [class, target or NOISE, part of the time range]
_FEATURES_SHAPE = (FIRST_FILTER_FEATURE + 2 * MAX_CONTROL_COUNT, NOISE + 1)
# What a slice adds to its cell. The first six are the limits of the targets, and the next two its superset's totals.
_HIGH_SUM, _HIGH_NOISE, _MIN_MATCH, _MAX_MATCH, _MINIMUM, _MAXIMUM, _ROUNDING, _IS_OPEN = range(6, 14)
_MODEL_ROWS, _MODEL_VALUES, _MODEL_SUM, _RANGE_ROWS, _READ_ROWS, _OUTPUT_COUNT = range(14, 20)
_SUMS_BYTES, _FEATURES_BYTES, _OUTPUTS_BYTES = (
    VECTOR_BYTES * math.prod(each) for each in (_SUMS_SHAPE, _FEATURES_SHAPE, [_OUTPUT_COUNT])
)
# The indices of the first float64 of some fields of a CELL.
_FIELDS = {name: field[1] // 8 for name, field in (CELL.fields or {}).items()}
_RESOLVED, _MODEL, _LIMITS, _CELL_ROUNDING = (_FIELDS[name] for name in ("resolved", "model", "limits", "rounding"))
_EXTREMES, _SCANNED_EXTREMES, _FIRST_TOTALS = _FIELDS["extremes"], _FIELDS["scanned_extremes"], _FIELDS["first_totals"]
_CELL_RANGE_ROWS, _DEMAND, _SUPPLY = _FIELDS["range_rows"], _FIELDS["demand"], _FIELDS["supply"]
_CELL_BYTES, _ADDENDS_BYTES = CELL.itemsize, CELL.itemsize * LANE_COUNT
# The lanes of a CELL's second vector that are minimums, that are maximums, and that no slice changes.
_LOW_LANES = (1 << _EXTREMES | 1 << _SCANNED_EXTREMES) >> LANE_COUNT
_HIGH_LANES, _KEPT_LANES = _LOW_LANES << HIGH, (1 << _FIELDS["feature_count"]) >> LANE_COUNT


class _GridReader(NamedTuple):
    address: Any  # Of `StoredGrids.values`.
    offsets: Any  # The address of each lane's distance from the first stratum, or 0 if the strata are consecutive.
    next_offset: Any  # The distance of the strata to prefetch, or 0.


@compile_helper
def _load_strata(grids: _GridReader, index: int) -> Vector:
    if grids.next_offset:
        prefetch_far(grids.address + 8 * (index + grids.next_offset + LANE_COUNT // 2 - 1))
        prefetch_far(grids.address + 8 * (index + grids.next_offset + LANE_COUNT - 1))
    if grids.offsets:
        return gather_vector(grids.address + 8 * index, load_vector(grids.offsets, 0, np.uint32), np.float64)
    return load_vector(grids.address, index, np.float64)


@compile_helper
def _read_rows(grids: _GridReader, index: int, low: int, high: int) -> Vector:
    return (
        _load_strata(grids, index + high) - _load_strata(grids, index + low)
        if low >= 0
        else _load_strata(grids, index + high)
    )


@compile_helper
def _read_parts(
    grids: _GridReader,
    value: ValueColumn,
    tier: Any,
    window: Any,
    kind: int,
    stratum: int,
    rows_range: tuple[int, int],
    sums: Any,
) -> None:
    """Add the half-open `rows_range` of the bins, or the totals, to `sums[target or NOISE, part]`.

    A negative start stands for a row of zeros.
    """
    grid, width, buckets = tier.grids[kind], tier.stratum_count, window.parts[kind].buckets
    low, high, moment_stride = rows_range[0] * width, rows_range[1] * width, grid.height * width
    noise = previous_rows = previous_nulls = previous_sum = previous_removed = broadcast(0.0)
    if window.has_sums and grid.noise_offset != ABSENT:
        noise = _load_strata(grids, grid.noise_offset + value.measure * width + stratum - tier.first_stratum)
    for edge in range(4):
        if edge and buckets[edge] == buckets[edge - 1]:
            continue
        index = grid.offset + stratum - tier.first_stratum + buckets[edge] * grid.moment_count * moment_stride
        rows = nulls = total = removed = broadcast(0.0)
        if buckets[edge]:
            rows = _read_rows(grids, index, low, high)
        if buckets[edge] and window.has_sums:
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
    grids: _GridReader, value: ValueColumn, tier: Any, stratum: int, extremes: tuple, used: tuple[Vector, Vector]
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
def _integrate_strata(
    grids: _GridReader,
    filters: Filters,
    value: ValueColumn,
    tier: Any,
    window: Any,
    stratum: int,
    is_decided: bool,
    scratch: tuple[np.ndarray, np.ndarray, np.ndarray],
) -> bool:
    """Fill the features and outputs of `scratch` for the strata from `stratum` on. Return False if none has a row.

    Unless `is_decided`, the limits hold for every subset of the matching rows.
    """
    sums, features, outputs = scratch
    _clear_sums(sums, _IN_TOTALS, _IN_TOTALS + 1)
    _read_parts(grids, value, tier, window, TOTALS, stratum, (-1, 0), sums[_IN_TOTALS])
    # The smallest known superset of the matching rows.
    high_rows, high_values = _add_parts(sums, _IN_TOTALS, ROWS), _add_parts(sums, _IN_TOTALS, VALUES)
    high_sum, high_noise = _add_parts(sums, _IN_TOTALS, SUM), _add_parts(sums, _IN_TOTALS, NOISE)
    if not count_lanes(high_rows != 0):
        return False
    totals, bins = window.parts[TOTALS], window.parts[BINS]
    low_rows, low_sum = sums[_IN_TOTALS, ROWS, INNER], sums[_IN_TOTALS, SUM, INNER]
    coarse_rows = coarse_sum = broadcast(0.0)  # The same lower bounds, from the inner buckets of the bins.
    max_sum, noise, row_rate, value_rate = high_sum, high_noise, broadcast(1.0), broadcast(1.0)
    range_rows = max(_weigh(sums, _IN_TOTALS, ROWS, totals.shares), _MIN_ROW_COUNT)
    range_values = _weigh(sums, _IN_TOTALS, VALUES, totals.shares)
    mean = _divide_or_zero(_weigh(sums, _IN_TOTALS, SUM, totals.shares), range_values)
    for target in range(NOISE + 1):
        features[0, target] = _weigh(sums, _IN_TOTALS, target, totals.control_shares)
    read_rows = max(range_rows, features[0, ROWS])
    for index in range(len(filters.columns)):
        if window.bin_level < 0 or index >= len(filters.steps):
            row_rate, value_rate = row_rate * filters.pass_rates[index], value_rate * filters.pass_rates[index]
            is_decided &= filters.columns[index].range_count == 0
            continue
        steps, feature = filters.steps[index, window.bin_level], FIRST_FILTER_FEATURE + 2 * index
        _clear_sums(sums, 0, _IN_TOTALS)
        for step in range(steps.count):
            rows_range = steps.rows[step] if step else -1, steps.rows[step + 1]
            _read_parts(
                _GridReader(grids.address, np.int64(0), grids.next_offset),
                value,
                tier,
                window,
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
        row_rate *= _divide_or_zero(passing_rows, all_rows)
        value_rate *= _divide_or_zero(passing_values, all_values)
        scaled_mean = mean * (max(passing_sum, 0.0) / passing_values * all_values / all_sum)
        shifted_mean = mean + (passing_sum / passing_values - all_sum / all_values)
        mean = select(passing_values > 0, select((all_sum > 0) & (value.minimum >= 0), scaled_mean, shifted_mean), mean)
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
    if window.has_extremes:
        minimum = max(minimum, _load_strata(grids, window.extreme_offsets[LOW] + stratum))
        maximum = min(maximum, _load_strata(grids, window.extreme_offsets[HIGH] + stratum))
    min_match, max_match = max(minimum, value.min_match), min(maximum, value.max_match)
    has_values = (min_match <= max_match) & (high_values != 0)
    high_values, high_sum = select(has_values, high_values, 0.0), select(has_values, high_sum, 0.0)
    outputs[_MIN_MATCH], outputs[_MAX_MATCH] = (
        select(has_values, min_match, np.inf),
        select(has_values, max_match, -np.inf),
    )
    low_values = max(high_values - excess, 0.0) * window.has_sums
    low_values = low_values if value.may_be_null else min(max(low_values, low_rows), high_values)
    low_limit = min_match * select(min_match < 0, high_values, low_values)
    high_limit = max_match * select(max_match < 0, low_values, high_values)
    outputs[_ROUNDING] = broadcast(0.0)
    if window.has_sums:
        outputs[_ROUNDING] = _bound_rounding(grids, value, tier, stratum, (minimum, maximum), (high_rows, high_sum))
        margin, excess_values = _NOISE_LIMIT * math.sqrt(high_noise), min(excess, high_values)
        is_exact = (excess == 0) & (margin == 0)
        low_limit = max(low_limit, high_sum - margin - excess_values * max(maximum, 0.0))
        high_limit = min(high_limit, high_sum + margin - excess_values * min(minimum, 0.0))
        margin = 2 * _NOISE_LIMIT * math.sqrt(noise) if len(filters.steps) else margin
        low_limit = select(is_exact, high_sum, select(minimum >= 0, max(low_limit, min_sum - margin), low_limit))
        high_limit = select(is_exact, high_sum, select(minimum >= 0, min(high_limit, max_sum + margin), high_limit))
    outputs[2 * ROWS + LOW], outputs[2 * ROWS + HIGH] = low_rows, high_rows
    outputs[2 * VALUES + LOW], outputs[2 * VALUES + HIGH] = low_values, high_values
    outputs[2 * SUM + LOW], outputs[2 * SUM + HIGH] = (
        select(has_values, low_limit, 0.0),
        select(has_values, high_limit, 0.0),
    )
    outputs[_HIGH_SUM], outputs[_HIGH_NOISE], outputs[_MINIMUM], outputs[_MAXIMUM] = (
        high_sum,
        high_noise,
        minimum,
        maximum,
    )
    outputs[_IS_OPEN] = select((excess != 0) | (has_values & (value.address != 0 and not window.has_sums)), 1.0, 0.0)
    outputs[_MODEL_ROWS], outputs[_MODEL_VALUES] = range_rows * row_rate, range_values * value_rate
    outputs[_MODEL_SUM], outputs[_RANGE_ROWS], outputs[_READ_ROWS] = (
        range_values * value_rate * mean,
        range_rows,
        read_rows,
    )
    return True


@compile_helper
def _fill_addends(
    selection: Selection, window: Any, outputs: np.ndarray, features: np.ndarray, addends: np.ndarray
) -> None:
    """Fill a vector for each float64 of a CELL. The others of `addends` stay 0."""
    is_open, zeros = outputs[_IS_OPEN] != 0, broadcast(0.0)
    for target, output in enumerate((2 * ROWS + HIGH, 2 * VALUES + HIGH, _HIGH_SUM, _HIGH_NOISE)):
        addends[_RESOLVED + target] = select(is_open, 0.0, outputs[output])
    for output in range(2 * SUM + 2):
        addends[_LIMITS + output] = outputs[output]
    addends[_CELL_ROUNDING] = outputs[_ROUNDING]
    addends[_EXTREMES + LOW], addends[_EXTREMES + HIGH] = outputs[_MIN_MATCH], outputs[_MAX_MATCH]
    addends[_SCANNED_EXTREMES + LOW] = select(is_open, outputs[_MINIMUM], np.inf)
    addends[_SCANNED_EXTREMES + HIGH] = select(is_open, outputs[_MAXIMUM], -np.inf)
    addends[_CELL_RANGE_ROWS] = select(is_open, outputs[_RANGE_ROWS], 0.0)
    addends[_DEMAND] = select(is_open, outputs[_READ_ROWS] * selection.mean_size, 0.0)
    addends[_SUPPLY] = select(is_open, outputs[_READ_ROWS] * selection.sample_rate, 0.0)
    addends[_MODEL + ROWS] = model_rows = select(is_open, outputs[_MODEL_ROWS], 0.0)
    addends[_FIRST_TOTALS + ROWS] = feature_rows = select(is_open, features[0, ROWS], 0.0)
    is_summed = is_open & (window.has_sums != 0)
    addends[_MODEL + VALUES] = select(is_summed, outputs[_MODEL_VALUES], 0.0)
    addends[_MODEL + SUM] = select(is_summed, outputs[_MODEL_SUM], 0.0)
    for target in range(VALUES, NOISE + 1):
        addends[_FIRST_TOTALS + target] = select(is_summed, features[0, target], 0.0)
    addends[_MODEL + UNSUMMED] = zeros if window.has_sums else model_rows
    addends[_FIRST_TOTALS + UNSUMMED] = zeros if window.has_sums else feature_rows


@compile_helper
def _add_cell(addend: int, cell: int) -> None:
    """The arguments are the addresses of two CELLs."""
    store_vector(cell, 0, load_vector(cell, 0, np.float64) + load_vector(addend, 0, np.float64))
    old, new = load_vector(cell, LANE_COUNT, np.float64), load_vector(addend, LANE_COUNT, np.float64)
    result = select(unpack_mask(_HIGH_LANES), max(old, new), select(unpack_mask(_KEPT_LANES), old, old + new))
    store_vector(cell, LANE_COUNT, select(unpack_mask(_LOW_LANES), min(old, new), result))


@compile_helper
def _add_bin_features(window: Any, features: np.ndarray, cell: Any, totals: np.ndarray) -> None:
    """Add one lane of the features after the first to `totals`, which are uninitialized until `cell` has them."""
    if cell.feature_count <= 1:
        cell.feature_count, totals[:] = len(totals), 0
    for feature in range(1, len(totals)):
        totals[feature, ROWS] += features[feature, ROWS]
        if window.has_sums:
            for target in range(VALUES, NOISE + 1):
                totals[feature, target] += features[feature, target]
        else:
            totals[feature, UNSUMMED] += features[feature, ROWS]


@compile_helper
def _add_outline(window: Any, outputs: np.ndarray, outline: np.ndarray) -> None:
    outline[MAX_ROWS] += outputs[2 * ROWS + HIGH]
    outline[MAX_SUM] += outputs[2 * SUM + HIGH] + outputs[_ROUNDING]
    outline[MODEL_SUM] += outputs[_MODEL_SUM] if window.has_sums else 0.0
    outline[MODEL_ROWS] += outputs[_MODEL_ROWS]


@compile_helper
def _choose_lanes(strata: np.ndarray, may_gather: bool, offsets: np.ndarray) -> tuple[int, bool]:
    """Return how many of the first `strata` make a vector, and whether it is gathered. Fill their `offsets`."""
    count, first = min(len(strata), LANE_COUNT), strata[0]
    span = strata[np.uint64(count - 1)] - first
    if count == LANE_COUNT:
        store_vector(offsets.ctypes.data, 0, load_vector(strata.ctypes.data, 0, np.uint32) - first)
    else:
        store_vector(offsets.ctypes.data, 0, broadcast(np.uint32(span)))
        for lane in range(count):
            offsets[lane] = strata[lane] - first
    if span < LANE_COUNT or (may_gather and span > _MAX_CONSECUTIVE_SPAN):
        return count, span >= LANE_COUNT
    return count_lanes(load_vector(offsets.ctypes.data, 0, np.uint32) < LANE_COUNT), False


@compile_helper
def _integrate_source(
    source: Any,
    filters: Filters,
    ranges: TimeRanges,
    unresolved: Slices,
    counts: tuple[int, int],
    cells: np.ndarray,
    feature_totals: np.ndarray,
    outlines: np.ndarray,
) -> tuple[int, int]:
    """Return the `counts` of windows and slices after those of `source`."""
    grids, profile, value, selection = (
        get_grids(source),
        get_time_profile(source),
        get_value(source),
        get_selection(source),
    )
    windows, slices, (window_count, slice_count) = unresolved.windows, unresolved.slices, counts
    features, outputs = allocate_stack(_FEATURES_BYTES), allocate_stack(_OUTPUTS_BYTES)
    scratch = (
        view_array(allocate_stack(_SUMS_BYTES), broadcast(0.0), _SUMS_SHAPE),
        view_array(features, broadcast(0.0), _FEATURES_SHAPE),
        view_array(outputs, broadcast(0.0), (_OUTPUT_COUNT,)),
    )
    feature_lanes = view_array(features, 0.0, (_FEATURES_SHAPE[0], _FEATURES_SHAPE[1], LANE_COUNT))
    output_lanes = view_array(outputs, 0.0, (_OUTPUT_COUNT, LANE_COUNT))
    addend_vectors, cell_addends = allocate_stack(_ADDENDS_BYTES), allocate_stack(_ADDENDS_BYTES)
    addends = view_array(addend_vectors, broadcast(0.0), (2 * LANE_COUNT,))
    for field in range(len(addends)):
        addends[field] = broadcast(0.0)
    (strata, groups), has_filter = selection[:2], False
    is_outline, offsets = len(outlines) > 0, view_array(allocate_stack(VECTOR_BYTES), np.uint32, (LANE_COUNT,))
    is_unfiltered = selection.sample_rate < 1 and not is_outline  # A complete sample is more exact than rounded sums.
    for index, column in enumerate(filters.columns):
        has_filter |= column.range_count > 0 and index < len(filters.steps)
        is_unfiltered &= column.range_count == 0
    for tier in grids.tiers:
        first, stop = (
            np.searchsorted(strata, tier.first_stratum),
            np.searchsorted(strata, tier.first_stratum + tier.stratum_count),
        )
        has_sums = value.measure >= 0 and tier.grids[TOTALS].moment_count > 1
        # Without a filter, the whole buckets of a range are a resolved slice, whose sampled rows need not be read.
        piece_count = MAX_PIECE_COUNT if is_unfiltered and (has_sums or not value.address) else 1
        for item in range(piece_count * len(ranges.groups) if first < stop else 0):
            range_index, piece_index = divmod(item, piece_count)
            piece = ranges.edges[range_index, 0], ranges.edges[range_index, 1]
            if piece_count > 1:
                edges = divide_range(grids.bucket_edges, tier, piece[0], piece[1])
                piece = edges[piece_index], edges[piece_index + 1]
            window, time_group = windows[window_count], ranges.groups[range_index]
            window.bin_level = tier.bin_level if has_filter else -1
            window.has_sums = has_sums
            window.has_extremes = value.measure >= 0 and tier.extreme_offset != ABSENT
            for side in (LOW, HIGH):
                row = 2 * value.measure + side
                window.extreme_offsets[side] = tier.extreme_offset + row * tier.stratum_count - tier.first_stratum
            if piece[0] >= piece[1] or not fill_window(
                grids.bucket_edges, profile, tier, ranges, range_index, piece, window
            ):
                continue
            stop_index = first
            while stop_index < stop:
                count, is_gathered = _choose_lanes(strata[stop_index:stop], window.bin_level < 0, offsets)
                first_index, stop_index, stratum = stop_index, stop_index + count, np.int64(strata[stop_index])
                next_offset = strata[np.uint64(stop_index)] - stratum if stop_index < stop and not is_gathered else 0
                reader = _GridReader(
                    np.int64(grids.values.ctypes.data), np.int64(offsets.ctypes.data) * is_gathered, next_offset
                )
                if not _integrate_strata(reader, filters, value, tier, window, stratum, not is_outline, scratch):
                    continue
                occupied_lanes, open_lanes = (
                    pack_mask(scratch[2][2 * ROWS + HIGH] != 0),
                    pack_mask(scratch[2][_IS_OPEN] != 0),
                )
                if not is_outline:
                    _fill_addends(selection, window, scratch[2], scratch[1], addends)
                    for half in range(2):
                        transpose_vectors(
                            addend_vectors + half * LANE_COUNT * VECTOR_BYTES,
                            cell_addends + half * VECTOR_BYTES,
                            _CELL_BYTES,
                        )
                for item_index in range(count):
                    position, offset = np.uint64(first_index + item_index), offsets[np.uint64(item_index)]
                    lane, cell = (
                        item_index if is_gathered else offset,
                        np.uint64(groups[position] * ranges.group_count + time_group),
                    )
                    if not occupied_lanes >> lane & 1:
                        continue
                    if is_outline:
                        _add_outline(window, output_lanes[:, np.uint64(lane)], outlines[cell])
                        continue
                    next_group = groups[np.uint64(min(first_index + item_index + LANE_COUNT, stop - 1))]
                    next_cell = next_group * ranges.group_count + time_group
                    for line in range(0, _CELL_BYTES, CACHE_LINE_BYTES):
                        prefetch_far(np.int64(cells.ctypes.data) + next_cell * _CELL_BYTES + line)
                    if open_lanes >> lane & 1:
                        record, slice_count = slices[np.uint64(slice_count)], slice_count + 1
                        record.cell, record.stratum, record.window = cell, stratum + offset, window_count
                        if window.bin_level >= 0:
                            next_totals = feature_totals[np.uint64(next_cell)]
                            prefetch_range(next_totals, UNSUMMED + 1, next_totals.size)
                            _add_bin_features(
                                window, feature_lanes[:, :, np.uint64(lane)], cells[cell], feature_totals[cell]
                            )
                    _add_cell(
                        cell_addends + lane * _CELL_BYTES, np.int64(cells.ctypes.data) + np.int64(cell) * _CELL_BYTES
                    )
            window_count += 1
    return window_count, slice_count


@compile_hot_kernel
def integrate_grids(
    table: SourceTable,
    ranges: TimeRanges,
    unresolved: Slices,
    cells: np.ndarray,
    feature_totals: np.ndarray,
    outlines: np.ndarray,
) -> None:
    """Add to `cells`, and fill `unresolved`. `keep_active_cells` completes `feature_totals` [cell, feature, total].

    If there are `outlines` [cell, OUTLINE_FIELD_COUNT], add only to those.
    """
    counts, starts = (np.int64(0), np.int64(0)), unresolved.starts
    for index, source in enumerate(table.sources):
        filters = get_filters(table, source)
        counts = _integrate_source(source, filters, ranges, unresolved, counts, cells, feature_totals, outlines)
        starts[index + 1] = counts[1]
