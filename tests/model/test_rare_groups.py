"""Intervals cover for rare groups that differ from the table and from each other, on few hosts and on many."""

from dataclasses import replace
from functools import cache, lru_cache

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
from tests.model.redraws import FIRST_DRAW, MISS_RATE, assert_mean_at_most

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


@lru_cache(4)
def build_model_set(generator, state, draw):
    return build_models(generator, replace(state, sample_seed=FIRST_DRAW + draw), 1).open_model_set()


def assert_count_covers(generator, sql):
    queries = [parse_query("large", TABLE_NAME, sql)]
    truths = list(compute_truths(generator, queries, 1))

    def measure_draw(draw):
        model_set = build_model_set(generator, ModelState("settled", 1), draw)
        return not all(score_models(generator.schema, model_set, queries, truths).cells["is_covered"].to_pylist())

    assert_mean_at_most(MISS_RATE, measure_draw)


@pytest.mark.parametrize(
    "state", [ModelState("settled", 1), ModelState("settled", 33), ModelState("streaming", 48)], ids=str
)
def test_every_kind_of_lane_is_covered_by_key_and_in_total(state):
    generator, queries, truths = prepare_table()

    def measure_draw(draw):
        model_set = build_model_set(generator, state, draw)
        cells = score_models(generator.schema, model_set, queries, truths, AccuracyResult(8)).cells
        summaries = summarize_cells(cells, ["query_class"])
        for summary in summaries:
            assert summary["refused"] == summary["missing"] == summary["zero_width_misses"] == 0, summary
            assert summary["empty_unmarked"] == 0, summary
        assert not cells.filter(pc.field("is_gross_miss") & (pc.field("row_count") >= 100)).to_pylist()
        return [1 - summary[name] / 100 for summary in summaries for name in ("cover_95", "query_cover_95")]

    assert_mean_at_most(MISS_RATE, measure_draw)


@pytest.mark.parametrize("clause", ["ORDER BY total DESC LIMIT 10", "HAVING SUM(cost) > 150000"])
def test_many_hosts_find_the_rare_lanes_with_the_largest_sums(clause):
    sql = f"SELECT lane, SUM(cost) AS total FROM {TABLE_NAME} WHERE lane LIKE 'rare%' GROUP BY 1 {clause}"
    generator = prepare_table()[0]
    answer, _ = answer_from_models(
        generator.schema, build_model_set(generator, ModelState("settled", 33), 0), sql, 0.95
    )
    assert len(answer) >= 10 and all(lane.startswith("rare_few") for lane in answer["lane"].to_pylist())
    assert np.all(answer["total_high"].to_numpy() < 1.1 * answer["total_low"].to_numpy())


def test_filter_that_rejects_new_rare_lanes_is_covered_in_a_time_range():
    sql = f"SELECT COUNT(*) AS n FROM {TABLE_NAME} WHERE lane LIKE 'large%' AND {format_hours(0, 150)}"
    assert_count_covers(prepare_table()[0], sql)


def test_filter_that_rejects_new_rare_lanes_is_covered_in_a_short_time_range():
    sql = f"SELECT COUNT(*) AS n FROM {TABLE_NAME} WHERE lane LIKE 'large%' AND {format_hours(34.735, 79.277)}"
    assert_count_covers(create_generator(TABLE_NAME, 4177, 1_000_000, "key"), sql)
