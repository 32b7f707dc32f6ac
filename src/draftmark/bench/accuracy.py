"""The accuracy benchmark: answers a query mix from models, offline or on a cluster, and scores every cell."""

import asyncio
import contextlib
import time
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from statistics import fmean, median
from typing import Any, cast

import pyarrow as pa
import pyarrow.parquet

from draftmark.bench.offline_models import Estimator
from draftmark.bench.query import BenchmarkQuery
from draftmark.bench.report import Rows
from draftmark.bench.scoring import score_answer
from draftmark.bench.summary import summarize_cells
from draftmark.bench.truth import normalize_truth
from draftmark.catalog.schema import TableSchema
from draftmark.client import Client
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.scan.aggregate import merge_partials, scan_rows
from draftmark.scan.preview import Preview, collect_preview
from draftmark.sql.aggregation import Aggregation, GroupEstimates
from draftmark.sql.execution.executor import execute_select
from draftmark.sql.execution.model_aggregations import estimate_aggregation
from draftmark.sql.execution.projection import GroupSelector
from draftmark.sql.parsing.parser import parse_statement
from draftmark.sql.parsing.statements import Select
from draftmark.sql.planning.planner import plan_select

CONFIDENCES = (0.95, 0.99)
_WARMUP_QUERY_COUNT = 50  # Untimed queries that load the kernels.

# Name -> (grouping columns, minimum cell size).
_SECTIONS: dict[str, tuple[tuple[str, ...], int | None]] = {
    "all cells": ((), None),
    "cells with 10,000+ rows": ((), 10_000),
    "cells with 100,000+ rows": ((), 100_000),
    "by size band": (("size_band",), 0),
    "by class": (("query_class",), None),
    "by class and size band": (("query_class", "size_band"), 1),
    "by function": (("function",), None),
    "by filter count": (("filter_count",), None),
    "by class, 10,000+ rows": (("query_class",), 10_000),
    "by function, 10,000+ rows": (("function",), 10_000),
    "by filter count, 10,000+ rows": (("filter_count",), 10_000),
    "by column, 10,000+ rows": (("column",), 10_000),
}


@dataclass
class AccuracyResult:
    """The `query_index` of a cell refers to `queries`. Several runs can be added to one result."""

    max_stratum_size: int | None = None  # See score_answer.
    queries: list[BenchmarkQuery] = field(default_factory=list)
    cell_tables: list[pa.Table] = field(default_factory=list)
    costs_ms: dict[str, list[float]] = field(default_factory=dict)
    refusals: Rows = field(default_factory=list)

    @property
    def cells(self) -> pa.Table:
        return pa.concat_tables(self.cell_tables).combine_chunks()

    def add_answer(
        self, query: BenchmarkQuery, confidence: float, answer: pa.Table | DraftmarkError, truth: pa.Table
    ) -> None:
        """Score one answer or refusal. Those of one query must be added consecutively."""
        if not self.queries or self.queries[-1] is not query:
            self.queries.append(query)
        if isinstance(answer, DraftmarkError):
            self.refusals.append({"code": str(answer.code), "error": answer.message, "sql": query.sql})
            answer = None
        query_index = len(self.queries) - 1
        self.cell_tables.append(score_answer(query_index, query, confidence, answer, truth, self.max_stratum_size))

    def write_cells(self, path: Path) -> None:
        """Write the cells as Parquet, each with the text of its query."""
        cells, statements = self.cells, pa.array([query.sql for query in self.queries])
        sql = pa.DictionaryArray.from_arrays(cells["query_index"].combine_chunks(), statements)
        pyarrow.parquet.write_table(cells.append_column("sql", sql), path, compression="zstd")

    def add_cost(self, query: BenchmarkQuery, cost_ms: float) -> None:
        self.costs_ms.setdefault(query.query_class, []).append(cost_ms)

    def build_report(self, cost_name: str) -> dict[str, Any]:
        costs_ms = dict(sorted(self.costs_ms.items()))
        costs_ms["all"] = [cost_ms for values in costs_ms.values() for cost_ms in values]
        cost_rows = [
            {"query_class": name, "mean_ms": fmean(values), "median_ms": median(values), "max_ms": max(values)}
            for name, values in costs_ms.items()
            if values
        ]
        cells = self.cells
        sections = {name: summarize_cells(cells, *section) for name, section in _SECTIONS.items()}
        return sections | {cost_name: cost_rows, "refused queries": self.refusals}


@dataclass(frozen=True)
class SmallTable:
    """A joined table, which is scanned in memory."""

    schema: TableSchema
    rows: pa.Table

    async def aggregate(self, aggregation: Aggregation, select_groups: object) -> GroupEstimates:
        return merge_partials(self.schema, aggregation, [scan_rows(self.schema, aggregation, [self.rows])])

    async def preview_rows(self, *arguments: Any) -> pa.Table:
        return collect_preview(self.schema, Preview(*arguments), [self.rows])


@dataclass(frozen=True)
class AggregateSource:
    estimate_groups: Callable[[Aggregation], GroupEstimates]
    small_tables: Sequence[SmallTable] = ()

    async def aggregate(self, aggregation: Aggregation, select_groups: GroupSelector) -> GroupEstimates:
        estimates = self.estimate_groups(aggregation)
        adjusted = select_groups.adjust_for_selection(aggregation, estimates)
        return self.estimate_groups(adjusted) if adjusted else estimates

    async def preview_rows(self, *arguments: Any) -> pa.Table:
        raise DraftmarkError(ErrorCode.NEEDS_EXACT, "a preview needs stored rows, and so a cluster")

    def get_table_source(self, table_name: str) -> SmallTable:
        return next(table for table in self.small_tables if table.schema.name == table_name)


async def execute_query(
    schema: TableSchema, sql: str, source: Any, other_schemas: Sequence[TableSchema] = ()
) -> pa.Table:
    """Run `sql` through the product's parser, planner and executor. `source` needs only the methods that `sql` uses."""
    plan = plan_select(cast(Select, parse_statement(sql)), schema, time.time_ns() // 1000, "UTC", other_schemas)
    return (await execute_select(plan, source)).table


def answer_from_models(
    schema: TableSchema, estimator: Estimator, sql: str, confidence: float, small_tables: Sequence[SmallTable] = ()
) -> tuple[pa.Table, float]:
    """Return the answer and its CPU time in milliseconds, from SQL text to Arrow table."""

    def estimate_groups(aggregation: Aggregation) -> GroupEstimates:
        return estimate_aggregation(schema, aggregation, lambda part: estimator.estimate_groups(part, confidence))

    async def measure_query() -> tuple[pa.Table, float]:
        start_s = time.thread_time()
        source = AggregateSource(estimate_groups, small_tables)
        try:
            answer = await execute_query(schema, sql, source, [table.schema for table in small_tables])
            return answer, 1000 * (time.thread_time() - start_s)
        except Exception as error:
            error.add_note(sql)
            raise

    with asyncio.Runner() as runner:
        # Runner.run would format the result, a whole table, when it restores the SIGINT handler.
        return runner.get_loop().run_until_complete(measure_query())


def score_models(
    schema: TableSchema,
    estimator: Estimator,
    queries: Sequence[BenchmarkQuery],
    truths: Iterable[pa.Table],
    result: AccuracyResult | None = None,
    small_tables: Sequence[SmallTable] = (),
) -> AccuracyResult:
    """Score `queries` in `model` mode. The cost of a query is that of its first answer."""
    result = result or AccuracyResult()
    for query in queries[-_WARMUP_QUERY_COUNT:]:
        with contextlib.suppress(DraftmarkError):
            answer_from_models(schema, estimator, query.sql, CONFIDENCES[1], small_tables)
    for query, truth in zip(queries, truths, strict=True):
        try:
            answers = [
                answer_from_models(schema, estimator, query.sql, confidence, small_tables) for confidence in CONFIDENCES
            ]
        except DraftmarkError as error:
            result.add_answer(query, CONFIDENCES[0], error, truth)
            continue
        for confidence, (answer, _) in zip(CONFIDENCES, answers, strict=True):
            result.add_answer(query, confidence, answer, truth)
        result.add_cost(query, answers[0][1])
    return result


def fetch_truth(client: Client, query: BenchmarkQuery, watermark: str | None) -> pa.Table:
    """Return the normalized statistics of `query` from an exact scan of the rows up to `watermark`."""
    answer = client.query(query.truth_sql, mode="exact", as_of=watermark, timeout_ms=600_000)
    return normalize_truth(query, answer.table)


def score_cluster(
    client: Client, queries: Sequence[BenchmarkQuery], mode: str, result: AccuracyResult | None = None
) -> AccuracyResult:
    """Score a cluster's answers against `exact` at each answer's own watermark."""
    result = result or AccuracyResult()
    for query in queries:
        truths: dict[str, pa.Table] = {}
        for confidence in CONFIDENCES:
            start_s = time.perf_counter()
            try:
                answer = client.query(query.sql, mode=mode, confidence=confidence)
            except DraftmarkError as error:
                result.add_answer(query, confidence, error, fetch_truth(client, query, None))
                break
            result.add_cost(query, 1000 * (time.perf_counter() - start_s))
            if answer.watermark not in truths:
                truths[answer.watermark] = fetch_truth(client, query, answer.watermark)
            result.add_answer(query, confidence, answer.table, truths[answer.watermark])
    return result
