"""The multi-host benchmark's checks accept a correct history and find each planted violation."""

import pytest
from click.testing import CliRunner

from benchmarks.scale.__main__ import main
from benchmarks.scale.history import History, write_records
from benchmarks.scale.promises import check_progress, check_promises


def build_history():
    def build_probe(sent_s, watermark, count):
        times = {"sent_s": sent_s, "answered_s": sent_s + 0.1}
        return times | {"status": "complete", "watermark": watermark, "low": count, "high": count}

    return {
        "plans": [{"row_count": 15}],
        "batches": [
            {"acknowledged_s": 1.0, "first_watermark": "b", "watermark": "c", "row_count": 10},
            {"acknowledged_s": 5.0, "first_watermark": "d", "watermark": "d", "row_count": 5},
        ],
        "probes": [build_probe(0.0, "a", 0), build_probe(2.0, "b", 4), build_probe(6.0, "c", 10)],
        "queries": [{"sent_s": 34.0, "latency_s": 0.1, "status": "complete", "watermark": "c"}],
        "exact": [{"key": "x", "row_count": 15.0, "sum_cost": 3.0}],
        "generated": [
            {"key": "x", "row_count": 10.0, "sum_cost": 1.0},
            {"key": "x", "row_count": 5.0, "sum_cost": 2.0},
        ],
        "cells": build_cells([(1, 0)] * 10),
    }


def build_cells(outcome_counts, size_band="<100"):
    """Return one sampled cell for each query's count of covered cells, and one for its count of misses."""
    return [
        {"query_index": index, "query_class": "total", "size_band": size_band, "confidence": 0.95, "row_count": 1}
        | {"cell_count": cell_count, "is_refused": False, "is_covered": is_covered}
        for index, counts in enumerate(outcome_counts)
        for is_covered, cell_count in zip((True, False), counts, strict=True)
        if cell_count
    ]


def list_broken_promises(history, directory):
    for name, records in history.items():
        write_records(directory, name, "run", records)
    return [row["promise"] for row in check_promises(History([directory])) if row["violation_count"]]


@pytest.mark.parametrize(
    ("kind", "changes", "expected_promise"),
    [
        ("probes", {}, None),
        ("probes", {"low": 9, "high": 9}, "1: COUNT"),
        ("probes", {"low": 11, "high": 11}, "1: COUNT"),
        ("exact", {"sum_cost": 3.001}, "1: exact"),
        ("generated", {"key": "y"}, "1: exact"),
        ("cells", {"is_covered": False}, "2: each"),
        ("queries", {"sent_s": 36.0}, "3:"),
        ("queries", {"sent_s": 36.0, "status": "stale"}, None),
        ("queries", {"sent_s": 7.0, "watermark": "b"}, "4:"),
    ],
)
def test_violations_are_attributed_to_their_promise(kind, changes, expected_promise, tmp_path):
    history = build_history()
    history[kind][-1] |= changes
    broken = list_broken_promises(history, tmp_path)
    assert [promise.startswith(expected_promise) for promise in broken] == [True] * bool(expected_promise)


@pytest.mark.parametrize(
    ("cells", "expected_promises"),
    [
        pytest.param(build_cells([(1, 0)] * 47 + [(0, 1)] * 3), ["2: each"], id="94% of the queries"),
        pytest.param(build_cells([(90, 10)] * 3), ["2: each"], id="few queries"),
        pytest.param(build_cells([(1, 0)] * 50 + [(800, 200)]), ["2: each"], id="low only per cell"),
        pytest.param(build_cells([(1000, 0)] * 9 + [(0, 1)]), ["2: each"], id="low only per query"),
        pytest.param(build_cells([(99, 1)] * 10), [], id="half of the sample and 99% of the cells"),
        pytest.param(build_cells([(99, 0)] * 10) + build_cells([(0, 1)] * 10, "100k+"), ["2: no s"], id="one band"),
    ],
)
def test_coverage_below_the_confidence_fails(cells, expected_promises, tmp_path):
    broken = list_broken_promises(build_history() | {"cells": cells}, tmp_path)
    assert [promise[:7] for promise in broken] == expected_promises


def test_missing_acknowledgements_are_not_reported_as_excess_rows(tmp_path):
    history = build_history()
    del history["batches"][0]
    (broken,) = list_broken_promises(history, tmp_path)
    assert "a producer's records are missing: run 'run' has acknowledgements for 5 of 15 rows" in broken


def test_the_report_fails_if_no_producer_finished(tmp_path):
    write_records(tmp_path, "plans", "run", build_history()["plans"])
    result = CliRunner().invoke(main, ["report", str(tmp_path)])
    assert result.exit_code == 1
    assert "acknowledgements for 0 of 15 rows" in result.output


@pytest.mark.parametrize(
    ("statuses", "expected_count"),
    [(["complete", "partial"], 0), (["complete", "stale", "http_503"], 2), (["partial"], 1)],
)
def test_stale_and_refused_answers_fail_the_progress_check(statuses, expected_count, tmp_path):
    write_records(tmp_path, "queries", "run", [{"status": status} for status in statuses])
    assert [row["violation_count"] for row in check_progress(History([tmp_path]))] == [expected_count]
