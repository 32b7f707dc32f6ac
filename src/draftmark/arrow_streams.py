"""The Arrow IPC stream encoding of rows in memory."""

import pyarrow as pa

WRITE_OPTIONS = pa.ipc.IpcWriteOptions(use_threads=False)  # Without options, each stream reads the environment.


def encode_stream(rows: pa.Table | pa.RecordBatch) -> pa.Buffer:
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, rows.schema, options=WRITE_OPTIONS) as writer:
        writer.write(rows)
    return sink.getvalue()
