"""Integrates the grids of each source over its slices, and adds the results to the cells."""

import math
from typing import Any

import numpy as np

from draftmark.model.estimation.cell_state import (
    CELL,
    HIGH,
    LOW,
    NOISE,
    ROWS,
    SUM,
    UNSUMMED,
    VALUES,
    Slices,
)
from draftmark.model.estimation.filters import Filters
from draftmark.model.estimation.grid_formulas import (
    FEATURES_SHAPE,
    GUESSED_ROWS,
    GUESSED_SUM,
    GUESSED_VALUES,
    HIGH_NOISE,
    HIGH_SUM,
    IS_OPEN,
    MAX_MATCH,
    MAXIMUM,
    MIN_MATCH,
    MINIMUM,
    OUTPUT_COUNT,
    RANGE_ROWS,
    READ_ROWS,
    ROUNDING,
    SUMS_SHAPE,
    GridReader,
    integrate_strata,
)
from draftmark.model.estimation.outline_state import (
    RANKING_FIELD_COUNT,
    add_outline,
    fill_outline_addends,
    fill_ranking_addends,
)
from draftmark.model.estimation.source_table import (
    Selection,
    SourceTable,
    get_filters,
    get_grids,
    get_selection,
    get_time_profile,
    get_value,
)
from draftmark.model.estimation.stored_grids import ABSENT, TOTALS
from draftmark.model.estimation.time_extents import (
    MAX_SUBRANGE_COUNT,
    TimeRanges,
    divide_range,
    fill_extent,
)
from draftmark.model.jit import compile_helper, compile_hot_kernel
from draftmark.model.vectors import (
    CACHE_LINE_BYTES,
    LANE_COUNT,
    VECTOR_BYTES,
    allocate_stack,
    broadcast,
    count_lanes,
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

_MAX_CONSECUTIVE_SPAN = 3 * LANE_COUNT  # Selected strata that are further apart are gathered into one vector.
_GATHERED_LANES = np.arange(LANE_COUNT, dtype=np.uint32)
_SUMS_BYTES, _FEATURES_BYTES, _OUTPUTS_BYTES = (
    VECTOR_BYTES * math.prod(each) for each in (SUMS_SHAPE, FEATURES_SHAPE, [OUTPUT_COUNT])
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


@compile_helper
def _fill_addends(
    selection: Selection, extent: Any, outputs: np.ndarray, features: np.ndarray, addends: np.ndarray
) -> None:
    """Fill a vector for each float64 of a CELL. The others of `addends` stay 0."""
    is_open, zeros = outputs[IS_OPEN] != 0, broadcast(0.0)
    for target, output in enumerate((2 * ROWS + HIGH, 2 * VALUES + HIGH, HIGH_SUM, HIGH_NOISE)):
        addends[_RESOLVED + target] = select(is_open, 0.0, outputs[output])
    for output in range(2 * SUM + 2):
        addends[_LIMITS + output] = outputs[output]
    addends[_CELL_ROUNDING] = outputs[ROUNDING]
    addends[_EXTREMES + LOW], addends[_EXTREMES + HIGH] = outputs[MIN_MATCH], outputs[MAX_MATCH]
    addends[_SCANNED_EXTREMES + LOW] = select(is_open, outputs[MINIMUM], np.inf)
    addends[_SCANNED_EXTREMES + HIGH] = select(is_open, outputs[MAXIMUM], -np.inf)
    addends[_CELL_RANGE_ROWS] = select(is_open, outputs[RANGE_ROWS], 0.0)
    addends[_DEMAND] = select(is_open, outputs[READ_ROWS] * selection.mean_size, 0.0)
    addends[_SUPPLY] = select(is_open, outputs[READ_ROWS] * selection.sample_rate, 0.0)
    addends[_MODEL + ROWS] = model_rows = select(is_open, outputs[GUESSED_ROWS], 0.0)
    addends[_FIRST_TOTALS + ROWS] = feature_rows = select(is_open, features[0, ROWS], 0.0)
    is_summed = is_open & (extent.has_sums != 0)
    addends[_MODEL + VALUES] = select(is_summed, outputs[GUESSED_VALUES], 0.0)
    addends[_MODEL + SUM] = select(is_summed, outputs[GUESSED_SUM], 0.0)
    for target in range(VALUES, NOISE + 1):
        addends[_FIRST_TOTALS + target] = select(is_summed, features[0, target], 0.0)
    addends[_MODEL + UNSUMMED] = zeros if extent.has_sums else model_rows
    addends[_FIRST_TOTALS + UNSUMMED] = zeros if extent.has_sums else feature_rows


@compile_helper
def _add_cell(addend: int, cell: int) -> None:
    """The arguments are the addresses of two CELLs."""
    store_vector(cell, 0, load_vector(cell, 0, np.float64) + load_vector(addend, 0, np.float64))
    old, new = load_vector(cell, LANE_COUNT, np.float64), load_vector(addend, LANE_COUNT, np.float64)
    result = select(unpack_mask(_HIGH_LANES), max(old, new), select(unpack_mask(_KEPT_LANES), old, old + new))
    store_vector(cell, LANE_COUNT, select(unpack_mask(_LOW_LANES), min(old, new), result))


@compile_helper
def _add_bin_features(extent: Any, features: np.ndarray, cell: Any, totals: np.ndarray) -> None:
    """Add one lane of the features after the first to `totals`, which are uninitialized until `cell` has them."""
    if cell.feature_count <= 1:
        cell.feature_count, totals[:] = len(totals), 0
    for feature in range(1, len(totals)):
        totals[feature, ROWS] += features[feature, ROWS]
        if extent.has_sums:
            for target in range(VALUES, NOISE + 1):
                totals[feature, target] += features[feature, target]
        else:
            totals[feature, UNSUMMED] += features[feature, ROWS]


@compile_helper
def _add_rankings(addends: int, lanes: np.ndarray, groups: np.ndarray, origin: int, stride: int) -> None:
    """Add the `lanes` of the vectors at `addends` to the ranking outlines at `origin` + `groups` * `stride`."""
    values = view_array(addends, 0.0, (RANKING_FIELD_COUNT, LANE_COUNT))
    for index, lane in enumerate(lanes):
        outline = view_array(origin + groups[index] * stride, 0.0, (RANKING_FIELD_COUNT,))
        for field in range(RANKING_FIELD_COUNT):
            outline[field] += values[field, lane]


@compile_helper
def _add_outlines(addends: int, lanes: np.ndarray, groups: np.ndarray, origin: int, stride: int) -> None:
    """The same for full outlines, with `addends` by lane. It prefetches those of the following `groups`."""
    for index, lane in enumerate(lanes):
        following = origin + groups[np.uint64(min(index + LANE_COUNT, len(groups) - 1))] * stride
        for line in range(0, VECTOR_BYTES, CACHE_LINE_BYTES):
            prefetch_far(following + line)
        add_outline(addends + lane * VECTOR_BYTES, origin + groups[index] * stride)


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
    """Return the `counts` of extents and slices after those of `source`."""
    grids, profile, value, selection = (
        get_grids(source),
        get_time_profile(source),
        get_value(source),
        get_selection(source),
    )
    extents, slices, (extent_count, slice_count) = unresolved.extents, unresolved.slices, counts
    features, outputs = allocate_stack(_FEATURES_BYTES), allocate_stack(_OUTPUTS_BYTES)
    scratch = (
        view_array(allocate_stack(_SUMS_BYTES), broadcast(0.0), SUMS_SHAPE),
        view_array(features, broadcast(0.0), FEATURES_SHAPE),
        view_array(outputs, broadcast(0.0), (OUTPUT_COUNT,)),
    )
    feature_lanes = view_array(features, 0.0, (FEATURES_SHAPE[0], FEATURES_SHAPE[1], LANE_COUNT))
    addend_vectors, cell_addends = allocate_stack(_ADDENDS_BYTES), allocate_stack(_ADDENDS_BYTES)
    addends = view_array(addend_vectors, broadcast(0.0), (2 * LANE_COUNT,))
    for field in range(len(addends)):
        addends[field] = broadcast(0.0)
    (strata, groups), has_filter = selection[:2], False
    is_outline, offsets = len(outlines) > 0, view_array(allocate_stack(VECTOR_BYTES), np.uint32, (LANE_COUNT,))
    is_ranking = is_outline and outlines.shape[1] == RANKING_FIELD_COUNT
    is_unfiltered = selection.sample_rate < 1 and not is_ranking  # A complete sample is more exact than rounded sums.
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
        subrange_count = MAX_SUBRANGE_COUNT if is_unfiltered and (has_sums or not value.address) else 1
        for item in range(subrange_count * len(ranges.groups) if first < stop else 0):
            range_index, subrange_index = divmod(item, subrange_count)
            subrange = ranges.edges[range_index, 0], ranges.edges[range_index, 1]
            if subrange_count > 1:
                edges = divide_range(grids.bucket_edges, tier, subrange[0], subrange[1])
                subrange = edges[subrange_index], edges[subrange_index + 1]
            extent, time_group = extents[extent_count], ranges.groups[range_index]
            extent.bin_level = tier.bin_level if has_filter else -1
            extent.has_sums = has_sums
            extent.has_extremes = value.measure >= 0 and tier.extreme_offset != ABSENT
            for side in (LOW, HIGH):
                row = 2 * value.measure + side
                extent.extreme_offsets[side] = tier.extreme_offset + row * tier.stratum_count - tier.first_stratum
            if subrange[0] >= subrange[1] or not fill_extent(
                grids.bucket_edges, profile, tier, ranges, range_index, subrange, extent
            ):
                continue
            stop_index = first
            while stop_index < stop:
                count, is_gathered = _choose_lanes(strata[stop_index:stop], extent.bin_level < 0, offsets)
                first_index, stop_index, stratum = stop_index, stop_index + count, np.int64(strata[stop_index])
                next_offset = strata[np.uint64(stop_index)] - stratum if stop_index < stop and not is_gathered else 0
                reader = GridReader(
                    np.int64(grids.values.ctypes.data), np.int64(offsets.ctypes.data) * is_gathered, next_offset
                )
                if not integrate_strata(reader, filters, value, tier, extent, stratum, not is_ranking, scratch):
                    continue
                lanes = _GATHERED_LANES[:count] if is_gathered else offsets[:count]
                if is_outline:
                    origin = np.int64(outlines.ctypes.data) + time_group * outlines.strides[0]
                    targets = lanes, groups[first_index:stop], origin, ranges.group_count * outlines.strides[0]
                    if is_ranking:
                        fill_ranking_addends(value.address != 0, extent, scratch[2], addends)
                        _add_rankings(addend_vectors, *targets)
                    else:
                        fill_outline_addends(selection, extent, scratch[2], addends)
                        transpose_vectors(addend_vectors, cell_addends, VECTOR_BYTES)
                        _add_outlines(cell_addends, *targets)
                    continue
                occupied_lanes, open_lanes = (
                    pack_mask(scratch[2][2 * ROWS + HIGH] != 0),
                    pack_mask(scratch[2][IS_OPEN] != 0),
                )
                _fill_addends(selection, extent, scratch[2], scratch[1], addends)
                for half in range(2):
                    vectors = addend_vectors + half * LANE_COUNT * VECTOR_BYTES
                    transpose_vectors(vectors, cell_addends + half * VECTOR_BYTES, _CELL_BYTES)
                for item_index, lane in enumerate(lanes):
                    if not occupied_lanes >> lane & 1:
                        continue
                    offset = offsets[np.uint64(item_index)]
                    cell = np.uint64(groups[np.uint64(first_index + item_index)] * ranges.group_count + time_group)
                    next_group = groups[np.uint64(min(first_index + item_index + LANE_COUNT, stop - 1))]
                    next_cell = next_group * ranges.group_count + time_group
                    for line in range(0, _CELL_BYTES, CACHE_LINE_BYTES):
                        prefetch_far(np.int64(cells.ctypes.data) + next_cell * _CELL_BYTES + line)
                    if open_lanes >> lane & 1:
                        record, slice_count = slices[np.uint64(slice_count)], slice_count + 1
                        record.cell, record.stratum, record.extent = cell, stratum + offset, extent_count
                        if extent.bin_level >= 0:
                            next_totals = feature_totals[np.uint64(next_cell)]
                            prefetch_range(next_totals, UNSUMMED + 1, next_totals.size)
                            _add_bin_features(
                                extent, feature_lanes[:, :, np.uint64(lane)], cells[cell], feature_totals[cell]
                            )
                    _add_cell(
                        cell_addends + lane * _CELL_BYTES, np.int64(cells.ctypes.data) + np.int64(cell) * _CELL_BYTES
                    )
            extent_count += not is_outline
    return extent_count, slice_count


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

    If there are `outlines` [cell, field] of either kind, add only to those. That needs one extent and no slice.
    """
    counts, starts = (np.int64(0), np.int64(0)), unresolved.starts
    for index, source in enumerate(table.sources):
        filters = get_filters(table, source)
        counts = _integrate_source(source, filters, ranges, unresolved, counts, cells, feature_totals, outlines)
        starts[index + 1] = counts[1]
