"""The loops that add rows and grids to grids. None checks bounds."""

from typing import NamedTuple

import numpy as np

from draftmark.model.fitting.moment_updates import VECTOR_LENGTH, add_vector, lower_vector, raise_vector
from draftmark.model.jit import compile_hot_kernel, compile_kernel
from draftmark.model.synopsis.priorities import FRACTIONS, MAX_LEVEL
from draftmark.model.vectors import prefetch_item, prefetch_range

_PREFETCH_DISTANCE = 12
_ROUNDING_MARGIN = 1 + 2.0**-50
_MIN_INVERSE_SIZE = FRACTIONS[MAX_LEVEL]  # Every sample has such a row.


class RowBlock(NamedTuple):
    """Encoded rows."""

    buckets: np.ndarray  # uint32 [row]: indices into `starts` and `ends`.
    starts: np.ndarray
    ends: np.ndarray
    moments: np.ndarray  # float64 [row, padded moment]. The sum of a NULL is NaN.
    bins: np.ndarray  # uint8 [row, column of the structure]


def pad_moment_count(moment_count: int) -> int:
    return moment_count if moment_count == 1 else -(-moment_count // VECTOR_LENGTH) * VECTOR_LENGTH


@compile_hot_kernel
def write_moments(measures: np.ndarray, null_measures: np.ndarray, moments: np.ndarray) -> None:
    """Fill the zeroed `moments` from `measures` [measure, row]. `null_measures` has the measure of each "nulls"."""
    measure_count = len(measures)
    for row in range(len(moments)):
        moments[row, 0] = 1.0
        for index in range(measure_count):
            moments[row, 1 + index] = measures[index, row]
        for index in range(len(null_measures)):
            moments[row, 1 + measure_count + index] = np.isnan(measures[null_measures[index], row])


@compile_kernel
def sort_rows(strata: np.ndarray, ranks: np.ndarray, rank_count: int) -> tuple[np.ndarray, np.ndarray]:
    """Return the rows in stable order of `ranks[stratum]`, and the offset of each rank in that order."""
    offsets, order = np.zeros(rank_count + 2, np.uint32), np.empty(len(strata), np.uint32)
    for stratum in strata:
        offsets[ranks[np.uint32(stratum)] + 2] += 1
    for rank in range(2, len(offsets)):
        offsets[rank] += offsets[rank - 1]
    for row, stratum in enumerate(strata):
        rank = ranks[np.uint32(stratum)] + 1
        order[offsets[rank]] = row
        offsets[rank] += 1
    return order, offsets[:-1]


@compile_hot_kernel
def add_rows(
    block: RowBlock,
    order: np.ndarray,
    offsets: np.ndarray,
    totals: np.ndarray,
    totals_slots: np.ndarray,
    bins: np.ndarray,
    bins_slots: np.ndarray,
    entries: np.ndarray,
    extremes: np.ndarray,
) -> None:
    """Add the rows order[offsets[i]:offsets[i + 1]] to stratum i of one tier.

    `totals` and `bins` are [slot, stratum, entry, padded moment], `entries` is [column, fine bin], and `extremes` is
    [stratum, (low, high), padded moment]. A tier without bins or extremes has no `entries` or no moments in `extremes`.
    """
    moments, length, extremes_length = block.moments, totals.shape[3], extremes.shape[2]
    for stratum in range(len(offsets) - 1):
        for position in range(offsets[stratum], offsets[stratum + 1]):
            row, upcoming = order[position], np.int64(order[min(position + _PREFETCH_DISTANCE, len(order) - 1)])
            prefetch_item(block.buckets, upcoming)
            if length == 1:
                totals[totals_slots[block.buckets[row]], stratum, 0, 0] += 1
                for column in range(len(entries)):
                    bins[bins_slots[block.buckets[row]], stratum, entries[column, block.bins[row, column]], 0] += 1
                continue
            prefetch_range(moments, upcoming * length, (upcoming + 1) * length)
            prefetch_item(block.bins, upcoming * len(entries))
            source, target = row * length, (totals_slots[block.buckets[row]] * totals.shape[1] + stratum) * length
            for index in range(0, length, VECTOR_LENGTH):
                add_vector(totals, target + index, moments, source + index)
            for index in range(0, extremes_length, VECTOR_LENGTH):
                lower_vector(extremes, 2 * stratum * extremes_length + index, moments, source + index)
                raise_vector(extremes, (2 * stratum + 1) * extremes_length + index, moments, source + index)
            first_entry = (bins_slots[block.buckets[row]] * bins.shape[1] + stratum) * bins.shape[2]
            for column in range(len(entries)):
                target = (first_entry + entries[column, block.bins[row, column]]) * length
                for index in range(0, length, VECTOR_LENGTH):
                    add_vector(bins, target + index, moments, source + index)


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
    low, high, min_magnitude = 0.0, 0.0, np.inf
    for row in range(len(values)):
        value = np.float64(values[row]) if is_valid[row] else 0.0
        scaled = value * inverse_sizes[row] if inverse_sizes[row] > _MIN_INVERSE_SIZE else 0.0
        low, high = min(low, scaled), max(high, scaled)
        min_magnitude = min(min_magnitude, abs(value) if value else np.inf)
    return abs(low) * _ROUNDING_MARGIN, high * _ROUNDING_MARGIN, min_magnitude / _ROUNDING_MARGIN
