"""Generates rows, and compares the intervals of their models with exact scans."""

import numpy as np
import pyarrow as pa

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column, TableSchema
from draftmark.scan.aggregate import merge_partials, scan_rows

HOUR_US = 3_600_000_000
START_US = 499_700 * HOUR_US
LAST_DAY_US = 253_402_214_400_000_000  # 9999-12-31
COLUMN_TYPES = {
    "ts": ColumnType.TIMESTAMP,
    "lane": ColumnType.TEXT,
    "depot": ColumnType.BIGINT,
    "status": ColumnType.TEXT,
    "pieces": ColumnType.BIGINT,
    "weight": ColumnType.DOUBLE,
    "margin": ColumnType.DOUBLE,
}
SCHEMA = TableSchema(
    "shipments",
    tuple(Column(*item) for item in COLUMN_TYPES.items()),
    time_column="ts",
    group_columns=("lane", "depot"),
)


def generate_rows(seed, row_count, first_hour=0, hour_count=48):
    """Return rows with Zipf keys, NULLs in every column but time, point masses, signed values and dependence."""
    random = np.random.default_rng(seed)

    def add_nulls(values, share):
        return pa.array(values, mask=random.random(row_count) < share)

    lanes = random.zipf(1.4, row_count) % 300
    hours = first_hour + hour_count * random.beta(2, 2, row_count)
    weights = np.where(random.random(row_count) < 0.2, 500.0, random.lognormal(4 + lanes % 3 + hours / 100, 1))
    statuses = np.array(["open", "closed", "lost", "held"])[(weights > 300) + 2 * (random.random(row_count) < 0.03)]
    columns = [
        (START_US + hours * HOUR_US).astype(np.int64),
        add_nulls(np.char.add("lane-", lanes.astype(str)), 0.01),
        add_nulls((lanes + random.integers(0, 3, row_count)) % 20, 0.01),
        add_nulls(statuses, 0.05),
        add_nulls(random.poisson(1 + np.log1p(weights)), 0.02),
        pa.array(weights),
        add_nulls(random.normal(0.05, 0.2, row_count) * weights, 0.3),
    ]
    return pa.table(columns, names=list(COLUMN_TYPES)).cast(SCHEMA.to_arrow())


def convert_times(times_us):
    return pa.array(times_us, pa.timestamp("us"))


def draw_zipf(random, value_count, size, exponent=1.0):
    weights = np.arange(1.0, value_count + 1) ** -exponent
    return random.choice(value_count, size, p=weights / weights.sum())


def encode_text(codes, is_null=None):
    """Return each of the small integers `codes` as text."""
    return pa.DictionaryArray.from_arrays(codes.astype(np.int32), np.arange(codes.max() + 1).astype(str), mask=is_null)


def infer_table(columns, *group_columns):
    """Return the schema and rows of a table "events". A column "ts" is its time column."""
    rows = pa.table(columns)
    types = {pa.int64(): ColumnType.BIGINT, pa.float64(): ColumnType.DOUBLE, pa.timestamp("us"): ColumnType.TIMESTAMP}
    fields = tuple(Column(field.name, types.get(field.type, ColumnType.TEXT)) for field in rows.schema)
    schema = TableSchema("events", fields, time_column="ts" if "ts" in columns else None, group_columns=group_columns)
    return schema, rows.cast(schema.to_arrow())


def split_rows(rows, shard_count):
    return [rows.take(np.arange(shard, rows.num_rows, shard_count)) for shard in range(shard_count)]


def list_groups(estimates):
    """Return {group key: [(estimate, low, high) of each measure]}."""

    def convert_array(array):
        return (array.cast(pa.int64()) if pa.types.is_timestamp(array.type) else array).to_pylist()

    keys = list(zip(*map(convert_array, estimates.keys), strict=True)) if estimates.keys else [()]
    measures = [
        list(zip(*map(convert_array, (each.estimate, each.low, each.high)), strict=True)) for each in estimates.measures
    ]
    groups = {key: [measure[index] for measure in measures] for index, key in enumerate(keys)}
    assert len(groups) == estimates.group_count
    return groups


def assert_groups_close(actual, expected):
    """Compare two results of list_groups, up to the rounding of sums that are added in different orders."""
    assert actual.keys() == expected.keys()
    for key, cells in expected.items():
        np.testing.assert_allclose(np.array(actual[key], float), np.array(cells, float), rtol=1e-9, atol=1e-6)


def compute_truth(schema, rows, aggregation):
    exact = merge_partials(schema, aggregation, [scan_rows(schema, aggregation, [rows])])
    return {key: [cell[0] for cell in cells] for key, cells in list_groups(exact).items()}


def list_misses(model_set, rows, aggregation, widening=1.0):
    """Return the cells whose interval excludes the truth, and the number of cells. A missing group fails."""
    groups = list_groups(model_set.estimate_groups(aggregation, 0.95, widening))
    misses, cell_count = [], 0
    for key, values in compute_truth(model_set.schema, rows, aggregation).items():
        assert key in groups, (key, aggregation)
        for measure, value, (estimate, low, high) in zip(aggregation.measures, values, groups[key], strict=True):
            is_unbounded = low is None and estimate is not None
            if value is not None and not is_unbounded:
                assert low is not None and (estimate is None or low <= estimate <= high), (key, measure, aggregation)
                tolerance = 1e-9 * max(abs(float(value)), 1)
                cell_count += 1
                if not low - tolerance <= value <= high + tolerance:
                    misses.append((key, measure, value, (estimate, low, high)))
    return misses, cell_count
