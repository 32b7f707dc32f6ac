"""Answers SQL in one process, from the models of in-memory rows or from the rows."""

import asyncio
from contextlib import closing
from dataclasses import dataclass
from functools import partial

import pyarrow as pa

from draftmark.bench.accuracy import AggregateSource
from draftmark.model.model_set import ModelSet
from draftmark.scan.aggregate import merge_partials, scan_rows
from draftmark.schema import TableSchema
from draftmark.sql.execution.executor import execute_select
from draftmark.sql.execution.model_aggregations import estimate_aggregation
from draftmark.sql.parsing.parser import parse_statement
from draftmark.sql.planning.planner import plan_select
from tests.model.model_helpers import build_model_set, sample_model


def create_rows(statement, *columns):
    """Return the schema of a CREATE TABLE `statement`, and rows with the stored values `columns`."""
    schema = parse_statement(statement).schema
    return schema, pa.table(list(columns), names=schema.to_arrow().names).cast(schema.to_arrow())


@dataclass
class LocalTable:
    schema: TableSchema
    rows: pa.Table
    model_set: ModelSet
    small_tables: tuple = ()  # Of SmallTable.

    @classmethod
    def build_in_state(cls, state, schema, rows, *small_tables):
        """`state` is one of STATE_NAMES, or "points" for a delta that keeps every row."""
        if state == "points":
            return cls(schema, rows, ModelSet(schema, [sample_model(schema, rows, 1.0)]), small_tables)
        return cls(schema, rows, build_model_set(schema, rows, state), small_tables)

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
