"""Aggregations of packed segments and of Arrow tables, against a row-by-row evaluation in Python."""

import math
import random
from collections import defaultdict

import msgspec
import numpy as np
import pyarrow as pa
import pytest

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column, TableSchema
from draftmark.packing.packed_rows import RowChunk
from draftmark.scan.aggregate import merge_partials, scan_rows
from draftmark.scan.predicates import collect_input_columns, match_rows
from draftmark.sql.aggregation import Aggregation, And, ColumnKey, Measure, RangeCondition, TimeBucketKey, TimeFieldKey
from draftmark.sql.evaluation.buckets import compute_bucket_labels
from draftmark.storage import segment_writer, segments
from tests.store.test_segments import draw_predicate

ROW_COUNT = 4 * 4096 + 4050  # The last row group has every lane, but not in its last 64 values.
HOUR_US = 3_600_000_000
START_US = 1_805_000_000_000_000  # A day before clocks change in New York.
TIME_KEYS = [
    key
    for name in ("time", "sparse_time")
    for key in (
        TimeBucketKey(name, "fixed", HOUR_US),
        TimeBucketKey(name, "fixed", 7 * HOUR_US, 5, "Asia/Kolkata"),
        TimeBucketKey(name, "fixed", 60_000_000),
        TimeBucketKey(name, "day", time_zone="America/New_York"),
        TimeBucketKey(name, "month"),
        TimeFieldKey(name, "hour", "America/New_York"),
    )
]
COLUMN_KEYS = [ColumnKey(name) for name in ("lane", "status", "carrier", "id", "small", "extreme", "price", "added")]


def generate_rows():
    generator, row_ids = np.random.default_rng(3), np.arange(ROW_COUNT)

    def add_nulls(values, share):
        return pa.array(values, mask=generator.random(ROW_COUNT) < share)

    def draw_texts(count, null_share):
        return add_nulls(
            [f"t{index % count}" for index in generator.zipf(1.3, ROW_COUNT)], null_share
        ).dictionary_encode()

    times = START_US - 24 * HOUR_US + np.sort(generator.integers(0, 100 * 12, ROW_COUNT)) * (HOUR_US // 12)
    is_outlier = generator.random(ROW_COUNT) < 0.01
    columns = {
        "time": pa.array(times - generator.integers(0, 2, ROW_COUNT), pa.timestamp("us")),
        "sparse_time": pa.array(times, pa.timestamp("us"), mask=(row_ids < 5000) | is_outlier),
        "lane": draw_texts(3000, 0),
        "status": draw_texts(5, 0.3),
        "carrier": draw_texts(200, 0.01),
        "id": pa.array(row_ids // 100 * 1_000_003 - 5_000_000),
        "small": add_nulls(generator.integers(-3, 9, ROW_COUNT) * 2, 0.002),
        "outliers": pa.array(np.where(is_outlier, 2**41, 1) * generator.integers(-99, 99, ROW_COUNT)),
        "extreme": add_nulls(generator.choice([-(2**63), -(2**40), -1, 2**40 - 1, 2**63 - 1], ROW_COUNT), 0.9),
        "price": add_nulls(generator.integers(-40, 400, ROW_COUNT) / 10.0 ** (row_ids // 4096), 0.05),
        "ratio": pa.array(generator.normal(size=ROW_COUNT)),
        "constant": pa.array(np.full(ROW_COUNT, 2.5), mask=row_ids >= 8192),
        "added": pa.nulls(ROW_COUNT, pa.int64()),
    }
    types = {"timestamp[us]": ColumnType.TIMESTAMP, "int64": ColumnType.BIGINT, "double": ColumnType.DOUBLE}
    schema_columns = tuple(Column(name, types.get(str(each.type), ColumnType.TEXT)) for name, each in columns.items())
    return TableSchema("t", schema_columns), pa.table(columns)


def draw_aggregation(generator, schema, rows):
    measures = []
    for _ in range(generator.randint(1, 4)):
        column = generator.choice([None, *schema.columns])
        is_number = column and column.type in (ColumnType.BIGINT, ColumnType.DOUBLE)
        functions = ["count"] + ["min", "max"] * bool(column) + ["sum", "sum", "avg"] * bool(is_number)
        measure_filter = draw_predicate(generator, rows) if generator.random() < 0.25 else And()
        measures.append(Measure(generator.choice(functions), column and column.name, measure_filter))
    keys = [generator.choice(generator.choice([TIME_KEYS, COLUMN_KEYS])) for _ in range(generator.choice([0, 1, 1, 2]))]
    share = RangeCondition("ratio", ((generator.choice([None, -2.0, 0.0, 1.4, 3.0]), None),))
    conjuncts = [share, draw_predicate(generator, rows)][: generator.choice([0, 1, 1, 2])]
    return Aggregation(And(tuple(conjuncts)), tuple(keys), tuple(measures))


def list_values(array):
    return (array.cast(pa.int64()) if pa.types.is_timestamp(array.type) else array).to_pylist()


def list_keys(key, rows):
    values = list_values(rows[key.column])
    if isinstance(key, ColumnKey):
        return values
    labels = compute_bucket_labels(key, np.array([value or 0 for value in values], np.int64)).tolist()
    return [None if value is None else label for value, label in zip(values, labels, strict=True)]


def evaluate_measure(function, values):
    if function == "count" or not values:
        return len(values) if function == "count" else None
    if function in ("min", "max"):
        return min(values) if function == "min" else max(values)
    if function == "sum" and isinstance(values[0], int):
        return sum(values)
    total = sum(values) if isinstance(values[0], int) else math.fsum(values)
    return pytest.approx(total / (len(values) if function == "avg" else 1), rel=1e-12, abs=1e-9)


def evaluate_in_python(aggregation, rows):
    rows, row_indices = rows.filter(match_rows(aggregation.predicate, rows)), defaultdict(list)
    if not aggregation.group_keys:
        row_indices[()] = range(len(rows))
    for index, key in enumerate(zip(*(list_keys(key, rows) for key in aggregation.group_keys), strict=True)):
        row_indices[key].append(index)
    expected = {key: [] for key in row_indices}
    for measure in aggregation.measures:
        values = list_values(rows[measure.column]) if measure.column else [1] * len(rows)
        is_included = match_rows(measure.filter, rows).tolist()
        for key, indices in row_indices.items():
            included = [values[index] for index in indices if is_included[index] and values[index] is not None]
            expected[key].append(evaluate_measure(measure.function, included))
    return expected


def aggregate_chunks(schema, aggregation, chunks):
    groups = merge_partials(schema, aggregation, [scan_rows(schema, aggregation, chunks)])
    keys = zip(*map(list_values, groups.keys), strict=True) if groups.keys else [()]
    columns = [
        list_values(each.estimate.cast(pa.float64()) if measure.function == "avg" else each.estimate)
        for measure, each in zip(aggregation.measures, groups.measures, strict=True)
    ]
    result = dict(zip(keys, map(list, zip(*columns, strict=True)), strict=True))
    assert len(result) == groups.group_count
    return result


@pytest.mark.parametrize(
    ("group_columns", "group_row_count", "chunk_row_count"),
    [((), 4096, 1 << 20), (("lane",), 4096, 9000), (("status",), 1001, 1 << 20)],
)
def test_aggregations_equal_a_row_by_row_evaluation(
    tmp_path, monkeypatch, group_columns, group_row_count, chunk_row_count
):
    monkeypatch.setattr(segment_writer, "ROW_GROUP_ROW_COUNT", group_row_count)
    monkeypatch.setattr(segments, "_PACKED_CHUNK_ROW_COUNT", chunk_row_count)
    (schema, rows), generator = generate_rows(), random.Random(chunk_row_count + group_row_count)
    stored_schema = msgspec.structs.replace(schema, columns=schema.columns[:-1], group_columns=group_columns)
    ticks = np.arange(ROW_COUNT) // 3000 + 1
    segment = segment_writer.write_segment(tmp_path, stored_schema, lambda name: rows[name].chunk(0), ticks)
    for _ in range(100):
        aggregation, through_tick = draw_aggregation(generator, schema, rows), generator.choice([2, 99, 99, 99])
        visible_rows = rows.filter(ticks <= through_tick)
        expected = evaluate_in_python(aggregation, visible_rows)
        names = sorted(collect_input_columns(aggregation))
        chunks = list(segment.select_rows(schema, 0, through_tick, names, aggregation.predicate, []))
        assert all(isinstance(chunk, RowChunk) for chunk in chunks)
        unfiltered = msgspec.structs.replace(aggregation, predicate=And())
        assert aggregate_chunks(schema, unfiltered, chunks) == expected, aggregation
        assert aggregate_chunks(schema, aggregation, [visible_rows]) == expected, aggregation


def test_packed_chunks_read_no_file(tmp_path):
    """A store learns of damage only from errors of its own iterator."""
    schema, rows = generate_rows()
    segment = segment_writer.write_segment(tmp_path, schema, lambda name: rows[name].chunk(0), np.ones(ROW_COUNT, int))
    (chunk,) = segment.select_rows(schema, 0, 1, rows.column_names, And(), [])
    segment.file.path.unlink()
    assert chunk.decode_table().to_pydict() == rows.to_pydict()
