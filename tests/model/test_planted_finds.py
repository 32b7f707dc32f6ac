"""The failures that the independent test of the synopses found. See journal/independent-test-synopses.md."""

from datetime import datetime
from functools import cache

import numpy as np
import pyarrow as pa
import pytest

from draftmark.model.estimation.model_set import ModelSet
from draftmark.model.estimation.store import StoredSynopsis
from draftmark.model.fitting.folding import fit_synopsis
from draftmark.model.fitting.merging import subtract_synopsis
from draftmark.sql.binding.literals import MAX_TIMESTAMP_US
from tests.model.fitting_tables import plan_rows
from tests.model.local_table import LocalTable, create_rows

ROW_COUNT = 100_000


def generate_rows(type_name, values, lane_count=5):
    random, row_count = np.random.default_rng(1), len(values)
    return create_rows(
        f"CREATE TABLE events (ts TIMESTAMP, lane INTEGER, x {type_name}, y DOUBLE PRECISION) "
        "WITH (time_column = 'ts', group_columns = 'lane')",
        np.arange(row_count) * 10**6,
        random.integers(0, lane_count, row_count),
        values,
        random.random(row_count),
    )


def list_coverage(table, sql, selection=""):
    """Return whether each interval holds. `sql` has the outputs `lane` and `value`."""
    exact_sql = sql.format("").replace(" ORDER BY 2 DESC LIMIT 200", "")  # The estimates select other lanes.
    expected = {row["lane"]: row["value"] for row in table.answer_from_rows(exact_sql).table.to_pylist()}
    rows = table.answer_from_models(sql.format(selection) if "{}" in sql else f"{sql} {selection}").table.to_pylist()
    return [row["value_low"] <= expected[row["lane"]] <= row["value_high"] for row in rows]


@pytest.mark.parametrize(
    ("type_name", "sentinel"), [("BIGINT", 10**15 - 1), ("FLOAT8", 1e18), ("FLOAT8", 3.4e38), ("FLOAT8", 1.7e308)]
)
def test_sums_hold_after_the_deletion_of_large_values(type_name, sentinel):
    values = np.random.default_rng(0).integers(1, 100, ROW_COUNT).astype(type(sentinel))
    values[::10] = sentinel
    schema, rows = generate_rows(type_name, values)
    plan = plan_rows(schema, rows[::7])
    synopsis, deleted = fit_synopsis(schema, plan, [rows], 16), rows.filter(values == sentinel)
    is_sampled_row_deleted = synopsis.sample.columns["x"].to_numpy() == sentinel
    synopsis = subtract_synopsis(synopsis, fit_synopsis(schema, plan, [deleted]), is_sampled_row_deleted)
    table = LocalTable(schema, rows.filter(values != sentinel), ModelSet(schema, [StoredSynopsis(synopsis)]))
    for function in ("SUM", "AVG"):
        coverage = list_coverage(table, f"SELECT lane, {function}(x) AS value FROM events GROUP BY 1")
        assert sum(coverage) >= 4


@cache
def build_equal_lanes(seed):
    rows = generate_rows("FLOAT8", np.random.default_rng(0).lognormal(size=400_000), lane_count=500)
    return LocalTable.build_in_state("settled", *rows, seed=seed)


@cache
def build_identical_lanes(seed):
    """Exactly 200 rows of each of 500 lanes have x > 1 and y < 0.5."""
    schema, _ = generate_rows("FLOAT8", np.zeros(1))
    order = np.random.default_rng(0).permutation(400_000)
    values = (np.arange(400_000) * 10**6, order % 500, 0.5 + order // 500 % 2, 0.25 + order // 1000 % 2 / 2)
    rows = pa.table(list(values), names=schema.to_arrow().names).cast(schema.to_arrow())
    return LocalTable.build_in_state("settled", schema, rows, seed=seed)


LANE_COUNTS = "SELECT lane, COUNT(*) AS value FROM events WHERE x > 1 AND y < 0.5 GROUP BY 1"
RANKED_COUNTS = f"SELECT *, rank() OVER (ORDER BY value DESC) AS position FROM ({LANE_COUNTS}) AS lanes"
SERIES_LIMIT = LANE_COUNTS.replace("SELECT lane, COUNT(*) AS value", "SELECT lane") + " ORDER BY COUNT(*) DESC LIMIT 1"


@pytest.mark.parametrize(
    ("sql", "selection"),
    [
        (LANE_COUNTS, "ORDER BY value DESC LIMIT 1"),
        (LANE_COUNTS, "ORDER BY -value LIMIT 1"),
        (LANE_COUNTS, "HAVING COUNT(*) > 230"),
        (f"SELECT * FROM ({LANE_COUNTS}) AS lanes", "ORDER BY value DESC LIMIT 1"),
        (f"SELECT * FROM ({LANE_COUNTS}) AS lanes", "WHERE value > 230"),
        (f"SELECT * FROM ({LANE_COUNTS} ORDER BY 2 DESC LIMIT 200) AS lanes", "ORDER BY value DESC LIMIT 1"),
        (f"SELECT lane, SUM(value) AS value FROM ({LANE_COUNTS}) AS lanes GROUP BY 1", "ORDER BY 2 DESC LIMIT 1"),
        (f"SELECT lane, value FROM ({RANKED_COUNTS}) AS ranked", "WHERE position = 1"),
        (LANE_COUNTS.replace("AS value", "AS value, SUM(COUNT(*)) OVER ()"), "ORDER BY value DESC LIMIT 1"),
        (LANE_COUNTS.replace("AS value", "AS value, SUM(COUNT(*)) OVER ()"), "HAVING COUNT(*) > 230"),
        (f"{LANE_COUNTS} UNION ALL SELECT -1, 0", "ORDER BY value DESC LIMIT 1"),
        (LANE_COUNTS.replace("lane", "CASE WHEN lane < 499 THEN lane ELSE -1 END AS lane"), "ORDER BY 2 DESC LIMIT 1"),
        (LANE_COUNTS.replace("GROUP BY 1", "{} GROUP BY 1"), f"AND lane IN ({SERIES_LIMIT})"),
    ],
)
def test_selected_groups_are_covered(sql, selection):
    coverage = np.concatenate([list_coverage(build_equal_lanes(seed), sql, selection) for seed in range(8)])
    assert len(coverage) >= 8 and coverage.mean() >= 0.95


@pytest.mark.parametrize(("operator", "expected"), [(">", 0), ("<=", 500)])
def test_count_of_groups_beside_a_threshold_is_covered(operator, expected):
    sql = f"SELECT COUNT(*) AS value FROM ({LANE_COUNTS} HAVING COUNT(*) {operator} 200) AS lanes"
    rows = [build_identical_lanes(seed).answer_from_models(sql).table.to_pylist()[0] for seed in range(8)]
    assert sum(row["value_low"] <= expected <= row["value_high"] for row in rows) >= 7


def test_maximum_can_be_the_last_timestamp():
    values = np.arange(ROW_COUNT) * 10**6
    values[::10] = MAX_TIMESTAMP_US
    table = LocalTable.build_in_state("settled", *generate_rows("TIMESTAMP", values))
    (row,) = table.answer_from_models("SELECT MAX(x) AS value FROM events WHERE y < 0.4").table.to_pylist()
    assert row["value_low"] <= row["value"] <= row["value_high"] == datetime.max


def test_deviation_of_close_large_integers_is_covered():
    values = 2**60 + np.random.default_rng(0).integers(0, 100, ROW_COUNT)
    table = LocalTable.build_in_state("settled", *generate_rows("BIGINT", values))
    assert all(list_coverage(table, "SELECT lane, STDDEV(x) AS value FROM events WHERE y < 0.4 GROUP BY 1"))


@pytest.mark.parametrize("scale", [1e160, 1e-170])
def test_sums_of_extreme_magnitudes_are_covered(scale):
    values = scale * np.random.default_rng(0).lognormal(size=ROW_COUNT)
    table = LocalTable.build_in_state("settled", *generate_rows("FLOAT8", values, lane_count=40))
    assert np.mean(list_coverage(table, "SELECT lane, SUM(x) AS value FROM events WHERE y < 0.37 GROUP BY 1")) >= 0.9
