"""The types of the columns that INSERT, CREATE TABLE AS and CREATE VIEW take from a query."""

from dataclasses import replace

import msgspec
import pyarrow as pa

from draftmark.catalog.column_types import MAX_NUMERIC_PRECISION, TYPE_DESCRIPTIONS, ColumnType
from draftmark.catalog.schema import MAX_NAME_BYTES, Column, TableSchema
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.sql.arrays import WIDE_INTEGER_TYPE
from draftmark.sql.binding.functions import Clock, build_function
from draftmark.sql.binding.parameters import UntypedParameter
from draftmark.sql.binding.select_clauses import BoundSelect
from draftmark.sql.expressions import Constant, SqlType, build_invalid_error
from draftmark.sql.parsing.statements import Insert, InsertTarget, Select
from draftmark.sql.parsing.syntax import Literal, Operation, Star
from draftmark.sql.parsing.tokens import check_limit
from draftmark.sql.planning.plan import SelectPlan

_TYPES_BY_ARROW_TYPE = {description.arrow_type: column_type for column_type, description in TYPE_DESCRIPTIONS.items()}


def _list_cast_arguments(column: Column) -> tuple[str | int, ...]:
    if column.type is ColumnType.NUMERIC:
        return SqlType.NUMERIC.value, column.precision, column.scale
    return (SqlType.TIMESTAMPTZ.value if column.has_time_zone else column.type.value,)


def _find_target(statement: Insert, schema: TableSchema) -> InsertTarget:
    public = schema.to_public()
    if len(set(statement.column_names)) < len(statement.column_names):
        raise build_invalid_error("INSERT specifies a column more than once")
    columns = tuple(map(public.get_column, statement.column_names))
    return InsertTarget(columns or public.columns, is_listed=bool(columns))


def bind_insert(statement: Insert, schema: TableSchema) -> Select:
    """Return the query whose outputs have the names and types of the columns that `statement` fills."""
    target, query = _find_target(statement, schema), statement.select.query
    casts = [tuple(map(Literal, _list_cast_arguments(column))) for column in target.columns]
    if statement.is_values and query.source:  # The values of one column need no common type.
        rows = tuple(
            (*(Operation("cast", (node, *cast)) for node, cast in zip(row, casts, strict=False)), *row[len(casts) :])
            for row in query.source.rows
        )
        query = msgspec.structs.replace(query, source=msgspec.structs.replace(query.source, rows=rows))
    else:  # As in PostgreSQL, a parameter that is a whole output has its column's type.
        items = list(query.items)
        for index, (item, cast) in enumerate(zip(query.items, casts, strict=False)):
            if isinstance(item.node, Star):
                break
            if isinstance(item.node, Literal) and isinstance(item.node.value, UntypedParameter):
                items[index] = msgspec.structs.replace(item, node=Operation("cast", (item.node, *cast)))
        query = msgspec.structs.replace(query, items=tuple(items))
    return Select(statement.select.table_name, query, target=target)


def assign_outputs(select: BoundSelect, target: InsertTarget, clock: Clock) -> BoundSelect:
    output_count, column_count = len(select.outputs), len(target.columns)
    if output_count > column_count or (target.is_listed and output_count < column_count):
        message = f"INSERT has {output_count} expressions, but {column_count} target columns"
        raise DraftmarkError(ErrorCode.SYNTAX_ERROR, message)
    outputs = []
    for output, column in zip(select.outputs, target.columns, strict=False):
        arguments = [Constant(value, SqlType.INTEGER) for value in _list_cast_arguments(column)]
        try:
            outputs.append(build_function("cast", [output, *arguments], clock))
        except DraftmarkError as error:
            raise DraftmarkError(error.code, f'column "{column.name}": {error.message}') from None
    return replace(select, outputs=tuple(outputs), names=tuple(each.name for each in target.columns[:output_count]))


def list_output_indices(plan: SelectPlan) -> list[int]:
    """Return the indices in the plan's result of the query's own outputs, without their bounds."""
    return [index for index in range(len(plan.output_schema)) if index not in plan.bound_indices]


def _describe_column(name: str, data_type: pa.DataType) -> Column:
    check_limit(f'the length in bytes of column name "{name[:80]}"', len(name.encode()), MAX_NAME_BYTES)
    if pa.types.is_decimal(data_type):
        scale = min(data_type.scale, MAX_NUMERIC_PRECISION)
        return Column(name, ColumnType.NUMERIC, precision=MAX_NUMERIC_PRECISION, scale=scale)
    if pa.types.is_timestamp(data_type):
        return Column(name, ColumnType.TIMESTAMP, has_time_zone=data_type.tz is not None)
    return Column(name, _TYPES_BY_ARROW_TYPE[data_type])


def describe_view_outputs(plan: SelectPlan) -> tuple[Column, ...]:
    fields = [plan.output_schema.field(index) for index in list_output_indices(plan)]
    names = [field.name for field in fields]
    for name in names:
        if names.count(name) > 1:
            raise build_invalid_error(f'column "{name}" is specified more than once; give it an alias')
    return tuple(_describe_column(field.name, field.type) for field in fields)


def describe_outputs(plan: SelectPlan) -> tuple[Column, ...]:
    """Return the columns of a table. A `numeric` that results return as BIGINT must not get integer division."""
    return tuple(
        _describe_column(column.name, WIDE_INTEGER_TYPE) if output.type is SqlType.WIDE_INTEGER else column
        for column, output in zip(describe_view_outputs(plan), plan.stage.outputs, strict=True)
    )
