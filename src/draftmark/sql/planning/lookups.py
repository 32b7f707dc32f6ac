"""Expressions that read the result of a subquery. A joined column, and a scalar subquery too, is a "lookup" call."""

from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from draftmark.sql.aggregation import Interval
from draftmark.sql.binding.operators import (
    build_and,
    build_call,
    build_case,
    build_comparison,
    build_connector,
    build_in,
    build_is_null,
    build_is_true,
    build_or,
)
from draftmark.sql.evaluation.evaluator import evaluate_expression
from draftmark.sql.evaluation.frames import Frame, LookupTable, build_exact_interval, take_interval
from draftmark.sql.evaluation.kernels import COMPARISONS, KERNELS
from draftmark.sql.evaluation.vectors import has_zero_width, list_values
from draftmark.sql.expressions import (
    FALSE,
    MAX_EXPRESSION_SIZE,
    Call,
    Constant,
    Expression,
    Slot,
    SqlType,
    SubqueryOutput,
    create_call,
    get_scale,
    replace_nodes,
    walk_expression,
)
from draftmark.sql.parsing.tokens import check_limit
from draftmark.sql.planning.fixed_point import approximate_number

_NULL = Constant(None, SqlType.BOOLEAN)


def build_lookup(
    keys: tuple[Expression, ...], columns: Sequence[pa.Array], sql_type: SqlType, scale: int | None = None
) -> Call:
    """Build a lookup in a table of `columns`: one for each of `keys`, and then the values."""
    table = LookupTable(Frame(list(map(build_exact_interval, columns)), len(columns[0])), len(keys))
    return create_call("lookup", keys, sql_type, SubqueryOutput(-1, len(keys), scale, table=table))


def is_unresolved(expression: Expression) -> bool:
    """Return whether `expression` reads a subquery that has not run."""
    parameters = (node.parameter for node in walk_expression(expression) if type(node) is Call)
    return any(type(parameter) is SubqueryOutput and parameter.table is None for parameter in parameters)


def _build_value_test(operand: Expression, values: list[Any]) -> Expression:
    if operand.type is SqlType.BOOLEAN:
        return build_in(operand, [Constant(value, operand.type) for value in values])
    return build_call("in", (operand,), SqlType.BOOLEAN, frozenset(values)) if values else FALSE


def build_membership(keys: Sequence[Expression], table: LookupTable, mask: np.ndarray | None = None) -> Expression:
    """Build the condition that `keys` equal those of a row of `table` in `mask`."""
    columns = table.keys if mask is None else [column.filter(mask) for column in table.keys]
    if len(keys) > 1:  # Each combination of all keys but the last takes several operators.
        order = np.argsort([len(column.unique()) for column in columns], kind="stable")
        keys, columns = [keys[index] for index in order], [columns[index] for index in order]
    *prefix_columns, last_values = (list_values(column, key.type) for column, key in zip(columns, keys, strict=True))
    if not prefix_columns:
        return _build_value_test(keys[0], last_values)
    members: dict[tuple[Any, ...], list[Any]] = {}
    for *prefix, value in zip(*prefix_columns, last_values, strict=True):
        members.setdefault(tuple(prefix), []).append(value)
    check_limit("the expression's size", len(members), MAX_EXPRESSION_SIZE)
    return build_or(
        *(
            build_and(
                *(build_comparison("=", key, Constant(item, key.type)) for key, item in zip(keys, row, strict=False)),
                _build_value_test(keys[-1], values),
            )
            for row, values in members.items()
        )
    )


def fold_call(call: Call, arguments: tuple[Expression, ...]) -> Expression:
    if call.name in ("and", "or"):
        return build_connector(call.name, arguments)
    if call.name == "case":
        return build_case(zip(arguments[:-1:2], arguments[1::2], strict=True), arguments[-1])
    if call.name in ("is_null", "is_true"):
        return (build_is_null if call.name == "is_null" else build_is_true)(arguments[0])
    return (build_call if call.name in KERNELS else create_call)(call.name, arguments, call.type, call.parameter)


def _compares_quotient_with_subquery(call: Call) -> bool:
    """MAX(a / b) is computed in float64, so a / b can equal it only if it is computed in the same way."""
    return (
        call.name in COMPARISONS
        and all(side.type is SqlType.NUMERIC and get_scale(side) is None for side in call.arguments)
        and any(type(side) is Call and side.name == "lookup" for side in call.arguments)
    )


def resolve_subqueries(expression: Expression, tables: Mapping[int, LookupTable], folds_constants: bool) -> Expression:
    """Insert the subqueries' results. With `folds_constants`, an exact scalar subquery becomes a constant."""
    if type(expression) is not Call:
        return expression
    if folds_constants and _compares_quotient_with_subquery(expression):
        expression = create_call(expression.name, tuple(map(approximate_number, expression.arguments)), expression.type)
    arguments = tuple([resolve_subqueries(argument, tables, folds_constants) for argument in expression.arguments])
    if type(expression.parameter) is not SubqueryOutput:
        if arguments == expression.arguments:
            return expression
        if folds_constants:
            return fold_call(expression, arguments)
        return create_call(expression.name, arguments, expression.type, expression.parameter)
    table = tables[expression.parameter.subquery_index]
    if expression.name == "in_subquery":
        return build_or(build_membership(arguments, table), _NULL if table.has_null_key else FALSE)
    lookup = create_call("lookup", arguments, expression.type, replace(expression.parameter, table=table))
    if folds_constants and all(type(argument) is Constant for argument in arguments):
        value = evaluate_expression(lookup, Frame([], 1))
        if has_zero_width(value):
            return Constant(list_values(value.estimate, lookup.type)[0], lookup.type)
    return lookup


def find_sole_lookup(expression: Expression) -> Call | None:
    """Return a lookup if `expression` depends on a row only through the columns of that one joined row."""
    pending, lookups = [expression], []
    while pending:
        node = pending.pop()
        if type(node) is Call and node.name == "lookup":
            lookups.append(node)
        elif type(node) is Call:
            pending += node.arguments
        elif type(node) is not Constant:
            return None
    sources = {(lookup.parameter.subquery_index, lookup.parameter.table) for lookup in lookups}
    return lookups[0] if len(sources) == 1 else None


def tabulate_expression(expression: Expression, table: LookupTable, raises_errors: bool) -> Interval:
    """Evaluate an expression with a sole lookup on each row of its `table`, and then for a key that has no row.

    Without `raises_errors`, an undefined value is NULL.
    """
    indices = np.arange(table.frame.row_count + 1)
    padded_indices = pa.array(indices, mask=indices == table.frame.row_count)
    columns = [take_interval(column, padded_indices) for column in table.frame.columns]

    def get_replacement(node: Expression) -> Expression | None:
        return Slot(node.parameter.output_index, node.type) if type(node) is Call and node.name == "lookup" else None

    frame = Frame(columns, len(indices), is_certain=np.full(len(indices), raises_errors))
    return evaluate_expression(replace_nodes(expression, get_replacement), frame)
