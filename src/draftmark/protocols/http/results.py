"""Encodes a QueryResult as JSON or as an Arrow stream."""

from typing import Any

import msgspec
import pyarrow as pa

from draftmark.gateway.api import QueryResult

# A chunk holds the GIL for under a millisecond, so encoding a large result in a thread does not stall the event loop.
_CHUNK_CELL_COUNT = 8192

_encoder = msgspec.json.Encoder(decimal_format="number")


def encode_json(result: QueryResult) -> bytes:
    table = result.table
    parts = [b'{"columns":', _encoder.encode(table.schema.names), b',"rows":[']
    chunks = []
    for batch in table.to_batches(max(1, _CHUNK_CELL_COUNT // max(1, table.num_columns))):
        if batch.num_rows:
            rows = list(zip(*map(_convert_to_list, batch.columns), strict=True))
            chunks.append(_encoder.encode(rows)[1:-1])
    parts += [b",".join(chunks), b"],", _encoder.encode(_collect_answer_fields(result))[1:]]
    return b"".join(parts)


def encode_arrow(result: QueryResult) -> bytes:
    metadata = {
        name: value if isinstance(value, str) else _encoder.encode(value)
        for name, value in _collect_answer_fields(result).items()
    }
    table = result.table.replace_schema_metadata(metadata)
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table)
    return sink.getvalue().to_pybytes()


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
    }
    if result.retained_since is not None:
        fields["retained_since"] = result.retained_since
    return fields


def _convert_to_list(column: pa.Array) -> list[Any]:
    """Return the values as Python objects, through NumPy where that is lossless, which is faster than to_pylist."""
    is_number = pa.types.is_floating(column.type) or (pa.types.is_integer(column.type) and not column.null_count)
    if is_number or pa.types.is_string(column.type):
        # A NULL float becomes NaN, which the encoder writes as null.
        return column.to_numpy(zero_copy_only=False).tolist()
    return column.to_pylist()
