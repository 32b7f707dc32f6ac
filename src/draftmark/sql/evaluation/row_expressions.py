"""Expressions of a row's columns: their wire form, and their evaluation on Arrow rows."""

from contextlib import suppress
from dataclasses import replace
from decimal import Decimal
from typing import Any

import numpy as np
import pyarrow as pa

from draftmark.arrays.arrow_streams import encode_stream
from draftmark.concurrency.query_budget import ByteScope
from draftmark.errors import DraftmarkError
from draftmark.sql.aggregation import RowExpression
from draftmark.sql.arrays import encode_groups
from draftmark.sql.evaluation.evaluator import evaluate_condition, evaluate_expression, evaluate_texts, evaluate_vector
from draftmark.sql.evaluation.frames import Frame, build_exact_interval
from draftmark.sql.evaluation.kernels import COMPARISONS
from draftmark.sql.evaluation.vectors import require_exact
from draftmark.sql.expressions import (
    FLOAT_TYPES,
    Call,
    Constant,
    Expression,
    Slot,
    SqlType,
    SubqueryOutput,
    TableColumn,
    create_call,
    get_scale,
)
from draftmark.sql.planning.fixed_point import approximate_number
from draftmark.sql.planning.lookups import build_lookup, find_sole_lookup, tabulate_expression

# Constants travel as text, since MessagePack has neither decimals nor integers of more than 64 bits.
_PARSERS: dict[SqlType, Any] = {
    **dict.fromkeys(FLOAT_TYPES, float),
    SqlType.NUMERIC: Decimal,
    SqlType.TEXT: str,
    SqlType.BOOLEAN: "True".__eq__,
}
_QUOTIENT_TOLERANCE = 1e-14  # Above the relative errors of a float64 quotient and of PostgreSQL's NUMERIC quotient.


def _encode_table(output: SubqueryOutput) -> bytes:
    if output.table is None:  # The plan is only being described.
        return b""
    columns = [output.table.frame.columns[index] for index in (*range(output.table.key_count), output.output_index)]
    arrays = [require_exact(column, "a subquery's value in an expression on rows") for column in columns]
    return encode_stream(pa.record_batch(arrays, names=[""] * len(arrays))).to_pybytes()


def _precompute_decimals(call: Call) -> Call:
    """Convert a joined NUMERIC to another type once for each joined row, instead of for each row that reads it."""
    lookup = find_sole_lookup(call) if call.name == "cast" and call.arguments[0].type is SqlType.NUMERIC else None
    if lookup and (table := lookup.parameter.table):
        with suppress(DraftmarkError):  # No row need read the value for which `call` is undefined.
            values = require_exact(tabulate_expression(call, table, raises_errors=True), "a joined value")
            if not values[-1].is_valid:
                return build_lookup(lookup.arguments, [*table.keys, values[:-1]], call.type)
    return call


def encode_expression(expression: Expression) -> RowExpression:
    if type(expression) is TableColumn:
        return RowExpression("column", expression.type, expression.name)
    if type(expression) is Constant:
        return RowExpression("constant", expression.type, None if expression.value is None else str(expression.value))
    assert type(expression) is Call
    expression = _precompute_decimals(expression)
    parameter = tuple(map(str, sorted(expression.parameter))) if expression.name == "in" else expression.parameter
    arguments = tuple(map(encode_expression, expression.arguments))
    if type(parameter) is SubqueryOutput:
        return RowExpression(expression.name, expression.type, parameter.scale, arguments, _encode_table(parameter))
    return RowExpression(expression.name, expression.type, parameter, arguments)


def decode_expression(node: RowExpression, columns: list[str] | None = None) -> Expression:
    """With `columns`, each column becomes the Slot of its index in that list."""
    sql_type = SqlType(node.type)
    parameter: Any = node.parameter
    if node.name == "column":
        return TableColumn(parameter, sql_type) if columns is None else Slot(columns.index(parameter), sql_type)
    if node.name == "constant":
        return Constant(None if parameter is None else _PARSERS.get(sql_type, int)(parameter), sql_type)
    arguments = tuple([decode_expression(argument, columns) for argument in node.arguments])
    if node.name == "lookup":
        return build_lookup(arguments, pa.ipc.open_stream(node.table).read_next_batch().columns, sql_type, parameter)
    if node.name == "in":
        parameter = frozenset(map(_PARSERS.get(arguments[0].type, int), parameter))
    return create_call(node.name, arguments, sql_type, parameter)


def collect_expression_columns(expression: RowExpression) -> set[str]:
    if expression.name == "column":
        return {str(expression.parameter)}
    return set().union(*map(collect_expression_columns, expression.arguments))


def _load_inputs(
    expression: RowExpression, rows: pa.Table, is_active: np.ndarray | None
) -> tuple[Expression, Frame, np.ndarray | None]:
    """Texts repeat and are slow, so if all inputs are texts, return the distinct rows and each row's index in them."""
    names = sorted(collect_expression_columns(expression))
    columns = [rows[name].chunk(0) if rows[name].num_chunks == 1 else rows[name].combine_chunks() for name in names]
    columns = [column.view(pa.int64()) if pa.types.is_timestamp(column.type) else column for column in columns]
    frame, codes = Frame(list(map(build_exact_interval, columns)), rows.num_rows), None
    if is_active is not None and not is_active.all():
        frame = frame.take_rows(np.flatnonzero(is_active))
    if expression.arguments and all(pa.types.is_dictionary(column.type) for column in columns):
        codes, row_indices = encode_groups([column.estimate for column in frame.columns], frame.row_count)
        frame = frame.take_rows(row_indices)
    return decode_expression(expression, names), frame, codes


def evaluate_rows(
    expression: RowExpression, rows: pa.Table, is_active: np.ndarray | None = None, raises_errors: bool = True
) -> pa.Array:
    """Return the value of each row, or of each row in the mask `is_active`. `rows` has the columns' storage types.

    A number is float64 or int64, or decimal128 if an integer needs it. A time is int64 microseconds, and a text is
    dictionary-encoded. Without `raises_errors`, an undefined value such as 1 / 0 is NULL.
    """
    decoded, frame, codes = _load_inputs(expression, rows, is_active)
    frame = frame if raises_errors else replace(frame, is_certain=np.zeros(frame.row_count, np.bool_))
    with ByteScope():
        if decoded.type is SqlType.TEXT and type(decoded) is not Slot:
            values = evaluate_texts(decoded, frame)
        else:
            values = evaluate_expression(decoded, frame).estimate
    values = values.dictionary_encode() if pa.types.is_string(values.type) else values
    return values if codes is None else values.take(codes)


def _is_quotient_comparison(condition: Call) -> bool:
    """Return whether `condition` compares NUMERICs, each of fixed scale or a quotient of two of those."""
    if condition.name not in COMPARISONS or condition.arguments[0].type is not SqlType.NUMERIC:
        return False
    sides = [side.arguments if type(side) is Call and side.name == "/" else (side,) for side in condition.arguments]
    return all(get_scale(operand) is not None for operands in sides for operand in operands)


def _test_condition(condition: Expression, frame: Frame) -> np.ndarray:
    if type(condition) is not Call or not _is_quotient_comparison(condition):
        return evaluate_condition(condition, frame)[0]
    # Only the rows whose floats are too close to decide the comparison need Decimals.
    left, right = (evaluate_vector(approximate_number(side), frame) for side in condition.arguments)
    has_values = ~(left.is_null | right.is_null)
    is_true = COMPARISONS[condition.name](left.values, right.values) & has_values
    indices = np.flatnonzero(np.isclose(left.values, right.values, _QUOTIENT_TOLERANCE, 0) & has_values)
    is_true[indices] = evaluate_condition(condition, frame.take_rows(indices))[0]
    return is_true


def match_expression(expression: RowExpression, rows: pa.Table, is_active: np.ndarray | None) -> np.ndarray:
    """Return whether `expression` is true in each row. Rows outside the mask `is_active` are not evaluated."""
    condition, frame, codes = _load_inputs(expression, rows, is_active)
    results = _test_condition(condition, frame)
    is_true = np.zeros(rows.num_rows, dtype=np.bool_)
    is_true[slice(None) if is_active is None else is_active] = results if codes is None else results[codes]
    return is_true
