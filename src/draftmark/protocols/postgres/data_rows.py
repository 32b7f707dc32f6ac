"""DataRow messages: value by value for few rows, and with kernels for many."""

from collections.abc import Iterable, Sequence
from datetime import UTC, tzinfo
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.catalog.column_types import TYPE_DESCRIPTIONS
from draftmark.protocols.batch_cells import TextStyle, convert_batch
from draftmark.protocols.cells import (
    BOOLEAN,
    NULL,
    TEXT,
    compile_kernel,
    copy_cell,
    pad_to_words,
    view_words,
    write_number,
)
from draftmark.protocols.postgres.types import NUMBER_FORMATS, Oid, ResultColumn
from draftmark.protocols.postgres.values import encode_field, encode_value

# Below this, the fixed cost of the kernels exceeds the cost of a Python call per value.
_MIN_VECTORIZED_ROW_COUNT = 6
_HEADER_BYTES = 7
_MAX_PLAIN_SCALE = 6  # Arrow writes a smaller decimal with an exponent.
_FALSE, _TRUE = b"ft"
_UTC_STYLE = TextStyle(has_escapes=False, time_separator=ord(" "), utc_suffix=int.from_bytes(b"+00", "little"))
_LOCAL_STYLE = _UTC_STYLE._replace(utc_suffix=0)
_ARROW_OIDS = {
    **{item.arrow_type: Oid[item.postgres_name.upper()] for item in TYPE_DESCRIPTIONS.values()},
    pa.timestamp("us", "UTC"): Oid.TIMESTAMPTZ,
}


def describe_field(field: pa.Field) -> ResultColumn:
    is_numeric = pa.types.is_decimal(field.type) or (field.metadata or {}).get(b"postgres_type") == b"numeric"
    return ResultColumn(field.name, Oid.NUMERIC if is_numeric else _ARROW_OIDS.get(field.type, Oid.TEXT))


class RowEncoder:
    """Encodes the rows of one result. `constants` are the values of its last columns, the same in every row."""

    message_type = b"D"

    def __init__(
        self, columns: Sequence[ResultColumn], formats: Sequence[int], constants: Sequence[Any], time_zone: tzinfo
    ) -> None:
        encodings = [(column.oid, code == 1) for column, code in zip(columns, formats, strict=True)]
        variable_count = len(columns) - len(constants)
        self._time_zone = time_zone
        self._encodings = encodings[:variable_count]
        self._column_count = len(columns).to_bytes(2)
        self._suffix = self._encode_fields(constants, encodings[variable_count:])

    def encode_rows(self, rows: Iterable[Sequence[Any]]) -> bytes:
        bodies = (self._column_count + self._encode_fields(row, self._encodings) + self._suffix for row in rows)
        return b"".join([self.message_type + (len(body) + 4).to_bytes(4) + body for body in bodies])

    def encode_table(self, table: pa.Table) -> bytes:
        if table.num_rows < _MIN_VECTORIZED_ROW_COUNT:
            return self.encode_rows(zip(*(column.to_pylist() for column in table.columns), strict=True))
        (batch,) = table.combine_chunks().to_batches()
        for index, (oid, is_binary) in enumerate(self._encodings):
            if is_binary:
                batch = batch.set_column(index, "", self.encode_column(batch.column(index), oid, True))
        style = _UTC_STYLE if self._time_zone is UTC else _LOCAL_STYLE
        cells = convert_batch(batch, style, lambda index, values: self.encode_column(values, *self._encodings[index]))
        output = cells.allocate_output(4, _HEADER_BYTES + len(self._suffix))
        header = int.from_bytes(self.message_type + bytes(4) + self._column_count, "little")
        suffix_words = pad_to_words(bytearray(self._suffix))
        size_bytes = _write_rows(*cells, header, suffix_words, len(self._suffix), output, view_words(output))
        return output[:size_bytes].tobytes()

    def encode_chunk(self, rows: pa.Table | Sequence[Sequence[Any]]) -> bytes:
        return self.encode_table(rows) if isinstance(rows, pa.Table) else self.encode_rows(rows)

    def _encode_fields(self, values: Sequence[Any], encodings: Sequence[tuple[int, bool]]) -> bytes:
        pairs = zip(values, encodings, strict=True)
        return b"".join([encode_field(value, oid, is_binary, self._time_zone) for value, (oid, is_binary) in pairs])

    def encode_column(self, values: pa.Array, oid: int, is_binary: bool) -> pa.Array:
        if values.type == pa.string() or (is_binary and values.type == pa.binary()):
            return values
        if is_binary and oid in NUMBER_FORMATS:
            encoded = wrap_as_binary(values.fill_null(0).to_numpy().astype(NUMBER_FORMATS[oid]))
            return pc.if_else(values.is_valid(), encoded, None) if values.null_count else encoded
        if not is_binary and pa.types.is_integer(values.type):
            return values.cast(pa.string())
        distinct = pc.dictionary_encode(values)
        return self._encode_values(distinct.dictionary, oid, is_binary).take(distinct.indices)

    def _encode_values(self, values: pa.Array, oid: int, is_binary: bool) -> pa.Array:
        is_vectorized = not is_binary and len(values) >= _MIN_VECTORIZED_ROW_COUNT
        if is_vectorized and (texts := _format_values(values, self._time_zone)) is not None:
            return texts
        return pa.array(
            [encode_value(value, oid, is_binary, self._time_zone) for value in values.to_pylist()], pa.binary()
        )


def _format_values(values: pa.Array, time_zone: tzinfo) -> pa.Array | None:
    """Return the text format of the types that Arrow's casts spell as PostgreSQL does, or nearly."""
    data_type = values.type
    if pa.types.is_date32(data_type) or (pa.types.is_decimal(data_type) and data_type.scale <= _MAX_PLAIN_SCALE):
        return values.cast(pa.string())
    if not pa.types.is_timestamp(data_type) or (data_type.tz and time_zone is not UTC):
        return None
    texts = pc.ascii_rtrim(pc.ascii_rtrim(values.cast(pa.timestamp("us")).cast(pa.string()), "0"), ".")
    return pc.binary_join_element_wise(texts, "+00", "") if data_type.tz else texts


def format_floats(values: pa.Array) -> pa.Array:
    """Return the text format of float64 values, by cutting it out of their DataRow messages."""
    table = pa.table([values.fill_null(0.0)], [""])
    messages = RowEncoder([ResultColumn("", Oid.FLOAT8)], [0], [], UTC).encode_table(table)
    # Each message is shorter than 256 bytes, so its length starts with three zeros.
    parts = pc.split_pattern(pa.array([messages], pa.binary()), RowEncoder.message_type + bytes(3)).values[1:]
    return pc.if_else(values.is_valid(), pc.binary_slice(parts, _HEADER_BYTES, 256), None)


def wrap_as_binary(values: np.ndarray) -> pa.Array:
    offsets = np.arange(0, values.nbytes + 1, values.itemsize, dtype=np.int32)
    buffers = [None, pa.py_buffer(offsets), pa.py_buffer(values.view(np.uint8))]
    return pa.Array.from_buffers(pa.binary(), len(values), buffers)


def compile_row_kernels() -> None:
    table = pa.table({"text": [""] * _MIN_VECTORIZED_ROW_COUNT})
    RowEncoder([describe_field(table.field(0))], [0], [], UTC).encode_table(table)


@compile_kernel
def _write_rows(
    kinds: Any, values: Any, data: Any, header: int, suffix: Any, suffix_bytes: int, output: Any, words: Any
) -> int:
    position = 0
    for row in range(kinds.shape[1]):
        row_start, words[position] = position, header
        position += _HEADER_BYTES
        for column in range(kinds.shape[0]):
            kind, value, start = kinds[column, row], values[column, row], position + 4
            if kind <= TEXT:
                position = copy_cell(data, value, words, start)
            elif kind == NULL:
                position = start
            elif kind == BOOLEAN:
                output[start], position = _TRUE if value else _FALSE, start + 1
            else:
                position = write_number(kind, value, False, output, words, start)
            _write_int32(-1 if kind == NULL else position - start, output, start - 4)
        position = copy_cell(suffix, suffix_bytes, words, position)
        _write_int32(position - row_start - 1, output, row_start + 1)
    return position


@compile_kernel
def _write_int32(value: int, output: np.ndarray, position: int) -> None:
    for index in range(4):
        output[np.uint64(position + index)] = value >> (24 - 8 * index)
