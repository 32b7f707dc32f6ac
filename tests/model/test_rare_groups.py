"""Intervals cover for rare groups that differ from the table and from each other, on few hosts and on many."""

from functools import cache

import numpy as np
import pyarrow.compute as pc
import pytest

from draftmark.bench.accuracy import AccuracyResult, answer_from_models, score_models
from draftmark.bench.attack_tables import LANE_KINDS
from draftmark.bench.datasets import create_generator
from draftmark.bench.offline_models import ModelState, build_models
from draftmark.bench.summary import summarize_cells
from draftmark.bench.truth import compute_truths
from draftmark.bench.written_query import parse_query
from tests.model.awkward_tables import format_hours, format_query

TABLE_NAME = "attack_rare_groups"
CONDITIONS = {
    "cost": ["", "cost > 2000", "cost < 600", "status = 's1'", "weight > 20", format_hours(200, 50)],
    "margin": ["", "margin < -50"],
    "duty": ["", format_hours(0, 150)],
    "weight": ["", "carrier IN ('c1', 'c2')"],
}


def list_queries():
    """The class of a query is the prefix of its lanes."""
    queries = []
    for prefix in ("rare", *(kind for kind in LANE_KINDS if kind != "large")):
        for measure, conditions in CONDITIONS.items():
            for condition in conditions:
                for key in (None, "lane", "carrier"):
                    sql = format_query(measure, *filter(None, [f"lane LIKE '{prefix}%'", condition]), key=key)
                    queries.append(parse_query(prefix, TABLE_NAME, sql.replace("events", TABLE_NAME)))
    return queries


@cache
def prepare_table():
    generator, queries = create_generator(TABLE_NAME, 1, 2_000_000, "arrival"), list_queries()
    return generator, queries, list(compute_truths(generator, queries, 1))


@cache
def build_model_set(state):
    return build_models(prepare_table()[0], state, 1).open_model_set()


@pytest.mark.parametrize(
    "state", [ModelState("settled", 1), ModelState("settled", 33), ModelState("streaming", 48, 3)], ids=str
)
def test_every_kind_of_lane_is_covered_by_key_and_in_total(state):
    generator, queries, truths = prepare_table()
    cells = score_models(generator.schema, build_model_set(state), queries, truths, AccuracyResult(8)).cells
    for summary in summarize_cells(cells, ["query_class"]):
        assert summary["cover_95"] >= 95 and summary["query_cover_95"] >= 95, summary
        assert summary["refused"] == summary["missing"] == summary["zero_width_misses"] == 0, summary
        assert summary["empty_unmarked"] == 0, summary
    assert not cells.filter(pc.field("is_gross_miss") & (pc.field("row_count") >= 100)).to_pylist()


@pytest.mark.parametrize("clause", ["ORDER BY total DESC LIMIT 10", "HAVING SUM(cost) > 150000"])
def test_many_hosts_find_the_rare_lanes_with_the_largest_sums(clause):
    """The 20 lanes of "rare_few" have about five sampled rows in all, so only stored totals can tell."""
    sql = f"SELECT lane, SUM(cost) AS total FROM {TABLE_NAME} WHERE lane LIKE 'rare%' GROUP BY 1 {clause}"
    answer, _ = answer_from_models(prepare_table()[0].schema, build_model_set(ModelState("settled", 33)), sql, 0.95)
    assert len(answer) >= 10 and all(lane.startswith("rare_few") for lane in answer["lane"].to_pylist())
    assert np.all(answer["total_high"].to_numpy() < 1.1 * answer["total_low"].to_numpy())


def test_filter_that_rejects_new_rare_lanes_is_covered_in_a_time_range():
    generator = prepare_table()[0]
    sql = f"SELECT COUNT(*) AS n FROM {TABLE_NAME} WHERE lane LIKE 'large%' AND {format_hours(0, 150)}"
    queries, model_set = [parse_query("large", TABLE_NAME, sql)], build_model_set(ModelState("settled", 1))
    cells = score_models(generator.schema, model_set, queries, compute_truths(generator, queries, 1)).cells
    assert all(cells["is_covered"].to_pylist())


def test_filter_that_rejects_new_rare_lanes_is_covered_in_a_short_time_range():
    generator = create_generator(TABLE_NAME, 4177, 1_000_000, "key")
    sql = f"SELECT COUNT(*) AS n FROM {TABLE_NAME} WHERE lane LIKE 'large%' AND {format_hours(34.735, 79.277)}"
    queries = [parse_query("large", TABLE_NAME, sql)]
    model_set = build_models(generator, ModelState("settled", 1), 1).open_model_set()
    cells = score_models(generator.schema, model_set, queries, compute_truths(generator, queries, 1)).cells
    assert all(cells["is_covered"].to_pylist())
