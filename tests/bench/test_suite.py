import json
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from types import SimpleNamespace

import msgspec
import numpy as np
import pyarrow as pa
import pytest
from click.testing import CliRunner

from draftmark.bench import suite
from draftmark.bench.accuracy import CONFIDENCES, AccuracyResult
from draftmark.bench.datasets import DatasetSpec
from draftmark.bench.generator import DataProfile
from draftmark.bench.offline_models import OfflineModels
from draftmark.bench.repeating_generator import StoredRowsGenerator
from draftmark.bench.suite_cluster import count_visible_rows
from draftmark.bench.suite_report import SuiteRun, build_report, summarize_runs
from draftmark.bench.truth import compute_truths
from draftmark.bench.written_query import parse_query
from draftmark.cli.main import main
from draftmark.errors import ErrorCode
from draftmark.ingest.insert_result import InsertResult
from tests.model.model_helpers import infer_table

OFFLINE_OPTIONS = ["--attack-rows", "5e4", "--hosts", "2", "--state", "settled", "--mix", "own", "--queries", "900"]
COVERED_GROUPS = [(0, 20_000, 19_900, 20_100), (1, 5, 1, 9)]  # Lane, estimate, low, high.


def run_suite(*arguments):
    options = ["--seed", "1", "--processes", "1", "--json", "-"]
    result = CliRunner().invoke(main, ["bench", "suite", *options, *map(str, arguments)], catch_exceptions=False)
    report = json.loads(result.stdout)
    assert result.exit_code == (0 if report["is_verified"] else 1)
    return report


def open_faulty_model_set(models, open_model_set=OfflineModels.open_model_set):
    """Fail on attack_prices, and remove the width of every interval on attack_dependence."""
    if "prices" in models.schema.name:
        raise RuntimeError("training failed")
    model_set = open_model_set(models)

    def estimate_groups(aggregation, confidence):
        estimates = model_set.estimate_groups(aggregation, confidence)
        measures = tuple(replace(item, low=item.estimate, high=item.estimate) for item in estimates.measures)
        return replace(estimates, measures=measures) if "dependence" in models.schema.name else estimates

    return SimpleNamespace(estimate_groups=estimate_groups)


def test_the_suite_names_the_table_and_class_that_miss_and_the_job_that_fails(tmp_path, monkeypatch):
    monkeypatch.setattr(OfflineModels, "open_model_set", open_faulty_model_set)
    monkeypatch.setattr(suite, "ProcessPoolExecutor", lambda *_, **__: ThreadPoolExecutor(1))
    tables = ["--table", "attack_dependence", "--table", "attack_pr*", "--table", "attack_sentinels"]
    classes = ["--class", "parity", "--class", "code", "--class", "valid_pulses"]
    report = run_suite(*OFFLINE_OPTIONS, *tables, *classes, "--truth-cache", tmp_path)
    assert not report["is_verified"]
    assert {row["table"]: row["holds"] for row in report["coverage"]} == {
        "attack_dependence": False,
        "attack_sentinels": True,
    }
    assert {row["query_class"] for row in report["classes significantly below their rate"]} - {"all"} == {"parity"}
    zero_width_misses = [miss for miss in report["misses"] if miss["low"] == miss["high"] != miss["truth"]]
    assert {miss["table"] for miss in zero_width_misses} == {"attack_dependence"}
    worst_tables = {row["figure"]: row["settled_table"] for row in report["worst table of each figure"]}
    assert worst_tables["query_cover_95"] == worst_tables["zero_width_misses"] == "attack_dependence"
    assert [(job["table"], "training failed" in job["error"]) for job in report["failed jobs"]] == [
        ("attack_prices", True)
    ]


def score_cluster(cluster, truth_cache, query_count):
    options = ["--table", "shipments_3", "--wide-rows", "1e5", "--queries", query_count, "--truth-cache", truth_cache]
    report = run_suite("--directory", cluster.directory, *options)
    assert [row["state"] for row in report["coverage"]] == ["streaming", "settled"]
    for row in report["coverage"]:
        assert row["queries"] - row["refused"] > 100
        assert row["query_cover_95"] >= 95
        assert (row["missing"], row["empty_unmarked"], row["zero_width_misses"]) == (0, 0, 0), str(report["misses"])
    assert not report["failed jobs"] and not report["classes significantly below their rate"]
    assert not [row for row in report["refusals"] if row["code"] == ErrorCode.INTERNAL]
    return report


def test_a_cluster_is_scored_at_its_watermarks_while_streaming_and_settled(cluster, tmp_path):
    """One miss can take a mix of 20 queries below 95%. Five times as many must then reach it."""
    report = score_cluster(cluster, tmp_path, 20)
    failed_figures = [row["figure"] for row in report["failed requirements"]]
    if failed_figures and all(figure.startswith("query_cover_95_") for figure in failed_figures):
        report = score_cluster(cluster, tmp_path, 100)
    assert report["is_verified"], str([report[name] for name in ("failed requirements", "misses", "refusals")])


@pytest.mark.parametrize(
    ("query_count", "faulty_count", "faulty_groups", "expected_figures"),
    [
        (400, 0, [], set()),
        (99, 0, [], {"answered_queries"}),
        (400, 1, [(0, 10_000, 9900, 10_100), COVERED_GROUPS[1]], {"gross", "query_gross"}),
        (19, 0, [], {"answered_queries", "coverage_tests"}),
        (400, 1, [COVERED_GROUPS[0], (1, 50, 49, 51)], {"gross_small"}),
        (400, 1, [(0, 20_001, 20_001, 20_001), COVERED_GROUPS[1]], {"zero_width_misses"}),
        (400, 1, COVERED_GROUPS[:1], {"missing"}),
        (400, 1, [*COVERED_GROUPS, (2, 5, 1, 9)], {"empty_unmarked"}),
        (400, 2, [(0, 20_100, 20_050, 20_150), COVERED_GROUPS[1]], {"query_cover_95_10k"}),
    ],
)
def test_pooled_coverage_hides_no_failure(tmp_path, query_count, faulty_count, faulty_groups, expected_figures):
    """The first 25 queries are the mix "own", and the first `faulty_count` of them get `faulty_groups`."""
    result, path = AccuracyResult(), tmp_path / "cells.parquet"
    schema, rows = infer_table({"lane": np.repeat([0, 1], [20_000, 5])}, "lane")
    query = parse_query("lane", schema.name, "SELECT lane, COUNT(*) AS n FROM events GROUP BY 1")
    (truth,) = compute_truths(StoredRowsGenerator(1, schema, rows, 0, DataProfile()), [query], 1)
    for index in range(query_count):
        groups = faulty_groups if index < faulty_count else COVERED_GROUPS
        answer = pa.table(list(np.array(groups).T), names=["lane", "n", "n_low", "n_high"])
        own_query = msgspec.structs.replace(query, mix="own" if index < 25 else "standard")
        for confidence in CONFIDENCES:
            result.add_answer(own_query, confidence, answer, truth)
    result.write_cells(path)
    report = build_report([summarize_runs([SuiteRun(DatasetSpec("events", 1, 1), "settled", path, 1, 1, 1, [])])], [])
    assert report["is_verified"] == (not expected_figures)
    assert {row["figure"] for row in report["failed requirements"]} == expected_figures
    assert (report["coverage_test_count"] > 0) == (query_count >= 20)


@pytest.mark.parametrize(
    ("watermark", "expected"), [("0", 0), ("1", 10), ("2", None), ("3", 30), ("4", None), ("5", 150)]
)
def test_a_watermark_has_a_row_count_only_if_it_covers_a_prefix(watermark, expected):
    batches = [
        InsertResult(row_count=row_count, first_watermark=first, watermark=last)
        for row_count, first, last in [(10, "1", "1"), (20, "2", "3"), (40, "5", "5"), (80, "4", "4")]
    ]
    assert count_visible_rows(batches, watermark) == expected
