"""DataRow messages: value by value for few rows, and with Arrow kernels for many."""

from collections.abc import Iterable, Sequence
from datetime import tzinfo
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.column_types import TYPE_DESCRIPTIONS
from draftmark.protocols.postgres.types import NUMBER_FORMATS, Oid, ResultColumn
from draftmark.protocols.postgres.values import encode_field, encode_value

# Below this, the fixed cost of the Arrow kernels exceeds the cost of a Python call per value.
_MIN_VECTORIZED_ROW_COUNT = 48
_EMPTY = pa.scalar(b"")
_JOIN_OPTIONS = pc.JoinOptions(null_handling="replace")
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
        sizes = np.full(table.num_rows, 6 + 4 * table.num_columns + len(self._suffix), np.int32)
        pieces = []
        for column, (oid, is_binary) in zip(table.columns, self._encodings, strict=True):
            values = self._encode_column(column.combine_chunks(), oid, is_binary)
            lengths = pc.binary_length(values)
            lengths = (lengths.fill_null(-1) if values.null_count else lengths).to_numpy()
            sizes += np.maximum(lengths, 0)
            pieces += [_wrap_as_binary(lengths.astype(">i4")), values]
        headers = np.empty(table.num_rows, [("type", "S1"), ("size", ">i4"), ("column_count", ">u2")])
        headers["type"], headers["size"] = self.message_type, sizes
        headers["column_count"] = int.from_bytes(self._column_count)
        messages = pc.binary_join_element_wise(
            _wrap_as_binary(headers), *pieces, pa.scalar(self._suffix, pa.binary()), _EMPTY, options=_JOIN_OPTIONS
        )
        return messages.buffers()[2][: int(sizes.sum()) + table.num_rows].to_pybytes()

    def encode_chunk(self, rows: pa.Table | Sequence[Sequence[Any]]) -> bytes:
        return self.encode_table(rows) if isinstance(rows, pa.Table) else self.encode_rows(rows)

    def _encode_fields(self, values: Sequence[Any], encodings: Sequence[tuple[int, bool]]) -> bytes:
        pairs = zip(values, encodings, strict=True)
        return b"".join([encode_field(value, oid, is_binary, self._time_zone) for value, (oid, is_binary) in pairs])

    def _encode_column(self, values: pa.Array, oid: int, is_binary: bool) -> pa.Array:
        if values.type == pa.string():
            return values.view(pa.binary())
        if is_binary and oid in NUMBER_FORMATS:
            encoded = _wrap_as_binary(values.fill_null(0).to_numpy().astype(NUMBER_FORMATS[oid]))
            return pc.if_else(values.is_valid(), encoded, None) if values.null_count else encoded
        if not is_binary and pa.types.is_integer(values.type):
            return values.cast(pa.string()).view(pa.binary())
        if not is_binary and values.type == pa.float64():
            # Outside this range, Arrow chooses or spells the exponent differently from PostgreSQL.
            magnitudes = np.abs(values.to_numpy(zero_copy_only=False))
            is_extreme = (magnitudes >= 1e10) | ((magnitudes < 1e-4) & (magnitudes > 0))
            encoded = values.cast(pa.string()).view(pa.binary())
            if not is_extreme.any():
                return encoded
            mask = pa.array(is_extreme)
            return pc.replace_with_mask(encoded, mask, self._encode_values(values.filter(mask), oid, is_binary))
        distinct = pc.dictionary_encode(values)
        return self._encode_values(distinct.dictionary, oid, is_binary).take(distinct.indices)

    def _encode_values(self, values: pa.Array, oid: int, is_binary: bool) -> pa.Array:
        return pa.array(
            [encode_value(value, oid, is_binary, self._time_zone) for value in values.to_pylist()], pa.binary()
        )


def _wrap_as_binary(values: np.ndarray) -> pa.Array:
    offsets = np.arange(0, values.nbytes + 1, values.itemsize, dtype=np.int32)
    buffers = [None, pa.py_buffer(offsets), pa.py_buffer(values.view(np.uint8))]
    return pa.Array.from_buffers(pa.binary(), len(values), buffers)
