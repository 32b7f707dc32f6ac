import base64
import random
import zlib
from contextlib import suppress

import numpy as np
import pyarrow as pa
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from draftmark.bench.datasets import create_generator
from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column, TableSchema
from draftmark.errors import DraftmarkError
from draftmark.ingest.hashing import compute_digest
from draftmark.ingest.splitting import Chunk, split_chunks
from draftmark.storage.commands import decode_entry, encode_entry
from draftmark.storage.row_blocks import decode_blocks, encode_blocks
from draftmark.storage.shard_state import TickBlock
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
FORMAT_1_ENTRY = (
    "eNpjnDqFqX1JXmJu6rKyxJzS1OLlyfk5pbl5xZNbwaJLSlIrSpaUVBZAWGszEovjSzJzU+Or8vNSD60sKEpNzizOzM9jWFqcnJiTygDRtTwzryQ1"
    "PbUIrHFZUmY6kE+k1iVFqYk5YH0bUvJLk3JSFeAKCZqwoiQRqCE+M2XBarAyiFcOrE0vyi8tgPKKJ6wsyElMTs1NzStZnlhUlAn09pqi1BIgF2hS"
    "fGnxgYmTjzAwME8+ksHMgB0wwmlGrOIwFhOGelRGYlIymD5iwIzDBlz8Iw4wHSkkuk1SEkKPxvqAx7oFsbEOF6+Hxn4AqW7kQOFdsIfRq1eBAJPD"
    "aGoYOqmBCS7yv560skASwwQGhtuMo2XBIIh9B2JjnwVJ7P////XwGoHKZYLKaJkw8KnCg1CqQI9LNHkHRhqlDhMHAFsbm7s="
)


def split_rows(rows: pa.Table, bounds: list[int]) -> list[TickBlock]:
    blocks = encode_blocks(rows, np.arange(rows.num_rows, dtype=np.uint32), np.array(bounds))
    return [TickBlock(1, int(row_count), columns) for row_count, columns in zip(np.diff(bounds), blocks, strict=True)]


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


def test_every_layout_of_a_run_survives_encoding():
    generator = np.random.default_rng(1)
    for _ in range(4000):
        row_count = int(generator.choice([1, 63, 64, 65, 96, 129, 1000, 4097]))
        noise = generator.integers(-(2**63), 2**63 - 1, (3, row_count), endpoint=True)
        values = noise[0] >> generator.integers(64)
        values = np.where(generator.random(row_count) < generator.choice([0, 0.5, 0.99]), 0, values)
        values = generator.choice([np.asarray, np.sort, np.cumsum])(values)
        outliers = generator.choice([-(2**63), 2**63 - 1, *(noise[1, :5] >> generator.integers(64))], row_count)
        values = np.where(generator.random(row_count) < generator.choice([0, 0.01, 0.3]), outliers, values)
        values = values * generator.choice([1, 1, 3, 10**6, 2**29, -(2**63)]) + (noise[2, 0] >> generator.integers(64))
        is_null = generator.random(row_count) < generator.choice([0, 0, 0.01, 0.5, 0.99])
        rows = pa.table({"integer": pa.array(values, mask=is_null)})
        schema = TableSchema("values", VALUE_SCHEMA.columns[1:2])
        assert decode_blocks(schema, split_rows(rows, [0, row_count]), ["integer"]) == rows


def test_entries_of_format_1_are_decoded():
    entry = zlib.decompress(base64.b64decode(FORMAT_1_ENTRY))
    assert entry[0] == 1
    for power, command in zip((0, 7, 15, 31, 62), decode_entry(entry), strict=True):
        expected = {"text": ["a", None, "bc"], "integer": [1, 2**power, 1], "real": [0.25, None, power / 3]}
        assert decode_blocks(VALUE_SCHEMA, [TickBlock(1, 3, command.columns)], list(expected)).to_pydict() == expected


@pytest.mark.parametrize("name", ["freight", "shipments_2"])
def test_an_entry_takes_under_a_quarter_of_the_raw_bytes(name):
    generator = create_generator(name, 5, 10**8)
    rows, schema = generator.generate_batch(10**7, 4000), generator.schema
    entry = encode_entry([split_chunks(schema, [Chunk(b"", 0, rows, 0, lambda: np.zeros(4000, np.int32))])[0][0]])
    assert len(entry) < 4000 * schema.raw_row_bytes / 4
    block = TickBlock(1, 4000, decode_entry(entry)[0].columns)
    assert decode_blocks(schema, [block], rows.column_names).to_pydict() == rows.to_pydict()


@pytest.mark.parametrize("row_count", [20, 400])
def test_malformed_blocks_are_refused_or_decode_to_valid_offsets(row_count):
    rows = generate_rows(0, row_count)
    (block,) = split_rows(rows, [0, row_count])
    generator = random.Random(1)
    for _ in range(5000):
        columns = [bytearray(column) for column in block.columns]
        column = generator.choice(columns)
        column[generator.randrange(len(column))] = generator.choice([0, 1, 127, 128, 255])
        if generator.random() < 0.2:
            del column[generator.randrange(len(column)) :]
        with suppress(DraftmarkError):
            decoded = decode_blocks(SCHEMA, [TickBlock(1, row_count, list(map(bytes, columns)))], rows.column_names)
            decoded.validate()
            assert decoded.num_rows == row_count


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
