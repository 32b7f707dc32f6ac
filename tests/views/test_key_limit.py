"""Group columns with too many values leave the models, and return when there is room."""

import numpy as np
import pyarrow as pa
import pytest

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column, TableSchema
from draftmark.cluster import admin
from draftmark.controller import key_limit
from draftmark.controller.key_limit import choose_coarsening, estimate_key_counts, sketch_keys
from draftmark.controller.view import Coarsening, Cut, ModelKind, ModelRecord, RowRange, TableView
from draftmark.sql.aggregation import Aggregation, And, ColumnKey, Measure
from draftmark.storage.model_files import FileReference
from tests.views.harness import run_scenario, wait_for_row_count, wait_for_state


def sketch_rows(rows):
    return sketch_keys([column.unique() for column in rows.columns])


@pytest.mark.parametrize("raised_limit", [30_000, 0])
def test_table_with_too_many_keys_is_coarsened_until_the_limit_is_raised(tmp_path, monkeypatch, raised_limit):
    by_lane = Aggregation(And(), (ColumnKey("lane"),), (Measure("count", None),))

    async def scenario(cluster):
        await admin.update_settings(cluster.context, {"max_table_key_count": 3000})
        schema = await cluster.create_table()
        await cluster.insert_rows(schema, 20_000, lane_count=5000)
        await wait_for_state(cluster, schema, "coarsened")
        await wait_for_row_count(cluster.views, schema, 20_000)
        await cluster.restart_nodes(deletes_models=True)
        view = await cluster.acquire_view(await cluster.insert_rows(schema, 1))
        assert view.get_table_statistics(schema).unmodeled_group_columns == ("lane",)
        await wait_for_row_count(cluster.views, schema, 20_001)
        view = await cluster.acquire_view()
        assert view.get_table_statistics(schema).training_state == "coarsened"
        assert view.get_model_set(schema).schema.group_columns == ()

        await admin.update_settings(cluster.context, {"max_table_key_count": raised_limit})
        await cluster.insert_rows(schema, 1)
        await wait_for_row_count(cluster.views, schema, 20_002)
        await wait_for_state(cluster, schema, "ok")
        estimates = (await cluster.acquire_view()).get_model_set(schema).estimate_groups(by_lane, 0.95)
        assert sum(estimates.measures[0].estimate.to_pylist()) == 20_002

    run_scenario(tmp_path, scenario)


def test_table_with_the_most_keys_is_coarsened_while_all_tables_exceed_the_model_budget(tmp_path, monkeypatch):
    monkeypatch.setattr(key_limit, "_MIN_TOTAL_KEY_LIMIT", 0)

    async def scenario(cluster):
        await admin.update_settings(cluster.context, {"model_budget_bytes": 4_000_000})  # For 10,000 keys.
        schemas = [await cluster.create_table(name) for name in ("largest", "second", "third")]
        for schema, row_count in zip(schemas, (6000, 3500, 3500), strict=True):
            await cluster.insert_rows(schema, row_count, lane_count=10**12)
        await wait_for_state(cluster, schemas[0], "coarsened")
        view = await cluster.acquire_view()
        assert "model_budget_bytes" in view.get_table_statistics(schemas[0]).training_problem
        assert [view.get_table_statistics(schema).training_state for schema in schemas[1:]] == ["ok", "ok"]
        await wait_for_row_count(cluster.views, schemas[0], 6000)
        for schema in schemas[1:]:
            await cluster.drop_table(schema)
        await wait_for_state(cluster, schemas[0], "ok")

    run_scenario(tmp_path, scenario, node_count=1)


def create_keyed_table(key_count, window_count=1):
    sketch, rows = sketch_keys([pa.array(np.arange(key_count))]), RowRange(Cut(0), Cut(1), key_count)
    model = ModelRecord(rows, ModelKind.WINDOW, FileReference("", 1, ("node",)), key_sketch=sketch)
    return TableView((model,) * window_count)


@pytest.mark.parametrize(("budget_bytes", "expected_ids"), [(800_000_000, []), (500_000_000, ["0"])])
def test_keys_are_omitted_only_if_they_exceed_the_budget(budget_bytes, expected_ids):
    schema = TableSchema("events", (Column("a", ColumnType.BIGINT),), group_columns=("a",))
    tables = {str(index): create_keyed_table(count, 9) for index, count in enumerate((700_000, 450_000, 450_000))}
    changes = key_limit.plan_budget_coarsenings(dict.fromkeys(tables, schema), tables, budget_bytes, 8_000_000)
    assert list(changes) == expected_ids


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="omitted keys are assumed to grow with the rows")
def test_table_whose_keys_have_stopped_growing_regains_its_columns_under_a_higher_budget():
    schema = TableSchema("events", (Column("a", ColumnType.BIGINT),), group_columns=("a",))
    schemas = {"0": schema}
    (coarsening,) = key_limit.plan_budget_coarsenings(schemas, {"0": create_keyed_table(2**21)}, 1, 8_000_000).values()
    model = ModelRecord(RowRange(Cut(0), Cut(1), 20_000_000), ModelKind.WINDOW, FileReference("", 1, ("node",)))
    tables = {"0": TableView((model,), coarsening=coarsening)}
    assert key_limit.plan_budget_coarsenings(schemas, tables, 32_000_000_000, 8_000_000) == {"0": None}


def test_tables_regain_their_columns_one_at_a_time_and_only_with_room_for_their_growth():
    schema = TableSchema("events", (Column("a", ColumnType.BIGINT),), group_columns=("a",))

    def plan_changes(row_counts, has_successor=False):
        tables = {
            str(index): TableView(
                (ModelRecord(RowRange(Cut(0), Cut(1), row_count), ModelKind.WINDOW, FileReference("", 1, ("node",))),),
                coarsening=Coarsening(("a",), 8_000_000, 1.0),
                successor=TableView() if has_successor and index else None,
            )
            for index, row_count in enumerate(row_counts)
        }
        return key_limit.plan_budget_coarsenings(dict.fromkeys(tables, schema), tables, 400_000_000, 8_000_000)

    assert plan_changes([700_000, 600_000]) == {"1": None}
    assert plan_changes([700_000, 600_000], has_successor=True) == plan_changes([950_000]) == {}


@pytest.mark.parametrize(
    ("value_counts", "expected_columns"),
    [((30, 10, 5, 20_000), None), ((30, 10, 5, 200_000), ("d",)), ((10_000, 20_000, 30_000, 40_000), ("b", "c", "d"))],
)
def test_keys_are_counted_once_across_models_and_the_largest_columns_are_omitted(value_counts, expected_columns):
    types = (ColumnType.TEXT, ColumnType.BIGINT) * 2
    schema = TableSchema("events", tuple(map(Column, "abcd", types)), group_columns=tuple("abcd"))
    codes = np.random.default_rng(1).integers(0, value_counts, (100_000, 4))
    arrays = [pa.array(values) for values in codes.T]
    arrays[::2] = [array.cast(pa.string()) for array in arrays[::2]]
    rows = pa.table(arrays, list("abcd"))
    starts = range(0, 100_000, 10_000)
    sketches = [sketch_rows(rows.slice(start, 10_000)) for start in starts]
    expected_counts = [len(np.unique(values)) for values in codes.T]
    assert estimate_key_counts(sketches) == pytest.approx(expected_counts, rel=0.2)
    models = tuple(
        ModelRecord(RowRange(Cut(0), Cut(1), 1), ModelKind.DELTA, None, key_sketch=each) for each in sketches
    )
    coarsening = choose_coarsening(schema, TableView(models), 50_000)
    assert (coarsening and coarsening.omitted_columns) == expected_columns


def test_long_group_values_count_toward_the_key_limit_by_their_bytes():
    rows = pa.table({"a": pa.array([None, "", *(f"{index:06400}" for index in range(2000))])})
    sketches = [sketch_rows(rows.slice(start, 500)) for start in range(0, 2000, 250)]
    assert estimate_key_counts(sketches) == pytest.approx([2000 * 6400 / 128], rel=0.2)
