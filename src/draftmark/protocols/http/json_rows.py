"""Writes the rows of a table as JSON arrays, losslessly, and for a large table mostly without the GIL.

Kernels format integers and floats of ordinary magnitude. The other cells are encoded beforehand, one per line,
and a kernel copies those lines into place.
"""

from datetime import UTC
from itertools import accumulate
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.protocols.cells import (
    BOOLEAN,
    ENCODED,
    MAX_NUMBER_BYTES,
    NULL,
    SLACK_BYTES,
    compile_kernel,
    convert_cells,
    view_words,
    write_number,
)

_MIN_KERNEL_CELL_COUNT = 2000
_CHUNK_CELL_COUNT = 65_536  # Bounds how long one call of msgspec holds the GIL.
_NULL_WORD, _FALSE_WORD, _TRUE_WORD = np.frombuffer(b"null    false   true    ", "<u8")
_COMMA, _OPEN, _CLOSE, _NEWLINE = b",[]\n"
_QUOTE, _QUOTE_AND_NEWLINE, _EMPTY = pa.array(['"', '"\n', ""])

_encoder = msgspec.json.Encoder(decimal_format="number")


def encode_rows(table: pa.Table) -> list[bytes | memoryview]:
    """Return the pieces of `[1,"a"],[2,"b"]`: the rows without the enclosing brackets."""
    for index, data_type in enumerate(table.schema.types):
        if data_type == pa.float32():  # Through text, so that 1.1 does not become 1.100000023841858.
            table = table.set_column(index, "", table.column(index).cast(pa.string()).cast(pa.float64()))
    if table.num_rows * table.num_columns < _MIN_KERNEL_CELL_COUNT:
        rows = list(zip(*map(_list_values, table.columns), strict=True))
        return [_encoder.encode(rows)[1:-1]]
    batches = table.to_batches(max(1, _CHUNK_CELL_COUNT // table.num_columns))
    pieces = [_encode_batch(batch) for batch in batches if batch.num_rows]
    return [*pieces[:-1], pieces[-1][:-1]]


def compile_json_kernel() -> None:
    encode_rows(pa.table({"x": np.zeros(_MIN_KERNEL_CELL_COUNT), "n": np.arange(_MIN_KERNEL_CELL_COUNT)}))


def _list_values(column: pa.Array | pa.ChunkedArray) -> list[Any]:
    if not (pa.types.is_timestamp(column.type) or pa.types.is_date(column.type)):
        return column.to_pylist()
    values = column.to_numpy(zero_copy_only=False).tolist()  # to_pylist is many times slower for these types.
    return [value and value.replace(tzinfo=UTC) for value in values] if getattr(column.type, "tz", None) else values


def _encode_lines(column: pa.Array) -> bytes | memoryview:
    """Return one JSON value per line. Times and plain text avoid a Python object per value, which needs the GIL."""
    if column.type == pa.string():
        codes = np.frombuffer(_get_value_bytes(column), np.uint8)
        if not ((codes < ord(" ")) | (codes == ord('"')) | (codes == ord("\\"))).any():
            return _get_value_bytes(pc.binary_join_element_wise(_QUOTE, column, _QUOTE_AND_NEWLINE, _EMPTY))
    if pa.types.is_decimal(column.type):
        return _get_value_bytes(pc.binary_join_element_wise(column.cast(pa.string()), "\n", _EMPTY))
    if pa.types.is_temporal(column.type):
        distinct = column.dictionary_encode()
        lines = _encoder.encode_lines(_list_values(distinct.dictionary)).splitlines(keepends=True)
        return _get_value_bytes(pa.array(lines, pa.binary()).take(distinct.indices))
    return _encoder.encode_lines(_list_values(column))


def _get_value_bytes(values: pa.Array) -> memoryview:
    _, offsets, data = values.buffers()
    bounds = np.frombuffer(offsets, np.int32)
    return memoryview(data or b"")[bounds[values.offset] : bounds[values.offset + len(values)]]


def _encode_batch(batch: pa.RecordBatch) -> memoryview:
    """Return the rows, each followed by a comma."""
    values = np.empty((batch.num_columns, batch.num_rows), np.int64)
    kinds = np.empty(values.shape, np.uint8)
    lines: list[bytes | memoryview] = []
    for index, column in enumerate(batch.columns):
        remaining = convert_cells(column, kinds[index], values[index])
        lines.append(b"" if remaining is None else _encode_lines(remaining))
    line_cursors = np.array([0, *accumulate(map(len, lines))])
    output = np.empty(line_cursors[-1] + values.size * MAX_NUMBER_BYTES + 2 * batch.num_rows + SLACK_BYTES, np.uint8)
    line_bytes = np.frombuffer(b"".join(lines), np.uint8)
    size_bytes = _write_rows(kinds, values, line_bytes, line_cursors, output, view_words(output))
    return output.data[:size_bytes]


@compile_kernel
def _write_rows(
    kinds: np.ndarray, values: np.ndarray, lines: np.ndarray, cursors: np.ndarray, output: Any, words: Any
) -> int:
    position = 0
    for row in range(kinds.shape[1]):
        output[position] = _OPEN
        position += 1
        for column in range(kinds.shape[0]):
            kind, bits = kinds[column, row], values[column, row]
            if kind == ENCODED:
                cursor = cursors[column]
                while lines[cursor] != _NEWLINE:
                    output[position] = lines[cursor]
                    position += 1
                    cursor += 1
                cursors[column] = cursor + 1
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
