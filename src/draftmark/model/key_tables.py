"""The keys of one family, indexed by each of their columns."""

from collections.abc import Mapping, Sized

import numpy as np

from draftmark.model.jit import compile_kernel
from draftmark.model.lookup import find_indices
from draftmark.sorting import sort_by_key

_MAX_INDEXED_SHARE = 0.1  # To select more of the keys, one pass over all of them is faster than sorting a selection.


class KeyTable:
    """`attributes` has, for each column that the keys determine, a key column and the map from that column's codes."""

    def __init__(
        self,
        key_codes: dict[str, np.ndarray],
        row_counts: np.ndarray,
        attributes: dict[str, tuple[str, np.ndarray]] | None = None,
    ) -> None:
        self.key_codes = {name: _freeze_array(codes) for name, codes in key_codes.items()}
        self.row_counts = row_counts
        self.attributes = attributes or {name: (name, np.empty(0)) for name in key_codes}
        self.root_sum = float(np.sqrt(row_counts).sum())  # Of the keys' row counts.
        self._indexes = {
            name: sort_by_key(codes.astype(np.int32), int(codes.max(initial=0)) + 1)
            for name, codes in key_codes.items()
        }

    def count_candidates(self, accepted_codes: dict[str, np.ndarray]) -> tuple[int, str | None]:
        """Return the fewest keys that the int32 `accepted_codes` of one column leave, and that column."""
        best: tuple[int, str | None] = len(self.row_counts), None
        for name, (_, starts) in self._indexes.items():
            if name in accepted_codes and (key_count := _count_keys(starts, accepted_codes[name])) < best[0]:
                best = key_count, name
        return best

    def list_candidates(self, accepted_codes: dict[str, np.ndarray]) -> np.ndarray:
        """Return an ascending superset of the keys that have one of the `accepted_codes` in each column."""
        key_count, name = self.count_candidates(accepted_codes)
        if name is None or (len(accepted_codes[name]) > 1 and key_count > _MAX_INDEXED_SHARE * len(self.row_counts)):
            return np.arange(len(self.row_counts))
        keys = np.zeros(key_count, np.int64)
        _copy_keys(*self._indexes[name], accepted_codes[name], keys)
        if len(accepted_codes[name]) > 1:
            keys.sort()
        return keys


def find_keys(
    dictionaries: Mapping[str, Sized],
    key_codes: Mapping[str, np.ndarray],
    row_codes: Mapping[str, np.ndarray],
    key_count: int,
) -> np.ndarray:
    """Return the key of each row of `row_codes`, or `key_count` if it is not among the first `key_count` keys."""
    first, *others = key_codes
    key_ids, row_ids = key_codes[first][:key_count].astype(np.int64), row_codes[first]
    id_count = len(dictionaries[first])
    for name in others:
        size = len(dictionaries[name])
        key_ids, id_count = key_ids * size + key_codes[name][:key_count], id_count * size
        row_ids = row_ids * np.int64(size) + row_codes[name]
    return find_indices(row_ids, key_ids, id_count)


def _freeze_array(array: np.ndarray) -> np.ndarray:
    """Return a read-only view, since kernels are compiled for the arrays of model files."""
    view = array.view()
    view.flags.writeable = False
    return view


@compile_kernel
def _count_keys(starts: np.ndarray, codes: np.ndarray) -> int:
    key_count = 0
    for code in codes:
        if code + 1 < len(starts):
            key_count += starts[code + 1] - starts[code]
    return key_count


@compile_kernel
def _copy_keys(order: np.ndarray, starts: np.ndarray, codes: np.ndarray, keys: np.ndarray) -> None:
    key_count = 0
    for code in codes:
        if code + 1 < len(starts):
            for index in range(starts[code], starts[code + 1]):
                keys[key_count] = order[index]
                key_count += 1
