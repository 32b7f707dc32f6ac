"""Writes the rows of a table as JSON arrays, losslessly, and for a large table mostly without the GIL."""

from datetime import UTC
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa

from draftmark.protocols.batch_cells import TextStyle, convert_batch
from draftmark.protocols.cells import (
    BOOLEAN,
    NULL,
    TEXT,
    compile_kernel,
    copy_cell,
    view_words,
    write_number,
)

_MIN_KERNEL_CELL_COUNT = 200
_CHUNK_CELL_COUNT = 65_536  # Bounds how long one call of msgspec holds the GIL.
_NULL_WORD, _FALSE_WORD, _TRUE_WORD = np.frombuffer(b"null    false   true    ", "<u8")
_COMMA, _OPEN, _CLOSE, _QUOTE = b',[]"'
_FLOAT32_ID = pa.float32().id
_TEXT_STYLE = TextStyle(has_escapes=True, time_separator=ord("T"), utc_suffix=ord("Z"))

_encoder = msgspec.json.Encoder(decimal_format="number")


def encode_rows(table: pa.Table) -> list[bytes | memoryview]:
    """Return the buffers of `[1,"a"],[2,"b"]`: the rows without the enclosing brackets."""
    for index, data_type in enumerate(table.schema.types):
        if data_type.id == _FLOAT32_ID:  # Through text, so that 1.1 does not become 1.100000023841858.
            table = table.set_column(index, "", table.column(index).cast(pa.string()).cast(pa.float64()))
    if table.num_rows * table.num_columns < _MIN_KERNEL_CELL_COUNT:
        rows = list(zip(*map(_list_values, table.columns), strict=True))
        return [_encoder.encode(rows)[1:-1]]
    batches = table.to_batches(max(1, _CHUNK_CELL_COUNT // table.num_columns))
    buffers = [_encode_batch(batch) for batch in batches if batch.num_rows]
    return [*buffers[:-1], buffers[-1][:-1]]


def compile_json_kernel() -> None:
    encode_rows(pa.table({"x": np.zeros(_MIN_KERNEL_CELL_COUNT), "n": np.arange(_MIN_KERNEL_CELL_COUNT)}))


def _list_values(column: pa.Array | pa.ChunkedArray) -> list[Any]:
    if not (pa.types.is_timestamp(column.type) or pa.types.is_date(column.type)):
        return column.to_pylist()
    values = column.to_numpy(zero_copy_only=False).tolist()  # to_pylist is many times slower for these types.
    return [value and value.replace(tzinfo=UTC) for value in values] if getattr(column.type, "tz", None) else values


def _encode_cells(_: int, column: pa.Array) -> pa.Array:
    """Return binary JSON values. A Python object per value needs the GIL."""
    if pa.types.is_decimal(column.type) or pa.types.is_integer(column.type):
        return column.cast(pa.string()).view(pa.binary())
    distinct = column.dictionary_encode()
    lines = _encoder.encode_lines(_list_values(distinct.dictionary)).splitlines()
    return pa.array(lines, pa.binary()).take(distinct.indices)


def _encode_batch(batch: pa.RecordBatch) -> memoryview:
    """Return the rows, each followed by a comma."""
    cells = convert_batch(batch, _TEXT_STYLE, _encode_cells)
    output = cells.allocate_output(1, 2)
    return output.data[: _write_rows(*cells, output, view_words(output))]


@compile_kernel
def _write_rows(kinds: np.ndarray, values: np.ndarray, data_words: np.ndarray, output: Any, words: Any) -> int:
    position = 0
    for row in range(kinds.shape[1]):
        output[position] = _OPEN
        position += 1
        for column in range(kinds.shape[0]):
            kind, bits = kinds[column, row], values[column, row]
            if kind <= TEXT:
                output[position] = _QUOTE
                position = copy_cell(data_words, bits, words, position + (kind == TEXT))
                output[position] = _QUOTE
                position += kind == TEXT
            elif kind == NULL:
                words[position] = _NULL_WORD
                position += 4
            elif kind == BOOLEAN:
                words[position] = _TRUE_WORD if bits else _FALSE_WORD
                position += 5 - bits
            else:
                position = write_number(kind, bits, True, output, words, position)
            output[position] = _COMMA
            position += 1
        output[position - 1] = _CLOSE
        output[position] = _COMMA
        position += 1
    return position
