"""The loops that add rows and grids to grids. None checks bounds."""

from typing import Any, NamedTuple

import numpy as np

from draftmark.model.fitting.moment_updates import (
    VECTOR_LENGTH,
    add_moments,
    load_moments,
    lower_moments,
    raise_moments,
)
from draftmark.model.jit import compile_helper, compile_hot_kernel, compile_kernel
from draftmark.model.synopsis.priorities import FRACTIONS, MAX_LEVEL
from draftmark.model.vectors import prefetch, prefetch_item, view_array

NO_TIER = -1
_PREFETCH_DISTANCE = 16
_MAX_VECTOR_COUNT = 4  # Of one pass over the rows.
_MAX_SORT_KEY_COUNT = 4096  # With more keys in a tier, its rows are not sorted by bucket.
_TRANSPOSED_ROW_COUNT = 64
_ROUNDING_MARGIN = 1 + 2.0**-50
_INFINITY_BITS = int(np.float64(np.inf).view(np.int64))
_MIN_INVERSE_SIZE = FRACTIONS[MAX_LEVEL]  # Every sample has such a row.


class RowBlock(NamedTuple):
    """Encoded rows."""

    buckets: np.ndarray  # uint32 [row]: indices into `starts` and `ends`.
    starts: np.ndarray
    ends: np.ndarray
    moments: np.ndarray  # float64 [row, padded moment]. The sum of a NULL is NaN.
    bins: np.ndarray  # uint8 [row, column of the structure]


class TierGrids(NamedTuple):
    """The arrays of one tier. Without bins it has no `entries`, and without extremes no moments in `extremes`."""

    totals: np.ndarray  # float64 [slot, stratum, entry, padded moment]
    totals_slots: np.ndarray  # [bucket of the block]
    bins: np.ndarray
    bins_slots: np.ndarray
    entries: np.ndarray  # uint32 [column, fine bin]
    extremes: np.ndarray  # float64 [stratum, (low, high), padded moment]


def pad_moment_count(moment_count: int) -> int:
    return moment_count if moment_count == 1 else -(-moment_count // VECTOR_LENGTH) * VECTOR_LENGTH


@compile_hot_kernel
def write_moments(measures: np.ndarray, null_measures: np.ndarray, moments: np.ndarray) -> None:
    """Fill `moments` from `measures` [measure, row]. `null_measures` has the measure of each "nulls"."""
    for start in range(0, len(moments), _TRANSPOSED_ROW_COUNT):
        part = moments[start : start + _TRANSPOSED_ROW_COUNT]
        items = view_array(np.int64(part.ctypes.data), np.float64, (part.size,))
        for index in range(len(items)):
            items[index] = 0.0
        for row in range(len(part)):
            part[row, 0] = 1.0
        for index in range(len(measures)):
            values, moment = measures[index, start:], np.uint64(1 + index)
            for row in range(len(part)):
                part[row, moment] = values[row]
        for index in range(len(null_measures)):
            values, moment = measures[null_measures[index], start:], np.uint64(1 + len(measures) + index)
            for row in range(len(part)):
                part[row, moment] = np.isnan(values[row])


@compile_kernel
def list_new_strata(ids: np.ndarray, locations: np.ndarray) -> np.ndarray:
    """Return the distinct `ids` that are in no tier, in ascending order."""
    is_used = np.zeros(len(locations), np.bool_)
    for stratum_id in ids:
        is_used[np.uint32(stratum_id)] = True
    for stratum_id in range(len(locations)):
        is_used[stratum_id] &= locations[stratum_id, 0] == NO_TIER
    return np.flatnonzero(is_used)


@compile_kernel
def sort_rows(
    block: RowBlock, ids: np.ndarray, locations: np.ndarray, sorted_counts: np.ndarray
) -> tuple[np.ndarray, np.ndarray]:
    """Return uint32 [position, (row, stratum)] in stable order of tiers, and the first position of each tier.

    `locations` is [id, (tier, stratum)]. `sorted_counts` has each tier's strata, or 0 if its grids are small. The rows
    of a large one are also sorted by stratum and bucket, so that the entries which they update stay in the cache.
    """
    order, buckets = np.empty((len(ids), 2), np.uint32), block.buckets
    if len(sorted_counts) == 1 and not sorted_counts[0]:
        for row in range(len(ids)):
            order[row, 0], order[row, 1] = row, locations[np.uint32(ids[row]), 1]
        return order, np.array([0, len(ids)], np.uint32)
    first_keys, factors = np.zeros(len(sorted_counts) + 1, np.uint32), np.zeros((len(sorted_counts), 2), np.uint32)
    for index, count in enumerate(sorted_counts):
        uses_buckets = 0 < count * len(block.starts) <= _MAX_SORT_KEY_COUNT
        factors[index, 0], factors[index, 1] = len(block.starts) if uses_buckets else count > 0, uses_buckets
        first_keys[index + 1] = first_keys[index] + max(count * factors[index, 0], 1)
    offsets, keys = np.zeros(first_keys[-1] + 2, np.uint32), np.empty(len(ids), np.uint32)
    for row in range(len(ids)):
        tier, stratum = np.uint32(locations[np.uint32(ids[row]), 0]), np.uint32(locations[np.uint32(ids[row]), 1])
        key = first_keys[tier] + stratum * factors[tier, 0] + buckets[row] * factors[tier, 1]
        keys[row] = key + np.uint32(1)
        offsets[key + np.uint32(2)] += 1
    for index in range(2, len(offsets)):
        offsets[index] += offsets[index - 1]
    for row in range(len(ids)):
        position = offsets[keys[row]]
        offsets[keys[row]] = position + 1
        order[position, 0], order[position, 1] = row, locations[np.uint32(ids[row]), 1]
    return order, offsets[first_keys]


@compile_helper
def _count_rows(block: RowBlock, order: np.ndarray, grids: TierGrids) -> None:
    for position in range(len(order)):
        row, stratum = order[position, 0], order[position, 1]
        grids.totals[np.uint64(grids.totals_slots[block.buckets[row]]), stratum, 0, 0] += 1
        slot = np.uint64(grids.bins_slots[block.buckets[row]])
        for column in range(len(grids.entries)):
            grids.bins[slot, stratum, grids.entries[column, block.bins[row, column]], 0] += 1


def _define_pass(vector_count: int) -> Any:
    """Return the function that adds `vector_count` vectors of each row's moments, from the byte `offset` on."""

    @compile_helper
    def add_vectors(block: RowBlock, order: np.ndarray, grids: TierGrids, offset: int) -> None:
        totals, bins, entries, extremes = grids.totals, grids.bins, grids.entries, grids.extremes
        source_start, row_bytes = np.int64(block.moments.ctypes.data) + offset, block.moments.strides[0]
        totals_start, bins_start = np.int64(totals.ctypes.data) + offset, np.int64(bins.ctypes.data) + offset
        extremes_start = np.int64(extremes.ctypes.data) + offset
        for position in range(len(order)):
            upcoming = np.int64(order[np.uint64(min(position + _PREFETCH_DISTANCE, len(order) - 1)), 0])
            for line in range((vector_count + 1) // 2):
                prefetch(source_start + upcoming * row_bytes + 64 * line)
            prefetch_item(block.buckets, upcoming)
            row, stratum = order[position, 0], np.int64(order[position, 1])
            moments, bucket = load_moments(source_start + np.int64(row) * row_bytes, vector_count), block.buckets[row]
            add_moments(totals_start + grids.totals_slots[bucket] * totals.strides[0] + stratum * row_bytes, moments)
            if extremes.shape[2]:
                lower_moments(extremes_start + 2 * stratum * row_bytes, moments)
                raise_moments(extremes_start + (2 * stratum + 1) * row_bytes, moments)
            if len(entries):
                prefetch_item(block.bins, upcoming * len(entries))
                target = bins_start + grids.bins_slots[bucket] * bins.strides[0] + stratum * bins.strides[1]
                for column in range(len(entries)):
                    add_moments(target + np.int64(entries[column, block.bins[row, column]]) * row_bytes, moments)

    return add_vectors


_add_one_vector, _add_two_vectors, _add_three_vectors, _add_four_vectors = map(_define_pass, (1, 2, 3, 4))


@compile_hot_kernel
def add_rows(block: RowBlock, order: np.ndarray, grids: TierGrids) -> None:
    """Add the rows of `order`, a part of the result of `sort_rows`, to their strata in one tier."""
    vector_count = grids.totals.shape[3] // VECTOR_LENGTH
    if not vector_count:
        _count_rows(block, order, grids)
    for first in range(0, vector_count, _MAX_VECTOR_COUNT):
        offset = 8 * VECTOR_LENGTH * first
        if vector_count - first == 1:
            _add_one_vector(block, order, grids, offset)
        elif vector_count - first == 2:
            _add_two_vectors(block, order, grids, offset)
        elif vector_count - first == 3:
            _add_three_vectors(block, order, grids, offset)
        else:
            _add_four_vectors(block, order, grids, offset)


@compile_hot_kernel
def add_grid(
    target: np.ndarray,
    target_buckets: np.ndarray,
    target_strata: np.ndarray,
    target_entries: np.ndarray,
    source: np.ndarray,
    source_buckets: np.ndarray,
    source_strata: np.ndarray,
    source_moments: np.ndarray,
) -> None:
    """Add the listed buckets and strata of `source` to those of `target`. A source moment of -1 is zero."""
    for bucket in range(len(source_buckets)):
        for stratum in range(len(source_strata)):
            sums = target[target_buckets[bucket], target_strata[stratum]]
            addends = source[source_buckets[bucket], source_strata[stratum]]
            for entry in range(len(addends)):
                target_entry = np.uint32(target_entries[entry])
                for moment in range(len(source_moments)):
                    if source_moments[moment] >= 0:
                        sums[target_entry, moment] += addends[entry, np.uint32(source_moments[moment])]


@compile_hot_kernel
def summarize_values(
    values: np.ndarray, bins: np.ndarray, row_counts: np.ndarray, minimums: np.ndarray, maximums: np.ndarray
) -> None:
    if len(row_counts) == 2:  # With one bin for values, the counts and extremes stay in registers.
        value_count, minimum, maximum = 0, minimums[1], maximums[1]
        for row in range(len(values)):
            value_count += bins[row]
            if (values[row] < minimum or values[row] > maximum) and bins[row]:
                minimum, maximum = min(minimum, values[row]), max(maximum, values[row])
        row_counts[0] += len(values) - value_count
        row_counts[1] += value_count
        minimums[1], maximums[1] = minimum, maximum
        return
    for row in range(len(values)):
        index, value = bins[row], values[row]
        row_counts[index] += 1
        if index and value < minimums[index]:
            minimums[index] = value
        if index and value > maximums[index]:
            maximums[index] = value


@compile_hot_kernel
def find_limits(values: np.ndarray, is_valid: np.ndarray, inverse_sizes: np.ndarray) -> tuple[float, float, float]:
    """Return `max_scaled_negative`, `max_scaled_positive` and `min_magnitude` of a summary, rounded outward."""
    low, high = np.int64(0), np.int64(0)  # Bits compare like magnitudes, and their reductions vectorize.
    min_magnitude = np.uint64(_INFINITY_BITS - 1)
    for row in range(len(values)):
        number = np.float64(values[row])
        value = number if is_valid[row] else 0.0
        scaled = value * (inverse_sizes[row] if inverse_sizes[row] > _MIN_INVERSE_SIZE else 0.0)
        low, high = max(low, np.float64(-scaled).view(np.int64)), max(high, np.float64(scaled).view(np.int64))
        min_magnitude = min(min_magnitude, np.float64(abs(value)).view(np.uint64) - np.uint64(1))  # 0 wraps.
    return (
        np.int64(low).view(np.float64) * _ROUNDING_MARGIN,
        np.int64(high).view(np.float64) * _ROUNDING_MARGIN,
        np.uint64(min_magnitude + np.uint64(1)).view(np.float64) / _ROUNDING_MARGIN,
    )
