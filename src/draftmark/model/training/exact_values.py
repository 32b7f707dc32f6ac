"""Chooses and encodes the columns whose exact values the retained sample has.

A list of join keys, or a weekday, selects a part of nearly every fine bin. Only exact values show which rows pass.
"""

import numpy as np
import pyarrow as pa

from draftmark.column_roles import is_identifier_name
from draftmark.model.format.model import ExactValues
from draftmark.model.format.structure import Encoding
from draftmark.model.training.row_encoding import read_numbers

_MAX_OFFSET_BYTES, _MAX_IDENTIFIER_OFFSET_BYTES = 1, 4


def encode_exact_values(
    encoding: Encoding, rows: pa.RecordBatch, fine_bins: list[np.ndarray]
) -> dict[str, ExactValues]:
    """Return the lagged columns of `rows`, and the integers and dates whose offsets within their bins take few bytes.

    `fine_bins[column]` starts with the bins of `rows`.
    """
    result = {}
    for column, bins in zip(encoding.columns, fine_bins, strict=True):
        if column.bounds is not None and column.bounds.dtype.kind == "i":
            values = _encode_offsets(rows[column.name], bins[: len(rows)], column.levels.edges[-1])
            max_bytes = _MAX_IDENTIFIER_OFFSET_BYTES if is_identifier_name(column.name) else _MAX_OFFSET_BYTES
            is_useful = values.offsets.any() and values.offsets.itemsize <= max_bytes
            if is_useful or column.name in encoding.lagged_columns:
                result[column.name] = values
    return result


def _encode_offsets(array: pa.Array, bins: np.ndarray, bin_count: int) -> ExactValues:
    values, bases = read_numbers(array)[0], np.full(bin_count, np.iinfo(np.int64).max)
    np.minimum.at(bases, bins, values)
    offsets = (values - bases[bins]).view(np.uint64)
    step = np.gcd.reduce(offsets)
    step = step if 0 < step < 2**63 else np.uint64(1)
    offsets //= step
    return ExactValues(bases, int(step), offsets.astype(np.min_scalar_type(offsets.max(initial=0))))
