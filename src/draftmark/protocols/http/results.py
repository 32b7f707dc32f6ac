"""Encodes a QueryResult as JSON or as an Arrow stream: whole, or by an encoder one slice at a time."""

import io
from collections.abc import Iterator, Sequence
from functools import lru_cache
from typing import Any

import msgspec
import pyarrow as pa

from draftmark.arrays.arrow_streams import WRITE_OPTIONS, encode_messages, list_stream_buffers
from draftmark.arrays.table_sizes import slice_table
from draftmark.gateway.api import QueryResult
from draftmark.protocols.http.json_rows import encode_rows
from draftmark.sql.planning.plan import find_may_be_empty_index

_JSON_SLICE_BYTES = 512 << 10
_ARROW_SLICE_BYTES = 2 << 20
_MAX_COPIED_BYTES = 64 << 10
_ANSWER_FIELD_NAMES = (
    *("confidence", "watermark", "status", "lagging_shards", "max_error_met", "rows_scanned", "command"),
    *("bound_indices", "may_be_empty_index", "retained_since", "now", "group_ids", "schema_id", "time_bucket_us"),
    *("float_indices", "rows_watermark"),
)


class JsonEncoder:
    """Encodes the rows of `result` that are passed to it, which a streamed result has in several tables."""

    def __init__(self, result: QueryResult) -> None:
        self._result = result
        self._schema = result.table.schema
        self._separator = b""

    def encode_start(self) -> bytes:
        return msgspec.json.encode({"columns": self._result.table.column_names})[:-1] + b',"rows":['

    def encode_table(self, table: pa.Table) -> Iterator[bytes | memoryview]:
        for rows in slice_table(table, _JSON_SLICE_BYTES):
            separator, self._separator = self._separator, b","
            yield b"".join([separator, *encode_rows(rows)])

    def encode_end(self) -> bytes:
        fields = _name_answer_values(_list_answer_values(self._result, self._schema))
        return b"]," + msgspec.json.encode(fields)[1:]


class ArrowEncoder:
    """As JsonEncoder."""

    def __init__(self, result: QueryResult) -> None:
        self._sink = io.BytesIO()
        schema = result.table.schema.with_metadata(_encode_metadata(result, result.table.schema))
        self._writer = pa.ipc.new_stream(self._sink, schema, options=WRITE_OPTIONS)

    def encode_start(self) -> bytes:
        return b""  # The writer sends the schema with the first rows.

    def encode_table(self, table: pa.Table) -> Iterator[bytes | memoryview]:
        for rows in slice_table(table, _ARROW_SLICE_BYTES):
            self._writer.write_table(rows)
            yield self._sink.getvalue()
            self._sink.seek(0)
            self._sink.truncate()

    def encode_end(self) -> bytes:
        self._writer.close()
        return self._sink.getvalue()


def encode_json(result: QueryResult) -> Sequence[bytes | memoryview]:
    encoder = JsonEncoder(result)
    return [encoder.encode_start(), *encoder.encode_table(result.table), encoder.encode_end()]


def encode_arrow(result: QueryResult) -> Sequence[bytes | memoryview]:
    table, schema = result.table, result.table.schema
    if result.table_bytes <= _MAX_COPIED_BYTES:
        return encode_messages(table, schema.with_metadata(_encode_metadata(result, schema)))
    return list_stream_buffers(table.replace_schema_metadata(_encode_metadata(result, schema)))


def _encode_metadata(result: QueryResult, schema: pa.Schema) -> pa.KeyValueMetadata:
    if result.group_ids is not None or result.lagging_shards:  # They are large, and have no hash.
        return _encode_metadata_values(_list_answer_values(result, schema))
    return _encode_recurring_values(_list_answer_values(result, schema))


def _encode_metadata_values(values: tuple[Any, ...]) -> pa.KeyValueMetadata:
    fields = _name_answer_values(values).items()
    return pa.KeyValueMetadata(
        [(name, each if isinstance(each, str) else msgspec.json.encode(each)) for name, each in fields]
    )


_encode_recurring_values = lru_cache(64)(_encode_metadata_values)


def _list_answer_values(result: QueryResult, schema: pa.Schema) -> tuple[Any, ...]:
    """Return the values of _ANSWER_FIELD_NAMES."""
    return (
        result.confidence,
        result.watermark,
        result.status,
        result.lagging_shards or None,
        result.max_error_met,
        result.rows_scanned,
        result.command,
        result.bound_indices,
        find_may_be_empty_index(schema),
        result.retained_since,
        result.now and result.now.isoformat(),
        result.group_ids,
        result.schema_id,
        result.time_bucket_us,
        None if result.schema_id is None else _list_float_indices(schema),  # Both are for the console.
        result.rows_watermark,
    )


def _list_float_indices(schema: pa.Schema) -> tuple[int, ...]:
    return tuple(index for index, data_type in enumerate(schema.types) if pa.types.is_floating(data_type))


def _name_answer_values(values: tuple[Any, ...]) -> dict[str, Any]:
    fields = dict(zip(_ANSWER_FIELD_NAMES, values, strict=True))
    fields["lagging_shards"] = fields["lagging_shards"] or {}
    return {name: value for name, value in fields.items() if value is not None}
