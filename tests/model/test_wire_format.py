import random

import numpy as np
import pyarrow as pa
import pytest

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.delta import build_delta, merge_deltas
from draftmark.model.wire import wire_format
from draftmark.model.wire.wire_format import decode_chunk, encode_chunk
from draftmark.schema import TableSchema
from tests.model.model_helpers import SCHEMA, generate_rows, train_file


def transfer_file(content):
    """Return the decoded content and the encoded size."""
    chunks = [encode_chunk(memoryview(content), offset) for offset in range(0, len(content), wire_format.CHUNK_BYTES)]
    decoded = bytearray(b"\xa5" * len(content))
    for chunk in reversed(chunks):
        decode_chunk(chunk, memoryview(decoded))
    return bytes(decoded), sum(map(len, chunks))


def build_files(schema, rows):
    return [train_file(schema, rows), merge_deltas(schema, [build_delta(schema, [rows], 0.3, 1)])]


@pytest.mark.parametrize("chunk_bytes", [4096, wire_format.CHUNK_BYTES])
@pytest.mark.parametrize("group_columns", [(), ("lane",), ("lane", "depot"), ("lane", "depot", "pieces")])
@pytest.mark.parametrize("row_count", [1, 20_000])
def test_models_decode_to_the_same_bytes(monkeypatch, chunk_bytes, group_columns, row_count):
    monkeypatch.setattr(wire_format, "CHUNK_BYTES", chunk_bytes)
    schema = TableSchema("t", SCHEMA.columns, time_column="ts", group_columns=group_columns)
    for content in build_files(schema, generate_rows(1, 20_000).slice(0, row_count)):
        assert transfer_file(content)[0] == content


def test_extreme_floats_decode_to_the_same_bytes():
    generator, rows = np.random.default_rng(1), generate_rows(2, 6000)
    extremes = [0.0, -0.0, 5e-324, 1e-300, -1e140, 1e140, 2.0**53, 0.1 + 0.2, 1e-6, 1e-7]
    columns = [generator.choice(extremes, 6000), generator.normal(size=6000).astype(np.float32).astype(np.float64)]
    for values in (*columns, generator.normal(size=6000) * 10.0 ** generator.integers(-20, 20, 6000)):
        table = rows.set_column(rows.column_names.index("weight"), "weight", pa.array(values))
        for content in build_files(SCHEMA, table):
            assert transfer_file(content)[0] == content


def test_other_content_decodes_to_the_same_bytes():
    for content in (b"", b"DMMF", random.Random(1).randbytes(wire_format.CHUNK_BYTES + 3)):
        assert transfer_file(content)[0] == content


def test_encoding_is_smaller_than_zstd():
    for content in build_files(SCHEMA, generate_rows(3, 200_000)):
        assert transfer_file(content)[1] < 0.9 * len(pa.compress(content, "zstd"))


def test_mutated_chunk_is_refused_or_stays_within_the_file():
    generator, content = random.Random(1), train_file(SCHEMA, generate_rows(1, 5000))
    chunk, error_codes = encode_chunk(memoryview(content), 0), set()
    for _ in range(500):
        mutated, buffer = bytearray(chunk), bytearray(len(content) + 4096)
        mutated[generator.randrange(generator.choice([16, 2000, len(chunk)]))] ^= generator.randrange(1, 256)
        try:
            decode_chunk(bytes(mutated), memoryview(buffer)[: len(content)])
        except DraftmarkError as error:
            error_codes.add(error.code)
        assert buffer[len(content) :] == bytes(4096)
    assert error_codes == {ErrorCode.CORRUPT_DATA}
    with pytest.raises(DraftmarkError, match="does not decode"):
        decode_chunk(chunk, memoryview(bytearray(len(content) - 1)))
