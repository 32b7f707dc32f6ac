"""Encodes a QueryResult as JSON or as an Arrow stream."""

from typing import Any

import msgspec
import pyarrow as pa

from draftmark.gateway.api import QueryResult
from draftmark.protocols.http.json_rows import encode_rows
from draftmark.sql.plan import find_may_be_empty_index

_ARROW_OPTIONS = pa.ipc.IpcWriteOptions(use_threads=False)


def encode_json(result: QueryResult) -> list[bytes | memoryview]:
    """Return the body in pieces: joining those of a large result would hold the GIL for long."""
    head = msgspec.json.encode({"columns": result.table.schema.names})[:-1]
    tail = msgspec.json.encode(_collect_answer_fields(result))[1:]
    return [head, b',"rows":[', *encode_rows(result.table), b"],", tail]


def encode_arrow(result: QueryResult) -> list[bytes | memoryview]:
    metadata = {
        name: value if isinstance(value, str) else msgspec.json.encode(value)
        for name, value in _collect_answer_fields(result).items()
    }
    table = result.table.replace_schema_metadata(metadata)
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema, options=_ARROW_OPTIONS) as writer:
        writer.write_table(table)
    return [memoryview(sink.getvalue()).cast("B")]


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
    }
    return {name: value for name, value in fields.items() if value is not None}
