"""The bytes that each model file takes on the wire, and the CPU time of encoding and decoding it.

python -m benchmarks.model_transfer models/streaming/*.model
"""

import time
from pathlib import Path

import click
import zstandard

from draftmark.cluster.kernels import compile_all_kernels
from draftmark.model.model_set import open_model
from draftmark.model.wire.wire_format import CHUNK_BYTES, decode_chunk, encode_chunk


@click.command()
@click.argument("files", nargs=-1, type=Path)
def main(files):
    compile_all_kernels()
    print("rows, file % of raw, zstd % of raw, wire % of raw, encoding ns/byte, decoding ns/byte")
    for file in files:
        content = memoryview(file.read_bytes())
        model, decoded = open_model(content), memoryview(bytearray(len(content)))
        started_ns = time.thread_time_ns()
        chunks = [encode_chunk(content, offset) for offset in range(0, len(content), CHUNK_BYTES)]
        encoded_ns = time.thread_time_ns()
        for chunk in chunks:
            decode_chunk(chunk, decoded)
        costs_ns = (encoded_ns - started_ns, time.thread_time_ns() - encoded_ns)
        assert decoded.obj == content.obj
        sizes = (len(content), len(zstandard.compress(content, 1)), sum(map(len, chunks)))
        shares = [f"{100 * size / (model.row_count * model.schema.raw_row_bytes):.2f}" for size in sizes]
        print(model.row_count, *shares, *(f"{cost / len(content):.1f}" for cost in costs_ns), sep=", ")


if __name__ == "__main__":
    main()
