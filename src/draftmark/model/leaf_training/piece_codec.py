"""The wire form of a shard's pieces.

Totals stay float64. A float32 table entry is split into its upper 16 bits, which are close to its logarithm, and its
lower 16 bits. Window, pair and triple tables end up as 8-bit codes, so they send only the rounded upper half. An empty
cell sends only its count. In other cells each weight's ratio to the count is sent relative to the previous cell's.
Bytes of one kind share a stream, which zstd's entropy coder then compresses. Slices of keys decode independently.
"""

from itertools import pairwise
from typing import Any

import msgspec
import numpy as np

from draftmark.model.container import Arrays
from draftmark.model.jit import compile_helper, compile_kernel
from draftmark.model.leaf_training.pieces import Pieces, split_keys
from draftmark.model.tiers import Tiers

_COUNTS, _RATIOS, _LOWER_HALVES = range(3)
_STREAM_NAMES = [f"{kind}_{byte}" for kind in ("counts", "ratios", "lower_halves") for byte in ("low", "high")]
_UPPER_HALF_ROUNDING = 0x8000
_UPPER_HALF_MASK = 0x7FFF


class PieceHeader(msgspec.Struct, tag="piece"):
    """The arrays are `totals` and the table streams, in the layout's key order, arrivals, a sample and any outliers."""

    row_count: int
    table_entry_count: int
    time_step_us: int  # The greatest common divisor of the event times.


def encode_tables(tiers: Tiers, pieces: Pieces) -> Arrays:
    """Return the streams of pieces.tables, with the first key and the stream positions of each slice."""
    streams, bounds = np.empty((len(_STREAM_NAMES), len(pieces.tables)), np.uint8), split_keys(pieces.table_starts)
    positions = np.zeros((len(bounds), 3), np.int64)
    for index, (first, last) in enumerate(pairwise(bounds)):
        _write_streams(tiers, pieces.slice_keys(first, last), streams, positions[index], positions[index + 1])
    arrays = {name: streams[index, : positions[-1, index // 2]] for index, name in enumerate(_STREAM_NAMES)}
    return arrays | {"slice_bounds": np.array(bounds, np.int64), "slice_positions": positions}


def add_table_slice(tiers: Tiers, sums: Pieces, keys: np.ndarray, arrays: Arrays, index: int) -> None:
    """Add one slice of the tables in `arrays` to the sections of its `keys` in sums.tables."""
    first, last = arrays["slice_bounds"][index : index + 2]
    streams = tuple(arrays[name] for name in _STREAM_NAMES)
    _add_tables(tiers, sums, keys[first:last], streams, arrays["slice_positions"][index])


@compile_helper
def _list_sections(offsets: Any, weight_count: int) -> Any:
    """Return the (start, stop, entries per cell) of each section of a key's tables."""
    return (
        (np.int64(0), offsets.piece_bin_tests, np.int64(weight_count)),
        (offsets.piece_bin_tests, offsets.piece_windows, np.int64(1)),
        (offsets.piece_windows, offsets.piece_pairs, np.int64(weight_count)),
        (offsets.piece_pairs, offsets.piece_triples, offsets.pair_weights),
        (offsets.piece_triples, offsets.piece_table_count, offsets.triple_weights),
    )


@compile_helper
def _write_word(streams: np.ndarray, kind: int, position: int, word: int) -> int:
    streams[2 * kind, np.uint64(position)], streams[2 * kind + 1, np.uint64(position)] = word & 0xFF, word >> 8 & 0xFF
    return position + 1


@compile_kernel
def _write_streams(tiers: Tiers, pieces: Pieces, streams: np.ndarray, starts: np.ndarray, stops: np.ndarray) -> None:
    ratios, all_bits = np.zeros(tiers.weight_count, np.int64), pieces.tables.view(np.uint32)
    count_position, ratio_position, lower_position = starts[_COUNTS], starts[_RATIOS], starts[_LOWER_HALVES]
    for key, tier in enumerate(pieces.key_tiers):
        first = pieces.table_starts[key]
        for start, stop, cell_size in _list_sections(tiers.offsets[tier], tiers.weight_count):
            is_precise = start < tiers.offsets[tier].piece_windows
            rounding = 0 if is_precise else _UPPER_HALF_ROUNDING
            for cell in range(first + start, first + stop, max(cell_size, 1)):
                count = (np.int64(all_bits[np.uint64(cell)]) + rounding) >> 16
                count_position = _write_word(streams, _COUNTS, count_position, count)
                if count == 0:
                    continue
                for weight in range(1, cell_size):
                    upper = (np.int64(all_bits[np.uint64(cell + weight)]) + rounding) >> 16
                    change = (upper - count - ratios[weight]) << 49 >> 49  # A signed 15-bit number.
                    word = ((change << 1) ^ (change >> 63)) + 1 if upper else 0
                    ratio_position = _write_word(streams, _RATIOS, ratio_position, word)
                    ratios[weight] = upper - count if upper else ratios[weight]
                for weight in range(cell_size * is_precise):
                    lower_position = _write_word(streams, _LOWER_HALVES, lower_position, all_bits[cell + weight])
    stops[_COUNTS], stops[_RATIOS], stops[_LOWER_HALVES] = count_position, ratio_position, lower_position


@compile_helper
def _read_word(stream: tuple[np.ndarray, np.ndarray], position: int) -> Any:
    index = np.uint64(position)
    return np.int64(stream[0][index]) | np.int64(stream[1][index]) << 8 if index < np.uint64(len(stream[0])) else 0


@compile_kernel
def _add_tables(tiers: Tiers, sums: Pieces, keys: np.ndarray, streams: tuple[Any, ...], starts: np.ndarray) -> None:
    ratios, tables = np.zeros(tiers.weight_count, np.int64), sums.tables
    counts, changes, lower_halves = streams[0:2], streams[2:4], streams[4:6]
    count_position, ratio_position, lower_position = starts[_COUNTS], starts[_RATIOS], starts[_LOWER_HALVES]
    for key in keys:
        first, offsets = sums.table_starts[key], tiers.offsets[sums.key_tiers[key]]
        for start, stop, cell_size in _list_sections(offsets, tiers.weight_count):
            is_precise = start < offsets.piece_windows
            for cell in range(first + start, first + stop, max(cell_size, 1)):
                upper = count = _read_word(counts, count_position)
                count_position += 1
                for weight in range(cell_size * (count > 0)):
                    if weight > 0:
                        word = _read_word(changes, ratio_position) - 1
                        ratio_position += 1
                        upper = (count + ratios[weight] + ((word >> 1) ^ -(word & 1))) & _UPPER_HALF_MASK
                        upper, ratios[weight] = (upper, upper - count) if word >= 0 else (0, ratios[weight])
                    lower = _read_word(lower_halves, lower_position) if is_precise else 0
                    lower_position += is_precise
                    tables[np.uint64(cell + weight)] += np.uint32(upper << 16 | lower).view(np.float32)
