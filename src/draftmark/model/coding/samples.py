"""Lossless coding of a sample, whose rows are sorted by their group columns and time, and coded in blocks."""

import numpy as np
import pyarrow as pa

from draftmark.arrays.sorting import sort_by_key
from draftmark.catalog.schema import TableSchema
from draftmark.model.coding.entropy import Coder
from draftmark.model.coding.tables import code_table
from draftmark.model.container import join_arrow_array
from draftmark.model.synopsis.parts import Sample

SAMPLE_TYPES = (pa.int32(), pa.int64(), pa.timestamp("us"), pa.float64())
_DTYPES = dict(zip(SAMPLE_TYPES, (np.int32, np.int64, np.int64, np.float64), strict=True))
_NO_BYTES = np.zeros(0, np.uint8)
_BLOCK_VALUE_COUNT = 1 << 21  # Coding a block takes about 30 bytes a value.


def choose_block_size(sample: Sample) -> int:
    return _BLOCK_VALUE_COUNT // max(len(sample.columns), 1)


def _list_blocks(row_count: int, block_row_count: int | None) -> list[slice]:
    step = block_row_count or max(row_count, 1)
    return [slice(start, start + step) for start in range(0, row_count, step)]


def read_values(column: pa.Array) -> np.ndarray:
    """Return the numbers of `column`, with 0 for NULL."""
    values = np.frombuffer(column.buffers()[1] or b"", _DTYPES[column.type], column.offset + len(column))
    return (
        np.where(_read_validity(column), values[column.offset :], 0) if column.null_count else values[column.offset :]
    )


def _read_validity(column: pa.Array) -> np.ndarray:
    bits = np.unpackbits(np.frombuffer(column.buffers()[0], np.uint8), bitorder="little")
    return bits[column.offset : column.offset + len(column)].view(bool)


def encode_sample(encoder: Coder, schema: TableSchema, sample: Sample, block_row_count: int | None = None) -> None:
    values = {name: read_values(column) for name, column in sample.columns.items()}
    times = values.get(schema.time_column or "")
    order = np.arange(len(sample.levels)) if times is None else np.argsort(times, kind="stable")
    for name in reversed(_list_sort_columns(schema, values)):
        keys = values[name].take(order)
        order = order.take(sort_by_key(keys, int(keys.max(initial=0)) + 1)[0])
    masks = {name: _read_validity(column) for name, column in sample.columns.items() if column.null_count}
    for block in _list_blocks(len(order), block_row_count):
        rows = order[block]
        own_values, own_masks = ({name: each[name].take(rows) for name in each} for each in (values, masks))
        levels = sample.levels.take(rows) - np.uint8(sample.level)
        _code_rows(encoder, schema, own_values, own_masks, sample.size_codes.take(rows), levels)


def decode_sample(
    decoder: Coder,
    schema: TableSchema,
    level: int,
    row_count: int,
    layout: dict[str, tuple[int, bool]],
    *,
    block_row_count: int | None = None,
) -> Sample:
    """`layout` has each column's index in SAMPLE_TYPES, and whether it has NULLs."""
    values = {name: np.empty(row_count, _DTYPES[SAMPLE_TYPES[index]]) for name, (index, _) in layout.items()}
    masks = {name: np.empty(row_count, bool) for name, (_, has_nulls) in layout.items() if has_nulls}
    size_codes, levels = np.empty((2, row_count), np.uint8)
    for block in _list_blocks(row_count, block_row_count):
        own_values, own_masks = ({name: each[name][block] for name in each} for each in (values, masks))
        _code_rows(decoder, schema, own_values, own_masks, size_codes[block], levels[block])
    columns = {}
    for name, (type_index, has_nulls) in layout.items():
        validity = np.packbits(masks[name], bitorder="little") if has_nulls else _NO_BYTES
        columns[name] = join_arrow_array(SAMPLE_TYPES[type_index], [validity, values[name], _NO_BYTES])
    return Sample(level, columns, size_codes, levels + np.uint8(level))


def _list_sort_columns(schema: TableSchema, values: dict[str, np.ndarray]) -> list[str]:
    return [name for name in schema.group_columns if name in values and values[name].dtype == np.int32]


def _code_rows(
    coder: Coder,
    schema: TableSchema,
    values: dict[str, np.ndarray],
    masks: dict[str, np.ndarray],
    size_codes: np.ndarray,
    levels: np.ndarray,
) -> None:
    sort_columns = _list_sort_columns(schema, values)
    columns = [values[name] for name in sort_columns]
    code_table(coder, columns)
    columns.append(_compute_run_lengths(columns, len(levels)))
    known_count, mask_indices = len(columns), {}
    columns += [levels, size_codes]
    for name in sorted(values, key=lambda name: (name != schema.time_column, values[name].dtype != np.int32)):
        if name in masks:
            mask_indices[len(columns) + 1] = len(columns)
            columns.append(masks[name])
        if name not in sort_columns:
            columns.append(values[name])
    code_table(coder, columns, known_count, mask_indices)


def _compute_run_lengths(keys: list[np.ndarray], row_count: int) -> np.ndarray:
    """Return what predicts a row's gap in time: 0 if its keys differ from the last row's, or the log of their rows."""
    is_first = np.arange(row_count) == 0
    for column in keys:
        is_first[1:] |= column[1:] != column[:-1]
    lengths = np.diff(np.flatnonzero(is_first), append=row_count)
    return np.frexp(lengths)[1].repeat(lengths) * ~is_first
