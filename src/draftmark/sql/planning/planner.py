"""Planning of a query: subqueries of plain rows are inlined, and the others become stages or lookups."""

from collections.abc import Sequence
from dataclasses import replace
from functools import lru_cache, partial
from typing import NamedTuple

import pyarrow as pa

from draftmark.catalog.schema import TableSchema
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.sql.aggregation import Aggregation
from draftmark.sql.binding.binder import Binder, ScopeColumn
from draftmark.sql.binding.functions import Clock
from draftmark.sql.binding.operators import build_and, unify_types
from draftmark.sql.binding.select_clauses import BoundSelect, bind_select
from draftmark.sql.binding.table_scope import build_table_scope, get_stored_values
from draftmark.sql.evaluation.frame_types import get_result_type
from draftmark.sql.expressions import (
    TRUE,
    Call,
    Constant,
    Expression,
    SqlType,
    SubqueryOutput,
    build_invalid_error,
    create_call,
    find_calls,
)
from draftmark.sql.parsing.query_syntax import MAX_QUERY_COUNT
from draftmark.sql.parsing.statements import MAX_TEMPLATE_COUNT, InsertTarget, QueryTemplate, Select
from draftmark.sql.parsing.syntax import FromItem, Join, Literal, Node, Query
from draftmark.sql.parsing.tokens import check_limit
from draftmark.sql.planning.assignments import assign_outputs
from draftmark.sql.planning.column_comparisons import ComparedColumn, compile_comparisons, list_compared_columns
from draftmark.sql.planning.column_substitution import substitute_columns, substitute_condition
from draftmark.sql.planning.distinct_subqueries import inline_distinct_subquery
from draftmark.sql.planning.float_cancellation import allow_for_cancellation, mark_sums_of_totals
from draftmark.sql.planning.generated_rows import build_series_stage, build_values_stage, create_common_slot
from draftmark.sql.planning.merged_keys import build_merged_stage, is_merged_key
from draftmark.sql.planning.plan import (
    MAX_JOINED_ROW_COUNT,
    AggregateScan,
    Concatenation,
    SelectPlan,
    Stage,
    Subquery,
    TableRows,
)
from draftmark.sql.planning.relations import SINGLE_ROW_KEYS, LookupSource, Relation, join_relations, unify_keys
from draftmark.sql.planning.series_limits import are_groups_named_by_keys, find_unique_keys, selects_only_groups
from draftmark.sql.planning.stages import (
    MAX_PREVIEW_ROW_COUNT,
    build_aggregate_stage,
    build_grouping_sets_stage,
    build_plain_stage,
    build_preview_stage,
    build_regroup_stage,
    split_window_stage,
)
from draftmark.sql.time_zones import normalize_time_zone

__all__ = ["SelectPlan", "plan_select"]

_MAX_TEMPLATE_PLAN_SIZE = 128  # Expression nodes. A short statement can expand to thousands.
_NUMERIC_METADATA = {b"postgres_type": b"numeric"}


def _is_untyped_output(query: Query, select: BoundSelect, index: int) -> bool:
    """Return whether an output is a string literal or NULL, which takes the type of the other branches of a UNION."""
    node = query.items[index].node if len(query.items) == len(select.outputs) else None
    return type(node) is Literal and isinstance(node.value, str | None)


def _reads_only_estimates(reader: BoundSelect, subquery_index: int) -> bool:
    """Return whether every value that `reader` takes from a subquery has bounds."""
    expressions = (*reader.outputs, reader.where, reader.having, *(key.expression for key in reader.sort_keys))
    lookups = [call for each in (*expressions, *(reader.group_by or ())) for call in find_calls(each, "lookup")]
    return all(call.parameter.measures for call in lookups if call.parameter.subquery_index == subquery_index)


class _Planner:
    def __init__(self, schemas: Sequence[TableSchema], clock: Clock, is_exact: bool) -> None:
        """The first of `schemas` is that of the main table."""
        self._schemas = schemas
        self._clock = clock
        self._is_exact = is_exact
        self._query_count = 0
        self.aggregations: list[Aggregation] = []
        self.adds_float_totals = False

    def _count_query(self) -> int:
        self._query_count += 1
        check_limit("the number of subqueries", self._query_count, MAX_QUERY_COUNT)
        return self._query_count

    def _create_binder(self, scope: Sequence[ScopeColumn], sources: list[LookupSource]) -> Binder:
        """Return a binder that appends the subqueries of its expressions to `sources`."""
        expressions: dict[tuple[str, Expression | None], Expression] = {}

        def plan_subquery(subquery: Query, operand: Expression | None) -> Expression:
            source, expression = self._plan_subquery(subquery, operand)
            # A repeated subquery runs once. The key is a text, since the literals 1, 1.0 and TRUE are equal.
            if (key := (repr(subquery), operand)) not in expressions:
                expressions[key] = expression
                sources.append(source)
            return expressions[key]

        return Binder(scope, self._clock, plan_subquery)

    def bind_query(self, query: Query) -> tuple[BoundSelect, Relation]:
        """The result's `where` includes the condition of the relation, whose `subqueries` include those of `query`."""
        self._count_query()
        query = inline_distinct_subquery(query)
        relation = self._plan_source(query.source)
        for join in query.joins:
            relation = self._plan_join(relation, join)
        sources: list[LookupSource] = []
        select = bind_select(query, self._create_binder(relation.scope, sources))
        if relation.condition is not TRUE:
            select = replace(select, where=build_and(relation.condition, select.where))
        if relation.sort_keys and not select.sort_keys and select.group_by is None:
            select = replace(select, sort_keys=relation.sort_keys)
        return select, relation._replace(subqueries=(*relation.subqueries, *sources)) if sources else relation

    def build_stage(
        self,
        select: BoundSelect,
        relation: Relation,
        is_subquery: bool,
        max_row_count: int | None = MAX_PREVIEW_ROW_COUNT,
    ) -> Stage:
        is_subquery = is_subquery or select.has_windows
        if not self._is_exact:
            source = relation.source if isinstance(relation.source, Stage) else None
            select, original = allow_for_cancellation(select, source), select
            self.adds_float_totals |= select is not original
        if select.grouping_sets:
            stage = build_grouping_sets_stage(select, lambda branch: self._build_operator(branch, relation, True, 0))
        else:
            stage = self._build_operator(select, relation, is_subquery, max_row_count)
        if select.has_windows:
            stage = self._mark_sums_of_totals(split_window_stage(stage))
        if relation.subqueries:
            reads_stage = isinstance(relation.source, Stage)
            subqueries = tuple(self._build_subquery(item, select, reads_stage) for item in relation.subqueries)
            stage = replace(stage, subqueries=subqueries)
        return stage

    def _mark_sums_of_totals(self, stage: Stage) -> Stage:
        marked = stage if self._is_exact else mark_sums_of_totals(stage)
        self.adds_float_totals |= marked is not stage
        return marked

    def _build_operator(
        self, select: BoundSelect, relation: Relation, is_subquery: bool, max_row_count: int | None
    ) -> Stage:
        source = relation.source
        if not isinstance(source, TableSchema):
            if select.group_by is None:
                return build_plain_stage(select, source)
            return self._mark_sums_of_totals(build_regroup_stage(select, source))
        select = substitute_columns(select, source, self._is_exact)
        rows = TableRows(select.where, None if source is self._schemas[0] else source.name, bool(relation.subqueries))
        if select.group_by is None:
            return build_preview_stage(select, rows, get_stored_values(source.columns[0]), max_row_count)
        try:
            stage = build_aggregate_stage(select, rows, is_subquery, self._is_exact)
        except DraftmarkError as error:
            if error.code is ErrorCode.INVALID_REQUEST or not any(map(is_merged_key, select.group_by)):
                raise
            return build_merged_stage(select, lambda inner: self._build_operator(inner, relation, True, 0))
        assert isinstance(stage.source, AggregateScan)
        if rows.table_name is None:
            self.aggregations += [aggregation for _, aggregation in stage.source.static_aggregations]
        return stage

    def _build_subquery(self, source: LookupSource, reader: BoundSelect, reads_stage: bool) -> Subquery:
        relation, outputs = source.relation, tuple(source.outputs)
        select = BoundSelect((), outputs, relation.condition)
        if isinstance(relation.source, TableSchema):  # One row beyond the limit shows that it is exceeded.
            row_count = 2 if source.kind == "scalar" else MAX_JOINED_ROW_COUNT + 1
            select = replace(select, group_by=outputs) if source.kind == "in" else replace(select, limit=row_count)
        stage = self.build_stage(select, relation, True, MAX_JOINED_ROW_COUNT + 1)
        is_limited = isinstance(relation.source, Stage) and relation.source.limit is not None
        is_keyed = source.outer_keys is not SINGLE_ROW_KEYS
        is_optional = source.is_left_join and reads_stage and _reads_only_estimates(reader, source.index)
        key_count = len(source.outer_keys)
        names_groups = is_limited and is_keyed and are_groups_named_by_keys(source, reader)
        is_series_limit = names_groups and selects_only_groups(source, reader)
        return Subquery(source.index, source.kind, stage, key_count, is_series_limit, is_optional, names_groups)

    def _plan_source(self, source: FromItem | None) -> Relation:
        if source is None:
            return Relation([], None)
        relation = self._plan_generated_rows(source) if source.rows or source.series else self._plan_relation(source)
        if source.column_indices is not None:
            relation = relation._replace(scope=[relation.scope[index] for index in source.column_indices])
        if not (names := source.column_names):
            return relation
        if len(names) > len(relation.scope):
            message = f'"{source.alias}" has {len(relation.scope)} columns, but {len(names)} column names are specified'
            raise build_invalid_error(message)
        renamed = [column._replace(name=name) for column, name in zip(relation.scope, names, strict=False)]
        return relation._replace(scope=[*renamed, *relation.scope[len(names) :]])

    def _plan_generated_rows(self, source: FromItem) -> Relation:
        sources: list[LookupSource] = []
        binder, time_zone = self._create_binder([], sources), self._clock.time_zone
        if source.series:
            arguments = [binder.bind_scalar(node, "generate_series()") for node in source.series.arguments]
            stage = build_series_stage(arguments, time_zone)
        else:
            rows = [[binder.bind_scalar(node, "VALUES") for node in row] for row in source.rows]
            stage = build_values_stage(rows, time_zone)
        subqueries = tuple(self._build_subquery(item, BoundSelect((), ()), False) for item in sources)
        scope = [ScopeColumn(source.alias, *column) for column in zip(stage.names, stage.outputs, strict=True)]
        return Relation(scope, replace(stage, subqueries=subqueries))

    def _plan_relation(self, source: FromItem) -> Relation:
        if not source.queries:
            schema = next((item for item in self._schemas[1:] if item.name == source.table_name), self._schemas[0])
            return Relation(build_table_scope(schema, source.alias), schema)
        selects, relations = zip(*map(self.bind_query, source.queries), strict=True)
        select, relation = selects[0], relations[0]
        is_plain = select.group_by is None and select.limit is None and not select.offset and not select.has_windows
        if len(selects) == 1 and isinstance(relation.source, TableSchema) and is_plain:
            scope = [ScopeColumn(source.alias, *column) for column in zip(select.names, select.outputs, strict=True)]
            return Relation(scope, relation.source, select.where, relation.subqueries, select.sort_keys)
        columns = self._unify_outputs(source.queries, selects)
        stages = tuple(
            self.build_stage(replace(item, outputs=outputs), item_relation, is_subquery=True)
            for item, outputs, item_relation in zip(selects, zip(*columns, strict=True), relations, strict=True)
        )
        slots = [create_common_slot(index, outputs) for index, outputs in enumerate(columns)]
        union = Stage(Concatenation(stages), tuple(slots), is_grouped=any(stage.is_grouped for stage in stages))
        scope = [ScopeColumn(source.alias, *column) for column in zip(select.names, slots, strict=True)]
        if len(stages) > 1:
            return Relation(scope, union)
        return Relation(scope, stages[0], unique_keys=find_unique_keys(select, relation, slots))

    def _unify_outputs(self, queries: Sequence[Query], selects: Sequence[BoundSelect]) -> list[list[Expression]]:
        """Return, for each column of a UNION, the outputs of its branches in their common type."""
        if len({len(select.outputs) for select in selects}) > 1:
            raise build_invalid_error("each UNION query must have the same number of columns")
        columns = []
        for index in range(len(selects[0].outputs)):
            outputs = [select.outputs[index] for select in selects]
            for branch, output in enumerate(outputs):
                if type(output) is Constant and _is_untyped_output(queries[branch], selects[branch], index):
                    outputs[branch] = Constant(output.value, SqlType.UNKNOWN)
            columns.append(unify_types(outputs, "UNION", self._clock.time_zone))
        return columns

    def _plan_subquery(self, query: Query, operand: Expression | None) -> tuple[LookupSource, Expression]:
        """Plan `operand` IN (`query`), or a scalar subquery if `operand` is None."""
        index, relation = self._query_count + 1, self._plan_source(FromItem("", (query,)))
        if len(relation.scope) != 1:
            raise build_invalid_error(f"a subquery in an expression must have one column, not {len(relation.scope)}")
        value = relation.scope[0].get_expression()
        if operand is None:
            source = LookupSource(index, "scalar", relation)
            return source, source.build_lookup(value)
        operand, value = unify_keys(operand, value, self._clock.time_zone)
        source = LookupSource(index, "in", relation, (value,), (operand,))
        return source, create_call("in_subquery", (operand,), SqlType.BOOLEAN, SubqueryOutput(index, 0))

    def _plan_join(self, left: Relation, join: Join) -> Relation:
        """An inner join keeps the rows of the main table, or else those of a stage, and looks up the other side."""
        right = self._plan_source(join.source)
        left_rank, right_rank = (
            (item.source in self._schemas[:1], isinstance(item.source, Stage) and item.source.is_grouped)
            for item in (left, right)
        )
        looks_up_left = right_rank > left_rank and not join.is_left
        create_binder = partial(Binder, clock=self._clock)
        index = self._count_query()
        return join_relations(left, right, join, looks_up_left, index, create_binder, self._clock.time_zone)


def plan_select(
    statement: Select,
    schema: TableSchema | None,
    now_us: int,
    time_zone: str,
    other_schemas: Sequence[TableSchema] = (),
    is_exact: bool = False,
) -> SelectPlan:
    """Plan a query on the main table `schema`, which is None if it has no table. `is_exact` rules out the models."""
    query, template, time_zone = statement.query, statement.template, normalize_time_zone(time_zone)
    if len(query.table_names) > (schema is not None) + len(other_schemas):
        raise DraftmarkError(ErrorCode.UNKNOWN_TABLE, f"not all of the tables {query.table_names} exist")
    clock, has_one_table = Clock(now_us, time_zone), len(query.table_names) <= 1
    if template and schema and has_one_table and (cached := _plan_template(template, schema, time_zone, is_exact)):
        plan, alias, columns = cached
        if columns and (predicate := compile_comparisons(query.where, columns)) is not None:
            return plan.replace_predicate(predicate)
        condition = Binder(build_table_scope(schema, alias), clock).bind_condition(query.where, "WHERE")
        return plan.replace_condition(substitute_condition(condition, schema, is_exact), clock.is_read)
    return _plan_query(query, [schema, *other_schemas] if schema else [], clock, is_exact, statement.target)


class _TemplatePlan(NamedTuple):
    plan: SelectPlan
    alias: str
    columns: dict[Node, ComparedColumn] | None  # None unless `plan` allows `replace_predicate`.


@lru_cache(MAX_TEMPLATE_COUNT)
def _plan_template(
    template: QueryTemplate, schema: TableSchema, time_zone: str, is_exact: bool
) -> _TemplatePlan | None:
    """Return the plan if it is small, aggregates the table directly and does not depend on the current time."""
    query = template.query
    if query.source is None or query.source.table_name is None or query.source.column_names or query.joins:
        return None
    try:
        plan = _plan_query(query, [schema], Clock(0, time_zone), is_exact)
    except DraftmarkError:
        return None
    stage, scan = plan.stage, plan.stage.source
    if plan.reads_clock or stage.subqueries or not isinstance(scan, AggregateScan) or len(plan.aggregations) > 1:
        return None
    expressions = [*stage.outputs, stage.condition, *(key.expression for key in stage.sort_keys)]
    expressions += [*scan.list_conditions(), *(case.value for cases in scan.key_cases for case in cases)]
    size = sum(expression.size if type(expression) is Call else 1 for expression in expressions)
    if size > _MAX_TEMPLATE_PLAN_SIZE:
        return None
    alias = query.source.alias
    is_plain = not scan.has_prerequisites and all(case.condition is TRUE for cases in scan.key_cases for case in cases)
    return _TemplatePlan(plan, alias, list_compared_columns(schema, alias, time_zone) if is_plain else None)


def _plan_query(
    query: Query, schemas: Sequence[TableSchema], clock: Clock, is_exact: bool, target: InsertTarget | None = None
) -> SelectPlan:
    planner = _Planner(schemas, clock, is_exact)
    select, relation = planner.bind_query(query)
    select = select if target is None else assign_outputs(select, target, clock)
    stage = planner.build_stage(select, relation, is_subquery=False, max_row_count=None)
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
        stage,
        has_bounds,
        pa.schema(fields),
        tuple(bound_indices),
        aggregations,
        joint_measure_count,
        clock.is_read,
        planner.adds_float_totals,
    )
