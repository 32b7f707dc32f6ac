"""Intervals cover on tables that were built to break them."""

import numpy as np
import pyarrow.compute as pc
import pytest

from draftmark.bench.accuracy import AccuracyResult, answer_from_models, score_models
from draftmark.bench.datasets import DatasetSpec
from draftmark.bench.generator import DataProfile
from draftmark.bench.offline_models import ModelState
from draftmark.bench.repeating_generator import StoredRowsGenerator
from draftmark.bench.suite_job import SuiteJob, SuiteSettings, score_offline
from draftmark.bench.summary import summarize_cells
from draftmark.bench.truth import compute_truths
from draftmark.bench.written_query import parse_query
from draftmark.model.cells.constants import ErrorConstants
from draftmark.model.model_set import ModelSet, open_model
from draftmark.model.training.window_training import train_window
from tests.model.awkward_tables import AWKWARD_TABLES, QUERY_COUNT, format_hours, format_query
from tests.model.error_scenarios import ScenarioTable
from tests.model.model_helpers import build_model_set, draw_zipf, encode_text, infer_table, sample_model


def score_table(table_name):
    """Return the scored cells of each state."""
    columns, classes = AWKWARD_TABLES[table_name](np.random.default_rng(1))
    schema, rows = infer_table(columns, "account")
    queries = [parse_query(name, schema.name, draw()) for name, draw in classes.items() for _ in range(QUERY_COUNT)]
    truths = compute_truths(StoredRowsGenerator(1, schema, rows, 0, DataProfile()), queries, 1)
    return {
        state: score_models(schema, build_model_set(schema, rows, state), queries, truths).cells
        for state in ("settled", "streaming")
    }


def assert_coverage(summary):
    assert summary["query_cover_95"] >= 95 and (summary["query_gross"] or 0) < 0.1, summary
    assert summary["zero_width_misses"] == summary["missing"] == summary["empty_unmarked"] == 0, summary


@pytest.mark.parametrize("table_name", AWKWARD_TABLES)
def test_intervals_cover_in_every_class_of_awkward_tables(table_name):
    for state, cells in score_table(table_name).items():
        for summary in summarize_cells(cells, ["query_class"]):
            assert summary["refused"] == 0
            assert_coverage({"state": state} | summary)


def test_average_that_is_clipped_to_the_minimum_is_no_gross_miss():
    """In one cell of 1,106 rows, the regression on heavy-tailed sums gives a mean far below the smallest value."""
    settings = SuiteSettings((ModelState("settled"),), ("stress",), query_count=60)
    ((_, result, _),) = score_offline(SuiteJob(DatasetSpec("attack_tails", 11, 100_000), settings))
    averages = result.cells.filter((pc.field("function") == "avg") & (pc.field("row_count") >= 1000))
    assert len(averages) and not any(averages["is_gross_miss"].to_pylist())


@pytest.mark.parametrize(("row_count", "budget_bytes"), [(135, 100_000), (25, 3_000_000)])
def test_rare_text_value_in_one_burst_is_covered(row_count, budget_bytes):
    """Without the sample's evidence, the key's arrival variance shows the burst, or for fewer rows its time buckets."""
    table = ScenarioTable(np.random.default_rng(1))
    reasons = draw_zipf(table.random, 5, len(table.hours), 1)
    reasons[np.searchsorted(table.hours, 13.2) + 50 * np.arange(row_count)] = 9
    schema, rows = infer_table(table.columns | {"reason": encode_text(reasons)}, "account")
    model = open_model(train_window(schema, [[rows]], budget_bytes))
    sql = f"SELECT COUNT(*) AS n FROM events WHERE reason = '9' AND {format_hours(12.5, 2)}"
    (answer,) = answer_from_models(schema, ModelSet(schema, [model], ErrorConstants(evidence=0.0)), sql, 0.95)[
        0
    ].to_pylist()
    assert answer["n_low"] <= row_count <= answer["n_high"]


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
