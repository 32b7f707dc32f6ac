"""Inputs on which a plausible model gives a confident wrong answer."""

import math
from datetime import datetime

import numpy as np
import pyarrow as pa
import pytest

from draftmark.bench.offline_models import DEFAULT_SETTINGS
from draftmark.concurrency.query_budget import QueryBudget
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.estimation.model_set import ModelSet
from tests.model.local_table import LocalTable
from tests.model.model_helpers import (
    LAST_DAY_US,
    START_US,
    convert_times,
    draw_zipf,
    encode_text,
    infer_table,
    list_groups,
)
from tests.model.model_sets import STATE_NAMES, sample_model, train_model

ROW_COUNT = 200_000
NUMBERS = np.arange(ROW_COUNT)
TIMES = START_US + NUMBERS * 10**5
in_every_state = pytest.mark.parametrize("state", STATE_NAMES)


class ModelledTable(LocalTable):
    @classmethod
    def build(cls, state, columns, *group_columns):
        return cls.build_in_state(state, *infer_table({"ts": convert_times(TIMES)} | columns, *group_columns))

    def plan_aggregation(self, sql):
        return self.plan_query(sql).aggregations[0]

    def estimate_statement(self, sql):
        return self.model_set.estimate_groups(self.plan_aggregation(sql), 0.95)

    def estimate_cell(self, sql):
        return list_groups(self.estimate_statement(sql))[()][0]

    def assert_refusal(self, sql, message):
        with pytest.raises(DraftmarkError, match=message) as error:
            self.estimate_statement(sql)
        assert error.value.code is ErrorCode.NEEDS_EXACT


@in_every_state
def test_filter_on_one_of_three_group_columns_keeps_its_mean(state):
    random = np.random.default_rng(1)
    keys = {name: random.integers(0, count, ROW_COUNT) for name, count in (("lane", 3000), ("carrier", 4), ("kind", 5))}
    table = ModelledTable.build(state, keys | {"revenue": random.gamma(9, 10, ROW_COUNT) * (keys["kind"] == 4)}, *keys)
    sql = "SELECT carrier, SUM(revenue) FROM events WHERE kind = 4 GROUP BY 1"
    table.assert_each_cell_covers(sql)
    assert all(cell.estimate == pytest.approx(cell.expected, rel=0.1) for cell in table.list_cells(sql))


@in_every_state
def test_groups_without_rows_are_marked(state):
    random = np.random.default_rng(2)
    values = random.uniform(0, np.where(NUMBERS // 36_000 % 2, 100, 99.7))
    table = ModelledTable.build(state, {"site": draw_zipf(random, 5000, ROW_COUNT), "x": values}, "site")
    estimates = table.estimate_statement("SELECT date_trunc('hour', ts), AVG(x) FROM events WHERE x > 99.7 GROUP BY 1")
    is_empty = (estimates.keys[0].to_numpy() - START_US) // 3_600_000_000 % 2 == 0
    assert np.count_nonzero(~is_empty) == 3 and estimates.may_be_empty[is_empty].all()
    for sql in ("SELECT site, AVG(x) FROM events", "SELECT date_trunc('hour', ts), AVG(x) FROM events WHERE x > 50"):
        assert not table.estimate_statement(f"{sql} GROUP BY 1").may_be_empty.any()


def test_totals_of_deltas_within_the_time_range_prove_rows():
    table = ModelledTable.build("deltas", {"site": NUMBERS % 5000}, "site")
    start = convert_times(TIMES)[100].as_py()
    assert not table.estimate_statement(f"SELECT site FROM events WHERE ts >= '{start}' GROUP BY 1").may_be_empty.any()


@in_every_state
def test_timestamps_beyond_the_precision_of_a_double(state):
    last_instant_us = LAST_DAY_US + 86_400 * 10**6 - 1
    extremes = {"valid_to": LAST_DAY_US, "expires_at": last_instant_us}
    table = ModelledTable.build(
        state, {name: convert_times(np.where(NUMBERS == 7, value, TIMES)) for name, value in extremes.items()}
    )
    for condition in (
        "valid_to = '9999-12-31'",
        "expires_at >= '9999-12-31 23:59:59'",
        f"expires_at = '{datetime.max}'",
    ):
        _, low, high = table.estimate_cell(f"SELECT COUNT(*) FROM events WHERE {condition}")
        assert low <= 1 <= high
    assert table.estimate_cell("SELECT COUNT(*) FROM events WHERE valid_to > '9999-12-31'") == (0, 0, 0)
    assert table.estimate_cell("SELECT MAX(expires_at) FROM events") == (last_instant_us,) * 3


@in_every_state
def test_unfiltered_extremes_of_integers_are_exact(state):
    columns = {
        "site": NUMBERS % 7,
        "position": 2**62 + 3 * NUMBERS + 1,
        "size": np.where(NUMBERS == 5, -(2**63), NUMBERS),
    }
    table = ModelledTable.build(state, columns, "site")
    for name, values in (columns | {"ts": TIMES}).items():
        assert table.estimate_cell(f"SELECT MIN({name}) FROM events") == (int(values.min()),) * 3
        assert table.estimate_cell(f"SELECT MAX({name}) FROM events") == (int(values.max()),) * 3


@in_every_state
def test_average_of_rounded_integers_is_not_exact(state):
    _, low, high = ModelledTable.build(state, {"flag": 2**60 + NUMBERS % 5}).estimate_cell(
        "SELECT AVG(flag) FROM events"
    )
    assert low < 2**60 + 2 < high


@in_every_state
@pytest.mark.parametrize("dtype", [np.int64, np.float64])
def test_totals_whose_signs_cancel_include_their_rounding(state, dtype):
    values = np.random.default_rng(3).integers(0, 10**13, ROW_COUNT // 2 - 1)
    table = ModelledTable.build(state, {"x": np.concatenate([values, -values[::-1], [0, 7]]).astype(dtype)})
    for function, expected in (("SUM", 7), ("AVG", 7 / ROW_COUNT)):
        _, low, high = table.estimate_cell(f"SELECT {function}(x) FROM events")
        assert low < expected < high


def test_total_of_repeated_doubles_includes_their_rounding():
    """All additions of 0.1 to a large total round in the same direction."""
    values = np.repeat([0.1, -0.3], [1_500_000, 500_000])
    table = LocalTable.build_in_state("deltas", *infer_table({"x": values}))
    ((*_, low, high),) = table.list_cells("SELECT SUM(x) FROM events")
    assert low <= math.fsum(values) <= high


@pytest.mark.parametrize("state", ["settled", "streaming"])
def test_identifiers_are_not_grouped_as_quantities(state):
    random = np.random.default_rng(4)
    customers = random.permutation(200_000)[draw_zipf(random, 200_000, ROW_COUNT)]
    table = ModelledTable.build(state, {"customer": customers, "minutes": random.geometric(0.02, ROW_COUNT)})
    for clauses in ("", "ORDER BY 2 DESC LIMIT 500", "ORDER BY 2 LIMIT 20"):
        table.assert_refusal(f"SELECT customer, COUNT(*) FROM events GROUP BY 1 {clauses}", "distinct values")
    assert table.estimate_statement("SELECT minutes, COUNT(*) FROM events GROUP BY 1").group_count > 300
    selected = (np.argsort(-np.bincount(customers))[:20, None] + [-1, 0, 1]).ravel()
    table.assert_each_cell_covers(*(f"SELECT COUNT(*) FROM events WHERE customer = {each}" for each in selected))


@in_every_state
@pytest.mark.parametrize("sign", [1, -1])
def test_sentinels_of_one_key_do_not_corrupt_the_others(state, sign):
    values = sign * np.where(NUMBERS % 200 == 0, 1e99, np.random.default_rng(5).uniform(0, 100, ROW_COUNT))
    table = ModelledTable.build(state, {"site": NUMBERS % 2, "x": values}, "site")
    statements = [f"SELECT SUM(x) FROM events WHERE site = {site} AND x BETWEEN -50 AND 50" for site in (0, 1)]
    table.assert_each_cell_covers(*statements)
    cells = table.list_cells(*statements)
    assert all(cell.relative_half_width < 2.5 for cell in cells)
    assert cells[1].estimate == pytest.approx(cells[1].expected, rel=0.1)


@in_every_state
@pytest.mark.parametrize("group_columns", [(), ("status",), ("site", "status")])
def test_average_of_no_values_is_not_certain(state, group_columns):
    is_void = NUMBERS % 10 == 0
    quantities = pa.array(np.ones(ROW_COUNT, np.int64), mask=is_void)
    table = ModelledTable.build(
        state, {"site": NUMBERS % 7, "status": encode_text(is_void), "quantity": quantities}, *group_columns
    )
    [interval] = table.estimate_statement("SELECT AVG(quantity) FROM events WHERE status = '1' AND site < 5").measures
    assert interval.estimate.to_pylist() == [None]
    assert interval.may_be_null[0] == interval.low[0].is_valid
    [interval] = table.estimate_statement("SELECT AVG(quantity) FROM events WHERE status = '0' AND site < 5").measures
    assert interval.estimate.to_pylist() == [1] and not interval.may_be_null[0]


@in_every_state
def test_sum_of_a_column_without_values_is_null(state):
    table = ModelledTable.build(
        state, {"x": NUMBERS % 9, "y": NUMBERS % 11, "unset": pa.nulls(ROW_COUNT, pa.float64())}
    )
    groups = list_groups(table.estimate_statement("SELECT SUM(unset), COUNT(*) FROM events WHERE x > 2 AND y > 3"))
    assert groups[()][0] == (None, None, None) and groups[()][1][0] > 0


@pytest.mark.parametrize("state", ["settled", "streaming", "deltas", "many_hosts"])
def test_stray_timestamps_do_not_prevent_fine_buckets(state):
    times = np.select([NUMBERS == 5, NUMBERS == ROW_COUNT - 5], [0, LAST_DAY_US + 86_400 * 10**6 - 1], TIMES)
    table = ModelledTable.build(state, {"ts": convert_times(times)})
    for sql in (
        "SELECT date_trunc('minute', ts), COUNT(*) FROM events GROUP BY 1",
        "SELECT COUNT(*) FROM events WHERE extract(hour FROM ts) = 23",
    ):
        assert table.estimate_statement(sql).group_count <= len(np.unique(times // 60_000_000))
        assert table.list_misses(sql, widening=2)[0] == []


@pytest.mark.parametrize("new_value_count", [300, DEFAULT_SETTINGS.max_category_value_count + 1])
def test_text_that_gains_many_values_is_refused_only_as_a_group(new_value_count):
    table = ModelledTable.build(
        "deltas", {"code": encode_text(np.maximum(NUMBERS % 3, NUMBERS - ROW_COUNT + 3 + new_value_count))}
    )
    old_rows, new_rows = table.rows[:-new_value_count], table.rows[-new_value_count:]
    models = [sample_model(table.schema, new_rows, 1.0)]
    table = ModelledTable.fit(
        table.schema,
        table.rows,
        lambda draw: ModelSet(table.schema, [train_model(table.schema, old_rows, seed=draw), *models]),
    )
    for template in (
        "SELECT COUNT(*) FROM events WHERE code IN ('1', '99') AND {}",
        "SELECT COUNT(*) FILTER (WHERE code = '99') FROM events WHERE {}",
        "SELECT code, COUNT(*) FROM events WHERE {} GROUP BY 1",
    ):
        statements = template.format(f"ts < '{old_rows['ts'][-1].as_py()}'"), template.format("TRUE")
        if "GROUP BY" in template and new_value_count > DEFAULT_SETTINGS.max_category_value_count:
            table.assert_refusal(statements[1], "too many distinct values")
            table.assert_each_cell_covers(statements[0])
        else:
            table.assert_each_cell_covers(*statements)


@in_every_state
def test_integration_stops_at_the_deadline(state):
    table = ModelledTable.build(state, {"x": NUMBERS / 7})
    with QueryBudget("reader", deadline=0.0), pytest.raises(DraftmarkError) as error:
        table.estimate_statement("SELECT date_trunc('minute', ts), MIN(x) FROM events GROUP BY 1")
    assert error.value.code is ErrorCode.TIMEOUT
