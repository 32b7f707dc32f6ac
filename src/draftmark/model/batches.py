"""Batches of rows, which kernels read as float64 straight from their Arrow buffers.

NULL reads as NULL_VALUE. Text reads as its code in `text_counts`, or as 0 without one.
"""

from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.model.columns import NULL_VALUE, ColumnSummary, limit_text_counts
from draftmark.model.integer_values import (
    MAX_EXACT_INTEGER,
    MIN_GAP_US,
    ROUNDING_STEP,
    find_time_extents,
    has_rounded_values,
)
from draftmark.model.jit import compile_helper, compile_hot_kernel, compile_kernel
from draftmark.model.simd.pointers import load_element
from draftmark.schema import TableSchema
from draftmark.storage_types import ARROW_TYPES, StorageType

BATCH_VALUE_COUNT = 10_000_000
BATCH_TEXT_BYTES = 128 << 20
READ_BLOCK_ROWS = 1024

_FORMAT, _VALUES_ADDRESS, _VALIDITY_ADDRESS, _OFFSET, _LOOKUP_START, _LOOKUP_SIZE = range(6)
_ZERO, _INTEGER, _DOUBLE, _LOOKUP = range(4)
_NULL_BITS = np.float64(NULL_VALUE).view(np.int64)


class Columns(NamedTuple):
    """The addresses of a batch's buffers, valid while the batch is alive. An extra last column reads as 0."""

    buffers: np.ndarray  # [column + 1, field]
    lookups: np.ndarray  # The code of each dictionary entry of the listed text columns.
    row_count: int


class Batch:
    """Non-empty contiguous columns of canonical types."""

    def __init__(self, schema: TableSchema, rows: pa.Table) -> None:
        self.schema = schema
        self.row_count = rows.num_rows
        self.arrays = {
            column.name: _combine_chunks(rows[column.name], column.storage_type) for column in schema.columns
        }
        self._buffers = np.array([*map(_describe_buffers, self.arrays.values()), (_ZERO, 0, 0, 0, 0, 0)], np.int64)

    def summarize_columns(self, max_text_count: int) -> list[ColumnSummary]:
        """List the values of the text columns that have at most `max_text_count`."""
        extremes = _find_extremes(Columns(self._buffers, np.zeros(0), self.row_count)).tolist()
        summaries = []
        for index, column in enumerate(self.schema.columns):
            null_count = self.arrays[column.name].null_count
            if column.storage_type is not StorageType.TEXT:
                summary = ColumnSummary(column.name, column.storage_type, null_count, *extremes[index])
                summaries.append(_add_integer_facts(summary, self.arrays[column.name]))
            else:
                is_listed = max_text_count and column.name not in self.schema.group_columns
                counts = self._count_texts(index, column.name, max_text_count) if is_listed else None
                summaries.append(ColumnSummary(column.name, column.storage_type, null_count, text_counts=counts))
        return summaries

    def get_columns(self, summaries: Sequence[ColumnSummary]) -> Columns:
        """Return the columns with the text codes of `summaries`."""
        buffers, lookups = self._buffers.copy(), [np.zeros(0)]
        for index, summary in enumerate(summaries):
            if summary.text_counts and len(dictionary := self.arrays[summary.name].dictionary):
                buffers[index, [_FORMAT, _LOOKUP_START]] = _LOOKUP, sum(map(len, lookups))
                codes = pc.index_in(dictionary, pa.array(list(summary.text_counts), pa.string()))
                lookups.append((codes.fill_null(0) if codes.null_count else codes).to_numpy())
        return Columns(buffers, np.concatenate(lookups), self.row_count)

    def _count_texts(self, index: int, name: str, max_count: int) -> dict[str, int] | None:
        entry_counts = _count_entries(self._buffers, index, self.row_count)
        used = np.flatnonzero(entry_counts)
        texts = self.arrays[name].dictionary
        texts = texts if len(used) == len(texts) else texts.take(used)
        encoded = texts.dictionary_encode()
        if len(encoded.dictionary) > max_count:
            return None
        counts = np.bincount(encoded.indices.to_numpy(), entry_counts[used]).astype(np.int64)
        return limit_text_counts(dict(zip(encoded.dictionary.to_pylist(), counts.tolist(), strict=True)))


def _add_integer_facts(summary: ColumnSummary, array: pa.Array) -> ColumnSummary:
    """Fill `extents` and `is_rounded`. Only unusual extremes need another pass over `array`."""
    if summary.type is StorageType.DOUBLE or summary.minimum > summary.maximum:
        return summary
    can_have_gaps = summary.type is StorageType.TIMESTAMP and summary.maximum - summary.minimum > MIN_GAP_US
    can_be_rounded = max(summary.maximum, -summary.minimum) >= MAX_EXACT_INTEGER
    if not (can_have_gaps or can_be_rounded):
        return msgspec.structs.replace(summary, extents=((int(summary.minimum), int(summary.maximum)),))
    values = array.drop_null().view(pa.int64()).to_numpy()
    extents = find_time_extents(values) if can_have_gaps else ((int(values.min()), int(values.max())),)
    return msgspec.structs.replace(summary, extents=extents, is_rounded=can_be_rounded and has_rounded_values(values))


def _combine_chunks(chunks: pa.ChunkedArray, storage_type: StorageType) -> pa.Array:
    if chunks.type != ARROW_TYPES[storage_type]:
        chunks = chunks.cast(ARROW_TYPES[storage_type])
    array = chunks.chunk(0) if chunks.num_chunks == 1 else chunks.combine_chunks()
    if storage_type is StorageType.TEXT and array.dictionary.null_count:
        return array.dictionary_decode().dictionary_encode()
    return array


def _describe_buffers(array: pa.Array) -> tuple[int, ...]:
    validity, values = array.buffers()[:2]
    is_text = isinstance(array, pa.DictionaryArray)
    value_format = _ZERO if is_text else _DOUBLE if pa.types.is_floating(array.type) else _INTEGER
    validity_address = validity.address if array.null_count else 0
    return value_format, values.address, validity_address, array.offset, 0, len(array.dictionary) if is_text else 0


def get_max_batch_size(schema: TableSchema) -> int:
    """Return a bound on the rows of a batch from `iterate_batches`."""
    return 2 * BATCH_VALUE_COUNT // len(schema.columns)


def iterate_batches(schema: TableSchema, chunks: Iterable[pa.Table]) -> Iterator[Batch]:
    """Regroup `chunks` into batches of about BATCH_VALUE_COUNT values, or BATCH_TEXT_BYTES of dictionaries."""
    pending: list[pa.Table] = []
    value_count = text_bytes = 0
    for chunk in chunks:
        step = BATCH_VALUE_COUNT // chunk.num_columns
        arrays = [values for column in chunk.columns if pa.types.is_dictionary(column.type) for values in column.chunks]
        text_bytes += sum(values.dictionary.get_total_buffer_size() for values in arrays)
        for start in range(0, chunk.num_rows, step):
            pending.append(chunk.slice(start, step))
            value_count += pending[-1].num_rows * chunk.num_columns
            if value_count > BATCH_VALUE_COUNT * 0.75 or text_bytes > BATCH_TEXT_BYTES:
                yield Batch(schema, pa.concat_tables(pending))
                pending, value_count, text_bytes = [], 0, 0
    if pending:
        yield Batch(schema, pa.concat_tables(pending))


@compile_helper
def _is_valid(validity_address: int, position: int) -> bool:
    return (load_element(validity_address, position >> 3, np.uint8) >> (position & 7)) & 1 == 1


@compile_helper
def read_values(columns: Columns, column: int, start: int, values: np.ndarray) -> None:
    """Fill `values` with the rows of `column` from `start`."""
    buffers = columns.buffers
    address, first = buffers[column, _VALUES_ADDRESS], buffers[column, _OFFSET] + start
    value_format, validity_address = buffers[column, _FORMAT], buffers[column, _VALIDITY_ADDRESS]
    if value_format == _DOUBLE:
        for row in range(len(values)):
            values[row] = load_element(address, first + row, np.float64)
    elif value_format == _INTEGER:
        for row in range(len(values)):
            value = load_element(address, first + row, np.int64)
            values[row] = value if -MAX_EXACT_INTEGER < value < MAX_EXACT_INTEGER else value & -ROUNDING_STEP
    elif value_format == _LOOKUP:
        lookup_start, last_entry = buffers[column, _LOOKUP_START], buffers[column, _LOOKUP_SIZE] - 1
        for row in range(len(values)):  # The index under a NULL is arbitrary.
            entry = min(np.int64(load_element(address, first + row, np.uint32)), last_entry)
            values[row] = columns.lookups[np.uint64(lookup_start + entry)]
    else:
        for row in range(len(values)):
            values[row] = 0.0
    if validity_address:
        bits = values.view(np.int64)  # Masking avoids an unpredictable branch.
        for row in range(len(values)):
            bits[row] ^= (bits[row] ^ _NULL_BITS) & (_is_valid(validity_address, first + row) - 1)


@compile_kernel
def _find_extremes(columns: Columns) -> np.ndarray:
    extremes, buffer = np.empty((len(columns.buffers), 2)), np.empty(READ_BLOCK_ROWS)
    for column in range(len(extremes)):
        minimum, maximum = np.inf, -np.inf
        for start in range(0, columns.row_count * (columns.buffers[column, _FORMAT] != _ZERO), READ_BLOCK_ROWS):
            values = buffer[: columns.row_count - start]
            read_values(columns, column, start, values)
            outside_count = 0  # Counting vectorizes, unlike a floating-point minimum, and few blocks have an extreme.
            for row in range(len(values)):
                outside_count += (values[row] > maximum) | ((values[row] < minimum) & (values[row] != NULL_VALUE))
            for row in range(len(values) * (outside_count > 0)):
                minimum = min(minimum, np.inf if values[row] == NULL_VALUE else values[row])
                maximum = max(maximum, values[row])
        extremes[column, 0], extremes[column, 1] = minimum, maximum
    return extremes


@compile_kernel
def _count_entries(buffers: np.ndarray, column: int, row_count: int) -> np.ndarray:
    counts = np.zeros(buffers[column, _LOOKUP_SIZE], np.int64)
    address, validity_address = buffers[column, _VALUES_ADDRESS], buffers[column, _VALIDITY_ADDRESS]
    for position in range(buffers[column, _OFFSET], buffers[column, _OFFSET] + row_count):
        if validity_address == 0 or _is_valid(validity_address, position):
            counts[load_element(address, position, np.uint32)] += 1
    return counts


@compile_hot_kernel
def gather_rows(columns: Columns, column_indices: np.ndarray, rows: np.ndarray, target: np.ndarray) -> None:
    """Fill target[position in column_indices, position in rows]."""
    for index, column in enumerate(column_indices):
        for position, row in enumerate(rows):
            read_values(columns, column, row, target[index, position : position + 1])
