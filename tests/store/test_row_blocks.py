import random
from contextlib import suppress

import numpy as np
import pyarrow as pa
from hypothesis import given, settings
from hypothesis import strategies as st

from draftmark.column_types import ColumnType
from draftmark.errors import DraftmarkError
from draftmark.ingest.hashing import compute_digest
from draftmark.schema import Column, TableSchema
from draftmark.storage.row_blocks import decode_blocks, encode_blocks
from draftmark.storage.shard_state import RowBlock
from tests.store.helpers import SCHEMA, generate_rows

VALUE_SCHEMA = TableSchema(
    "values", (Column("text", ColumnType.TEXT), Column("integer", ColumnType.BIGINT), Column("real", ColumnType.DOUBLE))
)
DOUBLES = st.floats(allow_nan=False, allow_infinity=False) | st.integers(-(10**6), 10**6).map(lambda cents: cents / 100)
VALUE_ROWS = st.lists(
    st.fixed_dictionaries(
        {
            "text": st.none() | st.text(max_size=20),
            "integer": st.none() | st.integers(-(2**63), 2**63 - 1) | st.integers(-300, 70_000),
            "real": st.none() | DOUBLES,
        }
    ),
    min_size=2,
    max_size=30,
)


def split_rows(rows: pa.Table, bounds: list[int]) -> list[RowBlock]:
    blocks = encode_blocks(rows, np.arange(rows.num_rows, dtype=np.uint32), np.array(bounds))
    return [RowBlock(1, int(row_count), columns) for row_count, columns in zip(np.diff(bounds), blocks, strict=True)]


@settings(deadline=None, derandomize=True, database=None, max_examples=300)
@given(VALUE_ROWS, st.data())
def test_any_values_survive_encoding_bit_for_bit(values, data):
    offset = data.draw(st.integers(0, len(values) - 1))
    rows = pa.Table.from_pylist(values, VALUE_SCHEMA.to_arrow()).slice(offset)
    bounds = sorted({0, rows.num_rows, *data.draw(st.lists(st.integers(0, rows.num_rows)))})
    decoded = decode_blocks(VALUE_SCHEMA, split_rows(rows, bounds), rows.column_names)
    decoded.validate(full=True)
    assert decoded.schema == rows.schema
    assert repr(decoded.to_pylist()) == repr(rows.to_pylist())


def test_malformed_blocks_are_refused_or_decode_to_valid_offsets():
    rows = generate_rows(0, 20)
    (block,) = split_rows(rows, [0, 20])
    generator = random.Random(1)
    for _ in range(5000):
        columns = [bytearray(column) for column in block.columns]
        column = generator.choice(columns)
        column[generator.randrange(len(column))] = generator.choice([0, 1, 127, 128, 255])
        if generator.random() < 0.2:
            del column[generator.randrange(len(column)) :]
        with suppress(DraftmarkError):
            decoded = decode_blocks(SCHEMA, [RowBlock(1, 20, list(map(bytes, columns)))], rows.column_names)
            decoded.validate()
            assert decoded.num_rows == 20


def test_digest_depends_only_on_the_logical_rows():
    rows = generate_rows(0, 1000)
    rebuilt = pa.Table.from_pylist(rows.to_pylist(), rows.schema)
    assert rebuilt["lane"].chunk(0).dictionary != rows["lane"].chunk(0).dictionary
    equivalents = [
        rebuilt,
        pa.concat_tables([rows.slice(0, 333), rebuilt.slice(333)]),
        pa.concat_tables([generate_rows(5000, 3), rows]).combine_chunks().slice(3),
        rows.append_column("added", pa.nulls(1000, rows["lane"].type)),
    ]
    assert {compute_digest(table) for table in equivalents} == {compute_digest(rows)}


def test_digest_distinguishes_values_nulls_columns_and_order():
    variants = [
        [],
        [{}],
        [{}, {}],
        [{"text": ""}],
        [{"text": "\0"}],
        [{"text": "abcdefgh1"}],
        [{"text": "abcdefgh2"}],
        [{"integer": 0}],
        [{"real": 0.0}],
        [{"integer": 0}, {}],
        [{}, {"integer": 0}],
        [{"integer": 1}, {"integer": 2}],
        [{"integer": 2}, {"integer": 1}],
    ]
    digests = {compute_digest(pa.Table.from_pylist(values, VALUE_SCHEMA.to_arrow())) for values in variants}
    assert len(digests) == len(variants)
