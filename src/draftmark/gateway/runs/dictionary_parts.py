"""Unites large dictionaries incrementally. No I/O.

Each run, from the oldest, appends a part with the values that no earlier run has. A part depends only on its run and
the earlier ones, so a tick costs a lookup of its own values in each earlier part.
"""

import mmap
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.ingest.hashing import hash_values
from draftmark.model.estimation.table_view import MergedDictionary

_MAX_COMPARED_COUNT = 1 << 18  # At a time, since a comparison copies the values.
_MAX_CONCATENATED_BYTES = 2 << 20  # Each further part costs a filter about 20 microseconds.


@dataclass(eq=False)
class DictionaryPart:
    values: pa.Array
    hashes: np.ndarray  # int64, ascending: those of `values` other than NULL.
    indices: np.ndarray  # int32: the index in `values` of each of `hashes`.
    code_map: np.ndarray  # The run's item of `MergedDictionary.code_maps`,
    own_codes: np.ndarray  # and of `own_codes`.

    def find_values(self, values: pa.Array, indices: np.ndarray, hashes: np.ndarray) -> np.ndarray:
        """Return the index in `self.values` of each of `values[indices]`, or -1. `hashes` are theirs."""
        found, positions = np.full(len(indices), -1), self.hashes.searchsorted(hashes)
        pending = np.flatnonzero(positions < len(self.hashes))
        while len(pending := pending[self.hashes[positions[pending]] == hashes[pending]]):
            for start in range(0, len(pending), _MAX_COMPARED_COUNT):
                batch = pending[start : start + _MAX_COMPARED_COUNT]
                candidates = self.indices[positions[batch]]
                is_equal = pc.equal(values.take(indices[batch]), self.values.take(candidates))
                found[batch] = np.where(is_equal.to_numpy(zero_copy_only=False), candidates, -1)
            positions[pending] += 1  # Distinct values can have one hash.
            pending = pending[(found[pending] < 0) & (positions[pending] < len(self.hashes))]
        return found


def _sort_hashes(dictionary: pa.Array) -> tuple[np.ndarray, np.ndarray]:
    """Return the ascending hashes of the values after the NULL, and their codes."""
    if not len(values := dictionary[1:]):
        return np.zeros(0, np.int64), np.zeros(0, np.int64)
    if pa.types.is_string(values.type):
        values = pa.DictionaryArray.from_arrays(np.arange(len(values), dtype=np.int32), values, safe=False)
    order = (hashes := hash_values(values)).argsort()
    return hashes[order], order + 1


def create_part(dictionary: pa.Array, earlier_parts: Sequence[DictionaryPart]) -> DictionaryPart:
    """The `values` of the first part are empty: the caller sets them to `dictionary`, which thus needs no copy."""
    (hashes, codes), code_map, size = _sort_hashes(dictionary), np.zeros(len(dictionary), np.int64), 0
    for part in earlier_parts:
        found = part.find_values(dictionary, codes, hashes)
        code_map[codes[found >= 0]] = size + found[found >= 0]
        hashes, codes, size = hashes[found < 0], codes[found < 0], size + len(part.values)
    new_codes = np.sort(codes) if earlier_parts else np.arange(len(dictionary))
    code_map[new_codes] = size + np.arange(len(new_codes))
    # Only the pages that are written take time and memory.
    own_codes = np.frombuffer(mmap.mmap(-1, 4 * (size + len(new_codes)), mmap.MAP_PRIVATE), np.int32)
    own_codes[code_map] = np.arange(1, len(code_map) + 1)
    values = dictionary.take(new_codes if earlier_parts else new_codes[:0])
    return DictionaryPart(values, hashes, (code_map[codes] - size).astype(np.int32), code_map, own_codes)


def join_parts(parts: Sequence[DictionaryPart]) -> MergedDictionary:
    values = [part.values for part in parts if len(part.values)]
    if len(values) > 1 and sum(each.nbytes for each in values) <= _MAX_CONCATENATED_BYTES:
        values = [pa.concat_arrays(values)]
    return MergedDictionary(values, [part.code_map for part in parts], [part.own_codes for part in parts])
