"""Seeded tables for the tests of fitting, and plans for them."""

import numpy as np
import pyarrow as pa

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column, TableSchema
from draftmark.model.fitting.folding import fit_synopsis
from draftmark.model.fitting.planning import create_counting_plan, create_plan
from draftmark.model.fitting.resolutions import Budget
from draftmark.model.fitting.settings import FittingSettings
from draftmark.model.fitting.time_buckets import HOUR

START_US = 1_799_020_800_000_000
YEAR_9999_US = 253_402_000_000_000_000
ROW_COUNT = 12_000
SETTINGS = FittingSettings()


def encode_texts(numbers, mask=None):
    return pa.array(np.asarray(numbers), mask=mask).cast(pa.string()).dictionary_encode()


def convert_times(times):
    return pa.array(np.asarray(times, np.int64), pa.timestamp("us"))


def create_table(columns, group_columns=("lane", "carrier")):
    """Return the schema and the rows. A column `ts` is the time column."""
    rows = pa.table(columns)
    rows = rows.add_column(0, "row_id", pa.array(np.arange(len(rows))))
    types = {pa.int64(): ColumnType.BIGINT, pa.float64(): ColumnType.DOUBLE, pa.timestamp("us"): ColumnType.TIMESTAMP}
    schema_columns = tuple(Column(field.name, types.get(field.type, ColumnType.TEXT)) for field in rows.schema)
    return TableSchema("events", schema_columns, "events", "ts" if "ts" in columns else None, group_columns), rows


def draw_columns(random, row_count=ROW_COUNT):
    """Skewed categories, late rows, NULLs, both signs, a frequent value, and lanes that appear late."""
    hours = np.sort(random.uniform(0, 72, row_count))
    times = START_US + (hours - (random.random(row_count) < 0.02) * random.uniform(0, 12, row_count)) * HOUR
    lanes = np.where(random.random(row_count) < hours / 700, 1000 + hours // 3, random.zipf(1.4, row_count) % 300)
    return {
        "ts": convert_times(times),
        "lane": encode_texts(lanes.astype(int), random.random(row_count) < 0.01),
        "carrier": pa.array(random.zipf(1.5, row_count) % 20, mask=random.random(row_count) < 0.05),
        "status": encode_texts(random.zipf(2, row_count) % 5, random.random(row_count) < 0.1),
        "due": convert_times(times + random.uniform(0, 200, row_count) * HOUR),
        "pieces": random.poisson(3, row_count),
        "weight": pa.array(np.minimum(random.lognormal(3, 1.5, row_count), 200), mask=random.random(row_count) < 0.2),
        "delay": random.standard_t(2, row_count),
    }


def generate_ordinary(random):
    return create_table(draw_columns(random))


def generate_huge_integers(random):
    limits = random.choice([np.iinfo(np.int64).min, np.iinfo(np.int64).max, 0], ROW_COUNT)
    return create_table(draw_columns(random) | {"large": 2**60 + random.integers(0, 999, ROW_COUNT), "limits": limits})


def generate_extreme_doubles(random):
    extremes = random.choice([1.7e308, -1.7e308, 5e-324, -0.0, 0.0, 1.0], ROW_COUNT)
    columns = {"extreme": extremes, "tiny": random.random(ROW_COUNT) * 1e-320, "carrier": extremes[::-1].copy()}
    return create_table(draw_columns(random) | columns)


def generate_null_columns(random):
    types = {"number": pa.float64(), "moment": pa.timestamp("us"), "carrier": pa.int64()}
    columns = {name: pa.nulls(ROW_COUNT, arrow_type) for name, arrow_type in types.items()}
    late_nulls = pa.array(random.random(ROW_COUNT), mask=np.arange(ROW_COUNT) > ROW_COUNT - 100)
    text = pa.nulls(ROW_COUNT, pa.dictionary(pa.int32(), pa.string()))
    return create_table(draw_columns(random) | columns | {"text": text, "late_nulls": late_nulls})


def generate_without_time(random):
    return create_table({name: values for name, values in draw_columns(random).items() if name != "ts"})


def generate_without_measures(random):
    columns = draw_columns(random)
    return create_table({name: columns[name] for name in ("ts", "lane", "carrier", "status")})


def generate_only_time(random):
    return create_table({"ts": convert_times(np.full(ROW_COUNT, -5))}, ())


def generate_stray_times(random):
    columns, draws = draw_columns(random), random.random(ROW_COUNT)
    choices = [0, YEAR_9999_US, -(2**55), random.integers(0, START_US, ROW_COUNT)]
    times = np.select(
        [draws < 0.001, draws < 0.002, draws < 0.003, draws < 0.05], choices, columns["ts"].cast(pa.int64())
    )
    return create_table(columns | {"ts": convert_times(times)})


def generate_distinct_texts(random):
    texts = pa.array([f"{number:0100}" for number in range(ROW_COUNT)]).dictionary_encode()
    columns = {"lane": encode_texts(np.arange(ROW_COUNT)), "token": encode_texts(np.arange(ROW_COUNT)), "body": texts}
    return create_table(draw_columns(random) | columns)


TABLES = {
    function.__name__.removeprefix("generate_"): function
    for function in (
        generate_ordinary,
        generate_huge_integers,
        generate_extreme_doubles,
        generate_null_columns,
        generate_without_time,
        generate_without_measures,
        generate_only_time,
        generate_stray_times,
        generate_distinct_texts,
    )
}


def plan_rows(schema, pilot, value_count=100_000, settings=SETTINGS, previous=None):
    counting_plan = create_counting_plan(schema, pilot, settings, previous=previous)
    counts = fit_synopsis(schema, counting_plan, [pilot])
    return create_plan(counting_plan, pilot, counts, Budget(value_count, 1), settings)


def split_rows(random, rows, part_count):
    """Return disjoint parts that mostly follow the order of the rows."""
    indices = (np.arange(len(rows)) / len(rows) + random.normal(0, 0.2, len(rows))) * part_count
    return [rows.filter(np.clip(indices.astype(int), 0, part_count - 1) == index) for index in range(part_count)]
