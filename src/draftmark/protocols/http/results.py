"""Encodes a QueryResult as JSON or as an Arrow stream, one slice at a time, so that no body is whole in memory."""

import io
from collections.abc import Iterator
from typing import Any

import msgspec
import pyarrow as pa

from draftmark.arrow_streams import WRITE_OPTIONS, encode_stream, encode_stream_bytes
from draftmark.gateway.api import QueryResult
from draftmark.protocols.http.json_rows import encode_rows
from draftmark.sql.planning.plan import find_may_be_empty_index
from draftmark.table_sizes import slice_table

_JSON_SLICE_BYTES = 512 << 10
_ARROW_SLICE_BYTES = 2 << 20
_MAX_COPIED_BYTES = 64 << 10


class JsonEncoder:
    """Encodes the rows of `result` that are passed to it, which a streamed result has in several tables."""

    def __init__(self, result: QueryResult) -> None:
        self._result = result
        self._separator = b""

    def encode_start(self) -> bytes:
        return msgspec.json.encode({"columns": self._result.table.schema.names})[:-1] + b',"rows":['

    def encode_table(self, table: pa.Table) -> Iterator[bytes | memoryview]:
        for rows in slice_table(table, _JSON_SLICE_BYTES):
            separator, self._separator = self._separator, b","
            yield b"".join([separator, *encode_rows(rows)])

    def encode_end(self) -> bytes:
        return b"]," + msgspec.json.encode(_collect_answer_fields(self._result))[1:]


class ArrowEncoder:
    """As JsonEncoder."""

    def __init__(self, result: QueryResult) -> None:
        self._sink = io.BytesIO()
        schema = result.table.schema.with_metadata(_encode_metadata(result))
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


def encode_json(result: QueryResult) -> Iterator[bytes | memoryview]:
    encoder = JsonEncoder(result)
    yield encoder.encode_start()
    yield from encoder.encode_table(result.table)
    yield encoder.encode_end()


def encode_arrow(result: QueryResult) -> Iterator[bytes | memoryview]:
    if (size_bytes := result.table_bytes) <= _ARROW_SLICE_BYTES:
        table = result.table.replace_schema_metadata(_encode_metadata(result))
        yield encode_stream_bytes(table) if size_bytes > _MAX_COPIED_BYTES else encode_stream(table).to_pybytes()
        return
    encoder = ArrowEncoder(result)
    yield from encoder.encode_table(result.table)
    yield encoder.encode_end()


def _encode_metadata(result: QueryResult) -> dict[str, str | bytes]:
    fields = _collect_answer_fields(result).items()
    return {name: value if isinstance(value, str) else msgspec.json.encode(value) for name, value in fields}


def _collect_answer_fields(result: QueryResult) -> dict[str, Any]:
    fields = {
        "confidence": result.confidence,
        "watermark": result.watermark,
        "status": result.status,
        "lagging_shards": result.lagging_shards,
        "max_error_met": result.max_error_met,
        "rows_scanned": result.rows_scanned,
        "command": result.command,
        "bound_indices": result.bound_indices,
        "may_be_empty_index": find_may_be_empty_index(result.table.schema),
        "retained_since": result.retained_since,
        "now": result.now and result.now.isoformat(),
        "group_ids": result.group_ids,
        "schema_id": result.schema_id,
        "time_bucket_us": result.time_bucket_us,
    }
    return {name: value for name, value in fields.items() if value is not None}
