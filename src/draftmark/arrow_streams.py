"""The Arrow IPC stream encoding of rows in memory."""

import pyarrow as pa

WRITE_OPTIONS = pa.ipc.IpcWriteOptions(use_threads=False)  # Without options, each stream reads the environment.


class _BufferList(list[bytes | pa.Buffer]):
    """A file that keeps references to the buffers written to it."""

    closed = False
    write = list.append


def encode_stream(rows: pa.Table | pa.RecordBatch) -> pa.Buffer:
    sink = pa.BufferOutputStream()
    _write_stream(sink, rows)
    return sink.getvalue()


def encode_stream_bytes(rows: pa.Table) -> bytes:
    """Like `encode_stream`, but copies the rows only once. Each buffer acquires the GIL, so use it for large tables."""
    _write_stream(buffers := _BufferList(), rows)
    return b"".join(buffers)


def _write_stream(sink: pa.NativeFile | _BufferList, rows: pa.Table | pa.RecordBatch) -> None:
    with pa.ipc.new_stream(sink, rows.schema, options=WRITE_OPTIONS) as writer:
        writer.write(rows)
