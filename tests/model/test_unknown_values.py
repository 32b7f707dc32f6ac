"""What a model has not evaluated or does not store must not pass for all rows, no group or a value."""

from functools import cache

import msgspec
import numpy as np
import pyarrow as pa
import pytest

from draftmark.bench.accuracy import SmallTable
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.estimation.model_set import ModelSet
from draftmark.sql.aggregation import ExpressionCondition
from draftmark.sql.planning.filters import FilterCompiler, Prerequisites
from tests.model.local_table import LocalTable, create_rows
from tests.model.model_helpers import SCHEMA, generate_rows, infer_table
from tests.model.model_sets import STATE_NAMES, build_model_set, fit_parts, sample_model

SHIFTS = SmallTable(
    *create_rows(
        "CREATE TABLE shifts (code BIGINT, shift TEXT, floor BIGINT)",
        range(1, 23),
        ["night"] * 4 + ["day"] * 16 + [None] * 2,
        [1, 2] * 11,
    )
)


@cache
def build_table(state):
    return LocalTable.build_in_state(state, SCHEMA, generate_rows(1, 5000 if state == "points" else 60_000), SHIFTS)


@pytest.mark.parametrize("state", STATE_NAMES)
@pytest.mark.parametrize("new_row_count", [0, 1000])
def test_rows_before_an_added_column_form_its_null_group(state, new_row_count):
    numbers = np.arange(50_000 + new_row_count)
    columns = {"carrier": numbers % 30, "depot": pa.array((numbers % 100).astype(str), mask=numbers < 50_000)}
    schema, rows = infer_table(columns, "carrier")
    old_schema = msgspec.structs.replace(schema, columns=schema.columns[:1])
    models = build_model_set(old_schema, rows[:50_000].select([0]), state).models
    models += [sample_model(schema, rows[50_000:], 1.0)] if new_row_count else []
    table = LocalTable(schema, rows, ModelSet(schema, models))
    table.assert_exact_answer("SELECT depot, COUNT(*) FROM events GROUP BY 1 ORDER BY 1")
    table.assert_exact_answer("SELECT depot, COUNT(*) FROM events WHERE carrier > 0 GROUP BY 1 ORDER BY 2 DESC LIMIT 1")


@pytest.mark.parametrize("state", ["points", *STATE_NAMES])
@pytest.mark.parametrize("column", ["depot", "pieces", "lane"])
@pytest.mark.parametrize(
    "template",
    [
        "SELECT COUNT(DISTINCT {}) AS n FROM shipments WHERE margin > 0.7 * weight",
        "SELECT COUNT(DISTINCT {}) FILTER (WHERE pieces > depot + 15) AS n FROM shipments",
        "SELECT COUNT(DISTINCT {}) AS n FROM shipments WHERE depot = 3 OR margin * depot > 10 * weight",
    ],
)
def test_distinct_count_applies_a_row_expression(state, column, template):
    table, sql = build_table(state), template.format(column)
    (expected,) = table.answer_from_rows(sql).table.to_pylist()
    try:
        (actual,) = table.answer_from_models(sql).table.to_pylist()
    except DraftmarkError as error:
        assert error.code is ErrorCode.NEEDS_EXACT and state != "points" and column == "pieces"
    else:
        assert actual == expected or state != "points"
        table.assert_each_cell_covers(sql)


@pytest.mark.parametrize("state", ["points", *STATE_NAMES])
@pytest.mark.parametrize("keys", ["shift", "shift, floor"])
@pytest.mark.parametrize(
    "join",
    [
        "JOIN shifts ON code = extract(hour FROM ts)",
        "LEFT JOIN shifts ON code = extract(hour FROM ts AT TIME ZONE 'UTC' AT TIME ZONE 'Asia/Kathmandu')::int + 1",
        "LEFT JOIN shifts ON code = extract(isodow FROM ts)",
    ],
)
def test_join_on_a_calendar_field_divides_the_rows(state, keys, join):
    table, sql = build_table(state), f"SELECT {keys}, COUNT(*) FROM shipments {join} GROUP BY {keys}"
    table.assert_each_cell_covers(sql)
    assert all(cell.expected - 0.06 * len(table.rows) < cell.low for cell in table.list_cells(sql))


def test_calendar_condition_without_its_days_is_a_row_expression():
    plan = build_table("points").plan_query("SELECT COUNT(*) FROM shipments WHERE extract(hour FROM ts) = 3")
    predicate = FilterCompiler(Prerequisites(), False).compile_condition(plan.stage.source.rows.condition)
    assert isinstance(predicate, ExpressionCondition)


def replace_column(rows, name, values):
    return rows.set_column(rows.column_names.index(name), name, values).cast(rows.schema)


def fit_windows(parts):
    """The first of `parts` decides the plan."""
    windows = [("window", rows) for rows in parts]
    return LocalTable.fit(SCHEMA, pa.concat_tables(parts), lambda draw: fit_parts(SCHEMA, windows, 2, draw))


@pytest.mark.parametrize("frequent_row_count", [0, 1000])
def test_later_window_has_the_first_nulls_of_an_identifier(frequent_row_count):
    parts = []
    for step, null_share in enumerate((0, 0.02, 0.01)):
        rows, numbers = generate_rows(step, 70_000, 10 * step, 10), 70_000 * step + np.arange(70_000)
        numbers[:frequent_row_count] = -1
        is_null = np.random.default_rng(step + 10).random(len(rows)) < null_share
        parts.append(replace_column(rows, "status", pa.array(numbers.astype(str), mask=is_null)))
        fit_windows(parts).assert_each_cell_covers(
            "SELECT COUNT(status), COUNT(*) FILTER (WHERE status IS NULL) FROM shipments"
        )


def test_models_of_other_group_columns_do_not_answer():
    table, schema = build_table("settled"), SCHEMA.replace_group_columns(("lane", "pieces"))
    table = LocalTable(schema, table.rows, ModelSet(schema, table.model_set.models))
    with pytest.raises(DraftmarkError, match="other group columns"):
        table.answer_from_models("SELECT COUNT(*) FROM shipments WHERE pieces = 3")


def test_sampled_rows_keep_a_value_that_is_frequent_only_in_other_rows():
    """After the first rows, the status "-1" is too rare to list, but is that of all rows of ten new lanes."""
    parts = []
    for step, row_count in enumerate((1000, 30)):
        rows, numbers = generate_rows(step, 70_000, 10 * step, 10), 70_000 * step + np.arange(70_000)
        numbers[:row_count] = -1
        lanes = [f"new-{index % 10}" for index in range(30 * step)] + rows["lane"].to_pylist()[30 * step :]
        rows = replace_column(rows, "lane", pa.array(lanes))
        parts.append(replace_column(rows, "status", pa.array(numbers.astype(str))))
    table = fit_windows(parts)
    table.assert_each_cell_covers("SELECT COUNT(*) FROM shipments WHERE status = '-1'")
    answer = table.answer_from_models("SELECT DISTINCT lane FROM shipments WHERE status <> '-1' AND lane LIKE 'new%'")
    assert all(answer.table["may_be_empty"].to_pylist())
