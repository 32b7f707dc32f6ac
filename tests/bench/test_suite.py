import json
from dataclasses import replace
from types import SimpleNamespace

import pytest
from click.testing import CliRunner

from draftmark.bench.offline_models import build_estimator
from draftmark.bench.suite_cluster import count_visible_rows
from draftmark.cli.main import main
from draftmark.ingest.insert_result import InsertResult

OFFLINE_OPTIONS = ["--attack-rows", "5e4", "--hosts", "2", "--state", "settled", "--mix", "own", "--queries", "900"]


def run_suite(*arguments):
    options = ["--seed", "1", "--processes", "1", "--json", "-"]
    result = CliRunner().invoke(main, ["bench", "suite", *options, *map(str, arguments)], catch_exceptions=False)
    report = json.loads(result.stdout)
    assert result.exit_code == (0 if report["is_verified"] else 1)
    return report


def build_faulty_estimator(generator, inputs, pool):
    """Fail on attack_prices, and remove the width of every interval on attack_dependence."""
    if "prices" in generator.schema.name:
        raise RuntimeError("training failed")
    estimator, model_bytes = build_estimator(generator, inputs, pool)

    def estimate_groups(aggregation, confidence):
        estimates = estimator.estimate_groups(aggregation, confidence)
        measures = tuple(replace(item, low=item.estimate, high=item.estimate) for item in estimates.measures)
        return replace(estimates, measures=measures) if "dependence" in generator.schema.name else estimates

    return SimpleNamespace(estimate_groups=estimate_groups), model_bytes


def test_the_suite_names_the_table_and_class_that_miss_and_the_job_that_fails(tmp_path):
    tables = ["--table", "attack_dependence", "--table", "attack_pr*", "--table", "attack_sentinels"]
    classes = ["--class", "parity", "--class", "code", "--class", "valid_pulses"]
    builder = ["--builder", "tests.bench.test_suite:build_faulty_estimator"]
    report = run_suite(*OFFLINE_OPTIONS, *tables, *classes, *builder, "--truth-cache", tmp_path)
    assert not report["is_verified"]
    assert {row["table"]: row["holds"] for row in report["coverage"]} == {
        "attack_dependence": False,
        "attack_sentinels": True,
    }
    assert {row["query_class"] for row in report["classes significantly below their rate"]} == {"parity"}
    zero_width_misses = [miss for miss in report["misses"] if miss["low"] == miss["high"] != miss["truth"]]
    assert {miss["table"] for miss in zero_width_misses} == {"attack_dependence"}
    worst_tables = {row["figure"]: row["settled_table"] for row in report["worst table of each figure"]}
    assert worst_tables["query_cover_95"] == worst_tables["zero_width_misses"] == "attack_dependence"
    assert [(job["table"], "training failed" in job["error"]) for job in report["failed jobs"]] == [
        ("attack_prices", True)
    ]


def test_a_cluster_is_scored_at_its_watermarks_while_streaming_and_settled(cluster, tmp_path):
    options = ["--table", "shipments_3", "--wide-rows", "1e5", "--queries", "20", "--truth-cache", tmp_path]
    report = run_suite("--directory", cluster.directory, *options)
    assert [row["state"] for row in report["coverage"]] == ["streaming", "settled"]
    for row in report["coverage"]:
        assert row["queries"] - row["refused"] > 100
        assert row["query_cover_95"] >= 95
        assert (row["missing"], row["zero_width_misses"]) == (0, 0), str(report["misses"])


@pytest.mark.parametrize(
    ("watermark", "expected"), [("0", 0), ("1", 10), ("2", None), ("3", 30), ("4", None), ("5", 150)]
)
def test_a_watermark_has_a_row_count_only_if_it_covers_a_prefix(watermark, expected):
    batches = [
        InsertResult(row_count=row_count, first_watermark=first, watermark=last)
        for row_count, first, last in [(10, "1", "1"), (20, "2", "3"), (40, "5", "5"), (80, "4", "4")]
    ]
    assert count_visible_rows(batches, watermark) == expected
