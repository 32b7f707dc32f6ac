"""What is needed to answer some windows from rollups, and to combine that with the other models' estimates."""

import copy
from collections.abc import Collection, Sequence

import numpy as np
import pyarrow as pa

from draftmark.model.query.table_index import TableIndex
from draftmark.model.window_model import WindowModel
from draftmark.sql.arrays import encode_groups


def exclude_mixtures(index: TableIndex, models: Collection[WindowModel]) -> TableIndex:
    """Return the index of all other rows, which include the outliers of `models`."""
    remainder = copy.copy(index)
    remainder.windows = [window for window in index.windows if window.model not in models]
    remainder.row_count -= sum(int(model.mixture.time_bins.counts.sum()) for model in models)
    return remainder


def unite_groups(parts: Sequence[tuple[Sequence[pa.Array], int]]) -> tuple[tuple[pa.Array, ...], list[np.ndarray]]:
    """Return the distinct keys of all (keys, item count) `parts`, and each part's indices in them."""
    keys = [pa.concat_arrays(arrays) for arrays in zip(*(keys for keys, _ in parts), strict=True)]
    stops = np.cumsum([count for _, count in parts])
    codes, indices = encode_groups(keys, int(stops[-1]))
    return tuple(key.take(indices) for key in keys), np.split(codes, stops[:-1])


def spread_values(values: np.ndarray, indices: np.ndarray, group_count: int, default: float) -> np.ndarray:
    """Return [..., group] with `values` at `indices`."""
    result = np.full((*values.shape[:-1], group_count), default, values.dtype)
    result[..., indices] = values
    return result
