"""Evaluates conditions on a model's sample, 64 rows at a time.

A mask is uint64 [word, plane]. Bit b of a word stands for the sampled row 64 * word + b.
"""

import numpy as np

from draftmark.model.cells.filters import Conditions, get_shares
from draftmark.model.cells.grid_access import find_position
from draftmark.model.format.packed_mixture import PackedColumn, PackedMixture
from draftmark.model.simd.bits import WORD_BITS, count_bits, count_trailing_zeros, match_range
from draftmark.model.simd.lanes import CACHE_LINE_BYTES, compile_inline, compile_kernel, prefetch
from draftmark.model.simd.pointers import load_element

# The planes: the rows that may pass every condition, and those in a fine bin that a condition cuts.
PASSING, CUT = range(2)

ROW_PADDING = 4  # The items that `list_rows` may write past the last row.

_MAX_RUN_COUNT = 24  # With more runs of passing bins, a lookup per row is faster than a comparison per run.
_PREFETCH_WORD_COUNT = 24
_ALL_BITS, _ONE = np.uint64(2**64 - 1), np.uint64(1)


@compile_inline
def read_bin(sampled_bins: np.ndarray, item_size: int, row: int) -> np.uint64:
    """The first two arguments are those of a PackedColumn."""
    address = np.int64(sampled_bins.ctypes.data)
    if item_size == 2:
        return np.uint64(load_element(address, row, np.uint16))
    return np.uint64(sampled_bins[np.uint64(row)] if item_size == 1 else load_element(address, row, np.uint32))


@compile_kernel
def mark_rows(model: PackedMixture, conditions: Conditions) -> np.ndarray:
    """Return the mask of the whole sample."""
    mask = np.empty((len(model.sample_times) // WORD_BITS + 1, 2), np.uint64)
    for word in range(len(mask)):
        mask[word, PASSING], mask[word, CUT] = _ALL_BITS, 0
    mask[-1, PASSING] = (_ONE << np.uint64(len(model.sample_times) % WORD_BITS)) - _ONE
    for index, column in enumerate(conditions.columns):
        _apply_condition(model.columns[column], get_shares(conditions, index), mask)
    return mask


@compile_kernel
def restrict_mask(model: PackedMixture, mask: np.ndarray, conditions: Conditions, first: int, stop: int) -> np.ndarray:
    """Return `mask` under further `conditions`. It is valid for the rows from `first` to below `stop`."""
    result = np.zeros(mask.shape, np.uint64)
    for word in range(np.uint64(first // WORD_BITS), np.uint64(stop // WORD_BITS + 1)):
        result[word, PASSING], result[word, CUT] = mask[word, PASSING], mask[word, CUT]
    for index, column in enumerate(conditions.columns):
        _apply_condition(model.columns[column], get_shares(conditions, index), result)
    return result


@compile_kernel
def clear_rows(values: np.ndarray, ranges: np.ndarray, mask: np.ndarray) -> None:
    """Remove from `mask` the rows whose `values` are in none of the sorted half-open `ranges`."""
    edges = ranges.ravel()
    for word in range(len(mask)):
        own_values, bits = values[word * WORD_BITS : (word + 1) * WORD_BITS], np.uint64(0)
        if len(ranges) == 1:
            for bit in range(len(own_values)):
                bits |= np.uint64((edges[0] <= own_values[bit]) & (own_values[bit] < edges[1])) << np.uint64(bit)
        else:
            for bit in range(len(own_values)):
                index = find_position(edges, np.int64(0), len(edges), np.nextafter(own_values[bit], np.inf))
                bits |= np.uint64(index & 1) << np.uint64(bit)
        mask[word, PASSING] &= bits


@compile_kernel
def _apply_condition(column: PackedColumn, shares: np.ndarray, mask: np.ndarray) -> None:
    runs, run_count = np.empty((_MAX_RUN_COUNT + 1, 2), np.uint64), 0  # The first and last bin with an equal share.
    for index in range(len(shares)):
        if shares[index]:
            if not index or shares[index - 1] != shares[index]:
                runs[run_count, 0], run_count = index, run_count + 1
            runs[run_count - 1, 1] = index
            if run_count > _MAX_RUN_COUNT:
                break
    bins, item_size = column.sampled_bins, column.item_size
    vector_count = len(bins) // (item_size * WORD_BITS) * (run_count <= _MAX_RUN_COUNT)
    for word in range(len(mask)):
        candidates, passing, cut = mask[word, PASSING], np.uint64(0), np.uint64(0)
        for line in range(item_size if candidates else 0):
            prefetch(bins, ((word + _PREFETCH_WORD_COUNT) * item_size + line) * CACHE_LINE_BYTES)
        for run in range(run_count if candidates and word < vector_count else 0):
            low, high = runs[run, 0], runs[run, 1]
            if item_size == 2:
                bits = match_range(bins, word, low, high, np.uint16)
            elif item_size == 1:
                bits = match_range(bins, word, low, high, np.uint8)
            else:
                bits = match_range(bins, word, low, high, np.uint32)
            passing, cut = passing | bits, cut | bits if shares[low] < 1 else cut
        while candidates and word >= vector_count:
            bit = count_trailing_zeros(candidates)
            share = shares[read_bin(bins, item_size, word * WORD_BITS + bit)]
            passing |= np.uint64(share > 0) << np.uint64(bit)
            cut |= np.uint64(share < 1) << np.uint64(bit)
            candidates &= candidates - _ONE
        mask[word, PASSING] &= passing
        mask[word, CUT] |= cut


@compile_inline
def _read_word(mask: np.ndarray, word: int, first: int, stop: int) -> np.uint64:
    """Return the passing bits of `word` from row `first` to below `stop`."""
    bits, start = mask[np.uint64(word), PASSING], word * WORD_BITS
    if start < first:
        bits &= _ALL_BITS << np.uint64(first - start)
    return bits & ~(_ALL_BITS << np.uint64(stop - start)) if stop - start < WORD_BITS else bits


@compile_inline
def count_rows(mask: np.ndarray, first: int, stop: int) -> int:
    row_count = 0
    for word in range(first // WORD_BITS, (stop + WORD_BITS - 1) // WORD_BITS):
        row_count += count_bits(_read_word(mask, word, first, stop))
    return row_count


@compile_inline
def list_rows(
    model: PackedMixture,
    mask: np.ndarray,
    conditions: Conditions,
    first: int,
    stop: int,
    rows: np.ndarray,
    weights: np.ndarray,
) -> int:
    """Write the marked `rows` from `first` to below `stop`, and their probabilities of passing. Return their number.

    `conditions` include all of the mask's that cut a fine bin.
    """
    row_count = 0
    for word in range(first // WORD_BITS, (stop + WORD_BITS - 1) // WORD_BITS):
        bits = remaining = _read_word(mask, word, first, stop)
        position, cut = np.uint64(row_count), bits & mask[np.uint64(word), CUT]
        while remaining:
            for _ in range(ROW_PADDING):
                rows[position], weights[position] = word * WORD_BITS + count_trailing_zeros(remaining), 1
                position, remaining = position + _ONE, remaining & remaining - _ONE
        while cut:
            row, target = word * WORD_BITS + count_trailing_zeros(cut), row_count + count_bits(bits & ~cut & cut - _ONE)
            for index in range(len(conditions.columns)):
                column = model.columns[conditions.columns[index]]
                shares = conditions.shares[conditions.starts[index] :]
                weights[target] *= shares[read_bin(column.sampled_bins, column.item_size, row)]
            cut &= cut - _ONE
        row_count += count_bits(bits)
    return row_count
