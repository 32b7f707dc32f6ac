"""Unusual schemas and values, and schema changes."""

from functools import partial

import msgspec
import numpy as np
import pyarrow as pa
import pytest

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column, TableSchema
from draftmark.model.estimation.model_set import ModelSet
from draftmark.sql.aggregation import Aggregation, And, ColumnKey, Measure, RangeCondition, TimeBucketKey
from tests.model.local_table import LocalTable
from tests.model.model_helpers import HOUR_US, SCHEMA, START_US, generate_rows, list_groups, list_misses
from tests.model.model_sets import sample_model, train_model

TYPES = {"t": ColumnType.TIMESTAMP, "s": ColumnType.TEXT, "i": ColumnType.BIGINT, "d": ColumnType.DOUBLE}
ROW_COUNT = 20_000
NUMBERS = np.arange(ROW_COUNT)
BUILDERS = [train_model, partial(sample_model, sample_rate=0.1)]


def create_table(columns, **options):
    """The first letter of a column's name gives its type."""
    schema = TableSchema("t", tuple(Column(name, TYPES[name[0]]) for name in columns), **options)
    return schema, pa.table(columns).cast(schema.to_arrow())


def estimate_groups(model_set, *measures, predicate=None, keys=()):
    return list_groups(model_set.estimate_groups(Aggregation(predicate or And(), keys, measures), 0.95))


@pytest.mark.parametrize("build_model", BUILDERS)
@pytest.mark.parametrize(
    "values",
    [
        np.zeros(ROW_COUNT),
        np.full(ROW_COUNT, -2.5),
        pa.nulls(ROW_COUNT, pa.float64()),
        pa.array(NUMBERS / 3, mask=NUMBERS != 77),
        np.where(NUMBERS == 5, 1e200, NUMBERS * 1e-200),
        (NUMBERS - 10_000) * 1e140,
        1e15 + NUMBERS % 3,
    ],
    ids=["zeros", "constant", "nulls", "one value", "huge outlier", "huge range", "narrow range"],
)
def test_unusual_values_stay_within_their_intervals(build_model, values):
    schema, rows = create_table({"t": START_US + NUMBERS * 10**6, "d": values, "i": NUMBERS % 7}, time_column="t")
    model_set = ModelSet(schema, [build_model(schema, rows)])
    measures = (Measure("count"), Measure("count", "d"), Measure("sum", "d"), Measure("avg", "d"))
    window = RangeCondition("t", ((START_US + 1234, START_US + 15_432 * 10**6),))
    for predicate in (
        And(),
        window,
        RangeCondition("d", ((0.0, None),)),
        And((window, RangeCondition("i", ((2, 4),)))),
    ):
        assert list_misses(model_set, rows, Aggregation(predicate, (), measures), widening=2)[0] == []


@pytest.mark.parametrize("build_model", BUILDERS)
@pytest.mark.parametrize(
    "times",
    [
        np.full(ROW_COUNT, START_US),
        START_US + NUMBERS % 30 * 24 * HOUR_US,
        np.where(NUMBERS < 2, [-(2**55), 2**57] * (ROW_COUNT // 2), START_US + NUMBERS * 10**7),
    ],
    ids=["one instant", "whole days", "distant outliers"],
)
def test_unusual_times_stay_within_their_intervals(build_model, times):
    schema, rows = create_table({"t": times, "s": (NUMBERS % 3).astype(str)}, time_column="t", group_columns=("s",))
    model_set = ModelSet(schema, [build_model(schema, rows)])
    for start_us in (START_US, START_US + 1, START_US + 30 * HOUR_US):
        window = RangeCondition("t", ((start_us, start_us + 100 * HOUR_US),))
        aggregation = Aggregation(window, (ColumnKey("s"), TimeBucketKey("t", "day")), (Measure("count"),))
        assert list_misses(model_set, rows, aggregation, widening=2)[0] == []


@pytest.mark.parametrize("build_model", BUILDERS)
def test_table_without_options_or_numbers(build_model):
    schema, rows = create_table({"s": np.where(NUMBERS == 9, "rare", "common")})
    groups = estimate_groups(ModelSet(schema, [build_model(schema, rows)]), Measure("count"), keys=(ColumnKey("s"),))
    assert groups.keys() == {("rare",), ("common",)}
    assert groups["rare",][0][1] <= 1 <= groups["rare",][0][2]


@pytest.mark.parametrize("build_model", BUILDERS)
def test_unfiltered_totals_of_every_key_are_exact(build_model):
    schema, rows = create_table(
        {"s": np.minimum(NUMBERS, 5000).astype(str), "i": NUMBERS % 2 * 8}, group_columns=("s",)
    )
    groups = estimate_groups(
        ModelSet(schema, [build_model(schema, rows)]), Measure("count"), Measure("sum", "i"), keys=(ColumnKey("s"),)
    )
    assert len(groups) == 5001
    assert groups["17",] == [(1, 1, 1), (8, 8, 8)]
    assert groups["5000",] == [(15_000,) * 3, (60_000,) * 3]


@pytest.mark.parametrize("build_model", BUILDERS)
def test_identifier_text_is_counted_and_filtered(build_model):
    numbers = np.arange(100_000)
    schema, rows = create_table({"s": pa.array(numbers.astype(str), mask=numbers % 4 == 0)})
    table = LocalTable.fit(schema, rows, lambda draw: ModelSet(schema, [build_model(schema, rows, seed=draw)]))
    table.assert_each_cell_covers("SELECT COUNT(s) FROM t", "SELECT COUNT(*) FROM t WHERE s = '7'")
    assert table.list_cells("SELECT COUNT(s) FROM t")[0].relative_half_width < 0.02


def test_empty_table():
    model_set = ModelSet(SCHEMA, [])
    measures = (Measure("count"), Measure("sum", "weight"), Measure("avg", "margin"), Measure("min", "weight"))
    assert estimate_groups(model_set, *measures) == {(): [(0, 0, 0), *[(None,) * 3] * 3]}
    for keys in ((ColumnKey("lane"), ColumnKey("depot")), (TimeBucketKey("ts", "day"), ColumnKey("status"))):
        assert estimate_groups(model_set, *measures, keys=keys) == {}


@pytest.mark.parametrize("build_model", BUILDERS)
def test_query_with_an_older_schema_reads_models_with_added_columns(build_model):
    schema = msgspec.structs.replace(SCHEMA, columns=(*SCHEMA.columns, Column("s", ColumnType.TEXT)))
    rows = generate_rows(2, 9000).append_column("s", [["x"] * 9000]).cast(schema.to_arrow())
    models = [sample_model(SCHEMA, generate_rows(1, 9000), 0.2), build_model(schema, rows)]
    older, newer = (
        estimate_groups(ModelSet(each, models), Measure("count"), keys=(ColumnKey("status"),))
        for each in (SCHEMA, schema)
    )
    assert older == newer


def test_added_columns_are_null_in_older_models():
    schema = msgspec.structs.replace(
        SCHEMA, columns=(*SCHEMA.columns, Column("s", ColumnType.TEXT), Column("d", ColumnType.DOUBLE))
    )
    old_rows, new_rows = generate_rows(1, 9000), generate_rows(2, 10)
    new_rows = new_rows.append_column("s", [["x"] * 10]).append_column("d", [[2.0] * 10]).cast(schema.to_arrow())
    models = [
        train_model(SCHEMA, old_rows),
        sample_model(SCHEMA, old_rows, 0.2),
        sample_model(SCHEMA, old_rows[:5], 1.0),
        sample_model(schema, new_rows, 1.0),
    ]
    model_set = ModelSet(schema, models)
    groups = estimate_groups(
        model_set, Measure("count"), Measure("count", "d"), Measure("sum", "d"), keys=(ColumnKey("s"),)
    )
    assert groups == {(None,): [(18_005,) * 3, (0,) * 3, (None,) * 3], ("x",): [(10,) * 3, (10,) * 3, (20.0,) * 3]}
    assert estimate_groups(model_set, Measure("count"), predicate=RangeCondition("d", ((1.0, None),)))[()] == [
        (10,) * 3
    ]


def build_outliers(sentinel):
    numbers = np.arange(200_000)
    values = np.random.default_rng(0).normal(50, 10, len(numbers))
    values[[5, 70_000, 70_001]] = sentinel
    keys = np.where(numbers == 5, "only an outlier", (numbers % 4).astype(str))
    columns = {"t": START_US + numbers * 10**6, "s": keys, "d": values, "i": numbers % 7}
    schema, rows = create_table(columns, time_column="t", group_columns=("s",))
    return ModelSet(schema, [train_model(schema, rows)]), rows


LATE_TIMES = RangeCondition("t", ((START_US + 80_000 * 10**6 + 1, START_US + 190_000 * 10**6),))
FILTERS_WITHOUT_OUTLIERS = [And((LATE_TIMES, RangeCondition("i", ((2, 6),)))), RangeCondition("d", ((45.0, 1e6),))]


@pytest.mark.parametrize("sentinel", [1e9, -3.4e38])
def test_outliers_do_not_hide_the_other_rows(sentinel):
    model_set, rows = build_outliers(sentinel)
    measures = (Measure("count"), Measure("sum", "d"), Measure("avg", "d"), Measure("min", "d"), Measure("max", "d"))
    for predicate in (And(), *FILTERS_WITHOUT_OUTLIERS):
        for group_keys in ((), (ColumnKey("s"),)):
            assert list_misses(model_set, rows, Aggregation(predicate, group_keys, measures), widening=2)[0] == []
    assert estimate_groups(model_set, Measure("count"), keys=(ColumnKey("s"),))["only an outlier",] == [(1, 1, 1)]


@pytest.mark.parametrize("sentinel", [1e9, -3.4e38])
def test_outliers_do_not_widen_the_other_rows(sentinel):
    model_set, _ = build_outliers(sentinel)
    for predicate in FILTERS_WITHOUT_OUTLIERS:
        [(estimate, low, high)] = estimate_groups(model_set, Measure("sum", "d"), predicate=predicate)[()]
        assert high - low < 0.04 * estimate


def test_integer_sums_are_not_exact_beyond_the_precision_of_a_double():
    schema, rows = create_table({"i": [2**53 + 1]})
    [(_, low, high)] = estimate_groups(ModelSet(schema, [sample_model(schema, rows, 1.0)]), Measure("sum", "i"))[()]
    assert low <= 2**53 + 1 <= high
