"""Checks a running cluster against DuckDB over the generator's own rows."""

from collections.abc import Sequence
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from draftmark.bench.accuracy import CONFIDENCES, AccuracyResult
from draftmark.bench.generator import RowGenerator
from draftmark.bench.query import BenchmarkQuery
from draftmark.bench.scoring import score_answer
from draftmark.bench.summary import summarize_cells
from draftmark.bench.target import fetch_table_sizes
from draftmark.bench.truth import compute_truths
from draftmark.client import Client
from draftmark.errors import DraftmarkError, ErrorCode


def verify_cluster(
    client: Client, generator: RowGenerator, queries: Sequence[BenchmarkQuery], thread_count: int, row_count: int
) -> dict[str, Any]:
    """Compare `exact` and `model` answers with the truth for the row indices [0, row_count). Ingest must be idle."""
    truths = compute_truths(generator, queries, thread_count, [row_count] * len(queries))
    stored_row_count = client.query(f"SELECT COUNT(*) FROM {generator.schema.name}", mode="exact").rows[0][0]
    result = AccuracyResult()
    mismatches = []
    model_rows_scanned = 0
    for query, truth in zip(queries, truths, strict=True):
        answer = client.query(query.sql, mode="exact", timeout_ms=600_000)
        if wrong_cell_count := count_inexact_cells(query, answer.table, truth):
            mismatches.append({"wrong_cell_count": wrong_cell_count, "sql": query.sql})
        for confidence in CONFIDENCES:
            try:
                answer = client.query(query.sql, mode="model", confidence=confidence)
            except DraftmarkError as error:
                if error.code is not ErrorCode.NEEDS_EXACT:
                    raise
                result.add_answer(query, confidence, error, truth)
                break
            model_rows_scanned += answer.rows_scanned
            result.add_answer(query, confidence, answer.table, truth)
    (overall,) = summarize_cells(result.cells)
    is_exact = not mismatches and stored_row_count == row_count
    is_covering = overall["cover_95"] >= 95 and not overall["missing"] and not model_rows_scanned
    return {
        "exact answers that differ from DuckDB": mismatches,
        "model answers": [overall],
        "model answers by class": summarize_cells(result.cells, ["query_class"]),
        "model answers by size band": summarize_cells(result.cells, ["size_band"], 0),
        "expected_row_count": row_count,
        "stored_row_count": stored_row_count,
        "model_rows_scanned": model_rows_scanned,
        **fetch_table_sizes(client, generator.schema.name),
        "is_verified": is_exact and is_covering,
    }


def count_inexact_cells(query: BenchmarkQuery, answer: pa.Table, truth: pa.Table) -> int:
    """Count the cells of an exact answer that are wrong, missing, or of a group without rows."""
    cells = score_answer(0, query, 1.0, answer, truth)
    is_wrong = ~pc.field("is_covered") | (pc.field("half_width") > 0) | pc.field("is_empty_group")
    return len(cells.filter(is_wrong))
