import math
import random
import tarfile
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa
import pytest

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column
from draftmark.errors import DraftmarkError
from draftmark.scan.predicates import match_rows
from draftmark.sql.aggregation import And, Or, RangeCondition, TextCondition
from draftmark.storage import segment_writer
from draftmark.storage.checkpoints import open_checkpoint
from draftmark.storage.segment_format import PAGE_BYTES
from tests.store.helpers import SCHEMA, generate_rows

ROW_COUNT = 50_001
WIDE_SCHEMA = msgspec.structs.replace(
    SCHEMA,
    columns=(
        *SCHEMA.columns,
        Column("note", ColumnType.TEXT),
        Column("empty", ColumnType.TEXT),
        Column("extreme", ColumnType.BIGINT),
        Column("signed", ColumnType.DOUBLE),
    ),
)


def generate_wide_rows():
    generator, row_ids = np.random.default_rng(1), np.arange(ROW_COUNT)
    is_late = row_ids > 42_000
    columns = {
        "note": pa.array([f"é{index * 7919 % 41_000}" for index in row_ids], mask=is_late).dictionary_encode(),
        "empty": pa.nulls(ROW_COUNT, WIDE_SCHEMA.to_arrow().field("empty").type),
        "extreme": pa.array(generator.choice([-(2**63), -1, 0, 1, 2**63 - 1], ROW_COUNT), mask=is_late),
        "signed": pa.array(
            generator.choice([-1e308, -0.1, -0.0, 0.0, 5e-324, 1 / 3], ROW_COUNT), mask=row_ids % 9 == 0
        ),
    }
    rows = generate_rows(0, ROW_COUNT, lane_count=9000)
    return pa.table({**dict(zip(rows.column_names, rows.columns, strict=True)), **columns}), 10 + row_ids // 7000 * 5


def write_rows(directory, rows, ticks, group_columns=("lane",)):
    schema = msgspec.structs.replace(WIDE_SCHEMA, group_columns=group_columns)
    return segment_writer.write_segment(directory, schema, lambda name: rows[name].chunk(0), ticks)


def read_rows(segment, schema, names, predicate, tick_range=(0, 2**62), add_read_rows=int):
    return list(segment.read_rows(schema, *tick_range, names, predicate, [], add_read_rows))


def draw_predicate(generator, rows, depth=0):
    if depth < 2 and generator.random() < 0.5:
        operands = [draw_predicate(generator, rows, depth + 1) for _ in range(generator.randrange(4))]
        return generator.choice([And, And, Or])(tuple(operands))
    name, matches_null = generator.choice(rows.column_names), generator.random() < 0.3
    sample = rows[name].take(pa.array(generator.sample(range(len(rows)), generator.choice([0, 1, 1, 2, 5])), "int64"))
    sample = sample.cast(pa.int64()) if pa.types.is_timestamp(sample.type) else sample
    values = sorted(set(sample.to_pylist()) - {None})
    if pa.types.is_dictionary(sample.type):
        operator = generator.choice(["in", "in", "<", "<=", "like"])
        operands = tuple(value[:-1] + "%" if operator == "like" else value for value in values)
        return TextCondition(name, operator, operands, is_negated=generator.random() < 0.2, matches_null=matches_null)
    successors = [math.nextafter(value, math.inf) if isinstance(value, float) else value + 1 for value in values]
    edges = sorted({edge for edge in values + successors if generator.random() < 0.6 and edge != 2**63})
    edges = [None] * generator.randrange(2) + edges + [None]
    return RangeCondition(name, tuple(zip(edges[::2], edges[1::2], strict=False)), matches_null)


def sort_rows(chunks):
    plain = [
        {name: each[name].cast(getattr(each[name].type, "value_type", each[name].type)) for name in each.column_names}
        for each in chunks
    ]
    return pa.concat_tables(map(pa.table, plain)).sort_by([(name, "ascending") for name in plain[0]])


def check_random_reads(segment, schema, rows, ticks, read_count):
    generator = random.Random(1)
    schema = msgspec.structs.replace(schema, columns=(*schema.columns, Column("added", ColumnType.BIGINT)))
    rows = rows.append_column("added", pa.nulls(len(rows), pa.int64()))
    for _ in range(read_count):
        predicate, names = draw_predicate(generator, rows), generator.sample(rows.column_names, generator.randrange(4))
        after_tick, through_tick = sorted(int(generator.choice(ticks)) - generator.randrange(2) for _ in range(2))
        tick_range = (generator.choice([0, after_tick]), generator.choice([through_tick, 2**62]))
        expected = rows.filter(match_rows(predicate, rows) & (ticks > tick_range[0]) & (ticks <= tick_range[1]))
        chunks = read_rows(segment, schema, names, predicate, tick_range)
        for chunk in chunks:
            chunk.validate(full=True)
        assert all(map(len, chunks)) and sum(map(len, chunks)) == len(expected), predicate
        assert not (names and chunks) or sort_rows(chunks) == sort_rows([expected.select(names)]), predicate


@pytest.mark.parametrize("group_columns", [(), ("lane",), ("note",), ("empty",), ("extreme",)])
def test_reads_return_exactly_the_matching_rows(tmp_path, monkeypatch, group_columns):
    monkeypatch.setattr(segment_writer, "ROW_GROUP_ROW_COUNT", 1000)
    monkeypatch.setattr("draftmark.storage.segments._CHUNK_ROW_COUNT", 20_000)
    rows, ticks = generate_wide_rows()
    check_random_reads(write_rows(tmp_path, rows, ticks, group_columns), WIDE_SCHEMA, rows, ticks, 300)


def test_parquet_segments_return_exactly_the_matching_rows(tmp_path):
    for path in (Path(__file__).parents[1] / "upgrade").glob("*.tar.xz"):
        with tarfile.open(path) as archive:
            archive.extractall(tmp_path / path.name, filter="data")
    directory = min(tmp_path.rglob("store/*.parquet")).parent
    checkpoint = open_checkpoint(directory, int(directory.parent.name), 0)
    for table_id, schema in checkpoint.schemas.items():
        segment = checkpoint.segments[table_id][0]
        rows = pa.table({column.name: segment.read_column(schema, column.name) for column in schema.columns})
        check_random_reads(segment, schema, rows, segment.read_ticks(schema), 100)


def test_one_key_reads_few_rows(tmp_path):
    rows, ticks = generate_wide_rows()
    read_row_counts, predicate = [], TextCondition("lane", "in", ("lane-57",))
    chunks = read_rows(write_rows(tmp_path, rows, ticks), WIDE_SCHEMA, [], predicate, (0, 99), read_row_counts.append)
    assert 0 < sum(map(len, chunks)) < sum(read_row_counts) <= 2 * segment_writer.ROW_GROUP_ROW_COUNT


def test_damage_in_any_page_is_detected(tmp_path):
    rows, ticks = generate_wide_rows()
    segment = write_rows(tmp_path, rows, ticks)
    contents = segment.file.path.read_bytes()
    for offset in range(PAGE_BYTES - 1, len(contents), PAGE_BYTES):
        segment.file.path.write_bytes(contents[:offset] + bytes([contents[offset] ^ 1]) + contents[offset + 1 :])
        with pytest.raises(DraftmarkError, match="damaged"):
            read_rows(segment, WIDE_SCHEMA, rows.column_names, And(), (10, 99))
