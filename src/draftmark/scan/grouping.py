"""The group keys of rows, and the numbering of their groups."""

import math

import numpy as np
import pyarrow as pa

from draftmark.packing.packed_rows import NO_CELL_CODES, ColumnValues, PackedColumn, decode_values
from draftmark.packing.segment_kernels import MAX_CELL_SPAN, encode_cells
from draftmark.scan.kernels import view_read_only
from draftmark.scan.states import Groups
from draftmark.sql.aggregation import ColumnKey, ComputedKey, GroupKey, TimeBucketKey, TimeFieldKey
from draftmark.sql.arrays import convert_to_numpy, encode_groups, get_null_mask
from draftmark.sql.evaluation.buckets import compute_bucket_edges, compute_bucket_labels
from draftmark.sql.evaluation.row_expressions import evaluate_rows
from draftmark.sql.evaluation.time_buckets import get_grid
from draftmark.sql.planning.computed_keys import evaluate_key

_MIN_ROWS_PER_CELL = 32
_MIN_ROWS_PER_RUN = 8


def _find_bounds(values: ColumnValues) -> tuple[int, int] | None:
    """Return bounds of the values, or None if they are few, or an Arrow array with NULLs."""
    if len(values) < _MIN_ROWS_PER_CELL**2:
        return None
    if isinstance(values, PackedColumn):
        return values.find_bounds()
    numbers = convert_to_numpy(values)
    return None if values.null_count else (int(numbers.min()), int(numbers.max()))


def _label_cells(values: ColumnValues, origin: int, step: int, cell_labels: np.ndarray) -> pa.DictionaryArray:
    """Return cell_labels[(value - origin) // step] for each value."""
    labels, cell_codes = cell_labels, NO_CELL_CODES
    if not (labels[:-1] < labels[1:]).all():
        labels, inverse = np.unique(cell_labels, return_inverse=True)
        cell_codes = inverse.astype(np.int32)
    if isinstance(values, PackedColumn):
        return values.encode_cells(origin, step, cell_codes, pa.array(labels))
    codes = np.empty(len(values), np.int32)
    encode_cells(view_read_only(convert_to_numpy(values)), origin, step, cell_codes, codes)
    return pa.DictionaryArray.from_arrays(codes, labels, safe=False)


def _encode_time_key(key: TimeBucketKey | TimeFieldKey, times: ColumnValues) -> pa.DictionaryArray | None:
    """Return the labels of `times` by way of a grid that has all edges of the buckets, or None if it is too fine."""
    if (bounds := _find_bounds(times)) is None:
        return None
    (low, high), max_cell_count = bounds, len(times) // _MIN_ROWS_PER_CELL
    if high - low > min(get_grid(key)[0] * max_cell_count, MAX_CELL_SPAN // 2):
        return None
    edges, labels = compute_bucket_edges(key, low, high)
    inner_edges = edges[1:-1]
    step = int(np.gcd.reduce(np.diff(inner_edges))) or high - low + 1
    origin = low - (low - int(inner_edges[0])) % step if len(inner_edges) else low
    if (cell_count := (high - origin) // step + 1) > max_cell_count + 2:
        return None
    cell_starts = origin + step * np.arange(cell_count)
    return _label_cells(times, origin, step, labels[inner_edges.searchsorted(cell_starts, "right")])


def _encode_integers(values: ColumnValues) -> pa.DictionaryArray | None:
    """Return the values with a dictionary, or None if they have neither a small range nor long runs."""
    if (bounds := _find_bounds(values)) is None:
        return None
    if (cell_count := bounds[1] - bounds[0] + 1) * _MIN_ROWS_PER_CELL <= len(values):
        return _label_cells(values, bounds[0], 1, bounds[0] + np.arange(cell_count))
    array = decode_values(values)
    numbers = convert_to_numpy(array)
    is_start = numbers[1:] != numbers[:-1]
    if array.null_count or np.count_nonzero(is_start) * _MIN_ROWS_PER_RUN > len(numbers):
        return None
    starts = np.append(0, np.flatnonzero(is_start) + 1)
    labels, codes = np.unique(numbers[starts], return_inverse=True)
    indices = codes.astype(np.int32).repeat(np.diff(starts, append=len(numbers)))
    return pa.DictionaryArray.from_arrays(indices, labels, safe=False)


def compute_key(key: GroupKey, column: ColumnValues) -> pa.Array:
    """Return each row's value of `key`. Integers may come with a dictionary, which `compact_key` removes."""
    if isinstance(key, TimeBucketKey | TimeFieldKey) and (encoded := _encode_time_key(key, column)) is not None:
        return encoded
    if isinstance(key, ColumnKey) and column.type == pa.int64() and (encoded := _encode_integers(column)) is not None:
        return encoded
    values = decode_values(column)
    if isinstance(key, ColumnKey):
        return values.dictionary_encode() if pa.types.is_string(values.type) else values
    if isinstance(key, ComputedKey) and key.expression.name == "lookup":
        return evaluate_rows(key.expression, pa.table({key.column: values}))
    if isinstance(key, ComputedKey):
        return evaluate_key(key, values)
    if values is not column and isinstance(key, TimeBucketKey | TimeFieldKey):
        return compute_key(key, values)  # The selected rows may span fewer buckets than their row groups.
    numbers = convert_to_numpy(values)
    if values.null_count == 0:
        return pa.array(compute_bucket_labels(key, numbers))
    is_null, labels = get_null_mask(values), np.zeros(len(values), dtype=np.int64)
    labels[~is_null] = compute_bucket_labels(key, numbers[~is_null])
    return pa.array(labels, mask=is_null)


def compact_key(key: pa.Array) -> pa.Array:
    """Text keys stay dictionary-encoded, so that merging hashes each distinct text only once."""
    if pa.types.is_dictionary(key.type) and pa.types.is_integer(key.type.value_type):
        return key.dictionary_decode()
    if not pa.types.is_dictionary(key.type) or len(key.dictionary) <= 2 * len(key):
        return key
    encoded = key.indices.dictionary_encode()
    return pa.DictionaryArray.from_arrays(encoded.indices, key.dictionary.take(encoded.dictionary))


def group_by_keys(keys: list[pa.Array], row_count: int) -> tuple[Groups, list[pa.Array]]:
    """Return groups without gaps in their codes, and their keys."""
    if not keys:
        return Groups(np.broadcast_to(np.int32(0), row_count), 1), []
    codes, row_indices = encode_groups(keys, row_count)
    return Groups(codes.astype(np.int32), len(row_indices)), [compact_key(key.take(row_indices)) for key in keys]


def _get_codes(key: pa.DictionaryArray) -> np.ndarray:
    """Return the indices of `key`. If it has NULLs, their code is 0, and the others are 1 higher."""
    indices = convert_to_numpy(key.indices)
    return (indices + 1) * ~get_null_mask(key) if key.null_count else indices


def group_rows(keys: list[pa.Array], row_count: int, max_group_count: int) -> tuple[Groups, np.ndarray, list[pa.Array]]:
    """Return groups, their row counts, and the keys of those with rows. Only up to `max_group_count` have gaps."""
    shape = [len(key.dictionary) + bool(key.null_count) for key in keys if isinstance(key, pa.DictionaryArray)]
    if not keys or len(shape) < len(keys) or not 0 < math.prod(shape) <= min(row_count, max_group_count):
        groups, keys = group_by_keys(keys, row_count)
        return groups, groups.count_inputs(), keys
    codes = _get_codes(keys[0])
    for key, code_count in zip(keys[1:], shape[1:], strict=True):
        codes = codes * np.int32(code_count)
        codes += _get_codes(key)
    groups, used_keys = Groups(codes, math.prod(shape)), []
    row_counts = groups.count_inputs()
    for key, key_codes in zip(keys, np.unravel_index(np.flatnonzero(row_counts), shape), strict=True):
        indices = key_codes.astype(np.int32) - bool(key.null_count)
        is_null = indices < 0 if key.null_count else None
        used_key = pa.DictionaryArray.from_arrays(pa.array(indices, mask=is_null), key.dictionary, safe=False)
        used_keys.append(compact_key(used_key))
    return groups, row_counts, used_keys
