"""The accuracy benchmark: answers a query mix from models, offline or on a cluster, and scores every cell."""

import asyncio
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from statistics import fmean, median
from typing import Any, cast

import pyarrow as pa

from draftmark.bench.query import Query
from draftmark.bench.report import Rows, summarize_sections
from draftmark.bench.scoring import score_answer
from draftmark.bench.truth import normalize_truth
from draftmark.client import Client
from draftmark.errors import DraftmarkError
from draftmark.model.model_set import ModelSet
from draftmark.schema import TableSchema
from draftmark.sql.aggregation import Aggregation, GroupEstimates
from draftmark.sql.executor import execute_select
from draftmark.sql.parser import parse_statement
from draftmark.sql.planner import plan_select
from draftmark.sql.statements import Select

CONFIDENCES = (0.95, 0.99)


@dataclass
class AccuracyResult:
    """The `query_index` of a cell refers to `queries`. Several runs can be added to one result."""

    queries: list[Query] = field(default_factory=list)
    cell_tables: list[pa.Table] = field(default_factory=list)
    costs_ms: dict[str, list[float]] = field(default_factory=dict)
    refusals: Rows = field(default_factory=list)

    @property
    def cells(self) -> pa.Table:
        return pa.concat_tables(self.cell_tables)

    def add_answer(self, query: Query, confidence: float, answer: pa.Table, truth: pa.Table) -> None:
        """Score one answer. The answers to one query must be added consecutively."""
        if not self.queries or self.queries[-1] is not query:
            self.queries.append(query)
        self.cell_tables.append(score_answer(len(self.queries) - 1, query, confidence, answer, truth))

    def add_cost(self, query: Query, cost_ms: float) -> None:
        self.costs_ms.setdefault(query.query_class, []).append(cost_ms)

    def build_report(self, cost_name: str) -> dict[str, Any]:
        costs_ms = dict(sorted(self.costs_ms.items()))
        costs_ms["all"] = [cost_ms for values in costs_ms.values() for cost_ms in values]
        cost_rows = [
            {"query_class": name, "mean_ms": fmean(values), "median_ms": median(values), "max_ms": max(values)}
            for name, values in costs_ms.items()
            if values
        ]
        sections = summarize_sections(self.cells) if self.cell_tables else {}
        return sections | {cost_name: cost_rows, "refused queries": self.refusals}


@dataclass(frozen=True)
class AggregateSource:
    estimate_groups: Callable[[Aggregation], GroupEstimates]

    async def aggregate(self, aggregation: Aggregation, select_groups: object) -> GroupEstimates:
        return self.estimate_groups(aggregation)


async def execute_query(schema: TableSchema, sql: str, source: Any) -> pa.Table:
    """Run `sql` through the product's parser, planner and executor. `source` only needs the method `aggregate`."""
    plan = plan_select(cast(Select, parse_statement(sql)), schema, time.time_ns() // 1000, "UTC")
    return (await execute_select(plan, source)).table


def answer_from_models(schema: TableSchema, model_set: ModelSet, sql: str, confidence: float) -> tuple[pa.Table, float]:
    """Return the answer and its CPU time in milliseconds, from SQL text to Arrow table."""

    async def measure_query() -> tuple[pa.Table, float]:
        start_s = time.thread_time()
        source = AggregateSource(lambda aggregation: model_set.estimate_groups(aggregation, confidence))
        return await execute_query(schema, sql, source), 1000 * (time.thread_time() - start_s)

    with asyncio.Runner() as runner:
        # Runner.run would format the result, a whole table, when it restores the SIGINT handler.
        return runner.get_loop().run_until_complete(measure_query())


def score_models(
    schema: TableSchema,
    model_set: ModelSet,
    queries: Sequence[Query],
    truths: Sequence[pa.Table],
    result: AccuracyResult | None = None,
) -> AccuracyResult:
    """Score `queries` in `model` mode. An untimed pass loads the kernels; no timed query directly repeats another."""
    result = result or AccuracyResult()
    accepted = []
    for query, truth in zip(queries, truths, strict=True):
        try:
            accepted.append((query, truth, answer_from_models(schema, model_set, query.sql, CONFIDENCES[1])[0]))
        except DraftmarkError as error:
            result.refusals.append({"error": error.message, "sql": query.sql})
    timed_answers = [answer_from_models(schema, model_set, query.sql, CONFIDENCES[0]) for query, _, _ in accepted]
    for (query, truth, wide_answer), (answer, cpu_ms) in zip(accepted, timed_answers, strict=True):
        result.add_answer(query, CONFIDENCES[0], answer, truth)
        result.add_answer(query, CONFIDENCES[1], wide_answer, truth)
        result.add_cost(query, cpu_ms)
    return result


def fetch_truth(client: Client, query: Query, watermark: str) -> pa.Table:
    """Return the normalized statistics of `query` from an exact scan of the rows up to `watermark`."""
    answer = client.query(query.truth_sql, mode="exact", as_of=watermark, timeout_ms=600_000)
    hidden_indices = (*answer.bound_indices, answer.may_be_empty_index)
    indices = [index for index in range(answer.table.num_columns) if index not in hidden_indices]
    return normalize_truth(query, answer.table.select(indices))


def score_cluster(
    client: Client, queries: Sequence[Query], mode: str, result: AccuracyResult | None = None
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
                result.refusals.append({"error": error.message, "sql": query.sql})
                break
            result.add_cost(query, 1000 * (time.perf_counter() - start_s))
            if answer.watermark not in truths:
                truths[answer.watermark] = fetch_truth(client, query, answer.watermark)
            result.add_answer(query, confidence, answer.table, truths[answer.watermark])
    return result
