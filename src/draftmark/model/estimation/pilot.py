"""Chooses each cell's prediction: that of independent filters, corrected by a ridge regression on a pilot.

The pilot is the sampled rows of the highest levels. It then counts as a census of its own rows, and the other rows are
a Poisson sample given it. So the estimate is unbiased whatever the regression learns.
"""

from typing import Any

import numpy as np

from draftmark.model.estimation.cell_state import (
    FIRST_FILTER_FEATURE,
    ROWS,
    SUM,
    UNSUMMED,
    VALUES,
    Predictor,
    ValueColumn,
)
from draftmark.model.estimation.cholesky import solve_in_place
from draftmark.model.estimation.filters import MAX_CONTROL_COUNT
from draftmark.model.estimation.sample_reader import (
    BLOCK_BYTES,
    BLOCK_VECTOR_COUNT,
    BUFFER_BYTES,
    HEIGHTS,
    compute_height,
    decode_inverse_sizes,
    decode_times,
    decode_values,
    fill_buffer,
    read_block,
)
from draftmark.model.estimation.source_table import SourceTable, get_filters, get_sample, get_value
from draftmark.model.estimation.spans import ReadPlan, get_source_reads
from draftmark.model.estimation.vectors import (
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
from draftmark.model.jit import compile_helper, compile_hot_kernel

_PRIOR_ROW_COUNT = 3.0  # The weight of the prior, in rows of the pilot.
_SUM_WEIGHT = 2.0  # The weight of the variance of SUM in the prior, relative to that of COUNT.
_MIN_PASS_RATE = 1e-6

# The last row of a cell's `products` has these sums over its pilot, and the others those of the features' products.
_WEIGHT, _MATCHES, _VALUES, _SUM, _ROW_COUNT = range(5)
_MAX_FEATURE_COUNT = FIRST_FILTER_FEATURE + 2 * MAX_CONTROL_COUNT
_FEATURE_BYTES = 8 * LANE_COUNT * _MAX_FEATURE_COUNT
_PRODUCT_BYTES = _FEATURE_BYTES * (_MAX_FEATURE_COUNT + 3) // 2
_COEFFICIENT_BYTES = 8 * 2 * MAX_CONTROL_COUNT


def create_products(cell_count: int, feature_count: int) -> np.ndarray:
    return np.zeros((cell_count, feature_count + 1, max(feature_count + 1, _ROW_COUNT + 1)))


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
    value: ValueColumn,
    window: Any,
    control_count: int,
    inverse_scale: float,
    vectors: np.ndarray,
    first_index: int,
    scratch: tuple[int, int, int],
    totals: np.ndarray,
) -> None:
    """`first_index` is that of the first of `vectors` in the block."""
    (block, features, sums), row_count = scratch, 0
    total_weight = total_matches = total_values = total_sum = broadcast(0.0)
    for index, vector in enumerate(vectors, first_index):
        is_read, matches, fine_shares, coarse_shares = decode_times(window, vector, block, index)
        store_vector(features, 0, fine_shares)
        store_vector(features, LANE_COUNT, coarse_shares)
        for control in range(control_count):
            heights = load_vector(block + HEIGHTS + control * BUFFER_BYTES, index * LANE_COUNT, np.float64)
            cuts, item = select(heights > 1.5, 1.0, 0.0), (FIRST_FILTER_FEATURE + 2 * control) * LANE_COUNT
            store_vector(features, item, (heights - 2 * cuts) * coarse_shares)
            store_vector(features, item + LANE_COUNT, cuts * coarse_shares)
        is_read &= matches | ((coarse_shares if control_count else fine_shares) > 0)
        inverse_sizes = select(is_read, decode_inverse_sizes(block, index), 0.0)
        weights, hits = inverse_sizes * inverse_sizes, select(matches, inverse_sizes, 0.0)
        if value.address:
            has_value, values = decode_values(value, block, index, is_read)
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
    totals[_ROW_COUNT] += row_count


@compile_helper
def _scan_source(
    table: SourceTable,
    source_index: int,
    windows: np.ndarray,
    plan: ReadPlan,
    inverse_scales: np.ndarray,
    product_indices: np.ndarray,
    products: np.ndarray,
) -> None:
    source, (reads, vectors, start) = table.sources[source_index], get_source_reads(plan, source_index)
    sample, filters, value = get_sample(source), get_filters(table, source), get_value(source)
    block, sums = allocate_stack(BLOCK_BYTES), allocate_stack(_PRODUCT_BYTES)
    scratch = block, allocate_stack(_FEATURE_BYTES), sums
    fill_buffer(sums, _PRODUCT_BYTES // (8 * LANE_COUNT), 0.0)
    # With these coefficients, a height tells both features of a control: in a cut bin, it is the passing share plus 2.
    coefficients = view_array(allocate_stack(_COEFFICIENT_BYTES), 0.0, (2 * MAX_CONTROL_COUNT,))
    coefficients[::2], coefficients[1::2] = 1.0, 2.0
    block_start, block_stop, block_level = start, start, 0
    for index, read in enumerate(reads):
        next_matrix = products[product_indices[reads[min(index + PREFETCH_ITEM_COUNT, len(reads) - 1)].cell]]
        prefetch_item(next_matrix, 0)
        prefetch_item(next_matrix[-1], 0)
        window, matrix = windows[read.window], products[product_indices[read.cell]]
        control_count = len(filters.steps) if window.bin_level >= 0 else 0
        while start < read.stop_vector:
            if start == block_stop or window.bin_level != block_level:
                block_start, block_stop, block_level = (
                    start,
                    min(start + BLOCK_VECTOR_COUNT, len(vectors)),
                    window.bin_level,
                )
                for control in range(control_count):
                    base = compute_height(filters.steps[control, block_level], 0, (1.0, 2.0))
                    fill_buffer(block + HEIGHTS + control * BUFFER_BYTES, block_stop - start, base)
                arguments = vectors[start:], block_stop - start, block_level, coefficients
                read_block(sample, filters, value, *arguments, np.int64(BUFFER_BYTES), block)
            stop = min(block_stop, read.stop_vector)
            inputs = value, window, control_count, inverse_scales[read.cell], vectors[start:stop]
            _add_vectors(*inputs, start - block_start, scratch, matrix[-1])
            start = stop
        _move_products(sums, FIRST_FILTER_FEATURE + 2 * control_count if control_count else 1, matrix)


@compile_helper
def _weigh_pass_rate(totals: np.ndarray, feature: int, sum_weight: float) -> float:
    passing, total = totals[feature, ROWS], totals[1, ROWS]
    rate = (passing + sum_weight * totals[feature, SUM]) / (total + sum_weight * totals[1, SUM])
    return min(rate, 1.0) if rate > _MIN_PASS_RATE else _MIN_PASS_RATE


@compile_helper
def _linearize_product(cell: Any, totals: np.ndarray, sum_weight: float, coefficients: np.ndarray) -> None:
    """Fill the `coefficients` of independent filters, where a row weighs 1 + `sum_weight` * its value.

    The residual of SUM is proportional to the value, so a prediction must be most accurate in rows with large values.
    """
    rate = cell.model[ROWS] / cell.range_rows if cell.range_rows else 0.0
    for feature in range(FIRST_FILTER_FEATURE, cell.feature_count, 2):
        if 0 < totals[feature, ROWS] < totals[1, ROWS]:
            coefficients[feature] = _weigh_pass_rate(totals, feature, sum_weight)
            rate *= coefficients[feature] / _weigh_pass_rate(totals, feature, 0.0)
    coefficients[0] = rate = min(rate, 1.0)
    for feature in range(FIRST_FILTER_FEATURE, cell.feature_count, 2):
        pass_rate = coefficients[feature]
        if pass_rate > 0:
            coefficients[feature] = min(rate / pass_rate, 1.0)
            coefficients[1] -= coefficients[feature] * pass_rate


@compile_hot_kernel
def scan_pilots(
    table: SourceTable,
    windows: np.ndarray,
    plan: ReadPlan,
    inverse_scales: np.ndarray,
    product_indices: np.ndarray,
    products: np.ndarray,
) -> None:
    """Add to `products[product_indices[cell]]`. A row weighs as much as it adds to the variances of COUNT and SUM."""
    for index in range(len(table.sources)):
        _scan_source(table, index, windows, plan, inverse_scales, product_indices, products)


@compile_hot_kernel
def fill_priors(
    cells: np.ndarray,
    feature_totals: np.ndarray,
    mean: float,
    magnitude: float,
    predictor: Predictor,
    inverse_scales: np.ndarray,
) -> None:
    """Linearize the product of the filters' pass rates. `inverse_scales` get each cell's inverse typical magnitude.

    `mean` and `magnitude` are the value's in the whole table.
    """
    has_one_sign = abs(mean) > 0.9 * magnitude
    for index in range(len(cells)):
        prefetch_item(cells, index + PREFETCH_ITEM_COUNT)
        cell, totals = cells[index], feature_totals[index]
        summed_rows = cell.model[ROWS] - cell.model[UNSUMMED] + cell.resolved[ROWS]
        value_count, total = cell.model[VALUES] + cell.resolved[VALUES], cell.model[SUM] + cell.resolved[SUM]
        predictor.substitutes[index, 0] = min((value_count + 1) / (summed_rows + 1), 1.0)
        predictor.substitutes[index, 1] = (total + mean) / (summed_rows + 1)
        scale = abs(total + mean) / (value_count + 1) if has_one_sign else magnitude
        inverse_scales[index] = inverse_scale = 1 / max(scale, 1e-3 * magnitude, 1e-300)
        sum_weight = 0.0
        if has_one_sign and cell.feature_count > 1 and totals[1, VALUES] > 0:
            sum_weight = _SUM_WEIGHT * (totals[1, SUM] / totals[1, VALUES] * inverse_scale) * inverse_scale
        _linearize_product(cell, totals, sum_weight if abs(sum_weight) < np.inf else 0.0, predictor.coefficients[index])


@compile_hot_kernel
def fit_predictor(cells: np.ndarray, products: np.ndarray, piloted_cells: np.ndarray, predictor: Predictor) -> None:
    """It overwrites `products`."""
    for index, cell in enumerate(piloted_cells):
        matrix, coefficients, size = products[index], predictor.coefficients[cell], cells[cell].feature_count
        sums, steps = matrix[-1], matrix[:size, len(matrix) - 1]
        if not 0 < sums[_WEIGHT] < np.inf:
            continue
        for row in range(size):
            for column in range(size):
                steps[row] -= matrix[max(row, column), min(row, column)] * coefficients[column]
            matrix[row, row] += _PRIOR_ROW_COUNT * sums[_WEIGHT] / sums[_ROW_COUNT]
        solve_in_place(matrix, steps)
        for row in range(size):
            coefficients[row] += steps[row]
        if 2 * cells[cell].model[UNSUMMED] > cells[cell].model[ROWS] + cells[cell].resolved[ROWS]:
            for item, total in enumerate((sums[_VALUES], sums[_SUM])):
                predictor.substitutes[cell, item] = (total + predictor.substitutes[cell, item]) / (sums[_MATCHES] + 1)
