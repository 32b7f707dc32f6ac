"""Products, comparisons, extremes and top identifiers, beside outliers and NULLs."""

from functools import cache

import msgspec
import numpy as np
import pyarrow as pa
import pytest

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column
from draftmark.errors import DraftmarkError
from draftmark.model.estimation.model_set import ModelSet
from tests.model.local_table import LocalTable
from tests.model.model_helpers import HOUR_US, draw_zipf, encode_text, infer_table
from tests.model.model_sets import STATE_NAMES, fit_parts, train_model
from tests.model.redraws import assert_each_cell_covers

ROW_COUNT = 200_000
FIRST_DAY_US = 20_454 * 24 * HOUR_US  # 2026-01-01
TWO_DAYS = "ts >= '2026-01-02' AND ts < '2026-01-04'"
STATEMENTS = [
    "SELECT SUM(weight * cost), AVG(weight * cost), COUNT(weight * cost) FROM events",
    "SELECT site, SUM(weight * (1 - pieces) / 1000), AVG(pieces * pieces) FROM events WHERE kind = '1' GROUP BY 1",
    "SELECT kind, SUM(weight - cost) FROM events WHERE site <> 2 GROUP BY 1",
    "SELECT date_trunc('day', ts), COUNT(*), SUM(weight * cost) FROM events GROUP BY 1",
    "SELECT kind, COUNT(*) FROM events WHERE weight = cost GROUP BY 1",
    "SELECT kind, COUNT(*) FROM events WHERE cost - weight >= 0 GROUP BY 1",
    "SELECT COUNT(*) FILTER (WHERE weight > cost), COUNT(*) FILTER (WHERE pieces <> cost) FROM events",
    f"SELECT site, MAX(cost), MIN(cost), MAX(pieces), COUNT(*) FROM events WHERE {TWO_DAYS} GROUP BY 1",
    "SELECT kind, MIN(cost), AVG(cost * pieces) FROM events GROUP BY 1",
    "SELECT SUM(weight * cost), MAX(cost) FROM events WHERE kind = 'absent'",
    "SELECT site, MAX(cost) FROM events WHERE ts < '2026-01-02 07:00' GROUP BY 1",
    "SELECT extract(hour FROM ts), MAX(cost) FROM events GROUP BY 1",
    "SELECT site, SUM(pieces * pieces / 2), SUM(weight * weight * pieces), SUM(weight * cost) FROM events GROUP BY 1",
    "SELECT site, COUNT(*), SUM(weight) FROM events WHERE weight > cost GROUP BY 1",
    "SELECT site, COUNT(*) FROM events WHERE weight > 2 * cost GROUP BY 1",
    "SELECT site, SUM(weight::int * pieces) FROM events GROUP BY 1",
]


@cache
def generate_table():
    random = np.random.default_rng(1)
    kinds, weights = draw_zipf(random, 4, ROW_COUNT), random.lognormal(3, 1, ROW_COUNT)
    weights[[5, 150_000]] = 1e9  # Outliers.
    costs = np.where(random.random(ROW_COUNT) < 0.3, weights, random.lognormal(3, 1, ROW_COUNT))
    columns = {
        "ts": pa.array(FIRST_DAY_US + np.arange(ROW_COUNT) * (96 * HOUR_US // ROW_COUNT), pa.timestamp("us")),
        "site": random.integers(0, 3, ROW_COUNT),
        "kind": encode_text(kinds, random.random(ROW_COUNT) < 0.05),
        "weight": weights,
        "cost": pa.array(costs, mask=(kinds == 3) | (random.random(ROW_COUNT) < 0.1)),
        "pieces": random.geometric(0.1, ROW_COUNT),
        "user_id": pa.array(
            draw_zipf(random, 100_000, ROW_COUNT) * 2_654_435_761 % 2**40, mask=random.random(ROW_COUNT) < 0.03
        ),
    }
    return infer_table(columns, "site")


@cache
def build_table(state):
    return LocalTable.build_in_state(state, *generate_table())


@pytest.mark.parametrize("state", STATE_NAMES)
def test_intervals_cover_and_exact_cells_are_right(state):
    build_table(state).assert_miss_share(*STATEMENTS)
    assert all(low < high for sql in STATEMENTS for *_, (_, low, high) in build_table(state).list_misses(sql)[0])


@pytest.mark.parametrize("name", ["kind", "floor"])
def test_product_of_a_group_that_the_plan_lacks(name):
    random, row_count = np.random.default_rng(2), 120_000
    codes = random.integers(0, 3, row_count)
    codes[-200:] = 3
    columns = {name: encode_text(codes) if name == "kind" else codes, "x": random.random(row_count)}
    schema, rows = infer_table(columns | {"y": random.random(row_count)})
    windows = [("window", rows[:60_000]), ("window", rows[60_000:])]
    table = LocalTable.fit(schema, rows, lambda draw: fit_parts(schema, windows, 2, draw))
    table.assert_each_cell_covers("SELECT SUM(x * y) FROM events", f"SELECT {name}, SUM(x * y) FROM events GROUP BY 1")


def test_rows_before_an_added_column_count_as_null():
    (schema, rows), random = generate_table(), np.random.default_rng(3)
    new_schema = msgspec.structs.replace(schema, columns=(*schema.columns, Column("tax", ColumnType.DOUBLE)))
    new_rows = rows.append_column("tax", pa.array(random.random(ROW_COUNT), mask=np.arange(ROW_COUNT) < 100_000))
    parts = (schema, rows[:100_000]), (new_schema, new_rows[100_000:])
    table = LocalTable.fit(
        new_schema, new_rows, lambda draw: ModelSet(new_schema, [train_model(*part, seed=draw) for part in parts])
    )
    table.assert_each_cell_covers("SELECT site, SUM(tax * pieces), MAX(tax) FROM events GROUP BY 1")


@pytest.mark.parametrize("state", ["settled", "streaming"])
@pytest.mark.parametrize("aggregate", ["COUNT(*)", "SUM(pieces)"])
def test_top_groups_of_an_identifier(state, aggregate):
    sql = f"SELECT user_id, {aggregate} AS n FROM events WHERE kind = '0' GROUP BY 1 ORDER BY 2 DESC LIMIT 3"
    table = build_table(state)

    def list_missed_ranks(draw):
        pairs = zip(table.redraw(draw).answer_from_models(sql).table.to_pylist(), expected_rows, strict=True)
        return [
            expected["user_id"]
            for row, expected in pairs
            if row["user_id"] != expected["user_id"] or not row["n_low"] <= expected["n"] <= row["n_high"]
        ]

    expected_rows = table.answer_from_rows(sql).table.to_pylist()
    assert_each_cell_covers(list_missed_ranks)
    with pytest.raises(DraftmarkError):
        table.answer_from_models(sql + "000")
