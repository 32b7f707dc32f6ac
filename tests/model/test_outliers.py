"""A few stray times or huge values must not change the answers about the other rows."""

import math

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest

from draftmark.bench.offline_models import DEFAULT_SETTINGS
from draftmark.errors import DraftmarkError
from draftmark.model.estimation.evaluation import Evaluation
from draftmark.model.estimation.model_set import ModelSet
from draftmark.model.estimation.store import StoredSynopsis
from draftmark.model.fitting.folding import fit_synopsis
from draftmark.model.fitting.merging import merge_synopses, subtract_synopsis
from draftmark.model.fitting.reports import create_initial_plan
from draftmark.sql.time_zones import DAY_US
from tests.model.local_table import LocalTable, create_rows
from tests.model.model_sets import STATE_NAMES

ROW_COUNT = 200_000
FIRST_DAY_US = int(np.datetime64("2026-03-02", "us").astype(np.int64))
HOURLY_COUNTS = "SELECT date_trunc('hour', ts), COUNT(*) FROM events WHERE x > 0.37 GROUP BY 1"


def generate_rows(stray_days=(), sentinels=()):
    """The rows span 14 days. The sentinels are the first values of lane 0."""
    random = np.random.default_rng(0)
    times, values = FIRST_DAY_US + np.arange(ROW_COUNT) * (14 * DAY_US // ROW_COUNT), random.gamma(9, 1, ROW_COUNT)
    times[random.choice(ROW_COUNT, len(stray_days), replace=False)] = np.array(stray_days, np.int64) * DAY_US
    values[4 * np.arange(len(sentinels))] = sentinels
    return create_rows(
        "CREATE TABLE events (ts TIMESTAMP, lane BIGINT, x FLOAT8, cost FLOAT8, customer BIGINT, account TEXT) "
        "WITH (time_column = 'ts', group_columns = 'lane')",
        times,
        np.arange(ROW_COUNT) % 4,
        random.random(ROW_COUNT),
        values,
        random.integers(0, 50_000, ROW_COUNT),
        pa.array(random.integers(0, 500_000, ROW_COUNT)).cast(pa.string()),
    )


def fit_first_delta(schema, rows, seed=0):
    return fit_synopsis(schema, create_initial_plan(schema, DEFAULT_SETTINGS).plan, [rows], 8, seed)


def build_table(state, schema, rows):
    if state != "first_deltas":
        return LocalTable.build_in_state(state, schema, rows)

    def fit_models(draw):
        deltas = [fit_first_delta(schema, rows[host::64], 64 * draw + host) for host in range(64)]
        return ModelSet(schema, [StoredSynopsis(merge_synopses(deltas))])

    return LocalTable.fit(schema, rows, fit_models)


@pytest.mark.parametrize("state", [*STATE_NAMES, "first_deltas"])
@pytest.mark.parametrize("stray_days", [[0] * 200 + [46_000] * 20, range(0, 60_000, 2000)], ids=["two", "scattered"])
def test_stray_times_add_only_their_own_groups(state, stray_days):
    table = build_table(state, *generate_rows(stray_days))
    assert table.answer_from_models(HOURLY_COUNTS).table.num_rows == 14 * 24 + len(set(stray_days))
    table.assert_coverage(HOURLY_COUNTS)


def test_too_many_groups_of_time_are_refused_before_any_pass(monkeypatch):
    table = build_table("first_deltas", *generate_rows())
    monkeypatch.delattr(Evaluation, "estimate_groups")
    with pytest.raises(DraftmarkError, match="more than 1,000,000 groups"):
        table.answer_from_models("SELECT date_trunc('second', ts), COUNT(*) FROM events GROUP BY 1")


def test_deleted_stray_times_leave_no_groups():
    schema, rows = generate_rows([0, 46_000])
    synopsis, is_stray = fit_first_delta(schema, rows), lambda times: np.abs(times - FIRST_DAY_US) > 100 * DAY_US
    deleted = fit_first_delta(schema, rows.filter(is_stray(rows["ts"].cast(pa.int64()).to_numpy())))
    synopsis = subtract_synopsis(synopsis, deleted, is_stray(synopsis.sample.columns["ts"].cast(pa.int64()).to_numpy()))
    table = LocalTable(schema, rows, ModelSet(schema, [StoredSynopsis(synopsis)]))
    assert table.answer_from_models(HOURLY_COUNTS).table.num_rows == 14 * 24


@pytest.mark.parametrize("state", ["settled", "streaming"])
@pytest.mark.parametrize("sentinels", [[1e9] * 3, [1e18] * 3, [-3.4e38] * 3], ids=str)
def test_sentinels_do_not_widen_the_sums_of_other_rows(state, sentinels):
    table = build_table(state, *generate_rows(sentinels=sentinels))
    statements = [
        "SELECT SUM(cost) FROM events WHERE ts > '2026-03-04 10:10'",
        "SELECT lane, SUM(cost), AVG(cost) FROM events WHERE ts > '2026-03-04 10:10' AND x > 0.37 GROUP BY 1",
        "SELECT SUM(cost) FROM events WHERE cost BETWEEN 5 AND 1e6",
    ]
    assert max(cell.relative_half_width for cell in table.list_cells(*statements)) < 0.1
    table.assert_each_cell_covers(
        *statements,
        "SELECT lane, SUM(cost) FROM events GROUP BY 1",
        "SELECT lane, SUM(cost), MIN(cost), SUM(cost * x), MIN(cost * x) FROM events WHERE x > 0.01 GROUP BY 1",
    )


@pytest.mark.parametrize("state", ["settled", "many_hosts"])
def test_sentinels_that_cancel_do_not_hide_the_other_rows(state):
    schema, rows = generate_rows(sentinels=[3.4e38, *[0] * 40_000, -3.4e38])
    answer = build_table(state, schema, rows).answer_from_models("SELECT SUM(cost) FROM events WHERE x > 0.001")
    _, low, high, *_ = (column[0].as_py() for column in answer.table.columns)
    assert low <= math.fsum(rows["cost"].filter(pc.greater(rows["x"], 0.001)).to_numpy()) <= high


@pytest.mark.parametrize("state", ["streaming", "deltas"])
def test_small_table_counts_the_distinct_values_of_any_column(state):
    table = build_table(state, *generate_rows())
    for name in ("customer", "account"):
        [cell] = table.list_cells(f"SELECT COUNT(DISTINCT {name}) FROM events")
        assert cell.low <= cell.expected <= cell.high and cell.relative_half_width < 0.02
