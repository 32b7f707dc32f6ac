"""Every value of every type survives a log entry, a segment, a merge, a purge and a backup file, bit for bit."""

import asyncio

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column, TableSchema
from draftmark.packing.run_kernels import compute_max_bytes, read_run, write_run
from draftmark.sql.aggregation import RangeCondition
from draftmark.sql.time_zones import DAY_US
from draftmark.storage.backup_rows import encode_parquet_files, read_batch
from draftmark.storage.commands import AddTombstone, PurgeRows
from tests.store.helpers import append_rows, apply_command, close_tick, normalize_rows
from tests.store.test_shard_store import open_store

COLUMNS = (
    Column("row_id", ColumnType.BIGINT),
    *(Column(each.name.lower(), each, precision=18, scale=2) for each in ColumnType),
)
ROW_COUNTS = [1, 2, 63, 64, 65, 95, 96, 129, 1000, 4097]
INTEGER_RANGES = {
    ColumnType.BIGINT: (-(2**63), 2**63 - 1),
    ColumnType.INTEGER: (-(2**31), 2**31 - 1),
    ColumnType.SMALLINT: (-(2**15), 2**15 - 1),
    ColumnType.NUMERIC: (1 - 10**18, 10**18 - 1),
    ColumnType.DATE: (-719_162, 2_932_896),
    ColumnType.TIMESTAMP: (-719_162 * DAY_US, 2_932_897 * DAY_US - 1),
}


def add_sentinels(generator, values, sentinels):
    count = generator.choice([0, 1, 2, 5, len(values) // 3, 4 * len(values)])
    chosen = generator.choice(np.array(sentinels, values.dtype), generator.integers(1, 4))
    values[generator.integers(len(values), size=count)] = generator.choice(chosen, count)
    return values


def generate_integers(generator, row_count, low=-(2**63), high=2**63 - 1):
    """Return a cluster of any width, often at an end of the range, with sentinels."""
    center = int(generator.choice([low, high, 0, generator.integers(low, high)]))
    width, step = (high - low) >> int(generator.integers(66)), int(generator.choice([1, 1, 3, 1000]))
    values = generator.integers(max(center - width, low), min(center + width, high), row_count, endpoint=True)
    values = generator.choice([np.array, np.sort])(values - np.fmod(values, step))
    return add_sentinels(generator, values, [low, low + 1, -1, 0, high - 1, high])


def generate_floats(generator, row_count, dtype):
    integers, limits = generate_integers(generator, row_count), np.finfo(dtype)
    with np.errstate(all="ignore"):
        values = integers.view(np.float64) if generator.random() < 0.3 else integers / 10.0 ** generator.integers(6)
        values = np.nan_to_num(values.astype(dtype))
    sentinels = [limits.max, limits.min, limits.smallest_subnormal, -0.0, 0.0, 2.0**53 + 2, 2.0**63]
    return add_sentinels(generator, values, sentinels).astype(np.float64)


def generate_values(generator, row_count, column_type):
    if column_type in INTEGER_RANGES:
        values = generate_integers(generator, row_count, *INTEGER_RANGES[column_type])
        return values * DAY_US if column_type is ColumnType.DATE else values
    if column_type is ColumnType.BOOLEAN:
        return np.where(generator.random(row_count) < generator.random(), "true", "false")
    if column_type is ColumnType.TEXT:
        texts = generate_integers(generator, row_count).astype(str).astype(object)
        texts[0] = "x" * generator.choice([1, 65_535])
        return add_sentinels(generator, texts, ["", " ", "é", "\U0010ffff" * 50])
    return generate_floats(generator, row_count, {ColumnType.REAL: "f4", ColumnType.DOUBLE: "f8"}[column_type])


def generate_rows(generator, schema, first_row_id):
    row_count = generator.choice(ROW_COUNTS)
    arrays = [pa.array(first_row_id + np.arange(row_count))]
    for column in COLUMNS[1:]:
        null_share = 0 if column.name == schema.time_column else generator.choice([0, 0, 0.01, 0.5, 0.99, 1])
        values = generate_values(generator, row_count, column.type)
        arrow_type = pa.string() if values.dtype.kind in "OU" else None
        arrays.append(pa.array(values, arrow_type, mask=generator.random(row_count) < null_share))
    return pa.table(arrays, schema.to_arrow().names).cast(schema.to_arrow())


def list_bit_patterns(chunks, schema):
    columns = [column.combine_chunks() for column in normalize_rows(chunks, schema).columns]
    return [column.view(pa.int64()) if column.type == pa.float64() else column for column in columns]


def test_any_run_survives_and_fits_its_buffer():
    generator = np.random.default_rng(1)
    for _ in range(30_000):
        row_count = generator.choice(ROW_COUNTS)
        values = generate_values(generator, row_count, (ColumnType.BIGINT, ColumnType.DOUBLE)[generator.integers(2)])
        max_bytes, decoded = compute_max_bytes(row_count, 1), np.empty(row_count, np.int64)
        output = np.empty(2 * max_bytes, np.uint8)
        size_bytes = write_run(output, 0, values.view(np.int64).copy())
        assert read_run(output[:size_bytes], 0, decoded, np.empty(0, np.uint16)) == size_bytes <= max_bytes
        assert decoded.tobytes() == values.tobytes()


@pytest.mark.parametrize("seed", range(60))
def test_any_rows_survive_every_rewrite(tmp_path, seed):
    generator, store, batches = np.random.default_rng(seed), open_store(tmp_path), []
    group_columns = [(), ("text",), ("bigint",), ("boolean",), ("smallint",)][seed % 5]
    schema = TableSchema("values", COLUMNS, "values-1", "timestamp" if seed % 2 else None, group_columns)

    def check_rows(source):
        chunks = source.read_rows(schema, 0, source.closed_tick)
        assert list_bit_patterns(chunks, schema) == list_bit_patterns(batches, schema)

    for index in range(12):
        batches.append(generate_rows(generator, schema, index * 10_000))
        append_rows(store, batches[-1], schema)
        close_tick(store)
        if generator.random() < 0.6:
            check_rows(store)
            asyncio.run(store.checkpoint())
            check_rows(open_store(tmp_path))
    schema, batches = replace(schema, deletion_count=1), [rows.slice(1) for rows in batches]
    first_rows = RangeCondition("row_id", tuple((index * 10_000, index * 10_000 + 1) for index in range(12)))
    apply_command(store, AddTombstone(schema, 0, store.closed_tick, first_rows))
    apply_command(store, PurgeRows(schema.table_id, 1))
    while store.is_purging:
        asyncio.run(store.checkpoint())
    assert not store.list_failures()
    check_rows(open_store(tmp_path))
    chunks = store.read_rows(schema, 0, store.closed_tick)
    contents = [content for chunk in chunks for content, _ in encode_parquet_files(schema, [chunk])]
    restored = [read_batch(schema, pa.BufferReader(content), 0)[1] for content in contents]
    assert list_bit_patterns(restored, schema) == list_bit_patterns(batches, schema)
