"""Sums the weighted residuals of the sampled rows of unresolved slices."""

from typing import Any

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
from draftmark.model.estimation.filters import INSIDE, OUTSIDE, Filters
from draftmark.model.estimation.sample_reader import (
    BLOCK_BYTES,
    BLOCK_VECTOR_COUNT,
    HEIGHTS,
    compute_height,
    decode_inverse_sizes,
    decode_times,
    decode_values,
    fill_buffer,
    read_block,
)
from draftmark.model.estimation.source_table import SourceTable, get_filters, get_grids, get_sample, get_value
from draftmark.model.estimation.spans import ReadPlan, get_source_reads
from draftmark.model.jit import compile_helper, compile_hot_kernel
from draftmark.model.synopsis.priorities import FRACTIONS
from draftmark.model.vectors import (
    LANE_COUNT,
    PREFETCH_ITEM_COUNT,
    add_lane_sums,
    allocate_stack,
    broadcast,
    count_lanes,
    load_vector,
    prefetch_item,
    select,
)


@compile_helper
def _record_max_weights(
    value: ValueColumn, window: Any, grid_values: np.ndarray, stratum: int, scale: float, maximums: np.ndarray
) -> None:
    negative, positive = value.max_scaled_negative, value.max_scaled_positive
    if window.has_extremes:
        negative = min(negative, -grid_values[np.uint64(window.extreme_offsets[LOW] + stratum)])
        positive = min(positive, grid_values[np.uint64(window.extreme_offsets[HIGH] + stratum)])
    for index, magnitude in enumerate((1.0, negative, positive)):
        maximums[index] = max(maximums[index], magnitude * scale)


@compile_helper
def _record_max_errors(filters: Filters, window: Any, coefficients: np.ndarray, maximums: np.ndarray) -> None:
    """Add to `maximums[MATCH or MISMATCH, (negative, positive)]` every prediction that a row of the slice can have."""
    control_count = len(filters.steps) if window.bin_level >= 0 else 0
    # The limits of the filters' part of the prediction: in any row, and in one that may pass all filters.
    low = high = match_low = match_high = coefficients[1] if control_count else 0.0
    low_gap = high_gap = np.inf  # From `low` and `high` to the limits in a row that fails some filter.
    for index in range(len(filters.columns)):
        if index >= control_count:
            if filters.columns[index].range_count:
                low_gap = high_gap = 0.0
            continue
        steps, feature = filters.steps[index, window.bin_level], FIRST_FILTER_FEATURE + 2 * index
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
    for state in range(window.state_count):
        is_inside, base, coarse = (
            window.states[state, 0],
            coefficients[0] * window.states[state, 1],
            window.states[state, 2],
        )
        if is_inside:
            maximums[MATCH, 0] = max(maximums[MATCH, 0], base + coarse * match_high - 1)
            maximums[MATCH, 1] = max(maximums[MATCH, 1], 1 - base - coarse * match_low)
        if low_gap < np.inf or not is_inside:
            maximums[MISMATCH, 0] = max(maximums[MISMATCH, 0], base + coarse * (high - high_gap if is_inside else high))
            maximums[MISMATCH, 1] = max(maximums[MISMATCH, 1], -base - coarse * (low + low_gap if is_inside else low))


@compile_helper
def _add_vectors(
    value: ValueColumn,
    window: Any,
    read: Any,
    predictor: Predictor,
    vectors: np.ndarray,
    index_range: tuple[int, int, int],
    block: int,
    sums: Any,
) -> None:
    """`index_range` has the first of `vectors` in the block, and the range of those to add."""
    (block_start, start, stop), cell = index_range, np.uint64(read.cell)
    has_bins, has_sums, main_vector, pilot_threshold = (
        window.bin_level >= 0,
        window.has_sums,
        read.main_vector,
        read.pilot_threshold,
    )
    fine_coefficient, main_scale = (
        predictor.coefficients[cell, 0],
        1 / (FRACTIONS[np.uint64(read.level)] - pilot_threshold),
    )
    substitute_indicator, substitute_value = predictor.substitutes[cell, 0], predictor.substitutes[cell, 1]
    rows = counts = total = row_variance = count_variance = variance = covariance = broadcast(0.0)
    row_count = match_count = value_count = 0
    for vector_index in range(start, stop):
        index, scale = vector_index - block_start, main_scale if vector_index >= main_vector else 0.0
        is_read, matches, fine_shares, coarse_shares = decode_times(
            window, vectors[np.uint64(vector_index)], block, index
        )
        predictions = fine_coefficient * fine_shares
        if has_bins:
            predictions += load_vector(block + HEIGHTS, index * LANE_COUNT, np.float64) * coarse_shares
        row_residuals = select(matches, 1.0, 0.0) - predictions
        weights = select(is_read, max(decode_inverse_sizes(block, index) * scale - pilot_threshold * scale, 1.0), 0.0)
        factors = weights * weights - weights
        rows += weights * row_residuals
        row_variance += factors * row_residuals * row_residuals
        row_count, match_count = row_count + count_lanes(is_read), match_count + count_lanes(matches)
        if value.address:
            has_value, values = decode_values(value, block, index, is_read)
            if has_sums:
                count_residuals, residuals = select(has_value, row_residuals, 0.0), row_residuals * values
            else:
                count_residuals = select(matches & has_value, 1.0, 0.0) - predictions * substitute_indicator
                residuals = select(matches, values, 0.0) - predictions * substitute_value
            counts, total = counts + weights * count_residuals, total + weights * residuals
            count_variance += factors * count_residuals * count_residuals
            variance += factors * residuals * residuals
            covariance += factors * residuals * count_residuals
            value_count += count_lanes(matches & has_value)
    # These are the first fields of RESIDUALS.
    addends = (
        rows,
        counts,
        total,
        row_variance,
        count_variance,
        variance,
        covariance,
        broadcast(np.float64(match_count) / LANE_COUNT),
    )
    add_lane_sums(sums.totals.ctypes.data, addends)
    sums.matches[VALUES] += value_count
    sums.row_count += row_count


@compile_helper
def _scan_source(
    table: SourceTable,
    source_index: int,
    windows: np.ndarray,
    plan: ReadPlan,
    predictor: Predictor,
    residuals: np.ndarray,
) -> None:
    source, block = table.sources[source_index], allocate_stack(BLOCK_BYTES)
    sample, filters, value = get_sample(source), get_filters(table, source), get_value(source)
    grid_values, (reads, vectors, start) = get_grids(source).values, get_source_reads(plan, source_index)
    block_start = block_stop = start
    for index, read in enumerate(reads):
        next_cell = reads[np.uint64(min(index + PREFETCH_ITEM_COUNT, len(reads) - 1))].cell
        prefetch_item(residuals, next_cell)
        prefetch_item(predictor.coefficients, next_cell * predictor.coefficients.shape[1])
        prefetch_item(predictor.substitutes, 2 * next_cell)
        window, sums = windows[np.uint64(read.window)], residuals[np.uint64(read.cell)]
        coefficients, bin_level = predictor.coefficients[np.uint64(read.cell)], window.bin_level
        block_stop = start if bin_level >= 0 else block_stop  # The heights are one cell's. Other blocks span slices.
        while start < read.stop_vector:
            if start == block_stop:
                block_start, block_stop = (
                    start,
                    min(start + BLOCK_VECTOR_COUNT, read.stop_vector if bin_level >= 0 else len(vectors)),
                )
                if bin_level >= 0:
                    base = coefficients[1]
                    for control in range(len(filters.steps)):
                        pair = coefficients[FIRST_FILTER_FEATURE + 2 * control :]
                        base += compute_height(filters.steps[control, bin_level], 0, (pair[0], pair[1]))
                    fill_buffer(block + HEIGHTS, block_stop - start, base)
                arguments = vectors[start:], block_stop - start, bin_level, coefficients[FIRST_FILTER_FEATURE:]
                read_block(sample, filters, value, *arguments, np.int64(0), block)
            stop = min(block_stop, read.stop_vector)
            _add_vectors(value, window, read, predictor, vectors, (block_start, start, stop), block, sums)
            start = stop
        if read.level:
            scale, kind = 1 / (FRACTIONS[np.uint64(read.level)] - read.pilot_threshold), np.uint64(1 - window.has_sums)
            _record_max_weights(value, window, grid_values, read.stratum, scale, sums.max_weighted[kind])
            _record_max_errors(filters, window, coefficients, sums.max_errors[kind])


@compile_hot_kernel
def scan_residuals(
    table: SourceTable, windows: np.ndarray, plan: ReadPlan, predictor: Predictor, residuals: np.ndarray
) -> None:
    """Add the rows of `plan` to `residuals[cell]`."""
    for index in range(len(table.sources)):
        _scan_source(table, index, windows, plan, predictor, residuals)
