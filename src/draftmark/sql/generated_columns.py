"""Generated columns. No row stores their values: each read computes them from the row's other columns."""

from collections.abc import Collection, Iterator, Sequence
from functools import lru_cache
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from sqlglot import exp
from sqlglot.tokens import Token, TokenType

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column, TableSchema
from draftmark.catalog.storage_types import ARROW_TYPES
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.sql.aggregation import RowExpression
from draftmark.sql.binding.binder import Binder
from draftmark.sql.binding.functions import Clock, build_function
from draftmark.sql.binding.literals import MAX_TIMESTAMP_US, MIN_TIMESTAMP_US
from draftmark.sql.binding.operators import build_arithmetic, build_cast
from draftmark.sql.binding.table_scope import build_table_scope, decode_column
from draftmark.sql.evaluation.chunks import get_chunk, map_chunks
from draftmark.sql.evaluation.numbers import build_range_error
from draftmark.sql.evaluation.row_expressions import encode_expression, evaluate_rows
from draftmark.sql.expressions import (
    TIME_TYPES,
    Constant,
    Expression,
    SqlType,
    build_invalid_error,
    collect_column_names,
    get_scale,
)
from draftmark.sql.parsing.query_syntax import QueryConverter
from draftmark.sql.parsing.token_rewrites import rewrite_tokens
from draftmark.sql.parsing.tokens import STRING_TYPES, check_limit, fold_identifier, parse_tokens, tokenize_statement
from draftmark.sql.planning.fixed_point import encode_sortable, remove_decimals

MAX_EXPRESSION_LENGTH = 2000  # The definition travels with every batch and scan of the table.

_MAX_SLICE_ROW_COUNT = 1 << 17
_VALUE_BYTES = 8
_CLAUSE = "a generation expression"
_QUERY_PREFIX = "SELECT ("
_TIME_ZONES = ("UTC", "Pacific/Chatham")  # An immutable expression is the same in both.


class GeneratedColumn(NamedTuple):
    column: Column
    source: Expression  # As it was written.
    value: Expression  # `source` in the column's type.
    stored: Expression  # The same in its storage type, except that a BOOLEAN is no text yet.
    encoded: RowExpression  # The wire form of `stored`.
    input_names: tuple[str, ...]

    def compute_values(self, rows: pa.Table, raises_errors: bool) -> pa.Array:
        """Return the stored values for `rows`. Without `raises_errors`, an undefined value is NULL."""
        column, values = self.column, evaluate_rows(self.encoded, rows, raises_errors=raises_errors)
        if column.type is ColumnType.BOOLEAN:
            return pa.DictionaryArray.from_arrays(values.cast(pa.int32()), ["false", "true"])
        if column.type is ColumnType.NUMERIC or self.value.type in TIME_TYPES:
            limit = 10**column.precision - 1
            low, high = (MIN_TIMESTAMP_US, MAX_TIMESTAMP_US) if self.value.type in TIME_TYPES else (-limit, limit)
            is_outside = pc.or_(pc.less(values, np.int64(low)), pc.greater(values, np.int64(high)))
            if raises_errors and pc.any(is_outside).as_py():
                raise build_range_error(self.value.type)
            values = pc.if_else(is_outside, None, values)
        return values.cast(ARROW_TYPES[column.storage_type])


def quote_name(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'


def format_expression(tokens: list[Token]) -> str:
    """Return the SQL of `tokens`, without comments and on one line."""
    parts = []
    for previous, token in zip([None, *tokens], tokens, strict=False):
        parts.append(" " if previous and previous.end + 1 < token.start else "")
        if token.token_type in STRING_TYPES:
            parts.append("'" + token.text.replace("'", "''") + "'")
        else:
            parts.append(quote_name(token.text) if token.token_type is TokenType.IDENTIFIER else token.text)
    check_limit(f"the length of {_CLAUSE}", len(text := "".join(parts)), MAX_EXPRESSION_LENGTH)
    return text


def _parse_expression(text: str) -> exp.Expr:
    """Return the tree of a query that selects only the expression `text`."""
    sql = f"{_QUERY_PREFIX}{text})"
    return parse_tokens(rewrite_tokens(tokenize_statement(sql)), sql)


def rename_input(text: str, name: str, new_name: str) -> str:
    """Return the expression `text` with `new_name` wherever it reads the column `name`."""
    identifiers = [each.this for each in _parse_expression(text).find_all(exp.Column)]
    spans = {(i.meta["start"], i.meta["end"] + 1) for i in identifiers if fold_identifier(i.name, i.quoted) == name}
    for start, stop in sorted(spans, reverse=True):
        text = text[: start - len(_QUERY_PREFIX)] + quote_name(new_name) + text[stop - len(_QUERY_PREFIX) :]
    return text


def _bind_source(schema: TableSchema, column: Column, clock: Clock) -> tuple[Expression, Expression]:
    """Return `GeneratedColumn.source` and `GeneratedColumn.value`."""
    (item,) = QueryConverter().convert_query(_parse_expression(column.expression or ""), {}).items
    source = Binder(build_table_scope(schema, ""), clock).bind_scalar(item.node, _CLAUSE)
    modifiers = (column.precision, column.scale) if column.type is ColumnType.NUMERIC else ()
    arguments = [Constant(each, SqlType.INTEGER) for each in (decode_column(column).type.value, *modifiers)]
    return source, build_function("cast", [source, *arguments], clock)


def _scale_number(column: Column, source: Expression, clock: Clock) -> Expression:
    """Return the integers of a NUMERIC `column`. A `source` of fixed scale needs no Decimals for that."""
    number = build_cast(source, SqlType.NUMERIC)
    if (scale := get_scale(number)) is None or scale > column.scale:
        number, scale = build_function("round", [number, Constant(column.scale, SqlType.INTEGER)], clock), column.scale
    return build_arithmetic("*", encode_sortable(number), Constant(10 ** (column.scale - scale), SqlType.WIDE_INTEGER))


def _bind_column(schema: TableSchema, column: Column) -> GeneratedColumn:
    clocks = [Clock(0, time_zone) for time_zone in _TIME_ZONES]
    (source, value), (_, other_value) = (_bind_source(schema, column, clock) for clock in clocks)
    if clocks[0].is_read or value != other_value:
        raise build_invalid_error(f"{_CLAUSE} must be immutable, but this depends on the time or on the time zone")
    for name in (input_names := tuple(collect_column_names(source))):
        if (other := schema.get_column(name)).expression:
            raise build_invalid_error(f'{_CLAUSE} cannot read the generated column "{other.public_name}"')
    stored = _scale_number(column, source, clocks[0]) if column.type is ColumnType.NUMERIC else remove_decimals(value)
    # Only an operator can make a value NULL that has too many digits for any array.
    narrowed = build_cast(stored, SqlType.BIGINT) if column.type is ColumnType.NUMERIC else stored
    return GeneratedColumn(column, source, value, stored, encode_expression(narrowed), input_names)


@lru_cache(1024)
def _bind_columns(columns: tuple[Column, ...]) -> dict[str, GeneratedColumn]:
    schema, generated = TableSchema("", columns), {}
    for column in (each for each in columns if each.expression and not each.is_dropped):
        try:
            generated[column.name] = _bind_column(schema, column)
        except DraftmarkError as error:
            raise DraftmarkError(error.code, f'generated column "{column.public_name}": {error.message}') from None
    return generated


def bind_generated_columns(schema: TableSchema) -> dict[str, GeneratedColumn]:
    """Return them by `Column.name`, or raise an error for an invalid definition. Do not modify the result."""
    return _bind_columns(schema.columns) if schema.generated_columns else {}


def append_generated_values(
    columns: Collection[GeneratedColumn], rows: pa.Table, raises_errors: bool
) -> Iterator[pa.Table]:
    """Yield consecutive slices of `rows` with the values of `columns`, which take a bounded memory in each slice."""

    def compute_slice(start: int, stop: int) -> pa.Table:
        part = rows.slice(start, stop - start)
        for generated in columns:
            get_chunk().add_bytes(_VALUE_BYTES * part.num_rows)
            part = part.append_column(generated.column.name, generated.compute_values(part, raises_errors))
        return part

    return map_chunks(compute_slice, rows.num_rows, _MAX_SLICE_ROW_COUNT)


def check_inserted_rows(
    schema: TableSchema, rows: pa.Table, row_numbers: Sequence[int] | np.ndarray | None = None
) -> None:
    """Refuse `rows` if they have a value of a generated column, or if one is undefined for them.

    `rows` have the stored names of the first columns of `schema`. Errors count rows from 1, or use `row_numbers`.
    """
    for column in schema.columns[rows.num_columns :]:
        rows = rows.append_column(column.name, pa.nulls(rows.num_rows, ARROW_TYPES[column.storage_type]))
    for name, generated in bind_generated_columns(schema).items():
        subject = f'generated column "{generated.column.public_name}"'
        if rows[name].null_count < rows.num_rows:
            index = pc.index(rows[name].is_valid(), True).as_py()
            cause = f"cannot insert a value into {subject}; omit the column"
        elif error := _find_error(generated, inputs := rows.drop_columns(name)):
            index, error = _find_first_error(generated, inputs, error)
            cause = f"{subject}: {error.message}"
        else:
            continue
        row_number = index + 1 if row_numbers is None else row_numbers[index]
        raise DraftmarkError(ErrorCode.INVALID_ROW, f"row {row_number}, {cause}")


def _find_error(generated: GeneratedColumn, rows: pa.Table) -> DraftmarkError | None:
    """A retryable error, such as a timeout, says nothing about `rows`, and is raised."""
    try:
        for _ in append_generated_values([generated], rows, raises_errors=True):
            pass
    except DraftmarkError as error:
        if error.retryable:
            raise
        return error
    return None


def _find_first_error(generated: GeneratedColumn, rows: pa.Table, error: DraftmarkError) -> tuple[int, DraftmarkError]:
    """Bisect `rows`, which give `error`."""
    start, stop = 0, rows.num_rows
    while stop - start > 1:
        middle = (start + stop) // 2
        if earlier_error := _find_error(generated, rows[start:middle]):
            stop, error = middle, earlier_error
        else:
            start = middle
    return start, _find_error(generated, rows[start:stop]) or error


def build_check_query(table_name: str, column: Column) -> str:
    """Return a query that raises an error if the generated `column` is undefined in a row of the table.

    Only the operand of COUNT(DISTINCT) is always evaluated for each row. Other aggregates can hide an overflow.
    """
    value = f"CAST(({column.expression}) AS {column.type_name})"
    return f"SELECT COUNT(DISTINCT ({value} IS NULL)::INTEGER) FROM {quote_name(table_name)}"
