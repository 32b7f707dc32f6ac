"""Hashes of logical values: independent of chunking, dictionary order and the bytes under NULL.

Digests and slots are stored in the log and the coordinator, so these functions are part of the disk format.
"""

import numpy as np
import pyarrow as pa
import xxhash

from draftmark.process.kernel_cache import create_kernel_decorator
from draftmark.storage.column_buffers import combine_column, view_buffer, view_column

SLOT_COUNT = 1 << 16
_NULL_HASH = 0x6A09E667F3BCC908


@create_kernel_decorator(inline="always")
def mix_bits(value: int | np.integer) -> np.uint64:
    """The SplitMix64 finalizer, a bijection on 64-bit integers."""
    bits = np.uint64(value) + np.uint64(0x9E3779B97F4A7C15)
    bits = (bits ^ (bits >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    bits = (bits ^ (bits >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return bits ^ (bits >> np.uint64(31))


@create_kernel_decorator()
def _hash_text(indices: np.ndarray, is_valid: np.ndarray, offsets: np.ndarray, text: np.ndarray) -> np.ndarray:
    entry_hashes = np.empty(len(offsets) - 1, np.int64)
    for entry in range(len(entry_hashes)):
        stop = offsets[entry + 1]
        state = mix_bits(stop - offsets[entry])
        for start in range(offsets[entry], stop, 8):
            word = 0
            for position in range(start, min(start + 8, stop)):
                word = (word << 8) | text[position]
            state = mix_bits(state ^ np.uint64(word))
        entry_hashes[entry] = state
    hashes = np.empty(len(indices), np.int64)
    for row in range(len(indices)):
        hashes[row] = entry_hashes[indices[row]] if len(is_valid) == 0 or is_valid[row] else _NULL_HASH
    return hashes


@create_kernel_decorator()
def _replace_nulls(values: np.ndarray, is_valid: np.ndarray) -> np.ndarray:
    result = np.empty(len(values), np.int64)
    for row in range(len(values)):
        result[row] = values[row] if is_valid[row] else _NULL_HASH
    return result


@create_kernel_decorator()
def _reduce_to_slots(hashes: np.ndarray) -> np.ndarray:
    slots = np.empty(len(hashes), np.uint16)
    for row in range(len(hashes)):
        slots[row] = mix_bits(hashes[row]) >> np.uint64(48)
    return slots


def _normalize_column(array: pa.Array) -> tuple[np.ndarray, np.ndarray]:
    """Return one int64 per row that depends only on its logical value, and the validity flags."""
    values, is_valid, text_offsets, text_bytes = view_column(array)
    if text_offsets is not None and text_bytes is not None:
        return _hash_text(values, is_valid, text_offsets, text_bytes), is_valid
    return (_replace_nulls(values, is_valid) if len(is_valid) else values), is_valid


def hash_values(array: pa.Array) -> np.ndarray:
    """Return one int64 per row that depends only on its logical value."""
    return _normalize_column(array)[0]


def compute_digest(rows: pa.Table) -> bytes:
    """Hash the rows in order. Columns of only NULLs are skipped, so the digest is stable across ADD COLUMN."""
    digest = xxhash.xxh3_128(rows.num_rows.to_bytes(8, "little"))
    for index, column in enumerate(rows.columns if rows.num_rows else ()):
        values, is_valid = _normalize_column(combine_column(column))
        if len(is_valid) == 0 or is_valid.any():
            digest.update(index.to_bytes(4, "little"))
            digest.update(values.data)
            digest.update(is_valid.data)
    return digest.digest()


def compute_slots(keys: pa.Array) -> np.ndarray:
    """Return the uint16 slot of each placement key in a non-empty array."""
    return _reduce_to_slots(view_buffer(_normalize_column(keys)[0], np.int64, 0, len(keys)))
