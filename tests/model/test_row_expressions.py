"""Models answer products and comparisons of columns from their points, with intervals that cover."""

from functools import cache

import numpy as np
import pyarrow as pa
import pytest

from draftmark.concurrency import query_budget
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.estimation.model_set import ModelSet
from tests.model.model_helpers import compute_truth, convert_times, draw_zipf, encode_text, list_groups
from tests.model.model_sets import STATE_NAMES, sample_model
from tests.model.redraws import assert_mean_at_most
from tests.model.test_misleading_inputs import ROW_COUNT, TIMES, ModelledTable
from tests.model.test_random_schemas import check_estimates

SELECT_LISTS = [
    "COUNT(*), SUM(weight * distance), AVG(weight * (1 - discount))",
    "COUNT(*), SUM(weight), AVG(quoted), COUNT(weight / quoted)",
    "COUNT(*), SUM(CASE WHEN weight > distance / 4 THEN pieces * 2 ELSE 0 END), SUM(pieces * site)",
]
CONDITIONS = [
    "TRUE",
    "weight > quoted",
    "weight = quoted",
    "pieces > site + 10",
    "distance > 300 AND delivered > ts + INTERVAL '90 seconds'",
    "kind = '1' OR weight * pieces < distance",
    "pieces <> 0 AND weight / pieces > 20",
    "CASE WHEN kind = '0' THEN site ELSE pieces END > 3",
]


@cache
def build_table(state):
    random = np.random.default_rng(1)
    sites, weights = draw_zipf(random, 300, ROW_COUNT), random.lognormal(4, 0.7, ROW_COUNT)
    quoted = np.where(random.random(ROW_COUNT) < 0.3, weights, random.lognormal(4, 0.7, ROW_COUNT))
    columns = {
        "site": sites,
        "kind": encode_text(draw_zipf(random, 12, ROW_COUNT), random.random(ROW_COUNT) < 0.05),
        "weight": weights,
        "quoted": pa.array(quoted, mask=random.random(ROW_COUNT) < 0.1),
        "distance": random.gamma(4, 50 + 10 * (sites % 9)),
        "discount": random.integers(0, 11, ROW_COUNT) / 100,
        "pieces": random.poisson(3, ROW_COUNT),
        "delivered": convert_times(TIMES + random.integers(0, 200_000_000, ROW_COUNT)),
    }
    return ModelledTable.build(state, columns, "site")


def plan_queries(table, condition):
    for select_list in SELECT_LISTS:
        for grouping in ("", "GROUP BY site", "GROUP BY kind, date_trunc('hour', ts)"):
            yield table.plan_aggregation(f"SELECT {select_list} FROM events WHERE {condition} {grouping}")


@pytest.mark.parametrize("state", STATE_NAMES)
@pytest.mark.parametrize("condition", CONDITIONS)
def test_intervals_cover_and_empty_groups_are_marked(state, condition):
    table = build_table(state)
    for aggregation in plan_queries(table, condition):
        truth = compute_truth(table.schema, table.rows, aggregation)
        check_estimates(aggregation, table.model_set.estimate_groups(aggregation, 0.95), truth, False)
    table.assert_miss_share(*plan_queries(table, condition), max_share=0.04)


@pytest.mark.parametrize("condition", CONDITIONS)
def test_complete_points_answer_exactly(condition):
    table = build_table("deltas")
    rows = table.rows[:2000]
    model_set = ModelSet(table.schema, [sample_model(table.schema, rows, 1.0)])
    for aggregation in plan_queries(table, condition):
        groups, truth = (
            list_groups(model_set.estimate_groups(aggregation, 0.95)),
            compute_truth(table.schema, rows, aggregation),
        )
        assert groups.keys() == truth.keys()
        for key, values in truth.items():
            assert groups[key] == [pytest.approx((value and float(value),) * 3) for value in values]


@pytest.mark.parametrize("state", STATE_NAMES)
def test_sum_of_a_product_is_certified(state):
    estimate, low, high = build_table(state).estimate_cell("SELECT SUM(weight * (1 - discount)) FROM events")
    assert (high - low) / 2 < 0.02 * estimate


def test_products_of_heavy_tails_cover_over_independent_tables():
    tables = []
    for seed in range(8):
        random = np.random.default_rng(seed)
        fares = random.lognormal(2.5, 0.6, ROW_COUNT) * (
            1 + random.pareto(2.2, ROW_COUNT) * (random.random(ROW_COUNT) < 0.15)
        )
        columns = {
            "site": random.integers(0, 12, ROW_COUNT),
            "fare": fares,
            "tip": fares * random.uniform(0, 0.3, ROW_COUNT),
        }
        tables.append(ModelledTable.build("settled", columns, "site"))
    sql = "SELECT SUM(fare * fare), AVG(fare * (1 - tip / 100)){} FROM events {}"

    def measure_draw(draw):
        statements = sql.format("", ""), sql.format(", site", "GROUP BY site")
        return np.mean(
            [cell.miss_distance > 0 for table in tables for cell in table.redraw(draw).list_cells(*statements)]
        )

    assert_mean_at_most(0.04, measure_draw)


def test_extreme_of_a_product_and_a_rarely_nonzero_product_are_covered():
    build_table("settled").assert_each_cell_covers(
        "SELECT MAX(weight * distance), SUM(weight * (pieces / 13)) FROM events"
    )


def test_division_by_zero_is_not_answered():
    with pytest.raises(DraftmarkError, match=r"division by zero|do not bound"):
        build_table("settled").answer_from_models("SELECT SUM(site / pieces) FROM events")


def test_sampled_rows_past_the_memory_limit_are_refused(monkeypatch):
    table = build_table("deltas")
    monkeypatch.setattr(query_budget, "MAX_QUERY_BYTES", 100_000)
    with query_budget.QueryBudget("reader"), pytest.raises(DraftmarkError, match="the sampled rows") as error:
        table.estimate_statement("SELECT COUNT(*) FROM events WHERE weight > quoted")
    assert error.value.code is ErrorCode.LIMIT_EXCEEDED
