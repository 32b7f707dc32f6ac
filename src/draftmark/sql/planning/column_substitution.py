"""Replaces expressions with the generated columns that models have, and other generated columns with expressions."""

from dataclasses import replace
from functools import lru_cache
from typing import NamedTuple

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import TableSchema
from draftmark.catalog.storage_types import StorageType
from draftmark.sql.binding.operators import build_cast
from draftmark.sql.binding.select_clauses import BoundSelect
from draftmark.sql.binding.table_scope import decode_column, get_stored_values
from draftmark.sql.expressions import (
    INTEGER_LIMITS,
    Call,
    Constant,
    Expression,
    SqlType,
    TableColumn,
    create_call,
    get_scale,
    replace_nodes,
)
from draftmark.sql.generated_columns import GeneratedColumn, bind_generated_columns
from draftmark.sql.planning.lookups import fold_call

_Replacements = dict[Expression, Expression]


class _Substitution(NamedTuple):
    conditions: _Replacements  # The models' bins and time buckets serve a condition on one column as well as any.
    operands: _Replacements
    keys: _Replacements  # The models list the values of categories only.
    averages: _Replacements  # Exact numbers whose column is DOUBLE PRECISION. An estimated average is a float anyway.


def _list_spellings(generated: GeneratedColumn) -> _Replacements:
    """Return the expressions that have exactly the column's values, each with the column in its own type."""
    source, decoded = generated.source, decode_column(generated.column)
    spellings = {generated.value: decoded}
    are_integers = source.type in INTEGER_LIMITS and decoded.type in INTEGER_LIMITS
    if are_integers or (source.type, get_scale(source)) == (decoded.type, get_scale(decoded)):
        spellings[source] = build_cast(decoded, source.type)
    return {expression: column for expression, column in spellings.items() if type(expression) is Call}


def _list_inlined_values(generated: GeneratedColumn) -> _Replacements:
    stored = get_stored_values(generated.column)
    return {stored: build_cast(generated.stored, stored.type), decode_column(generated.column): generated.value}


@lru_cache(256)
def _build_substitution(schema: TableSchema, is_exact: bool) -> _Substitution:
    substitution = _Substitution({}, {}, {}, {})
    for name, generated in bind_generated_columns(schema).items():
        column = generated.column
        if name in schema.unmodeled_columns:
            substitution.conditions.update(_list_inlined_values(generated))
            substitution.operands.update(_list_inlined_values(generated))
        elif not is_exact and generated.input_names:
            substitution.operands.update(spellings := _list_spellings(generated))
            if len(generated.input_names) > 1:
                substitution.conditions.update(spellings)
            if column.storage_type is StorageType.TEXT or name in schema.group_columns:
                substitution.keys.update(spellings)
            if column.type is ColumnType.DOUBLE and generated.source.type in (*INTEGER_LIMITS, SqlType.NUMERIC):
                substitution.averages[generated.source] = decode_column(column)
    return substitution


def _substitute_nodes(expression: Expression, replacements: _Replacements) -> Expression:
    """A generated column can be a constant, so the calls above a replacement are folded."""
    replacement = replacements.get(expression)  # The constants 1.0 and 1.00 are equal, but give different scales.
    if replacement and (type(expression) is TableColumn or get_scale(replacement) == get_scale(expression)):
        return replacement
    if type(expression) is not Call or not replacements:
        return expression
    arguments = tuple([_substitute_nodes(argument, replacements) for argument in expression.arguments])
    if any(type(new) is Constant and new is not old for new, old in zip(arguments, expression.arguments, strict=True)):
        return fold_call(expression, arguments)
    return create_call(expression.name, arguments, expression.type, expression.parameter)


def _substitute_aggregate(call: Call, substitution: _Substitution) -> Expression:
    operand, condition = call.arguments[0], _substitute_nodes(call.arguments[1], substitution.conditions)
    if call.parameter.name == "avg" and (column := substitution.averages.get(operand)):
        return build_cast(create_call(call.name, (column, condition), column.type, call.parameter), call.type)
    return create_call(
        call.name, (_substitute_nodes(operand, substitution.operands), condition), call.type, call.parameter
    )


def substitute_condition(condition: Expression, schema: TableSchema, is_exact: bool) -> Expression:
    if not schema.generated_columns:
        return condition
    return _substitute_nodes(condition, _build_substitution(schema, is_exact).conditions)


def substitute_columns(select: BoundSelect, schema: TableSchema, is_exact: bool) -> BoundSelect:
    """Rewrite the WHERE clause, the aggregates and the keys of `select`, which reads the rows of `schema`."""
    if not schema.generated_columns:
        return select
    substitution = _build_substitution(schema, is_exact)
    keys = {key: substitution.keys[key] for key in select.group_by or () if key in substitution.keys}

    def convert(expression: Expression) -> Expression:
        return replace_nodes(
            expression,
            lambda node: (
                _substitute_aggregate(node, substitution)
                if type(node) is Call and node.name == "aggregate"
                else keys.get(node)
            ),
        )

    return replace(
        select,
        outputs=tuple(map(convert, select.outputs)),
        where=_substitute_nodes(select.where, substitution.conditions),
        group_by=select.group_by and tuple(dict.fromkeys(map(convert, select.group_by))),
        having=convert(select.having),
        sort_keys=tuple(key._replace(expression=convert(key.expression)) for key in select.sort_keys),
    )
