"""Sums the weighted residuals of the sampled rows of unresolved slices."""

from typing import Any, NamedTuple

import numpy as np

from draftmark.model.estimation.cell_state import (
    FIRST_FILTER_FEATURE,
    HIGH,
    LOW,
    MATCH,
    MISMATCH,
    VALUES,
    Predictor,
    ValueColumn,
)
from draftmark.model.estimation.filters import INSIDE, MAX_CONTROL_COUNT, OUTSIDE, Filters
from draftmark.model.estimation.sample_layout import ScannedSample
from draftmark.model.estimation.sample_reader import (
    STAIRCASE_BYTES,
    Location,
    apply_filter,
    compute_height,
    fill_staircase,
    locate_copied_vector,
    locate_vector,
    read_inverse_sizes,
    read_times,
    read_values,
)
from draftmark.model.estimation.source_table import SourceTable, get_filters, get_grids, get_sample, get_value
from draftmark.model.estimation.spans import ALL_LANES, MIXED, ReadPlan, get_source_reads
from draftmark.model.jit import compile_helper, compile_hot_kernel
from draftmark.model.synopsis.priorities import FRACTIONS
from draftmark.model.vectors import (
    LANE_COUNT,
    PREFETCH_ITEM_COUNT,
    Mask,
    Vector,
    add_lane_sums,
    allocate_stack,
    broadcast,
    count_lanes,
    prefetch_item,
    select,
    unpack_mask,
)

_STAIRCASES_BYTES = STAIRCASE_BYTES * MAX_CONTROL_COUNT


@compile_helper
def _record_max_weights(
    value: ValueColumn, extent: Any, grid_values: np.ndarray, stratum: int, scale: float, maximums: np.ndarray
) -> None:
    negative, positive = value.max_scaled_negative, value.max_scaled_positive
    if extent.has_extremes:
        negative = min(negative, -grid_values[np.uint64(extent.extreme_offsets[LOW] + stratum)])
        positive = min(positive, grid_values[np.uint64(extent.extreme_offsets[HIGH] + stratum)])
    for index, magnitude in enumerate((1.0, negative, positive)):
        maximums[index] = max(maximums[index], magnitude * scale)


@compile_helper
def _record_max_errors(filters: Filters, extent: Any, coefficients: np.ndarray, maximums: np.ndarray) -> None:
    """Add to `maximums[MATCH or MISMATCH, (negative, positive)]` every prediction that a row of the slice can have."""
    control_count = len(filters.steps) if extent.bin_level >= 0 else 0
    # The limits of the filters' part of the prediction: in any row, and in one that may pass all filters.
    low = high = match_low = match_high = coefficients[1] if control_count else 0.0
    low_gap = high_gap = np.inf  # From `low` and `high` to the limits in a row that fails some filter.
    for index in range(len(filters.columns)):
        if index >= control_count:
            if filters.columns[index].range_count:
                low_gap = high_gap = 0.0
            continue
        steps, feature = filters.steps[index, extent.bin_level], FIRST_FILTER_FEATURE + 2 * index
        passing_low = failing_low = np.inf
        passing_high = failing_high = -np.inf
        for step in range(steps.count):
            height = compute_height(steps, step, (coefficients[feature], coefficients[feature + 1]))
            if steps.classes[step] != OUTSIDE:
                passing_low, passing_high = min(passing_low, height), max(passing_high, height)
            if steps.classes[step] != INSIDE:
                failing_low, failing_high = min(failing_low, height), max(failing_high, height)
        own_low, own_high = min(passing_low, failing_low), max(passing_high, failing_high)
        low, high, match_low, match_high = (
            low + own_low,
            high + own_high,
            match_low + passing_low,
            match_high + passing_high,
        )
        low_gap, high_gap = min(low_gap, failing_low - own_low), min(high_gap, own_high - failing_high)
    match_below, match_above = maximums[MATCH, 0], maximums[MATCH, 1]
    mismatch_below, mismatch_above, state = maximums[MISMATCH, 0], maximums[MISMATCH, 1], np.uint64(0)
    while extent.times[state] < extent.scan_end:
        is_inside, coarse = extent.states[state, 0], extent.states[state, 2]
        base, state = coefficients[0] * extent.states[state, 1], state + np.uint64(1)
        if is_inside:
            match_below = max(match_below, base + coarse * match_high - 1)
            match_above = max(match_above, 1 - base - coarse * match_low)
        if low_gap < np.inf or not is_inside:
            mismatch_below = max(mismatch_below, base + coarse * (high - high_gap if is_inside else high))
            mismatch_above = max(mismatch_above, -base - coarse * (low + low_gap if is_inside else low))
    maximums[MATCH, 0], maximums[MATCH, 1] = match_below, match_above
    maximums[MISMATCH, 0], maximums[MISMATCH, 1] = mismatch_below, mismatch_above


class _Prediction(NamedTuple):
    """That of one slice."""

    fine_coefficient: float
    first_height: float
    staircases: int  # The address of the first.
    staircases_end: int
    has_sums: bool
    substitutes: np.ndarray


@compile_helper
def _add_vector(
    columns: tuple[ScannedSample, Filters, ValueColumn],
    prediction: _Prediction,
    location: Location,
    times: tuple[Mask, Mask, Vector, Vector],
    weighting: tuple[float, float],
    sums: tuple,
) -> tuple:
    """Return `sums`, which are the first fields of RESIDUALS, with one more vector. `times` are from `read_times`."""
    (sample, filters, value), (is_read, matches, fine_shares, coarse_shares) = columns, times
    rows, counts, total, row_variance, count_variance, variance, covariance, match_count, value_count, row_count = sums
    heights, staircase = broadcast(prediction.first_height), prediction.staircases
    for column in filters.columns:
        if column.range_count:
            own_staircase = staircase if staircase < prediction.staircases_end else 0
            passes, heights = apply_filter(filters, column, location, own_staircase, heights)
            matches &= passes
        staircase += STAIRCASE_BYTES
    mismatch_residuals = -prediction.fine_coefficient * fine_shares - heights * coarse_shares
    residuals = select(matches, mismatch_residuals + 1.0, mismatch_residuals)
    weights = select(is_read, max(read_inverse_sizes(sample, location) * weighting[0] + weighting[1], 1.0), 0.0)
    weighted = weights * residuals
    squares = weighted * (weighted - residuals)
    if value.address:
        has_value, values = read_values(value, location, is_read)
        if prediction.has_sums:
            if value.null_moment >= 0:  # Otherwise these equal the sums of the rows.
                value_count += count_lanes(matches & has_value)
                counts = select(has_value, counts + weighted, counts)
                count_variance = select(has_value, count_variance + squares, count_variance)
            products = squares * values
            total, variance, covariance = total + weighted * values, variance + products * values, covariance + products
        else:
            value_count += count_lanes(matches & has_value)
            count_residuals = select(matches & has_value, 1.0, 0.0) + mismatch_residuals * prediction.substitutes[0]
            residuals = select(matches, values, 0.0) + mismatch_residuals * prediction.substitutes[1]
            factors = weights * weights - weights
            counts, total = counts + weights * count_residuals, total + weights * residuals
            count_variance += factors * count_residuals * count_residuals
            variance, covariance = (
                variance + factors * residuals * residuals,
                covariance + factors * residuals * count_residuals,
            )
    rows, row_variance = rows + weighted, row_variance + squares
    match_count, row_count = match_count + count_lanes(matches), row_count + count_lanes(is_read)
    return rows, counts, total, row_variance, count_variance, variance, covariance, match_count, value_count, row_count


@compile_helper
def _is_plain(sample: ScannedSample, vector: Any) -> bool:
    return vector.lanes == ALL_LANES and vector.position < len(sample.ranks)


@compile_helper
def _add_vectors(
    columns: tuple[ScannedSample, Filters, ValueColumn],
    extent: Any,
    read: Any,
    predictor: Predictor,
    vectors: np.ndarray,
    index: int,
    staircases: int,
    residuals: Any,
) -> None:
    """Add the `vectors` of `read`, of which `index` is the first."""
    (sample, filters, _), cell = columns, np.uint64(read.cell)
    control_count, coefficients = len(filters.steps) if extent.bin_level >= 0 else 0, predictor.coefficients[cell]
    first_height = coefficients[1] if control_count else 0.0
    for control in range(control_count):
        feature, steps = np.uint64(FIRST_FILTER_FEATURE + 2 * control), filters.steps[control, extent.bin_level]
        pair = coefficients[feature], coefficients[feature + np.uint64(1)]
        first_height += fill_staircase(steps, pair, staircases + control * STAIRCASE_BYTES)
    staircases_end, substitutes = staircases + control_count * STAIRCASE_BYTES, predictor.substitutes[cell]
    prediction = _Prediction(
        coefficients[0], first_height, staircases, staircases_end, extent.has_sums != 0, substitutes
    )
    main_scale, zeros, zero = 1 / (FRACTIONS[np.uint64(read.level)] - read.pilot_threshold), broadcast(0.0), np.int64(0)
    sums = zeros, zeros, zeros, zeros, zeros, zeros, zeros, zero, zero, zero
    while index < read.stop_vector:
        vector, is_main = vectors[np.uint64(index)], index >= read.main_vector
        weighting = main_scale * is_main, -read.pilot_threshold * main_scale * is_main
        if not _is_plain(sample, vector) or vector.state == MIXED:
            location = locate_vector(sample, vectors, index)
            sums = _add_vector(
                columns, prediction, location, read_times(sample, extent, vector, location), weighting, sums
            )
            index += 1
            continue
        # Most vectors are whole, copied and in one state, which takes a third fewer instructions.
        state, stop = vector.state, read.stop_vector if is_main else read.main_vector
        fields = extent.states[np.uint64(state)]
        times = broadcast(True), unpack_mask(ALL_LANES * (fields[0] > 0)), broadcast(fields[1]), broadcast(fields[2])
        while (
            index < stop and vectors[np.uint64(index)].state == state and _is_plain(sample, vectors[np.uint64(index)])
        ):
            sums = _add_vector(
                columns, prediction, locate_copied_vector(sample, vectors, index), times, weighting, sums
            )
            index += 1
    if prediction.has_sums and columns[2].null_moment < 0:
        sums = sums[0], sums[0], sums[2], sums[3], sums[3], sums[5], sums[6], sums[7], sums[7], sums[9]
    add_lane_sums(residuals.totals.ctypes.data, (*sums[:7], broadcast(np.float64(sums[7]) / LANE_COUNT)))
    residuals.matches[VALUES] += sums[8]
    residuals.row_count += sums[9]


@compile_helper
def _scan_source(
    table: SourceTable,
    source_index: int,
    extents: np.ndarray,
    plan: ReadPlan,
    predictor: Predictor,
    residuals: np.ndarray,
) -> None:
    source, staircases = table.sources[source_index], allocate_stack(_STAIRCASES_BYTES)
    sample, filters, value = get_sample(source), get_filters(table, source), get_value(source)
    grid_values, (reads, vectors, start) = get_grids(source).values, get_source_reads(plan, source_index)
    for index, read in enumerate(reads):
        following = reads[np.uint64(min(index + PREFETCH_ITEM_COUNT, len(reads) - 1))]
        prefetch_item(residuals, following.cell)
        prefetch_item(predictor.coefficients, following.cell * predictor.coefficients.shape[1])
        for offset in extents[np.uint64(following.extent)].extreme_offsets:
            prefetch_item(grid_values, offset + following.stratum)
        extent, sums = extents[np.uint64(read.extent)], residuals[np.uint64(read.cell)]
        if start < read.stop_vector:
            _add_vectors((sample, filters, value), extent, read, predictor, vectors, start, staircases, sums)
        coefficients, start = predictor.coefficients[np.uint64(read.cell)], read.stop_vector
        if read.level:
            scale, kind = 1 / (FRACTIONS[np.uint64(read.level)] - read.pilot_threshold), np.uint64(1 - extent.has_sums)
            _record_max_weights(value, extent, grid_values, read.stratum, scale, sums.max_weighted[kind])
            _record_max_errors(filters, extent, coefficients, sums.max_errors[kind])


@compile_hot_kernel
def scan_residuals(
    table: SourceTable, extents: np.ndarray, plan: ReadPlan, predictor: Predictor, residuals: np.ndarray
) -> None:
    """Add the rows of `plan` to `residuals[cell]`."""
    for index in range(len(table.sources)):
        _scan_source(table, index, extents, plan, predictor, residuals)
