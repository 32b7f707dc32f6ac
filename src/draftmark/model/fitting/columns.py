"""Reads Arrow columns as the NumPy arrays of kernels, and assigns dictionary codes."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.arrays.table_sizes import combine_column
from draftmark.catalog.schema import Column, TableSchema
from draftmark.catalog.storage_types import ARROW_TYPES, StorageType
from draftmark.model.jit import compile_hot_kernel, compile_kernel
from draftmark.model.synopsis.parts import NULL_CODE


def is_category(schema: TableSchema, column: Column) -> bool:
    return column.storage_type is StorageType.TEXT or column.name in schema.group_columns


def get_value_type(column: Column) -> pa.DataType:
    return pa.string() if column.storage_type is StorageType.TEXT else ARROW_TYPES[column.storage_type]


def get_dtype(column: Column) -> type:
    return np.float64 if column.storage_type is StorageType.DOUBLE else np.int64


def read_arrays(schema: TableSchema, rows: pa.Table) -> dict[str, pa.Array]:
    """Return contiguous columns of the storage types. The models of `schema` have only NULL in an unmodeled one."""
    arrays = {column.name: combine_column(rows[column.name]) for column in schema.columns}
    arrays |= {name: pa.nulls(len(rows), arrays[name].type) for name in schema.unmodeled_columns}
    types = {column.name: ARROW_TYPES[column.storage_type] for column in schema.columns}
    return {name: array if array.type == types[name] else array.cast(types[name]) for name, array in arrays.items()}


def read_numbers(array: pa.Array) -> tuple[np.ndarray, np.ndarray]:
    """Return a read-only view of the int32, int64 or float64 values, and whether each is not NULL."""
    dtype = {pa.float64(): np.float64, pa.int32(): np.int32}.get(array.type, np.int64)
    values = np.frombuffer(array.buffers()[1] or b"", dtype, len(array), np.dtype(dtype).itemsize * array.offset)
    values.flags.writeable = False
    if not array.null_count:
        return values, np.ones(len(array), np.bool_)
    bits = np.unpackbits(
        np.frombuffer(array.buffers()[0], np.uint8)[array.offset // 8 :], None, len(array) + 7, "little"
    )
    return values, bits[array.offset % 8 :][: len(array)].view(np.bool_)


def read_measures(arrays: dict[str, pa.Array], names: tuple[str, ...], row_count: int) -> np.ndarray:
    """Return float64 [measure, row], with NaN for NULL."""
    measures = np.empty((len(names), row_count))
    for name, target in zip(names, measures, strict=True):
        _convert_numbers(*read_numbers(arrays[name]), target)
    return measures


@compile_hot_kernel
def _convert_numbers(values: np.ndarray, is_valid: np.ndarray, target: np.ndarray) -> None:
    for row in range(len(values)):
        value = np.float64(values[row])
        target[row] = value if is_valid[row] else np.nan


@compile_kernel
def _list_used_entries(indices: np.ndarray, is_valid: np.ndarray, null_entry: int) -> np.ndarray:
    is_used = np.zeros(null_entry + 1, np.bool_)
    for row in range(len(indices)):
        is_used[np.uint32(indices[row] if is_valid[row] else null_entry)] = True
    return np.flatnonzero(is_used)


@compile_kernel
def _translate_entries(indices: np.ndarray, is_valid: np.ndarray, entry_codes: np.ndarray) -> np.ndarray:
    """The last of `entry_codes` is that of NULL."""
    codes = np.empty(len(indices), np.int32)
    for row in range(len(indices)):
        codes[row] = entry_codes[np.uint32(indices[row] if is_valid[row] else len(entry_codes) - 1)]
    return codes


@compile_kernel
def take_items(items: np.ndarray, indices: np.ndarray) -> np.ndarray:
    """Return items[indices] without checking bounds. NumPy would first convert `indices` to int64."""
    result = np.empty(len(indices), items.dtype)
    for row in range(len(indices)):
        result[row] = items[np.uint32(indices[row])]
    return result


class Dictionary:
    """An append-only list of distinct values."""

    def __init__(self, values: pa.Array) -> None:
        self.values = values

    def encode_values(self, values: pa.Array, can_append: bool = True) -> np.ndarray:
        """Return int32 codes. Without `can_append`, an unknown value gets the length of the dictionary."""
        if pa.types.is_dictionary(values.type):
            entries = read_numbers(values.indices.cast(pa.int32()))
            used = _list_used_entries(*entries, len(values.dictionary))
            codes = np.zeros(len(values.dictionary) + 1, np.int32)
            used_values = values.dictionary.take(pa.array(used, mask=used == len(values.dictionary)))
            codes[used] = self.encode_values(used_values, can_append)
            return _translate_entries(*entries, codes)
        if values.type == pa.float64():
            values = pc.add(values, 0.0)  # Arrow's hash table distinguishes -0.0 from 0.0.
        found = pc.index_in(values, self.values)
        codes = found.fill_null(len(self.values)).to_numpy(zero_copy_only=False, writable=True)
        if found.null_count and can_append:
            indices = np.flatnonzero(codes == len(self.values))
            new = values.take(indices).dictionary_encode("encode")
            codes[indices] += new.indices.to_numpy()
            self.values = pa.concat_arrays([self.values, new.dictionary])
        return codes

    def translate_codes(self, other: pa.Array) -> np.ndarray:
        """Return the code of each value of the dictionary `other`. A common prefix needs no hash table lookups."""
        count = min(len(other), len(self.values))
        while not other[:count].equals(self.values[:count]):
            count = count * 7 // 8
        suffix = Dictionary(self.values[count:])
        codes = np.append(np.arange(count, dtype=np.int32), count + suffix.encode_values(other[count:]))
        if count + len(suffix.values) > len(self.values):
            self.values = pa.concat_arrays([self.values[:count], suffix.values])
        return codes


def sort_values(values: pa.Array, value_type: pa.DataType) -> tuple[pa.Array, np.ndarray]:
    """Return the dictionary of `values` in order of descending frequency, and their int64 codes."""
    dictionary = Dictionary(pa.nulls(1, value_type))
    codes = dictionary.encode_values(values)
    order = np.append(NULL_CODE, 1 + np.argsort(-np.bincount(codes, minlength=1)[1:], kind="stable"))
    return dictionary.values.take(order), np.argsort(order)[codes]
