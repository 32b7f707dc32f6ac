"""Evaluates conditions on a model's sample, 64 rows at a time.

A mask is uint64 [word, plane]. Bit b of a word stands for the sampled row 64 * word + b.
"""

import numpy as np

from draftmark.model.cells.filters import Conditions, get_shares
from draftmark.model.format.packed_mixture import PackedColumn, PackedMixture
from draftmark.model.simd.bits import WORD_BITS, count_bits, count_trailing_zeros, match_range
from draftmark.model.simd.lanes import CACHE_LINE_BYTES, compile_inline, compile_kernel, prefetch, prefetch_range
from draftmark.model.simd.point_vectors import VECTOR_SIZE, append_bit_indices
from draftmark.model.simd.pointers import load_element

# The planes: the rows that may pass every condition, and those in a fine bin that a condition cuts.
PASSING, CUT = range(2)

ROW_PADDING = VECTOR_SIZE  # The items that `list_rows` may write past the last row.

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
def restrict_mask(model: PackedMixture, mask: np.ndarray, conditions: Conditions, bounds: np.ndarray) -> np.ndarray:
    """Return `mask` under further `conditions`. It is valid from the smallest of the rows `bounds` to the largest."""
    result, first, stop = np.zeros(mask.shape, np.uint64), bounds.min(), min(bounds.max(), len(model.sample_times))
    for word in range(np.uint64(first // WORD_BITS), np.uint64(stop // WORD_BITS + 1)):
        result[word, PASSING], result[word, CUT] = mask[word, PASSING], mask[word, CUT]
    for index, column in enumerate(conditions.columns):
        _apply_condition(model.columns[column], get_shares(conditions, index), result)
    return result


@compile_inline
def _find_runs(column: PackedColumn, shares: np.ndarray, runs: np.ndarray) -> tuple[int, int]:
    """Write runs[plane, index, (first bin, last bin)], and return their number by plane. An empty range ends no run."""
    row_counts, is_category = column.bins.counts, column.is_category
    passing_count = cut_count = 0
    was_passing = was_cut = False
    for index in range(len(shares)):
        is_passing, is_cut = shares[index] > 0, 0 < shares[index] < 1
        if (is_passing == was_passing and is_cut == was_cut) or not (is_category or row_counts[index]):
            continue
        if passing_count + cut_count > _MAX_RUN_COUNT:
            break
        passing_count = _update_runs(runs[PASSING], passing_count, was_passing, is_passing, index, len(shares))
        cut_count = _update_runs(runs[CUT], cut_count, was_cut, is_cut, index, len(shares))
        was_passing, was_cut = is_passing, is_cut
    return passing_count, cut_count


@compile_inline
def _update_runs(runs: np.ndarray, run_count: int, was_open: bool, is_open: bool, index: int, bin_count: int) -> int:
    """Start or end a run at the bin `index`. Return the new `run_count`."""
    if is_open and not was_open:
        runs[run_count, 0], runs[run_count, 1] = index, bin_count - 1
        return run_count + 1
    if was_open and not is_open:
        runs[run_count - 1, 1] = index - 1
    return run_count


@compile_inline
def _match_runs(bins: np.ndarray, item_size: int, word: int, runs: np.ndarray) -> np.uint64:
    bits = np.uint64(0)
    for run in range(len(runs)):
        if item_size == 2:
            bits |= match_range(bins, word, runs[run, 0], runs[run, 1], np.uint16)
        elif item_size == 1:
            bits |= match_range(bins, word, runs[run, 0], runs[run, 1], np.uint8)
        else:
            bits |= match_range(bins, word, runs[run, 0], runs[run, 1], np.uint32)
    return bits


@compile_inline
def _apply_runs(bins: np.ndarray, item_size: int, passing: np.ndarray, cut: np.ndarray, mask: np.ndarray) -> None:
    for word in range(len(bins) // (item_size * WORD_BITS)):
        if mask[word, PASSING]:
            for line in range(item_size):
                prefetch(bins, ((word + _PREFETCH_WORD_COUNT) * item_size + line) * CACHE_LINE_BYTES)
            mask[word, PASSING] &= _match_runs(bins, item_size, word, passing)
            mask[word, CUT] |= _match_runs(bins, item_size, word, cut)


@compile_kernel
def _apply_condition(column: PackedColumn, shares: np.ndarray, mask: np.ndarray) -> None:
    runs, bins, item_size = np.empty((2, _MAX_RUN_COUNT + 1, 2), np.int64), column.sampled_bins, column.item_size
    (passing_count, cut_count), first_word = _find_runs(column, shares, runs), 0
    if passing_count + cut_count <= _MAX_RUN_COUNT:
        arguments = runs[PASSING, :passing_count], runs[CUT, :cut_count], mask
        if item_size == 2:  # The usual size gets a loop of its own.
            _apply_runs(bins, np.int64(2), *arguments)
        else:
            _apply_runs(bins, item_size, *arguments)
        first_word = len(bins) // (item_size * WORD_BITS)
    for word in range(first_word, len(mask)):
        candidates, passing, cut = mask[word, PASSING], np.uint64(0), np.uint64(0)
        while candidates:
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
    words, row_count, any_cut = range(first // WORD_BITS, (stop + WORD_BITS - 1) // WORD_BITS), 0, np.uint64(0)
    for word in words:
        bits = _read_word(mask, word, first, stop)
        row_count = append_bit_indices(np.int64(bits), word * WORD_BITS, rows, row_count)
        any_cut |= bits & mask[np.uint64(word), CUT]
    for position in range(row_count):
        weights[position] = 1
    if not any_cut:
        return row_count
    position = 0
    for word in words:
        bits = _read_word(mask, word, first, stop)
        cut = bits & mask[np.uint64(word), CUT]
        while cut:
            weight = _weigh_row(model, conditions, word * WORD_BITS + count_trailing_zeros(cut))
            weights[position + count_bits(bits & ~cut & cut - _ONE)], cut = weight, cut & cut - _ONE
        position += count_bits(bits)
    return row_count


@compile_inline
def _weigh_row(model: PackedMixture, conditions: Conditions, row: int) -> np.float32:
    weight = np.float32(1)
    for index in range(len(conditions.columns)):
        column, shares = model.columns[conditions.columns[index]], conditions.shares[conditions.starts[index] :]
        weight *= shares[read_bin(column.sampled_bins, column.item_size, row)]
    return weight


@compile_inline
def read_bins(column: PackedColumn, rows: np.ndarray, distance: int, bins: np.ndarray) -> None:
    """Write the fine `bins` of the ascending `rows`. If they are dense, start loading those `distance` rows later."""
    address, item_size = np.int64(column.sampled_bins.ctypes.data), column.item_size
    if len(rows) and (rows[-1] - rows[0]) * item_size < len(rows) * CACHE_LINE_BYTES:
        prefetch_range(column.sampled_bins, (rows[0] + distance) * item_size, (rows[-1] + distance) * item_size)
    if item_size == 2:
        for position in range(len(rows)):
            bins[position] = load_element(address, rows[position], np.uint16)
    elif item_size == 1:
        for position in range(len(rows)):
            bins[position] = load_element(address, rows[position], np.uint8)
    else:
        for position in range(len(rows)):
            bins[position] = load_element(address, rows[position], np.uint32)
