"""The multi-host benchmark's checks accept a correct history and find each planted violation."""

import pytest

from benchmarks.scale.history import History, write_records
from benchmarks.scale.promises import check_promises


def build_history():
    def build_probe(sent_s, watermark, count):
        times = {"sent_s": sent_s, "answered_s": sent_s + 0.1}
        return times | {"status": "complete", "watermark": watermark, "low": count, "high": count}

    return {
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
        "cells": [
            {"query_index": index, "query_class": "total", "size_band": "<100", "confidence": 0.95}
            | {"cell_count": 1, "is_refused": False, "is_covered": index >= 2}
            for index in range(10)
        ],
    }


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
    for name, records in history.items():
        write_records(tmp_path, name, "run", records)
    broken = [row["promise"] for row in check_promises(History([tmp_path])) if row["violation_count"]]
    assert [promise.startswith(expected_promise) for promise in broken] == [True] * bool(expected_promise)
