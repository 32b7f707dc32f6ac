"""The kernels that add rows to their keys' pieces. This is the hot path of training."""

from typing import Any, NamedTuple

import numpy as np

from draftmark.model.columns import NULL_VALUE
from draftmark.model.jit import LANE_COUNT, add_lanes, compile_helper, compile_hot_kernel, compile_kernel, prefetch
from draftmark.model.search import count_not_above
from draftmark.model.tiers import (
    BINS,
    BUCKETS_TIER,
    CATEGORICAL,
    COLUMN,
    COUNT_TIER,
    FIRST_SHAPED_TIER,
    HAS_NULLS,
    KIND,
    PAIR,
    PROBE,
    TRIPLE,
    WINDOW,
    Tiers,
)
from draftmark.model.time_grid import TimeLevels
from draftmark.model.weights import evaluate_weight

# Rows are processed in blocks, table by table, so that one table at a time is in the L1 cache.
_BLOCK_ROWS = 512
_PREFETCH_ROWS = 8
# A float32 cell takes at most this many additions before it is flushed, which bounds its rounding error.
_FLUSH_ROWS = 128 * _BLOCK_ROWS

LOWER_HALF_ROWS, NEIGHBOR_PAIRS, TIED_PAIRS = range(3)
PROFILE_ROWS, PROFILE_FIRST, PROFILE_LAST = range(3)


class Rows(NamedTuple):
    packed: np.ndarray  # [row, weights then features]
    fine_buckets: np.ndarray  # [row]
    weight_scales: np.ndarray  # [weight]: brings table entries into the range of float32


class Pieces(NamedTuple):
    key_tiers: np.ndarray
    grid_starts: np.ndarray
    grids: np.ndarray
    total_starts: np.ndarray
    totals: np.ndarray
    table_starts: np.ndarray
    tables: np.ndarray  # Padded with LANE_COUNT entries.


class Block(NamedTuple):
    weights: np.ndarray  # float32 [row * padded weight count]
    values: np.ndarray  # [feature, row]
    fine_buckets: np.ndarray  # [row]
    cells: np.ndarray  # [partition, feature, row]
    indices: np.ndarray  # [3, row]
    cell_of_bin: np.ndarray  # [partition, feature, bin]
    previous_values: np.ndarray  # [feature, bin]
    tables: np.ndarray  # A zeroed buffer for the tables of a key with many rows.


def allocate_block(tiers: Tiers, key_tiers: np.ndarray) -> Block:
    feature_count = len(tiers.features)
    return Block(
        np.zeros(_BLOCK_ROWS * LANE_COUNT * -(-tiers.weight_count // LANE_COUNT), np.float32),
        np.empty((feature_count, _BLOCK_ROWS)),
        np.empty(_BLOCK_ROWS, np.int32),
        np.empty((PROBE + 1, feature_count, _BLOCK_ROWS), np.int32),
        np.empty((3, _BLOCK_ROWS), np.int32),
        np.empty((PROBE + 1, feature_count, 256), np.uint8),
        np.empty((feature_count, 256)),
        np.zeros(tiers.offsets["piece_table_count"][key_tiers].max() + LANE_COUNT, np.float32),
    )


@compile_hot_kernel
def bucket_times(times: np.ndarray, starts: np.ndarray, profile: np.ndarray, fine_buckets: np.ndarray) -> None:
    """Find each time's finest bucket, and update the buckets' row counts and extremes in `profile`."""
    for row, time in enumerate(times):
        bucket = count_not_above(starts[1:], time)
        fine_buckets[row] = bucket
        profile[PROFILE_ROWS, bucket] += 1
        profile[PROFILE_FIRST, bucket] = min(profile[PROFILE_FIRST, bucket], time)
        profile[PROFILE_LAST, bucket] = max(profile[PROFILE_LAST, bucket], time)


@compile_kernel
def update_time_step(step_us: int, times: np.ndarray) -> int:
    for time in times:
        if step_us == 1:
            break
        if step_us == 0 or np.int64(time) % step_us:
            step_us = np.gcd(step_us, np.int64(time))
    return step_us


@compile_hot_kernel
def pack_rows(matrix: np.ndarray, weight_table: np.ndarray, features: np.ndarray, packed: np.ndarray) -> None:
    """Fill packed[row, :] with the row's weights, then its features, so that each family gathers few cache lines."""
    for start in range(0, len(packed), 256):
        target = packed[start : start + 256]
        for position in range(packed.shape[1]):
            if position < len(weight_table):
                values, kind = matrix[weight_table[position, 0], start:], weight_table[position, 1]
                for row in range(len(target)):
                    target[row, position] = evaluate_weight(kind, values[row])
            else:
                values = matrix[features[position - len(weight_table), COLUMN], start:]
                for row in range(len(target)):
                    target[row, position] = values[row]


@compile_helper
def _add_totals(
    tiers: Tiers, tier: int, levels: TimeLevels, rows: Rows, members: np.ndarray, block: Block, totals: np.ndarray
) -> None:
    """Add the exact totals of `members`, and gather their weights, features and times into `block`."""
    offsets, weight_count, packed = tiers.offsets[tier], tiers.weight_count, rows.packed
    stride, feature_count = len(block.weights) // _BLOCK_ROWS, len(tiers.features) * (tier >= FIRST_SHAPED_TIER)
    first_fine, bucket_of_fine = levels.first_fine[offsets.bucket_level], levels.bucket_of_fine[offsets.bucket_level]
    squares, halves, scales = totals[offsets.piece_squares :], totals[offsets.piece_halves :], rows.weight_scales
    for position in range(len(members)):
        upcoming = members[min(position + _PREFETCH_ROWS, len(members) - 1)] * packed.shape[1]
        for index in range(upcoming, upcoming + packed.shape[1] + 7, 8):
            prefetch(packed, index)
        row = np.uint32(members[position])
        values, fine = packed[row], rows.fine_buckets[row]
        bucket = np.uint64(bucket_of_fine[np.uint16(fine)])
        first = bucket * np.uint64(weight_count)
        if tier < BUCKETS_TIER:
            for weight in range(np.uint64(weight_count)):
                totals[first + weight] += values[weight]
            continue
        first_scaled = np.uint64(position * stride)
        for weight in range(np.uint64(weight_count)):
            value = values[weight]
            totals[first + weight] += value
            squares[weight] += value * value
            block.weights[first_scaled + weight] = max(value * scales[weight], min(value * 1e300, 1e-30))
        halves[bucket] += fine < (first_fine[bucket] + first_fine[bucket + np.uint64(1)]) >> 1
        block.fine_buckets[position] = fine
        for feature in range(feature_count):
            block.values[feature, position] = values[np.uint64(weight_count + feature)]


@compile_helper
def _add_weights(table: np.ndarray, indices: np.ndarray, weights: np.ndarray, weight_count: int) -> None:
    """Add each row's first `weight_count` weights to table[index, :]. The padding lanes of a row hold zeros."""
    stride = len(weights) // _BLOCK_ROWS
    if weight_count == 1:
        for index in indices:
            table[np.uint32(index)] += np.float32(1)
        return
    for lane in range(0, stride, LANE_COUNT):
        for row in range(len(indices)):
            add_lanes(table, indices[row] * weight_count + lane, weights, row * stride + lane)


@compile_helper
def _find_bins(
    tiers: Tiers, tier: int, feature: int, knots: np.ndarray, block: Block, row_count: int, tests: np.ndarray
) -> None:
    """Find each row's bin, and count what shows the density within a bin: rows in its lower half, and ties."""
    values, bins = block.values[feature], block.cells[BINS, feature]
    if tiers.features[feature, KIND] == CATEGORICAL:
        for row in range(row_count):
            bins[row] = 0 if values[row] == NULL_VALUE else np.int32(values[row]) + tiers.features[feature, HAS_NULLS]
        return
    own_knots = knots[tiers.knot_starts[tier, feature] : tiers.knot_starts[tier, feature + 1]]
    previous_values = block.previous_values[feature]
    bins[:row_count] = 0
    length = len(own_knots) - 1
    while length > 1:  # All rows take the same binary search step together, which hides its latency.
        half = length >> 1
        for row in range(row_count):
            bins[row] += half * (own_knots[np.uint32(bins[row] + half)] <= values[row])
        length -= half
    for row in range(row_count):
        index, value = np.uint32(bins[row]), values[row]
        tests[3 * index + LOWER_HALF_ROWS] += np.float32(value < own_knots[index] / 2 + own_knots[index + 1] / 2)
        tests[3 * index + NEIGHBOR_PAIRS] += np.float32(previous_values[index] < np.inf)
        tests[3 * index + TIED_PAIRS] += np.float32(previous_values[index] == value)
        previous_values[index] = value


@compile_helper
def _combine_indices(major: np.ndarray, side: int, minor: np.ndarray, result: np.ndarray) -> None:
    factor = np.int32(side)
    for row in range(len(result)):
        result[row] = np.int32(major[row] * factor) + minor[row]


@compile_helper
def _locate_periods(levels: TimeLevels, level: int, size: int, block: Block, bases: np.ndarray) -> None:
    for row in range(len(bases)):
        bases[row] = levels.bucket_of_fine[level, np.uint32(block.fine_buckets[row])] * size


@compile_helper
def get_product_level(offsets: Any) -> int:
    """Return the time level at which products of probe cells test whether a pair's dependence drifts."""
    return min(offsets.bucket_level, offsets.window_level + 2)


@compile_helper
def _add_tables(
    tiers: Tiers, tier: int, levels: TimeLevels, knots: np.ndarray, block: Block, row_count: int, tables: np.ndarray
) -> None:
    offsets, starts, feature_count = tiers.offsets[tier], tiers.cell_starts[tier], len(tiers.features)
    bases, indices, leading = block.indices[0, :row_count], block.indices[1, :row_count], block.indices[2, :row_count]
    cells = block.cells
    for feature in range(feature_count):
        tests = tables[offsets.piece_bin_tests + 3 * starts[BINS, feature] :]
        _find_bins(tiers, tier, feature, knots, block, row_count, tests)
        bins = cells[BINS, feature, :row_count]
        _add_weights(tables[starts[BINS, feature] * tiers.weight_count :], bins, block.weights, tiers.weight_count)
        for partition in range(WINDOW, PROBE + 1):
            cell_of_bin, target = block.cell_of_bin[partition, feature], cells[partition, feature]
            for row in range(row_count * (starts[partition, -1] > 0)):
                target[row] = cell_of_bin[np.uint32(bins[row])]

    for partition, level, offset, weight_count in (
        (PROBE, offsets.bucket_level, offsets.piece_probes, np.int64(1)),
        (WINDOW, offsets.window_level, offsets.piece_windows, np.int64(tiers.weight_count)),
    ):
        _locate_periods(levels, level, starts[partition, -1], block, bases)
        for feature in range(feature_count * (starts[partition, -1] > 0)):
            _combine_indices(cells[partition, feature], 1, bases, indices)
            _add_weights(
                tables[offset + starts[partition, feature] * weight_count :], indices, block.weights, weight_count
            )

    if tiers.pair_starts[tier, -1] == 0:
        return
    _locate_periods(levels, get_product_level(offsets), tiers.pair_starts.shape[1] - 1, block, indices)
    pair = 0
    for first in range(feature_count):
        for second in range(first + 1, feature_count):
            products, left, right = tables[offsets.piece_products + pair :], cells[PROBE, first], cells[PROBE, second]
            for row in range(row_count):
                products[np.uint32(indices[row])] += np.float32(left[row] * right[row])
            pair += 1

    _locate_periods(levels, offsets.pair_level, tiers.pair_starts[tier, -1], block, bases)
    pair = 0
    for first in range(feature_count):
        for second in range(first + 1, feature_count):
            side, left, right = starts[PAIR, second + 1] - starts[PAIR, second], cells[PAIR, first], cells[PAIR, second]
            _combine_indices(left, side, right, leading)
            _combine_indices(leading, 1, bases, indices)
            table = tables[offsets.piece_pairs + tiers.pair_starts[tier, pair] * offsets.pair_weights :]
            _add_weights(table, indices, block.weights, offsets.pair_weights)
            pair += 1

    _locate_periods(levels, offsets.triple_level, tiers.triple_starts[tier, -1], block, bases)
    triple = 0
    for first in range(feature_count * (tiers.triple_starts[tier, -1] > 0)):
        for second in range(first + 1, feature_count):
            side = starts[TRIPLE, second + 1] - starts[TRIPLE, second]
            _combine_indices(cells[TRIPLE, first], side, cells[TRIPLE, second], leading)
            for third in range(second + 1, feature_count):
                side = starts[TRIPLE, third + 1] - starts[TRIPLE, third]
                _combine_indices(leading, side, cells[TRIPLE, third], indices)
                if offsets.triple_level:
                    for row in range(row_count):
                        indices[row] += bases[row]
                table = tables[offsets.piece_triples + tiers.triple_starts[tier, triple] * offsets.triple_weights :]
                _add_weights(table, indices, block.weights, offsets.triple_weights)
                triple += 1


@compile_helper
def _prepare_key(tiers: Tiers, tier: int, edges: np.ndarray, block: Block) -> None:
    starts = tiers.cell_starts[tier]
    for feature in range(len(tiers.features)):
        block.previous_values[feature, : starts[BINS, feature + 1] - starts[BINS, feature]] = np.inf
        for partition in range(WINDOW, PROBE + 1):
            own_edges = edges[tiers.edge_starts[tier, partition, feature] :]
            for cell in range(starts[partition, feature + 1] - starts[partition, feature]):
                block.cell_of_bin[partition, feature, own_edges[cell] : own_edges[cell + 1]] = cell


@compile_hot_kernel
def accumulate_rows(
    tiers: Tiers, levels: TimeLevels, rows: Rows, order: np.ndarray, starts: np.ndarray, pieces: Pieces, block: Block
) -> None:
    """Add the rows order[starts[key]:starts[key + 1]] to each key's piece."""
    for key, tier in enumerate(pieces.key_tiers):
        if tier == COUNT_TIER or starts[key] == starts[key + 1]:
            continue
        offsets, members = tiers.offsets[tier], order[starts[key] : starts[key + 1]]
        grid = pieces.grids[pieces.grid_starts[key] : pieces.grid_starts[key + 1]]
        knots = grid[: offsets.edges].view(np.float64)
        totals, tables = pieces.totals[pieces.total_starts[key] :], pieces.tables[pieces.table_starts[key] :]
        is_buffered = len(members) > 16 * _BLOCK_ROWS
        if tier >= FIRST_SHAPED_TIER:
            _prepare_key(tiers, tier, grid[offsets.edges :], block)
        for start in range(0, len(members), _BLOCK_ROWS):
            stop = min(start + _BLOCK_ROWS, len(members))
            _add_totals(tiers, tier, levels, rows, members[start:stop], block, totals)
            if tier >= FIRST_SHAPED_TIER:
                _add_tables(tiers, tier, levels, knots, block, stop - start, block.tables if is_buffered else tables)
            if is_buffered and (stop % _FLUSH_ROWS == 0 or stop == len(members)):
                for index in range(offsets.piece_table_count):
                    tables[index] += block.tables[index]
                    block.tables[index] = 0
