"""The Arrow IPC stream encoding of rows in memory."""

import pyarrow as pa

WRITE_OPTIONS = pa.ipc.IpcWriteOptions(use_threads=False)  # Without options, each stream reads the environment.

_END_OF_STREAM = memoryview(b"\xff\xff\xff\xff\0\0\0\0")


class _BufferList(list[bytes | pa.Buffer]):
    """A file that keeps references to the buffers written to it."""

    closed = False
    write = list.append


def encode_stream(rows: pa.Table | pa.RecordBatch) -> pa.Buffer:
    sink = pa.BufferOutputStream()
    _write_stream(sink, rows)
    return sink.getvalue()


def list_stream_buffers(rows: pa.Table) -> list[bytes | pa.Buffer]:
    """Like `encode_stream`, but copies no rows. Each buffer acquires the GIL, so use it for large tables."""
    _write_stream(buffers := _BufferList(), rows)
    return buffers


def encode_stream_bytes(rows: pa.Table) -> bytes:
    return b"".join(list_stream_buffers(rows))


def encode_messages(rows: pa.Table, schema: pa.Schema) -> list[memoryview]:
    """Return the stream of `rows` under `schema`, fastest for few rows. No column may be dictionary-encoded."""
    batches = [memoryview(batch.serialize()) for batch in rows.to_batches()]
    return [memoryview(schema.serialize()), *batches, _END_OF_STREAM]


def _write_stream(sink: pa.NativeFile | _BufferList, rows: pa.Table | pa.RecordBatch) -> None:
    with pa.ipc.new_stream(sink, rows.schema, options=WRITE_OPTIONS) as writer:
        # Arrow writes an invalid message for a table's empty slice at an offset.
        for batch in filter(len, rows.to_batches()) if isinstance(rows, pa.Table) else [rows]:
            writer.write_batch(batch)
