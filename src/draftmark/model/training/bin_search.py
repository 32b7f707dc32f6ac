"""Finds the fine bin of each value through a lookup table, which is ten times as fast as a binary search."""

from typing import NamedTuple

import numpy as np

from draftmark.model.format.bins import FineBins
from draftmark.model.simd.lanes import compile_inline, compile_kernel

_ENTRIES_PER_BOUND = 8


class BinSearch(NamedTuple):
    """A value's entry in `table` grows with the logarithm of `softening` plus its distance from `center`."""

    bounds: np.ndarray  # With one item of padding.
    table: np.ndarray  # [entry + 1]: the number of bounds in earlier entries.
    center: float
    softening: float
    shift: int
    first_position: int


def create_bin_search(bounds: np.ndarray) -> BinSearch:
    """Try several centers, and keep the one under which the fewest bounds share an entry."""
    padded, candidates = np.append(bounds, bounds[-1:] if len(bounds) else np.zeros(1, bounds.dtype)), []
    for center in (0.0, float(padded[0]), float(padded[len(padded) // 2])):
        softening = float(np.sort(np.abs(padded / 2 - center / 2))[(len(padded) + 31) // 33])
        positions = np.zeros(len(padded), np.int64)
        _compute_positions(padded, center, softening, positions)
        shift = max(((int(positions[-1]) - int(positions[0])) // (_ENTRIES_PER_BOUND * len(padded))).bit_length(), 1)
        entries = (positions >> shift) - (positions[0] >> shift)
        counts = np.bincount(entries[:-1], minlength=1)
        table = np.append(0, counts.cumsum()).astype(np.uint16)
        candidates.append((counts @ counts, BinSearch(padded, table, center, softening, shift, positions[0] >> shift)))
    return min(candidates, key=lambda candidate: candidate[0])[1]


@compile_inline
def _compute_position(value: float, center: float, softening: float) -> int:
    """Return an integer that never falls as `value` grows."""
    distance = np.float64(value) - center
    position = np.float64(abs(distance) + softening).view(np.int64) - np.float64(softening).view(np.int64)
    return int(position if distance >= 0 else -position)


@compile_kernel
def _compute_positions(values: np.ndarray, center: float, softening: float, positions: np.ndarray) -> None:
    for index, value in enumerate(values):
        positions[index] = _compute_position(value, center, softening)


@compile_kernel
def search_bins(search: BinSearch, values: np.ndarray, bins: np.ndarray) -> None:
    """Write to `bins` the number of bounds at or below each value."""
    bounds, table, center, softening, shift, first_position = search
    for row in range(len(values)):
        value = values[row]
        entry = (_compute_position(value, center, softening) >> shift) - first_position
        entry = min(max(entry, 0), len(table) - 2)
        first = np.uint32(table[np.uint64(entry)])
        length = np.int64(table[np.uint64(entry + 1)]) - np.int64(first)
        while length > 1:
            middle = np.uint32(first + (length >> 1))
            first = middle if bounds[middle] <= value else first
            length -= length >> 1
        bins[row] = first + ((length > 0) & (bounds[first] <= value))


@compile_kernel
def add_bin_values(bins: np.ndarray, values: np.ndarray, unit: float, statistics: FineBins) -> None:
    """Sums are in the `unit` of the measure. Other columns pass 0, and get no sums."""
    counts, minima, maxima, sums, squares = statistics
    for row in range(len(bins)):
        index, value = bins[row], values[row]
        counts[index] += 1
        if value < minima[index]:
            minima[index] = value
        if value > maxima[index]:
            maxima[index] = value
        if unit:
            sums[index] += value / unit
            squares[index] += (value / unit) ** 2
