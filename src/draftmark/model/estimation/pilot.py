"""Sums the products of the features in each cell's pilot, from which `priors` fits its prediction.

The pilot is the sampled rows of the highest levels. It then counts as a census of its own rows, and the other rows are
a Poisson sample given it. So the estimate is unbiased whatever the regression learns.
"""

from typing import Any

import numpy as np

from draftmark.model.estimation.allocation import NO_PILOT
from draftmark.model.estimation.cell_state import (
    FIRST_FILTER_FEATURE,
    UNSUMMED,
    Predictor,
    ValueColumn,
)
from draftmark.model.estimation.filters import MAX_CONTROL_COUNT, Filters
from draftmark.model.estimation.sample_layout import ScannedSample
from draftmark.model.estimation.sample_reader import (
    STAIRCASE_BYTES,
    apply_filter,
    fill_staircase,
    locate_vector,
    read_inverse_sizes,
    read_times,
    read_values,
)
from draftmark.model.estimation.source_table import SourceTable, get_filters, get_sample, get_value
from draftmark.model.estimation.spans import ReadPlan, get_source_reads
from draftmark.model.jit import compile_helper, compile_hot_kernel, compile_kernel
from draftmark.model.vectors import (
    LANE_COUNT,
    PREFETCH_ITEM_COUNT,
    Vector,
    add_lane_sums,
    allocate_stack,
    broadcast,
    count_lanes,
    load_vector,
    prefetch_item,
    select,
    store_vector,
    view_array,
)

# The last row of a cell's `products` has these sums over its pilot, and the others those of the features' products.
PILOT_WEIGHT, PILOT_MATCHES, PILOT_VALUES, PILOT_SUM, PILOT_ROW_COUNT = range(5)
_MAX_FEATURE_COUNT = FIRST_FILTER_FEATURE + 2 * MAX_CONTROL_COUNT
_FEATURE_BYTES = 8 * LANE_COUNT * _MAX_FEATURE_COUNT
_PRODUCT_BYTES = _FEATURE_BYTES * (_MAX_FEATURE_COUNT + 3) // 2
_STAIRCASES_BYTES, _HEIGHTS_BYTES = STAIRCASE_BYTES * MAX_CONTROL_COUNT, 8 * MAX_CONTROL_COUNT


@compile_kernel
def create_products(
    table: SourceTable, cells: np.ndarray, has_value: bool, predictor: Predictor
) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Return the cells that need a pilot, the index of each cell among them, and their `products`.

    Without a filter, only the slices without sums need one.
    """
    has_filter, pilot_levels, size = False, predictor.pilot_levels, predictor.coefficients.shape[1] + 1
    for source in table.sources:
        for column in table.columns[source.filter_index]:
            has_filter |= column.range_count > 0
    piloted_cells, product_indices, count = np.empty(len(cells), np.int64), np.empty(len(cells), np.int64), 0
    for index in range(len(cells)):
        if not (has_filter or (has_value and cells[index].model[UNSUMMED] != 0)):
            pilot_levels[index] = NO_PILOT
        piloted_cells[count], product_indices[index] = index, count
        count += pilot_levels[index] != NO_PILOT
    return piloted_cells[:count], product_indices, np.zeros((count, size, max(size, PILOT_ROW_COUNT + 1)))


@compile_helper
def _add_products(features: int, feature_count: int, weights: Vector, hits: Vector, sums: int) -> None:
    """Add to the vectors at `sums` the products of each vector at `features` with `hits` and with the earlier ones."""
    item = 0
    for first in range(feature_count):
        feature = load_vector(features, first * LANE_COUNT, np.float64)
        store_vector(sums, item, load_vector(sums, item, np.float64) + feature * hits)
        feature, item = feature * weights, item + LANE_COUNT
        for second in range(first + 1):
            product = feature * load_vector(features, second * LANE_COUNT, np.float64)
            store_vector(sums, item, load_vector(sums, item, np.float64) + product)
            item += LANE_COUNT


@compile_helper
def _move_products(sums: int, feature_count: int, products: np.ndarray) -> None:
    item = 0
    for first in range(feature_count):
        for second in range(-1, first + 1):
            target = products[first, second if second >= 0 else len(products) - 1 :]
            add_lane_sums(target.ctypes.data, (load_vector(sums, item, np.float64),))
            store_vector(sums, item, broadcast(0.0))
            item += LANE_COUNT


@compile_helper
def _add_vectors(
    columns: tuple[ScannedSample, Filters, ValueColumn],
    extent: Any,
    control_count: int,
    inverse_scale: float,
    vectors: np.ndarray,
    index_range: tuple[int, int],
    scratch: tuple[int, np.ndarray, int, int],
    totals: np.ndarray,
) -> None:
    (sample, filters, value), (staircases, first_heights, features, sums), row_count = columns, scratch, 0
    total_weight = total_matches = total_values = total_sum = broadcast(0.0)
    for index in range(*index_range):
        location = locate_vector(sample, vectors, index)
        is_read, matches, fine_shares, coarse_shares = read_times(sample, extent, vectors[np.uint64(index)], location)
        store_vector(features, 0, fine_shares)
        store_vector(features, LANE_COUNT, coarse_shares)
        for control, column in enumerate(filters.columns):
            staircase = staircases + control * STAIRCASE_BYTES if control < control_count else 0
            heights = broadcast(first_heights[np.uint64(control)] if staircase else 0.0)
            if column.range_count:
                passes, heights = apply_filter(filters, column, location, staircase, heights)
                matches &= passes
            if staircase:
                cuts, item = select(heights > 1.5, 1.0, 0.0), (FIRST_FILTER_FEATURE + 2 * control) * LANE_COUNT
                store_vector(features, item, (heights - 2 * cuts) * coarse_shares)
                store_vector(features, item + LANE_COUNT, cuts * coarse_shares)
        is_read &= matches | ((coarse_shares if control_count else fine_shares) > 0)
        inverse_sizes = select(is_read, read_inverse_sizes(sample, location), 0.0)
        weights, hits = inverse_sizes * inverse_sizes, select(matches, inverse_sizes, 0.0)
        if value.address:
            has_value, values = read_values(value, location, is_read)
            scaled_values = inverse_sizes * values * inverse_scale
            weights += scaled_values * scaled_values
            total_values, total_sum = total_values + select(has_value, hits, 0.0), total_sum + hits * values
        total_weight, total_matches = total_weight + weights, total_matches + hits
        row_count += count_lanes(is_read)
        if control_count:
            _add_products(
                features, FIRST_FILTER_FEATURE + 2 * control_count, weights, select(matches, weights, 0.0), sums
            )
        else:  # A constant count removes the loops.
            _add_products(features, 1, weights, select(matches, weights, 0.0), sums)
    add_lane_sums(totals.ctypes.data, (total_weight, total_matches, total_values, total_sum))
    totals[PILOT_ROW_COUNT] += row_count


@compile_helper
def _scan_source(
    table: SourceTable,
    source_index: int,
    extents: np.ndarray,
    plan: ReadPlan,
    inverse_scales: np.ndarray,
    product_indices: np.ndarray,
    products: np.ndarray,
) -> None:
    source, (reads, vectors, start) = table.sources[source_index], get_source_reads(plan, source_index)
    sample, filters, value = get_sample(source), get_filters(table, source), get_value(source)
    staircases, sums, bin_level = allocate_stack(_STAIRCASES_BYTES), allocate_stack(_PRODUCT_BYTES), -1
    first_heights = view_array(allocate_stack(_HEIGHTS_BYTES), 0.0, (MAX_CONTROL_COUNT,))
    scratch = staircases, first_heights, allocate_stack(_FEATURE_BYTES), sums
    view_array(sums, 0.0, (_PRODUCT_BYTES // 8,))[:] = 0
    for index, read in enumerate(reads):
        next_matrix = products[product_indices[reads[min(index + PREFETCH_ITEM_COUNT, len(reads) - 1)].cell]]
        prefetch_item(next_matrix, 0)
        prefetch_item(next_matrix[-1], 0)
        extent, matrix = extents[read.extent], products[product_indices[read.cell]]
        control_count = len(filters.steps) if extent.bin_level >= 0 else 0
        for control in range(control_count if extent.bin_level != bin_level else 0):
            # With these coefficients, a height tells both features: in a cut bin, it is the passing share plus 2.
            steps, staircase = filters.steps[control, extent.bin_level], staircases + control * STAIRCASE_BYTES
            first_heights[control] = fill_staircase(steps, (1.0, 2.0), staircase)
        inputs = (sample, filters, value), extent, control_count, inverse_scales[read.cell]
        _add_vectors(*inputs, vectors, (start, np.int64(read.stop_vector)), scratch, matrix[-1])
        start, bin_level = read.stop_vector, extent.bin_level
        _move_products(sums, FIRST_FILTER_FEATURE + 2 * control_count if control_count else 1, matrix)


@compile_hot_kernel
def scan_pilots(
    table: SourceTable,
    extents: np.ndarray,
    plan: ReadPlan,
    inverse_scales: np.ndarray,
    product_indices: np.ndarray,
    products: np.ndarray,
) -> None:
    """Add to `products[product_indices[cell]]`. A row weighs as much as it adds to the variances of COUNT and SUM."""
    for index in range(len(table.sources)):
        _scan_source(table, index, extents, plan, inverse_scales, product_indices, products)
