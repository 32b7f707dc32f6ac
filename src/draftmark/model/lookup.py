"""Lookup of integer ids."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.model.jit import compile_hot_kernel

MAX_DENSE_ID_COUNT = 1 << 18


def find_indices(ids: np.ndarray, listed_ids: np.ndarray, id_count: int) -> np.ndarray:
    """Return each id's int32 index in `listed_ids`, or their number if it is absent. Ids are below `id_count`."""
    if id_count > MAX_DENSE_ID_COUNT:
        return pc.index_in(ids, pa.array(listed_ids)).fill_null(len(listed_ids)).to_numpy().copy()
    indices = np.full(id_count, len(listed_ids), np.int32)
    indices[listed_ids] = np.arange(len(listed_ids), dtype=np.int32)
    return indices.take(ids)


@compile_hot_kernel
def gather_values(values: np.ndarray, ids: np.ndarray, result: np.ndarray) -> None:
    """Write `values[ids]` to `result`, without the bounds checks and the int64 copy of `ids` that NumPy makes."""
    for index in range(len(ids)):
        result[index] = values[np.uint32(ids[index])]


@compile_hot_kernel
def add_counts(ids: np.ndarray, counts: np.ndarray) -> None:
    """Add the number of occurrences of each id to `counts`, without bounds checks."""
    for index in range(len(ids)):
        counts[np.uint32(ids[index])] += 1
