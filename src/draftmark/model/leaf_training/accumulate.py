"""The kernel that adds rows to their keys' pieces. This is the hot path of training."""

from typing import NamedTuple

import numpy as np

from draftmark.model.intrinsics import VECTOR_SIZE, add_vector, allocate_vectors
from draftmark.model.jit import compile_helper, compile_hot_kernel, prefetch
from draftmark.model.leaf_training.binning import KeyGrid, allocate_key_grid, find_cells, flush_bin_tests, load_key_grid
from draftmark.model.leaf_training.packing import Rows
from draftmark.model.leaf_training.pieces import Pieces, get_product_level
from draftmark.model.leaf_training.table_plan import (
    AXES,
    BUFFER_START,
    CELL_SIZE,
    LEVEL,
    PERIOD_CELLS,
    PIECE_START,
    SECTION,
    STRIDES,
    TABLE_START,
    TablePlan,
    pad_to_vectors,
)
from draftmark.model.tiers import BUCKETS_TIER, COUNT_TIER, FIRST_SHAPED_TIER, HAS_NULLS, PROBE, Tiers
from draftmark.model.time_grid import TimeLevels
from draftmark.model.weights import NEGATIVE, POSITIVE, evaluate_weight

# Rows are processed in blocks that fit the L1 cache. A power of two would map all columns to the same cache sets.
_BLOCK_ROWS = 272
_PREFETCH_ROWS = 16
# A float32 cell takes at most this many additions before it is flushed, which bounds its rounding error.
_FLUSH_ROWS = 256 * _BLOCK_ROWS
# Updates of one cell wait for each other, so this many tables are updated in one loop.
_TABLE_GROUP_SIZE = 4
_MAX_SCALED_WEIGHT = 2.0**60  # Leaves room in float32 for sums above it, and for small weights far below it.


class Block(NamedTuple):
    values: np.ndarray  # [packed column, row]
    weights: np.ndarray  # [weight, row]
    weight_scales: np.ndarray  # [weight]: brings the current key's table entries into the range of float32
    weight_vectors: np.ndarray  # float32 [row * padded weight count], scaled
    probe_vectors: np.ndarray  # float32 [row * padded feature count]
    cells: np.ndarray  # [partition * feature count + feature, row]
    periods: np.ndarray  # [partition, row]: the index at which the row's period begins in a buffer
    indices: np.ndarray  # [table in a group, row]


class Buffers(NamedTuple):
    """The sums of the current key since the last flush."""

    weights: np.ndarray
    counts: np.ndarray
    products: np.ndarray  # [period * feature * padded feature count]


class Workspace(NamedTuple):
    block: Block
    buffers: Buffers
    key_grid: KeyGrid


def allocate_workspace(tiers: Tiers, plan: TablePlan, key_tiers: np.ndarray, packed_width: int) -> Workspace:
    feature_count, used_tiers = len(tiers.features), np.flatnonzero(np.bincount(key_tiers))
    weight_vector_count = pad_to_vectors(tiers.weight_count) // VECTOR_SIZE
    probe_vector_count = pad_to_vectors(feature_count) // VECTOR_SIZE
    block = Block(
        np.empty((packed_width, _BLOCK_ROWS)),
        np.empty((tiers.weight_count, _BLOCK_ROWS)),
        np.ones(tiers.weight_count),
        allocate_vectors(_BLOCK_ROWS * weight_vector_count),
        allocate_vectors(_BLOCK_ROWS * probe_vector_count),
        np.zeros(((PROBE + 1) * feature_count, _BLOCK_ROWS), np.int32),
        np.empty((PROBE + 1, _BLOCK_ROWS), np.int32),
        np.empty((_TABLE_GROUP_SIZE, _BLOCK_ROWS), np.uint32),
    )
    weights_size, counts_size = plan.buffer_sizes[used_tiers].max(0)
    offsets, pair_count = tiers.offsets[used_tiers], max(tiers.pair_starts.shape[1] - 1, 1)
    period_count = (offsets["piece_windows"] - offsets["piece_products"]).max() // pair_count
    buffers = Buffers(
        allocate_vectors(weights_size // VECTOR_SIZE),
        np.zeros(counts_size, np.int32),
        allocate_vectors(period_count * feature_count * probe_vector_count),
    )
    return Workspace(block, buffers, allocate_key_grid(feature_count))


@compile_helper
def _gather_rows(rows: Rows, order: np.ndarray, start: int, row_count: int, block: Block) -> None:
    packed, values = rows.packed, block.values
    width = packed.shape[1]
    for position in range(row_count):
        upcoming = order[np.uint64(min(start + position + _PREFETCH_ROWS, len(order) - 1))] * width
        for index in range(upcoming, upcoming + width, 8):
            prefetch(packed, index)
        row = np.uint32(order[np.uint64(start + position)])
        for column in range(np.uint64(len(values))):
            values[column, position] = packed[row, column]
    for weight in range(len(block.weights)):
        source, kind, target = (
            values[rows.weight_sources[weight, 0]],
            rows.weight_sources[weight, 1],
            block.weights[weight],
        )
        for position in range(row_count):
            target[position] = evaluate_weight(kind, source[position])


@compile_helper
def _add_totals(tiers: Tiers, tier: int, levels: TimeLevels, block: Block, row_count: int, totals: np.ndarray) -> None:
    offsets, weights, fine_buckets = tiers.offsets[tier], block.weights, block.values[-1]
    first_fine, bucket_of_fine = levels.first_fine[offsets.bucket_level], levels.bucket_of_fine[offsets.bucket_level]
    weight_count, halves = np.uint64(len(weights)), totals[offsets.piece_halves :]
    for row in range(row_count):
        fine = np.uint32(fine_buckets[row])
        bucket = np.uint32(bucket_of_fine[fine])
        for weight in range(weight_count):
            totals[bucket * weight_count + weight] += weights[weight, row]
        if tier >= BUCKETS_TIER:
            halves[bucket] += fine < (first_fine[bucket] + first_fine[bucket + np.uint32(1)]) >> 1
    for weight in range(len(weights) * (tier >= BUCKETS_TIER)):
        square_sum = 0.0
        for row in range(row_count):
            square_sum += weights[weight, row] * weights[weight, row]
        totals[offsets.piece_squares + weight] += square_sum


@compile_helper
def _choose_weight_scales(tiers: Tiers, tier: int, grid: np.ndarray, rows: Rows, scales: np.ndarray) -> None:
    """Choose powers of two from the key's own knots, so that another key's sentinels cause no underflow."""
    knots = grid[: tiers.offsets[tier].edges].view(np.float64)
    for weight in range(1, len(scales)):
        feature, kind, maximum = (
            rows.weight_sources[weight, 0],
            rows.weight_sources[weight, 1],
            rows.weight_maxima[weight],
        )
        if feature < len(tiers.features) and kind == POSITIVE:
            maximum = min(maximum, knots[tiers.knot_starts[tier, feature + 1] - 1])
        elif feature < len(tiers.features) and kind == NEGATIVE:
            maximum = -knots[tiers.knot_starts[tier, feature] + tiers.features[feature, HAS_NULLS]]
        exponent_bits = np.float64(max(maximum, 1e-280)).view(np.int64) >> 52 << 52
        scales[weight] = _MAX_SCALED_WEIGHT / np.int64(exponent_bits).view(np.float64)


@compile_helper
def _fill_weight_vectors(block: Block, row_count: int) -> None:
    """Scale the weights into the range of float32, in which a positive one stays positive, and transpose them."""
    vectors, stride = block.weight_vectors, np.uint64(len(block.weight_vectors) // _BLOCK_ROWS)
    scaled = block.indices[0].view(np.float32)
    for weight in range(np.uint64(len(block.weight_scales))):
        values, scale = block.weights[weight], block.weight_scales[weight]
        for row in range(row_count):
            scaled[row] = max(values[row] * scale, 1e-30) if values[row] > 0 else 0.0
        for row in range(np.uint64(row_count)):
            vectors[row * stride + weight] = scaled[row]


@compile_helper
def _compute_indices(table: np.ndarray, block: Block, indices: np.ndarray, row_count: int) -> None:
    periods, start, cells = block.periods[table[SECTION]], table[TABLE_START], block.cells
    first, second, third = cells[table[AXES]], cells[table[AXES + 1]], cells[table[AXES + 2]]
    first_stride, second_stride, third_stride = table[STRIDES], table[STRIDES + 1], table[STRIDES + 2]
    for row in range((row_count + VECTOR_SIZE - 1) & -VECTOR_SIZE):
        offset = first[row] * first_stride + second[row] * second_stride + third[row] * third_stride
        indices[row] = periods[row] + start + offset


@compile_helper
def _add_tables(plan: TablePlan, tier: int, levels: TimeLevels, block: Block, row_count: int, buffers: Buffers) -> None:
    indices, vectors, fine_buckets = block.indices, block.weight_vectors, block.values[-1]
    for partition in range(PROBE + 1):
        section, periods = plan.sections[tier, partition], block.periods[partition]
        start, period_size = section[BUFFER_START], section[PERIOD_CELLS] * section[CELL_SIZE]
        if section[LEVEL] == 0:
            for row in range(row_count):
                periods[row] = start
        else:
            period_of_fine = levels.bucket_of_fine[section[LEVEL]]
            for row in range(row_count):
                periods[row] = start + period_of_fine[np.uint32(fine_buckets[row])] * period_size
    table, stride = 0, len(vectors) // _BLOCK_ROWS
    while table < plan.table_stops[tier, 1]:
        has_weights = table < plan.table_stops[tier, 0]
        group_size = min(_TABLE_GROUP_SIZE, plan.table_stops[tier, 0 if has_weights else 1] - table)
        for member in range(group_size):
            _compute_indices(plan.tables[tier, table + member], block, indices[member], row_count)
        table += group_size
        if has_weights:
            for lane in range(0, stride, VECTOR_SIZE):
                for row in range(row_count):
                    for member in range(_TABLE_GROUP_SIZE):
                        if member < group_size:
                            add_vector(buffers.weights, indices[member, row] + lane, vectors, row * stride + lane, 1.0)
        else:
            for row in range(row_count):
                for member in range(_TABLE_GROUP_SIZE):
                    if member < group_size:
                        buffers.counts[indices[member, row]] += 1


@compile_helper
def _add_products(period_of_fine: np.ndarray, block: Block, row_count: int, products: np.ndarray) -> None:
    """Add the upper triangle of the outer product of each row's probe cells."""
    vectors, feature_count, fine_buckets = block.probe_vectors, len(block.cells) // (PROBE + 1), block.values[-1]
    stride = len(vectors) // _BLOCK_ROWS
    for feature in range(feature_count):
        cells = block.cells[PROBE * feature_count + feature]
        for row in range(row_count):
            vectors[np.uint64(row * stride + feature)] = cells[row]
    for lane in range(0, stride, VECTOR_SIZE):
        for row in range(row_count):
            first = period_of_fine[np.uint32(fine_buckets[row])] * feature_count * stride + lane
            for feature in range(min(feature_count, lane + VECTOR_SIZE) - 1):
                factor = vectors[np.uint64(row * stride + feature)]
                add_vector(products, first + feature * stride, vectors, row * stride + lane, factor)


@compile_helper
def _flush_section(
    section: np.ndarray, first_period: int, last_period: int, weight_count: int, buffers: Buffers, tables: np.ndarray
) -> None:
    first, stop = first_period * section[PERIOD_CELLS], (last_period + 1) * section[PERIOD_CELLS]
    cell_size, target = section[CELL_SIZE], tables[section[PIECE_START] :]
    if cell_size == 1:
        counts = buffers.counts[section[BUFFER_START] :]
        for cell in range(np.uint64(first), np.uint64(stop)):
            target[cell] += np.float32(counts[cell])
            counts[cell] = 0
        return
    weights = buffers.weights[section[BUFFER_START] :]
    for cell in range(first, stop):
        source_start, target_start = np.uint64(cell * cell_size), np.uint64(cell * weight_count)
        if weights[source_start] > 0:
            for weight in range(np.uint64(weight_count)):
                target[target_start + weight] += weights[source_start + weight]
            for lane in range(0, cell_size, VECTOR_SIZE):
                add_vector(weights, cell * cell_size + lane, weights, cell * cell_size + lane, -1.0)


@compile_helper
def _flush_products(
    feature_count: int, first_period: int, last_period: int, source: np.ndarray, target: np.ndarray
) -> None:
    stride, position = (
        feature_count + -feature_count % VECTOR_SIZE,
        first_period * feature_count * (feature_count - 1) // 2,
    )
    for period in range(first_period, last_period + 1):
        for first in range(feature_count):
            start = (period * feature_count + first) * stride
            for second in range(first + 1, feature_count):
                target[np.uint64(position)] += source[np.uint64(start + second)]
                position += 1
        for index in range(period * feature_count * stride, (period + 1) * feature_count * stride):
            source[np.uint64(index)] = 0


@compile_hot_kernel
def accumulate_rows(
    tiers: Tiers,
    plan: TablePlan,
    levels: TimeLevels,
    rows: Rows,
    order: np.ndarray,
    starts: np.ndarray,
    pieces: Pieces,
    workspace: Workspace,
) -> None:
    """Add the rows order[starts[key]:starts[key + 1]] to each key's piece."""
    block, buffers, key_grid = workspace
    for key, tier in enumerate(pieces.key_tiers):
        if tier == COUNT_TIER or starts[key] == starts[key + 1]:
            continue
        offsets, has_pairs = tiers.offsets[tier], tiers.pair_starts[tier, -1] > 0
        totals, tables = pieces.totals[pieces.total_starts[key] :], pieces.tables[pieces.table_starts[key] :]
        product_periods = levels.bucket_of_fine[get_product_level(offsets)]
        if tier >= FIRST_SHAPED_TIER:
            grid = pieces.grids[pieces.grid_starts[key] :]
            load_key_grid(tiers, tier, grid, key_grid)
            _choose_weight_scales(tiers, tier, grid, rows, block.weight_scales)
        first_fine, last_fine = len(product_periods), 0
        for start in range(starts[key], starts[key + 1], _BLOCK_ROWS):
            row_count = min(_BLOCK_ROWS, starts[key + 1] - start)
            _gather_rows(rows, order, start, row_count, block)
            _add_totals(tiers, tier, levels, block, row_count, totals)
            if tier < FIRST_SHAPED_TIER:
                continue
            _fill_weight_vectors(block, row_count)
            find_cells(tiers, tier, key_grid, block.values, row_count, block.cells)
            _add_tables(plan, tier, levels, block, row_count, buffers)
            if has_pairs:
                _add_products(product_periods, block, row_count, buffers.products)
            for row in range(row_count):
                fine = int(block.values[-1, row])
                first_fine, last_fine = min(first_fine, fine), max(last_fine, fine)
            if start + row_count < starts[key + 1] and (start + row_count - starts[key]) % _FLUSH_ROWS:
                continue
            for section in plan.sections[tier]:
                periods = levels.bucket_of_fine[section[LEVEL]]
                _flush_section(section, periods[first_fine], periods[last_fine], tiers.weight_count, buffers, tables)
            if has_pairs:
                first, last = product_periods[first_fine], product_periods[last_fine]
                _flush_products(len(tiers.features), first, last, buffers.products, tables[offsets.piece_products :])
            flush_bin_tests(tiers, tier, key_grid, tables[offsets.piece_bin_tests :])
            first_fine, last_fine = len(product_periods), 0
