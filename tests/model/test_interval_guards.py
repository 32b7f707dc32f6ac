"""Intervals cover on tables that were built to break them."""

from functools import partial

import numpy as np
import pyarrow.compute as pc
import pytest

from draftmark.bench.accuracy import AccuracyResult, score_models
from draftmark.bench.datasets import DatasetSpec
from draftmark.bench.generator import DataProfile
from draftmark.bench.offline_models import ModelState
from draftmark.bench.repeating_generator import StoredRowsGenerator
from draftmark.bench.suite_job import SuiteJob, SuiteSettings, score_offline
from draftmark.bench.summary import summarize_cells
from draftmark.bench.truth import compute_truths
from draftmark.bench.written_query import parse_query
from draftmark.model.estimation.model_set import ModelSet
from tests.model.awkward_tables import AWKWARD_TABLES, QUERY_COUNT, format_hours, format_query
from tests.model.error_scenarios import ScenarioTable
from tests.model.local_table import LocalTable
from tests.model.model_helpers import draw_zipf, encode_text, infer_table
from tests.model.model_sets import build_model_set, sample_model
from tests.model.redraws import (
    FIRST_DRAW,
    assert_summaries_cover,
)


@pytest.mark.parametrize("table_name", AWKWARD_TABLES)
def test_intervals_cover_in_every_class_of_awkward_tables(table_name):
    columns, classes = AWKWARD_TABLES[table_name](np.random.default_rng(1))
    schema, rows = infer_table(columns, "account")
    queries = [parse_query(name, schema.name, draw()) for name, draw in classes.items() for _ in range(QUERY_COUNT)]
    truths = list(compute_truths(StoredRowsGenerator(1, schema, rows, 0, DataProfile()), queries, 1))

    def summarize_draw(state, draw):
        result = score_models(schema, build_model_set(schema, rows, state, draw), queries, truths)
        assert not result.refusals
        return summarize_cells(result.cells, ["query_class"])

    for state in ("settled", "streaming"):
        assert_summaries_cover(partial(summarize_draw, state))


def test_averages_of_heavy_tails_have_no_gross_miss():
    settings = SuiteSettings((ModelState("settled", sample_seed=FIRST_DRAW),), ("stress",), query_count=60)
    ((_, result, _),) = score_offline(SuiteJob(DatasetSpec("attack_tails", 11, 100_000), settings))
    averages = result.cells.filter((pc.field("function") == "avg") & (pc.field("row_count") >= 1000))
    assert len(averages) and not any(averages["is_gross_miss"].to_pylist())


@pytest.mark.parametrize(("row_count", "budget_bytes"), [(135, 100_000), (25, 3_000_000)])
def test_rare_text_value_in_one_burst_is_covered(row_count, budget_bytes):
    table = ScenarioTable(np.random.default_rng(1))
    reasons = draw_zipf(table.random, 5, len(table.hours), 1)
    reasons[np.searchsorted(table.hours, 13.2) + 50 * np.arange(row_count)] = 9
    schema, rows = infer_table(table.columns | {"reason": encode_text(reasons)}, "account")
    sql = f"SELECT COUNT(*) FROM events WHERE reason = '9' AND {format_hours(12.5, 2)}"
    LocalTable.train(schema, rows, budget_bytes=budget_bytes).assert_each_cell_covers(sql)


def test_sampled_averages_cover_over_independent_samples():
    """The queries on one sample share its errors, so only many samples show a rate."""
    columns, _ = AWKWARD_TABLES["heavy_tails"](np.random.default_rng(2))
    schema, rows = infer_table(columns | {"site": np.arange(len(columns["ts"])) % 3}, "account", "site")
    statements = {
        "other column": format_query("cost", "weight >= 88.1", key="account"),
        "own column": format_query("delay", "delay > 0", key="account"),
        "combinations": format_query("cost", "weight >= 20", "site < 2", key="account"),
    }
    queries = [parse_query(name, schema.name, statement) for name, statement in statements.items()]
    truths, result = (
        compute_truths(StoredRowsGenerator(2, schema, rows, 0, DataProfile()), queries, 1),
        AccuracyResult(),
    )
    for seed in range(30):
        score_models(schema, ModelSet(schema, [sample_model(schema, rows, 0.1, seed)]), queries, truths, result)
    for summary in summarize_cells(result.cells, ["query_class", "function"]):
        assert summary["cover_95"] >= 95, summary
