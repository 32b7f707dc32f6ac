"""Planning of a query: subqueries of plain rows are inlined, and a joined subquery becomes a filter."""

from collections.abc import Sequence
from functools import lru_cache
from typing import NamedTuple

import pyarrow as pa

from draftmark.column_types import ColumnType
from draftmark.errors import DraftmarkError
from draftmark.schema import Column, TableSchema
from draftmark.sql.aggregation import Aggregation
from draftmark.sql.binder import Binder, ScopeColumn
from draftmark.sql.expressions import (
    TRUE,
    Call,
    Constant,
    Expression,
    JoinMatch,
    Slot,
    SqlType,
    TableColumn,
    build_unsupported_error,
    create_call,
    get_scale,
    walk_expression,
)
from draftmark.sql.frame_types import get_result_type
from draftmark.sql.functions import Clock
from draftmark.sql.operators import build_and, build_case
from draftmark.sql.plan import AggregateScan, SelectPlan, Stage, TableRows, has_unique_rows
from draftmark.sql.select_clauses import BoundSelect, bind_select
from draftmark.sql.stages import build_aggregate_stage, build_plain_stage, build_preview_stage, build_regroup_stage
from draftmark.sql.statements import MAX_TEMPLATE_COUNT, QueryTemplate, Select
from draftmark.sql.syntax import Join, Query, Source
from draftmark.sql.time_zones import normalize_time_zone
from draftmark.sql.tokens import check_limit

__all__ = ["SelectPlan", "plan_select"]

MAX_QUERY_COUNT = 32

_MAX_TEMPLATE_PLAN_SIZE = 128  # Expression nodes. A short statement can expand to thousands.
_NUMERIC_METADATA = {b"postgres_type": b"numeric"}


class _Relation(NamedTuple):
    """A FROM clause: expressions over the table's rows, or the slots of a subquery's stage."""

    scope: Sequence[ScopeColumn]
    source: TableRows | Stage | None


def _get_stored_values(column: Column) -> TableColumn:
    return TableColumn(column.name, SqlType(column.storage_type.value))


def _decode_column(column: Column) -> Expression:
    if column.type is ColumnType.BOOLEAN:
        return create_call("decode_boolean", (_get_stored_values(column),), SqlType.BOOLEAN)
    if column.type is ColumnType.NUMERIC:
        return create_call("unscale", (_get_stored_values(column),), SqlType.NUMERIC, column.scale)
    return TableColumn(column.name, SqlType.TIMESTAMPTZ if column.has_time_zone else SqlType(column.type.value))


@lru_cache(256)
def _build_table_scope(schema: TableSchema | None, alias: str) -> tuple[ScopeColumn, ...]:
    return tuple(
        ScopeColumn(alias, column.name, _decode_column(column)) for column in (schema.columns if schema else ())
    )


def _build_subquery_scope(select: BoundSelect, alias: str) -> list[ScopeColumn]:
    columns = enumerate(zip(select.names, select.outputs, strict=True))
    return [ScopeColumn(alias, name, Slot(index, output.type, get_scale(output))) for index, (name, output) in columns]


def _match_join_keys(condition: Expression) -> dict[int, Expression]:
    """Return the row expression that each output of the subquery must equal."""
    keys: dict[int, Expression] = {}
    for equality in condition.arguments if type(condition) is Call and condition.name == "and" else (condition,):
        sides = equality.arguments if type(equality) is Call and equality.name == "=" else ()
        slots = [side for side in sides if type(side) is Slot and side.index not in keys]
        others = [side for side in sides if all(type(node) is not Slot for node in walk_expression(side))]
        if len(slots) != 1 or len(others) != 1:
            raise build_unsupported_error("a JOIN condition other than equalities with the subquery's group keys")
        keys[slots[0].index] = others[0]
    return keys


class _Planner:
    def __init__(self, schema: TableSchema | None, clock: Clock) -> None:
        self._schema = schema
        self._clock = clock
        self._query_count = 0
        self.aggregations: list[Aggregation] = []

    def bind_query(self, query: Query) -> tuple[BoundSelect, TableRows | Stage | None]:
        self._query_count += 1
        check_limit("the number of subqueries", self._query_count, MAX_QUERY_COUNT)
        relation = self._plan_source(query.source)
        for join in query.joins:
            relation = self._plan_join(relation, join)
        select, source = bind_select(query, Binder(relation.scope, self._clock)), relation.source
        if isinstance(source, TableRows):
            condition = select.where if source.condition is TRUE else build_and(source.condition, select.where)
            source = TableRows(condition, source.subqueries, source.is_ordered or bool(select.sort_keys))
        return select, source

    def build_stage(self, select: BoundSelect, source: TableRows | Stage | None, is_subquery: bool) -> Stage:
        if not isinstance(source, TableRows):
            return build_plain_stage(select, source) if select.group_by is None else build_regroup_stage(select, source)
        if select.group_by is None:
            assert self._schema is not None
            return build_preview_stage(select, source, _get_stored_values(self._schema.columns[0]))
        stage = build_aggregate_stage(select, source, is_subquery)
        assert isinstance(stage.source, AggregateScan)
        self.aggregations += [aggregation for _, aggregation in stage.source.static_aggregations]
        return stage

    def _plan_source(self, source: Source | None) -> _Relation:
        if source is None:
            return _Relation([], None)
        if source.query is None:
            return _Relation(_build_table_scope(self._schema, source.alias), TableRows())
        select, rows = self.bind_query(source.query)
        if isinstance(rows, TableRows) and select.group_by is None and select.limit is None and not select.offset:
            columns = zip(select.names, select.outputs, strict=True)
            return _Relation([ScopeColumn(source.alias, name, output) for name, output in columns], rows)
        stage = self.build_stage(select, rows, is_subquery=True)
        return _Relation(_build_subquery_scope(select, source.alias), stage)

    def _plan_join(self, relation: _Relation, join: Join) -> _Relation:
        """A subquery with one row for each key cannot multiply rows, so joining it only tests membership."""
        joined = self._plan_source(join.source)
        if isinstance(relation.source, Stage) and isinstance(joined.source, TableRows) and not join.is_left:
            relation, joined = joined, relation
        rows, stage = relation.source, joined.source
        if not isinstance(rows, TableRows) or not isinstance(stage, Stage):
            raise build_unsupported_error("a JOIN other than of the table's rows with a grouped subquery")
        binder = Binder([*relation.scope, *joined.scope], self._clock)
        keys = _match_join_keys(binder.bind_condition(join.condition, "JOIN ... ON"))
        key_outputs = [stage.outputs[index] for index in keys]
        if not has_unique_rows(stage, key_outputs) or any(stage.output_measures[index] for index in keys):
            raise build_unsupported_error("a JOIN on other columns than all of the subquery's group keys")
        match = create_call(
            "join_match", tuple(keys.values()), SqlType.BOOLEAN, JoinMatch(self._query_count, tuple(keys))
        )
        if join.is_left:
            keys = {index: build_case([(match, key)], Constant(None, key.type)) for index, key in keys.items()}
        scope = [column._replace(expression=keys.get(index)) for index, column in enumerate(joined.scope)]
        condition = rows.condition if join.is_left else build_and(rows.condition, match)
        return _Relation(
            [*relation.scope, *scope],
            TableRows(condition, (*rows.subqueries, (self._query_count, stage)), rows.is_ordered),
        )


def plan_select(statement: Select, schema: TableSchema | None, now_us: int, time_zone: str) -> SelectPlan:
    """Plan a query. `schema` is None only if `statement.table_name` is."""
    query, template, clock = statement.query, statement.template, Clock(now_us, normalize_time_zone(time_zone))
    if template and query.source and (plan := _plan_template(template, schema, clock.time_zone)):
        binder = Binder(_build_table_scope(schema, query.source.alias), clock)
        return plan.replace_condition(binder.bind_condition(query.where, "WHERE"))
    return _plan_query(query, schema, clock)


@lru_cache(MAX_TEMPLATE_COUNT)
def _plan_template(template: QueryTemplate, schema: TableSchema | None, time_zone: str) -> SelectPlan | None:
    """Return the plan if it is small, aggregates the table directly and does not depend on the current time."""
    query = template.query
    if query.source is None or query.source.query is not None or query.joins:
        return None
    try:
        plan = _plan_query(query, schema, Clock(0, time_zone))
    except DraftmarkError:
        return None
    stage, scan = plan.stage, plan.stage.source
    if plan.reads_clock or not isinstance(scan, AggregateScan) or len(plan.aggregations) > 1:
        return None
    expressions = [*stage.outputs, stage.condition, *(key.expression for key in stage.sort_keys)]
    expressions += [*scan.list_conditions(), *(case.value for cases in scan.key_cases for case in cases)]
    size = sum(expression.size if type(expression) is Call else 1 for expression in expressions)
    return plan if size <= _MAX_TEMPLATE_PLAN_SIZE else None


def _plan_query(query: Query, schema: TableSchema | None, clock: Clock) -> SelectPlan:
    planner = _Planner(schema, clock)
    select, source = planner.bind_query(query)
    stage = planner.build_stage(select, source, is_subquery=False)
    has_bounds = tuple(map(bool, stage.output_measures))
    fields: list[pa.Field] = []
    bound_indices: list[int] = []
    for name, output, is_estimated in zip(select.names, select.outputs, has_bounds, strict=True):
        metadata = _NUMERIC_METADATA if is_estimated and output.type is SqlType.WIDE_INTEGER else None
        bound_indices += (len(fields) + 1, len(fields) + 2) if is_estimated else ()
        suffixes = ("", "_low", "_high") if is_estimated else ("",)
        fields += [pa.field(name + suffix, get_result_type(output), metadata=metadata) for suffix in suffixes]
    joint_measure_count = max(map(len, stage.output_measures))
    aggregations = tuple(planner.aggregations)
    return SelectPlan(
        stage, has_bounds, pa.schema(fields), tuple(bound_indices), aggregations, joint_measure_count, clock.is_read
    )
