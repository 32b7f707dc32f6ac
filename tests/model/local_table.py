"""Answers SQL in one process, from the models of in-memory rows or from the rows, and compares the two."""

import asyncio
from collections.abc import Callable
from contextlib import closing
from dataclasses import dataclass, field, replace
from functools import partial
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from draftmark.bench.accuracy import AggregateSource
from draftmark.bench.offline_models import DEFAULT_SETTINGS
from draftmark.catalog.schema import TableSchema
from draftmark.model.estimation.model_set import ModelSet
from draftmark.scan.aggregate import merge_partials, scan_rows
from draftmark.sql.execution.executor import execute_select
from draftmark.sql.execution.model_aggregations import estimate_aggregation
from draftmark.sql.parsing.parser import parse_statement
from draftmark.sql.planning.planner import plan_select
from tests.model.model_helpers import list_misses
from tests.model.model_sets import build_model_set, sample_model, train_model
from tests.model.redraws import MISS_RATE, assert_each_cell_covers, assert_mean_at_most


def create_rows(statement, *columns):
    """Return the schema of a CREATE TABLE `statement`, and rows with the stored values `columns`."""
    schema = parse_statement(statement).schema
    return schema, pa.table(list(columns), names=schema.to_arrow().names).cast(schema.to_arrow())


class Cell(NamedTuple):
    sql: str
    key: tuple
    output_index: int
    expected: float
    estimate: float | None
    low: float | None
    high: float | None

    @property
    def miss_distance(self):
        """The distance from the interval to `expected`, in widths. NULL bounds claim nothing."""
        if self.low is None:
            return 0 if self.estimate is not None else np.inf
        distance = max(self.low - self.expected, self.expected - self.high) - 1e-9 * abs(self.expected)
        return max(distance, 0) / max(self.high - self.low, 1e-300)

    @property
    def relative_half_width(self):
        return (self.high - self.low) / 2 / abs(self.expected)


def assert_cells_cover(list_cells):
    """At least 95% must be covered, and at most one in 1,000 may miss by more than its interval's width.

    `list_cells` maps the index of a draw to its cells.
    """

    def measure_draw(draw):
        distances = np.array([cell.miss_distance for cell in list_cells(draw)])
        assert len(distances)
        return np.mean(distances > 0), np.mean(distances > 1)

    assert_mean_at_most((MISS_RATE, 0.001), measure_draw)


@dataclass
class LocalTable:
    schema: TableSchema
    rows: pa.Table
    model_set: ModelSet
    small_tables: tuple = ()  # Of SmallTable.
    fit_models: Callable[[int], ModelSet] | None = None  # By the index of a draw.
    _exact_rows: dict = field(default_factory=dict)  # By statement. All draws share it.

    @classmethod
    def fit(cls, schema, rows, fit_models, *small_tables):
        return cls(schema, rows, fit_models(0), small_tables, fit_models)

    @classmethod
    def build_in_state(cls, state, schema, rows, *small_tables, seed=0, settings=DEFAULT_SETTINGS):
        """`state` is one of STATE_NAMES, or "points" for a delta that keeps every row."""
        if state == "points":
            return cls.fit(schema, rows, lambda _: ModelSet(schema, [sample_model(schema, rows, 1.0)]), *small_tables)
        return cls.fit(
            schema, rows, lambda draw: build_model_set(schema, rows, state, seed + draw, settings), *small_tables
        )

    @classmethod
    def train(cls, schema, rows, host_count=3, budget_bytes=None):
        """Return a table with one settled model."""
        return cls.fit(
            schema, rows, lambda draw: ModelSet(schema, [train_model(schema, rows, host_count, budget_bytes, draw)])
        )

    def redraw(self, draw):
        return replace(self, model_set=self.fit_models(draw)) if draw else self

    def scan_groups(self, aggregation):
        return merge_partials(self.schema, aggregation, [scan_rows(self.schema, aggregation, [self.rows])])

    def estimate_groups(self, aggregation, confidence):
        estimate = partial(self.model_set.estimate_groups, confidence=confidence)
        return estimate_aggregation(self.model_set.schema, aggregation, estimate)

    def plan_query(self, sql, time_zone="UTC", is_exact=False):
        statement = parse_statement(sql)
        schemas = [table.schema for table in self.small_tables if table.schema.name in statement.query.table_names]
        return plan_select(statement, self.schema, 0, time_zone, schemas, is_exact)

    def execute_plan(self, plan, aggregate, create_source=AggregateSource):
        with closing(asyncio.new_event_loop()) as loop:  # asyncio.run would format the result.
            return loop.run_until_complete(execute_select(plan, create_source(aggregate, self.small_tables)))

    def answer_from_models(self, sql, time_zone="UTC", create_source=AggregateSource):
        plan = self.plan_query(sql, time_zone)
        return self.execute_plan(
            plan, partial(self.estimate_groups, confidence=plan.adjust_confidence(0.95)), create_source
        )

    def answer_from_rows(self, sql, time_zone="UTC"):
        return self.execute_plan(self.plan_query(sql, time_zone, is_exact=True), self.scan_groups)

    def assert_exact_answer(self, sql):
        """`sql` must define the order of its rows."""
        assert self.answer_from_models(sql).table.to_pylist() == self.answer_from_rows(sql).table.to_pylist()

    def _index_rows(self, sql, answer):
        """Return the (estimate, low, high) of each estimated output, by the values of the other outputs."""
        plan = self.plan_query(sql)
        starts = [index - 1 for index in plan.bound_indices[::2]]
        key_indices = sorted({*range(len(plan.output_schema))} - {*starts, *plan.bound_indices})
        key_indices = [index for index in key_indices if plan.output_schema.names[index] != "may_be_empty"]
        rows = {
            tuple(row[index] for index in key_indices): [
                [None if value is None else float(value) for value in row[start : start + 3]] for start in starts
            ]
            for row in zip(*(column.to_pylist() for column in answer.table.columns), strict=True)
        }
        assert len(rows) == len(answer.table), f"{sql} must select its group keys"
        return rows

    def list_cells(self, *statements):
        """Return the numeric outputs whose exact values are not NULL. A missing group or a wrong exact value fails."""
        cells = []
        for sql in statements:
            if sql not in self._exact_rows:
                self._exact_rows[sql] = self._index_rows(sql, self.answer_from_rows(sql))
            actual = self._index_rows(sql, self.answer_from_models(sql))
            cells += [
                Cell(sql, key, index, expected, *actual[key][index])
                for key, outputs in self._exact_rows[sql].items()
                for index, (expected, _, _) in enumerate(outputs)
                if expected is not None
            ]
        assert not [cell for cell in cells if cell.miss_distance and cell.low is not None and cell.low == cell.high]
        return cells

    def list_misses(self, query, widening=1.0):
        """`query` is an Aggregation, or a statement whose groups all count, whether or not it lists them."""
        aggregation = self.plan_query(query).aggregations[0] if isinstance(query, str) else query
        misses, cell_count = list_misses(self.model_set, self.rows, aggregation, widening)
        assert all(low < high for *_, (_, low, high) in misses), misses  # No redraw excuses a wrong exact value.
        return misses, cell_count

    def assert_coverage(self, *statements):
        assert_cells_cover(lambda draw: self.redraw(draw).list_cells(*statements))

    def assert_each_cell_covers(self, *statements, is_selected=lambda key: True):
        """No draw may have NULL bounds, or miss by more than the interval's width."""

        def list_missed_cells(draw):
            cells = [cell for cell in self.redraw(draw).list_cells(*statements) if is_selected(cell.key)]
            assert cells and not [cell for cell in cells if cell.low is None or cell.miss_distance > 1]
            return [cell[:3] for cell in cells if cell.miss_distance]

        assert_each_cell_covers(list_missed_cells)

    def assert_miss_share(self, *queries, max_share=MISS_RATE):
        def measure_draw(draw):
            results = list(map(self.redraw(draw).list_misses, queries))
            return sum(len(misses) for misses, _ in results) / sum(cell_count for _, cell_count in results)

        assert_mean_at_most(max_share, measure_draw)

    def assert_miss_count(self, *queries, max_count, is_selected=lambda key: True):
        def measure_draw(draw):
            results = map(self.redraw(draw).list_misses, queries)
            return sum(is_selected(key) for misses, _ in results for key, *_ in misses)

        assert_mean_at_most(max_count, measure_draw)
