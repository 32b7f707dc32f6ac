"""Finds the rows of a joined table that have given keys."""

from collections.abc import Iterable, Sequence
from itertools import repeat
from typing import Any

import numpy as np
import pyarrow as pa

from draftmark.sql.arrays import find_rows
from draftmark.sql.evaluation.frame_types import unify_array_types
from draftmark.sql.evaluation.frames import LookupTable
from draftmark.sql.evaluation.vectors import list_values
from draftmark.sql.expressions import SqlType

_MAX_UNINDEXED_BYTES_PER_KEY = 256  # Encoding this much of a table costs about as much as probing an index once.


def _list_keys(columns: Sequence[pa.Array], types: tuple[SqlType, ...]) -> Iterable[Any]:
    values = list(map(list_values, columns, types))
    return values[0] if len(values) == 1 else zip(*values, strict=True)


def find_table_rows(table: LookupTable, keys: Sequence[pa.Array], types: tuple[SqlType, ...]) -> pa.Array:
    """Return the index of the row with each of `keys`, or NULL.

    Encoding both sides together is the fastest way for one call. Repeated calls with few keys use an index.
    """
    row_count = len(keys[0])
    is_small = sum(column.nbytes for column in table.keys) <= _MAX_UNINDEXED_BYTES_PER_KEY * row_count
    if is_small or types not in table.row_indices:
        table.row_indices.setdefault(types, None)
        combined = [pa.concat_arrays(unify_array_types(list(pair))) for pair in zip(table.keys, keys, strict=True)]
        indices = find_rows(combined, table.frame.row_count, row_count)
    else:
        if (index := table.row_indices[types]) is None:
            index = table.row_indices[types] = {key: row for row, key in enumerate(_list_keys(table.keys, types))}
        indices = np.fromiter(map(index.get, _list_keys(keys, types), repeat(-1)), np.int64, row_count)
    return pa.array(indices, mask=indices < 0)
