"""Construction of the plan stage for one bound SELECT."""

from collections.abc import Callable
from dataclasses import replace
from functools import partial

from draftmark.sql.aggregation import TopGroups
from draftmark.sql.binding.operators import build_case, build_cast, build_is_not_null
from draftmark.sql.binding.select_clauses import BoundSelect
from draftmark.sql.expressions import (
    FALSE,
    TRUE,
    Call,
    Constant,
    Expression,
    Slot,
    SqlType,
    TableColumn,
    build_invalid_error,
    build_unsupported_error,
    create_call,
    find_calls,
    get_scale,
    replace_nodes,
    unwrap_grouping_key,
    walk_expression,
)
from draftmark.sql.parsing.tokens import check_limit
from draftmark.sql.planning.filters import FilterCompiler, Prerequisites
from draftmark.sql.planning.grouping import plan_key_cases
from draftmark.sql.planning.measures import MAX_MEASURE_COUNT, MeasurePlanner, build_average, get_aggregate_type
from draftmark.sql.planning.plan import (
    AggregateScan,
    Concatenation,
    PreviewScan,
    Regroup,
    Stage,
    TableRows,
    WindowScan,
    collect_slot_indices,
)

MAX_PREVIEW_ROW_COUNT = 100_000

_UNLIMITED_ROW_COUNT = 2**62


def _drop_dependent_keys(keys: tuple[Expression, ...]) -> tuple[Expression, ...]:
    """Drop keys that are functions of plain column keys, as in GROUP BY lane, lower(lane)."""
    columns = {key for key in keys if type(key) in (TableColumn, Slot)}
    if not columns:
        return keys
    return tuple(
        key
        for key in keys
        if key in columns
        or any(type(node) in (TableColumn, Slot) and node not in columns for node in walk_expression(key))
    )


def _is_sum(output: Expression) -> bool:
    if type(output) is Call and output.name == "cast":
        output = output.arguments[0]
    return type(output) is Call and output.name in ("aggregate", "window") and output.parameter.name == "sum"


def _find_sums(select: BoundSelect) -> frozenset[int]:
    return frozenset([index for index, output in enumerate(select.outputs) if _is_sum(output)])


def _build_grouped_stage(
    select: BoundSelect, keys: tuple[Expression, ...], expand_aggregate: Callable[[Call], Expression]
) -> Stage:
    """Rewrite the clauses that follow GROUP BY in terms of key and aggregate slots. The source is not set."""
    key_slots = {key: Slot(index, key.type, get_scale(key)) for index, key in enumerate(keys)}

    def get_replacement(node: Expression) -> Expression | None:
        if node in key_slots:
            return key_slots[node]
        if type(node) is Call and node.name in ("aggregate", "grouping"):
            return expand_aggregate(node)
        if type(node) in (TableColumn, Slot):
            name = f'column "{node.name}"' if type(node) is TableColumn else "a subquery's column"
            raise build_invalid_error(f"{name} must appear in the GROUP BY clause or be used in an aggregate function")
        return None

    outputs = tuple([replace_nodes(output, get_replacement) for output in select.outputs])
    sort_keys = tuple(
        [key._replace(expression=replace_nodes(key.expression, get_replacement)) for key in select.sort_keys]
    )
    having = TRUE if select.having is TRUE else replace_nodes(select.having, get_replacement)
    is_grouped = bool(keys) or select.is_distinct
    return Stage(
        None,
        outputs,
        select.names,
        having,
        sort_keys,
        select.limit,
        select.offset,
        is_grouped,
        sum_indices=_find_sums(select),
    )


def _choose_top_groups(stage: Stage, key_count: int, planner: MeasurePlanner) -> TopGroups | None:
    if not (stage.limit and stage.sort_keys and key_count) or stage.condition != TRUE:
        return None
    expression, is_descending, is_nulls_first = stage.sort_keys[0]
    if type(expression) is Call and expression.name == "unscale":
        expression = expression.arguments[0]
    if not is_descending or type(expression) is not Slot or expression.index < key_count:
        return None
    measure_index = expression.index - key_count
    is_additive = list(planner.slots)[measure_index].function in ("count", "sum")
    return TopGroups(measure_index, min(stage.limit + stage.offset, 2**31 - 1), is_nulls_first) if is_additive else None


def build_aggregate_stage(select: BoundSelect, rows: TableRows, is_subquery: bool, is_exact: bool) -> Stage:
    keys = _drop_dependent_keys(select.group_by or ())
    key_cases = tuple(map(plan_key_cases, keys))
    planner = MeasurePlanner(len(keys), is_exact)
    stage = _build_grouped_stage(select, keys, planner.expand_aggregate)
    has_constant_key = any(case.key is None for cases in key_cases for case in cases)
    needs_existence = (
        is_subquery or has_constant_key or rows.has_subqueries or select.limit is not None or select.offset > 0
    )
    if not planner.slots or (keys and needs_existence):
        planner.add_measure("count", None, TRUE)
    measure_types = tuple([slot.type for slot in planner.slots.values()])
    top_groups = None if select.has_windows else _choose_top_groups(stage, len(keys), planner)
    is_cut = stage.limit is not None or stage.offset > 0
    expressions = (stage.condition, *(key.expression for key in stage.sort_keys if is_cut))
    is_selected = is_subquery or max(collect_slot_indices(expressions), default=-1) >= len(keys)
    scan = AggregateScan(rows, keys, key_cases, tuple(planner.slots), measure_types, top_groups, is_selected)
    return replace(stage, source=scan)


def build_regroup_stage(select: BoundSelect, source: Stage | None) -> Stage:
    keys = select.group_by or ()
    slots: dict[tuple[str, Expression], Slot] = {}

    def add_aggregate(function: str, operand: Expression) -> Slot:
        slot = Slot(len(keys) + len(slots), get_aggregate_type(function, operand.type), get_scale(operand))
        return slots.setdefault((function, operand), slot)

    def expand_aggregate(call: Call) -> Expression:
        function, (operand, condition) = call.parameter.name, call.arguments
        if function not in ("count", "sum", "avg", "min", "max"):
            raise build_unsupported_error(f"{function}() over an aggregated or limited subquery")
        operand = build_case([(condition, operand)], Constant(None, operand.type))
        if function not in ("count", "avg"):
            return add_aggregate(function, operand)
        count = add_aggregate("count", build_cast(build_is_not_null(operand), SqlType.BIGINT))
        if function == "count":
            return count
        return build_average(add_aggregate("sum", operand), count)

    stage = _build_grouped_stage(select, keys, expand_aggregate)
    operands = Stage(source, (*keys, *(operand for _, operand in slots)), condition=select.where)
    functions, result_types = tuple(function for function, _ in slots), tuple(slot.type for slot in slots.values())
    return replace(stage, source=Regroup(operands, len(keys), functions, result_types))


def build_grouping_sets_stage(select: BoundSelect, build_branch: Callable[[BoundSelect], Stage]) -> Stage:
    """Aggregate once for each grouping set, so that a total has an interval of its own."""
    keys = select.group_by or ()
    slots: dict[Call, Slot] = {}
    stage = _build_grouped_stage(
        select, keys, lambda call: slots.setdefault(call, Slot(len(keys) + len(slots), call.type, get_scale(call)))
    )
    if any(call.name == "grouping" and not set(call.arguments).issubset(keys) for call in slots):
        raise build_invalid_error("the arguments of grouping() must be GROUP BY expressions")
    branches = []
    for grouping_set in select.grouping_sets:
        outputs = [unwrap_grouping_key(key) if key in grouping_set else Constant(None, key.type) for key in keys]
        for call in slots:
            bits = "".join("0" if key in grouping_set else "1" for key in call.arguments)
            outputs.append(Constant(int(bits, 2), call.type) if call.name == "grouping" else call)
        group_by = tuple(dict.fromkeys(map(unwrap_grouping_key, grouping_set)))
        branches.append(build_branch(BoundSelect((), tuple(outputs), select.where, group_by)))
    return replace(stage, source=Concatenation(tuple(branches)))


def split_window_stage(stage: Stage) -> Stage:
    """Move the window functions of `stage` into an operator between its condition and its ORDER BY."""
    nodes = [*stage.outputs, stage.condition, *(key.expression for key in stage.sort_keys)]
    inputs = tuple(dict.fromkeys(item for node in nodes for item in walk_expression(node) if type(item) is Slot))
    windows = tuple(dict.fromkeys(call for node in nodes for call in find_calls(node, "window")))
    check_limit("the number of window functions", len(windows), MAX_MEASURE_COUNT)
    columns: tuple[Expression, ...] = (*inputs, *windows)
    slots = {column: Slot(index, column.type, get_scale(column)) for index, column in enumerate(columns)}
    convert = partial(replace_nodes, get_replacement=slots.get)
    calls = tuple(
        create_call("window", tuple(map(convert, call.arguments)), call.type, call.parameter) for call in windows
    )
    source = Stage(stage.source, inputs, condition=stage.condition, is_grouped=stage.is_grouped)
    return replace(stage.replace_expressions(convert), source=WindowScan(source, calls))


def build_plain_stage(select: BoundSelect, source: Stage | None) -> Stage:
    is_grouped = source is not None and source.is_grouped
    return Stage(
        source,
        select.outputs,
        select.names,
        select.where,
        select.sort_keys,
        select.limit,
        select.offset,
        is_grouped,
        sum_indices=_find_sums(select),
    )


def is_export(stage: Stage) -> bool:
    """Return whether `stage` selects plain rows that may be too many to hold."""
    return isinstance(stage.source, PreviewScan) and stage.source.limit == _UNLIMITED_ROW_COUNT


def build_preview_stage(
    select: BoundSelect, rows: TableRows, default_column: TableColumn, max_row_count: int | None
) -> Stage:
    """`default_column` is read if no output needs a column, since a table without columns has no rows.

    `max_row_count` is None for the outermost query, whose rows can be streamed.
    """
    if select.has_windows:
        raise build_unsupported_error("a window function over a table's rows", "apply it to aggregates")
    limit = 0 if rows.condition == FALSE else select.limit
    row_count = _UNLIMITED_ROW_COUNT if limit is None else limit and limit + select.offset
    if max_row_count is not None:
        if limit is None:
            raise build_unsupported_error("a UNION of plain rows without LIMIT", "add LIMIT n to each of its queries")
        check_limit("the row count of a preview", row_count, max_row_count)
    elif row_count > MAX_PREVIEW_ROW_COUNT:
        row_count = _UNLIMITED_ROW_COUNT
    FilterCompiler(Prerequisites(is_validation=True), rows.has_subqueries).compile_condition(rows.condition)
    slots: dict[TableColumn, Slot] = {}

    def get_replacement(node: Expression) -> Expression | None:
        return slots.setdefault(node, Slot(len(slots), node.type)) if type(node) is TableColumn else None

    outputs = tuple(replace_nodes(output, get_replacement) for output in select.outputs)
    for key in select.sort_keys:  # The gateway merges the shards' rows by these.
        replace_nodes(key.expression, get_replacement)
    columns = list(slots) or [default_column]
    names, types = tuple(column.name for column in columns), tuple(column.type for column in columns)
    scan = PreviewScan(rows, names, types, row_count, select.sort_keys)
    stage = Stage(scan, outputs, select.names, offset=select.offset)
    return replace(stage, limit=limit) if is_export(stage) else stage
