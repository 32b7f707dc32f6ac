"""Scoring and reporting shared by the benchmarks and experiments."""

from collections.abc import Mapping, Sequence
from statistics import fmean
from typing import Any

import numpy as np
import pyarrow as pa

from draftmark.bench.accuracy import AccuracyResult
from draftmark.bench.query import BenchmarkQuery
from draftmark.bench.summary import sort_rows, summarize_cells

CONFIDENCE = 0.95
NORMAL_QUANTILE = 1.959964
_REPORTED_STATISTICS = (
    "cells",
    "cover_95",
    "query_cover_95",
    "within_2",
    "query_within_2",
    "median_error",
    "median_half_width",
    "missing",
)


def score_answers(
    queries: Sequence[BenchmarkQuery], answers: Sequence[pa.Table], truths: Sequence[pa.Table]
) -> AccuracyResult:
    """An answer without _low and _high columns is scored with zero-width intervals."""
    result = AccuracyResult()
    for query, answer, truth in zip(queries, answers, truths, strict=True):
        for name in [f"value_{index}" for index in range(len(query.aggregates))]:
            if f"{name}_low" not in answer.column_names:
                answer = answer.append_column(f"{name}_low", answer[name]).append_column(f"{name}_high", answer[name])
        result.add_answer(query, CONFIDENCE, answer, truth)
    return result


def compare_methods(
    results: Mapping[str, AccuracyResult], group_columns: Sequence[str] = (), min_row_count: int = 1
) -> list[dict[str, Any]]:
    rows = [
        {name: row[name] for name in group_columns}
        | {"method": method}
        | {name: row[name] for name in _REPORTED_STATISTICS}
        for method, result in results.items()
        for row in summarize_cells(result.cells, group_columns, min_row_count)
    ]
    return sort_rows(rows, group_columns)


def average_by_class(queries: Sequence[BenchmarkQuery], values: Sequence[float]) -> dict[str, float]:
    classes = np.array([query.query_class for query in queries])
    return {"all": fmean(values)} | {
        name: fmean(np.array(values)[classes == name]) for name in sorted(set(classes.tolist()))
    }
