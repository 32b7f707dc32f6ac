"""Vectorized evaluation of expressions over one chunk of a frame, with interval arithmetic.

If the true value of every input is within its bounds, the true value of the result is within the result's bounds.
The bounds of a condition are "certainly true" and "possibly true".
"""

from decimal import Decimal
from functools import reduce
from itertools import product
from operator import methodcaller
from typing import Any

import numpy as np
import pyarrow as pa

from draftmark.arrays.table_sizes import measure_taken_texts
from draftmark.concurrency.query_budget import check_budget
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.sql.aggregation import Interval
from draftmark.sql.evaluation.chunks import get_chunk
from draftmark.sql.evaluation.float_totals import compute_magnitudes, widen_cancelled_sums
from draftmark.sql.evaluation.frames import (
    Frame,
    is_exact_interval,
    take_interval,
)
from draftmark.sql.evaluation.kernels import apply_kernel, convert_to_decimals, find_overflows
from draftmark.sql.evaluation.numbers import build_range_error
from draftmark.sql.evaluation.numeric_floats import convert_to_exact, has_decimals, restore_digits
from draftmark.sql.evaluation.table_lookups import find_table_rows
from draftmark.sql.evaluation.text_kernels import ERROR_TESTS, MAX_CONCATENATION_LENGTH, list_lengths, measure_texts
from draftmark.sql.evaluation.vectors import (
    Vector,
    approximate_vector,
    build_exact_vector,
    load_constant,
    load_interval,
    require_exact,
    store_vector,
)
from draftmark.sql.expressions import (
    INTEGER_TYPES,
    Call,
    Constant,
    Expression,
    Slot,
    SqlType,
    build_invalid_error,
    build_needs_exact_error,
    create_call,
)

# These are monotonic in each argument, so their extremes are at the corners of the arguments' bounds.
_MONOTONIC_OPERATORS = frozenset(
    {"+", "-", "*", "/", "<", "<=", ">", ">=", "not", "floor", "ceil", "round", "cast", "sqrt", "ln", "log", "exp"}
    | {"bucket", "unscale", "limit_digits", "count_days", "shortest_decimal", "drop_digits", "clamp"}
)
_TEMPORARY_ROW_BYTES = 24  # Of the arrays that one operator allocates.
OBJECT_BYTES = 100  # Of a Python integer, a column's Decimal, or a string without its characters.
_MAX_TEMPLATE_GROWTH = 3  # From a pattern of to_char() to its text, as from "Day" to "Wednesday".


def _get_magnitude(values: np.ndarray) -> int:
    return max(-int(values.min(initial=0)), int(values.max(initial=0)))


def _apply_kernel(call: Call, operands: list[np.ndarray], is_exact: bool = False) -> np.ndarray:
    is_arithmetic = call.name in ("+", "-", "*", "/", "%")
    if is_arithmetic and call.type is not SqlType.NUMERIC and all(operand.dtype.kind in "iO" for operand in operands):
        left, right = map(_get_magnitude, operands)
        if max(left, right) >= 10**76:
            raise build_range_error(call.type)
        if (left * right if call.name == "*" else left + right) >= 2**63:
            operands = [operand.astype(object) for operand in operands]
    is_float_unscale = call.name == "unscale" and call.type is SqlType.DOUBLE
    if is_float_unscale and max(_get_magnitude(operands[0]), 5**call.parameter) > 2**53:
        operands = [operands[0].astype(object)]  # A division of floats would round twice.
    if call.name in ("/", "%"):
        one: Any = Decimal(1) if is_exact and call.type is SqlType.NUMERIC else 1
        operands = [operands[0], np.where(operands[1] == 0, one, operands[1])]
    return apply_kernel(call, operands, is_exact)


def _is_integral(expression: Expression) -> bool:
    if type(expression) is Call and expression.name == "cast":
        return expression.type in INTEGER_TYPES or _is_integral(expression.arguments[0])
    return expression.type in INTEGER_TYPES


def _bound_corners(call: Call, ranges: list[tuple[np.ndarray, ...]]) -> tuple[np.ndarray, np.ndarray]:
    corners = [_apply_kernel(call, list(corner)) for corner in product(*ranges)]
    low, high = reduce(np.minimum, corners), reduce(np.maximum, corners)
    if low.dtype.kind == "f":
        return np.where(np.isnan(low), -np.inf, low), np.where(np.isnan(high), np.inf, high)
    return low, high


def _bound_quotient(call: Call, dividend: Vector, divisor: Vector) -> tuple[np.ndarray, np.ndarray]:
    divisor_low, divisor_high = divisor.low, divisor.high
    if _is_integral(call.arguments[1]):
        # Wherever the quotient is defined, an integer divisor has a magnitude of at least 1.
        divisor_low, divisor_high = (
            np.where(divisor_low == 0, 1, divisor_low),
            np.where(divisor_high == 0, -1, divisor_high),
        )
        spans_zero = (divisor_low < 0) & (divisor_high > 0)
        divisor_low, divisor_high = np.where(spans_zero, -1, divisor_low), np.where(spans_zero, 1, divisor_high)
        return _bound_corners(call, [(dividend.low, dividend.high), (divisor_low, divisor_high)])
    low, high = _bound_corners(call, [(dividend.low, dividend.high), (divisor_low, divisor_high)])
    spans_zero = (divisor_low <= 0) & (divisor_high >= 0)
    return np.where(spans_zero, -np.inf, low), np.where(spans_zero, np.inf, high)


def _bound_strict_call(call: Call, operands: list[Vector], values: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    first = operands[0]
    if call.name == "/":
        return _bound_quotient(call, first, operands[1])
    if call.name in ("sqrt", "ln", "log"):
        return _bound_corners(call, [(np.maximum(first.low, 0), np.maximum(first.high, 0))])
    is_monotonic = call.name in _MONOTONIC_OPERATORS or (call.name == "power" and (first.low >= 0).all())
    if is_monotonic and call.type is not SqlType.TEXT:
        return _bound_corners(call, [(item.values,) if item.is_exact else (item.low, item.high) for item in operands])
    is_wide = reduce(np.logical_or, [(item.low != item.high) & ~item.is_always_null for item in operands])
    if call.name in ("=", "<>"):
        is_wide &= (first.low <= operands[1].high) & (operands[1].low <= first.high)
    if call.type is not SqlType.BOOLEAN and is_wide.any():
        raise build_needs_exact_error(f"applying {call.name} to these estimates gives no interval")
    if any((item.is_null & ~item.is_always_null).any() for item in operands):  # Such an estimate is a placeholder.
        values = _apply_kernel(call, [item.low for item in operands])
    return (values & ~is_wide, values | is_wide) if call.type is SqlType.BOOLEAN else (values, values)


def _measure_operands(call: Call, operands: list[Vector]) -> int:
    """Return a bound on the characters that the strict `call` reads and writes."""
    texts = [vector.values for vector, each in zip(operands, call.arguments, strict=True) if each.type is SqlType.TEXT]
    if call.name == "length":
        return 0
    if call.name == "replace":
        growths = np.minimum(list_lengths(texts[0]) * list_lengths(texts[2]), MAX_CONCATENATION_LENGTH)
        return sum(map(measure_texts, texts)) + int(growths.sum())
    if call.name in ("format_time", "format_number"):
        return _MAX_TEMPLATE_GROWTH * len(call.parameter) * len(operands[0].values)
    return sum(map(measure_texts, texts))


def _omit_failing_rows(call: Call, operands: list[Vector], is_active: np.ndarray) -> list[Vector]:
    """Make the operands NULL in the rows for which a text function would raise an error, unless `is_active`."""
    if (find_errors := ERROR_TESTS.get((call.name, len(operands)))) is None:
        return operands
    is_omitted = reduce(np.logical_or, [operand.is_null for operand in operands], ~is_active)
    is_omitted[np.flatnonzero(is_omitted)] = find_errors(*(operand.values[is_omitted] for operand in operands))

    def omit_values(vector: Vector, argument: Expression) -> Vector:
        values = np.where(is_omitted, "" if argument.type is SqlType.TEXT else 1, vector.values)
        if vector.is_exact:
            return build_exact_vector(values, vector.is_null | is_omitted)
        return vector._replace(values=values, is_null=vector.is_null | is_omitted)

    return list(map(omit_values, operands, call.arguments)) if is_omitted.any() else operands


def _evaluate_strict_call(call: Call, operands: list[Vector], is_active: np.ndarray) -> Vector:
    if SqlType.TEXT in (call.type, call.arguments[0].type):
        get_chunk().add_text_step(lambda: _measure_operands(call, operands))
        operands = _omit_failing_rows(call, operands, is_active)
    is_exact = all(operand.is_exact for operand in operands)
    if not is_exact:
        operands = list(map(approximate_vector, operands, call.arguments))
    elif SqlType.NUMERIC in (call.type, call.arguments[0].type):
        get_chunk().add_decimal_step()
    values = _apply_kernel(call, [operand.values for operand in operands], is_exact)
    is_null = reduce(np.logical_or, [operand.is_null for operand in operands])
    is_division_by_zero = operands[1].values == 0 if call.name in ("/", "%") else np.zeros_like(is_null)
    is_overflow = find_overflows(call, values)
    is_undefined = (is_division_by_zero | is_overflow) & ~is_null
    if is_undefined.any():
        # An undefined estimate becomes NULL. It is an error only if the true value is undefined too.
        causes = operands[1:] if is_division_by_zero[is_undefined].all() else operands
        if (is_undefined & is_active & reduce(np.logical_and, [item.low == item.high for item in causes])).any():
            is_zero = (is_division_by_zero & is_undefined & is_active).any()
            raise build_invalid_error("division by zero") if is_zero else build_range_error(call.type)
        is_null = is_null | is_undefined
    if is_exact:
        values = np.where(is_overflow, 0.0, values) if values.dtype.kind == "f" else values
        if values.dtype.kind == "O" and call.type in INTEGER_TYPES and call.type is not SqlType.WIDE_INTEGER:
            values = np.where(is_overflow, 0, values).astype(np.int64)  # Or one row would change how all others round.
        return build_exact_vector(convert_to_decimals(values) if call.type is SqlType.NUMERIC else values, is_null)
    can_be_null = reduce(np.logical_or, [operand.can_be_null for operand in operands], is_null)
    is_always_null = reduce(np.logical_or, [operand.is_always_null for operand in operands])
    low, high = _bound_strict_call(call, operands, values)
    return Vector(values, is_null, low, high, can_be_null, is_always_null)


def _evaluate_exact_call(call: Call, operands: list[Vector], is_active: np.ndarray) -> Vector:
    """Some kernels fail as a whole for one extreme value. Its row becomes NULL instead, unless `is_active`."""
    chunk = get_chunk()
    size_bytes = chunk.size_bytes
    try:
        return _evaluate_strict_call(call, operands, is_active)
    except DraftmarkError as error:
        is_required = is_active & ~reduce(np.logical_or, [operand.is_null for operand in operands])
        if error.code is not ErrorCode.INVALID_REQUEST or is_required.all():
            raise
    if len(is_active) == 1:
        return load_constant(Constant(None, call.type), 1)
    peak_bytes, parts = chunk.size_bytes, []
    for rows in (slice(len(is_active) // 2), slice(len(is_active) // 2, None)):
        check_budget()
        chunk.size_bytes = size_bytes
        halves = [build_exact_vector(operand.values[rows], operand.is_null[rows]) for operand in operands]
        parts.append(_evaluate_exact_call(call, halves, is_active[rows]))
    chunk.size_bytes = peak_bytes
    values, is_null, *_ = zip(*parts, strict=True)
    return build_exact_vector(np.concatenate(values), np.concatenate(is_null))


def _evaluate_numeric_call(call: Call, operands: list[Vector], is_active: np.ndarray) -> Vector:
    """Evaluate a strict call on NUMERIC estimates in floats, or in Decimals if floats would round known values."""
    needs_all_digits = call.name == "%"
    if (needs_all_digits or has_decimals(operands, call.arguments)) and (
        exact := convert_to_exact(operands, call.arguments)
    ):
        return _evaluate_strict_call(call, exact, is_active)
    if needs_all_digits:
        raise build_needs_exact_error(f"applying {call.name} to these estimates gives no interval")
    result, is_too_long = _evaluate_strict_call(call, operands, is_active), False
    if call.type is SqlType.NUMERIC:
        result, is_too_long = restore_digits(call, operands, result)
    if is_too_long and (exact := convert_to_exact(operands, call.arguments)):
        return _evaluate_strict_call(call, exact, is_active)
    return result


def _evaluate_operator(call: Call, operands: list[Vector], is_active: np.ndarray) -> Vector:
    if all(operand.is_exact for operand in operands):
        return _evaluate_exact_call(call, operands, is_active)
    if SqlType.NUMERIC in (call.type, call.arguments[0].type):
        return _evaluate_numeric_call(call, operands, is_active)
    return _evaluate_strict_call(call, operands, is_active)


def _add_totals(call: Call, totals: list[Vector], is_active: np.ndarray) -> Vector:
    """Each of the float `totals` was rounded while its rows were added, which matters where they cancel.

    If the parameter of `call` is "-", it subtracts instead.
    """
    operator = create_call(call.parameter or "+", call.arguments[:2], call.type)
    result = reduce(lambda left, right: _evaluate_operator(operator, [left, right], is_active), totals)
    return widen_cancelled_sums(result, reduce(np.add, map(compute_magnitudes, totals)), call)


def compute_truth(vector: Vector, truth_value: bool = True) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Return where a condition has `truth_value`: by its estimate, certainly and possibly."""
    if truth_value:
        return vector.values & ~vector.is_null, vector.low & ~vector.can_be_null, vector.high & ~vector.is_always_null
    return ~vector.values & ~vector.is_null, ~vector.high & ~vector.can_be_null, ~vector.low & ~vector.is_always_null


def _evaluate_connector(call: Call, operands: list[Vector]) -> Vector:
    combine_true, combine_false = (np.all, np.any) if call.name == "and" else (np.any, np.all)
    is_true, is_always_true, can_be_true = combine_true([compute_truth(item, True) for item in operands], axis=0)
    is_false, is_always_false, can_be_false = combine_false([compute_truth(item, False) for item in operands], axis=0)
    if all(operand.is_exact for operand in operands):
        return build_exact_vector(is_true, ~is_true & ~is_false)
    can_be_null = np.any([item.can_be_null for item in operands], axis=0) & ~is_always_true & ~is_always_false
    return Vector(is_true, ~is_true & ~is_false, ~can_be_false, can_be_true, can_be_null, ~can_be_true & ~can_be_false)


def _is_null_guard(condition: Expression, value: Expression) -> bool:
    """Return whether `condition` is `value IS NOT NULL`, as in COALESCE."""
    test = condition.arguments[0] if type(condition) is Call and condition.name == "not" else None
    return type(test) is Call and test.name == "is_null" and test.arguments[0] == value


def _evaluate_case(call: Call, frame: Frame, is_active: np.ndarray) -> Vector:
    """The bounds are the hull of every branch that may apply."""
    conditions = (*call.arguments[:-1:2], Constant(True, SqlType.BOOLEAN))
    expressions = (Constant(None, call.type), *call.arguments[1::2], call.arguments[-1])
    tests, vectors = [], [load_constant(Constant(None, call.type), frame.row_count)]
    for condition, expression in zip(conditions, expressions[1:], strict=True):
        tests.append(evaluate_chunk(condition, frame, is_active))
        _, is_always_true, can_be_true = compute_truth(tests[-1])
        vectors.append(evaluate_chunk(expression, frame, is_active & is_always_true))
        if _is_null_guard(condition, expression):
            vectors[-1] = vectors[-1]._replace(can_be_null=vectors[-1].is_always_null)
        is_active = is_active & ~can_be_true
    if has_decimals(vectors, expressions) and (exact := convert_to_exact(tests + vectors, conditions + expressions)):
        tests, vectors = exact[: len(tests)], exact[len(tests) :]
    if all(vector.is_exact for vector in tests + vectors):
        values, is_null = vectors[0].values, vectors[0].is_null
        for test, branch in zip(reversed(tests), reversed(vectors[1:]), strict=True):
            check_budget()
            is_true = test.values & ~test.is_null
            values, is_null = np.where(is_true, branch.values, values), np.where(is_true, branch.is_null, is_null)
        return build_exact_vector(values, is_null)
    result, *branches = map(approximate_vector, vectors, expressions)
    result = result._replace(can_be_null=np.zeros(frame.row_count, dtype=np.bool_))
    is_open = can_be_open = np.ones(frame.row_count, dtype=np.bool_)
    for test, branch in zip(tests, branches, strict=True):
        check_budget()
        is_true, is_always_true, can_be_true = compute_truth(test)
        is_chosen, can_apply = is_open & is_true, can_be_open & can_be_true
        has_bounds = can_apply & ~branch.is_always_null
        result = Vector(
            np.where(is_chosen, branch.values, result.values),
            np.where(is_chosen, branch.is_null, result.is_null),
            np.where(has_bounds & (result.is_always_null | (branch.low < result.low)), branch.low, result.low),
            np.where(has_bounds & (result.is_always_null | (branch.high > result.high)), branch.high, result.high),
            result.can_be_null | (can_apply & branch.can_be_null),
            result.is_always_null & ~has_bounds,
        )
        is_open, can_be_open = is_open & ~is_true, can_be_open & ~is_always_true
    return result


def measure_loaded_texts(interval: Interval) -> int:
    texts = interval.estimate
    if not pa.types.is_dictionary(texts.type):
        return (
            texts.nbytes if is_exact_interval(interval) else texts.nbytes + interval.low.nbytes + interval.high.nbytes
        )
    return min(texts.dictionary.nbytes, measure_taken_texts(texts.dictionary, texts.indices))


def _load_column(interval: Interval, sql_type: SqlType) -> Vector:
    if sql_type is SqlType.TEXT:
        get_chunk().add_text_step(lambda: measure_loaded_texts(interval))
    elif pa.types.is_decimal(interval.estimate.type) or (sql_type is SqlType.NUMERIC and is_exact_interval(interval)):
        get_chunk().add_decimal_step()
    return load_interval(interval, sql_type)


def store_chunk(vector: Vector, sql_type: SqlType) -> Interval:
    if sql_type is SqlType.TEXT:
        arrays = (vector.values,) if vector.is_exact else (vector.values, vector.low, vector.high)
        get_chunk().add_text_step(lambda: sum(map(measure_texts, arrays)))
    return store_vector(vector, sql_type)


def _evaluate_lookup(call: Call, frame: Frame, is_active: np.ndarray) -> Vector:
    intervals = [store_chunk(evaluate_chunk(key, frame, is_active), key.type) for key in call.arguments]
    keys, table = [require_exact(interval, "a join key") for interval in intervals], call.parameter.table
    indices = find_table_rows(table, keys, tuple(key.type for key in call.arguments))
    column = table.frame.columns[call.parameter.output_index]
    if call.type is SqlType.TEXT:
        get_chunk().add_text_step(lambda: measure_taken_texts(column.estimate, indices))
    return _load_column(take_interval(column, indices, are_distinct=True), call.type)


def _evaluate_node(expression: Expression, frame: Frame, is_active: np.ndarray) -> Vector:
    """Evaluate every row, but raise errors such as division by zero only where `is_active`."""
    if type(expression) is Slot:
        return _load_column(frame.columns[expression.index], expression.type)
    if type(expression) is Constant:
        return load_constant(expression, frame.row_count)
    assert type(expression) is Call
    if expression.name == "case":
        return _evaluate_case(expression, frame, is_active)
    if expression.name == "lookup":
        return _evaluate_lookup(expression, frame, is_active)
    if expression.name in ("and", "or"):
        operands = []
        for argument in expression.arguments:
            operands.append(evaluate_chunk(argument, frame, is_active))
            is_active = is_active & ~compute_truth(operands[-1], expression.name == "or")[2]
        return _evaluate_connector(expression, operands)
    operands = [evaluate_chunk(argument, frame, is_active) for argument in expression.arguments]
    first = operands[0]
    if expression.name in ("is_null", "is_true"):
        is_null_test = expression.name == "is_null"
        values, low, high = (
            (first.is_null, first.is_always_null, first.can_be_null) if is_null_test else compute_truth(first)
        )
        is_null = np.zeros(frame.row_count, dtype=np.bool_)
        return (
            build_exact_vector(values, is_null)
            if first.is_exact
            else Vector(values, is_null, low, high, is_null, is_null)
        )
    if expression.name == "add_totals":
        return _add_totals(expression, operands, is_active)
    if expression.name == "unless_empty":
        if has_decimals(operands, expression.arguments):
            first, _ = operands = convert_to_exact(operands, expression.arguments) or operands
        is_empty = operands[1].high == 0
        if first.is_exact and operands[1].is_exact:
            return build_exact_vector(first.values, first.is_null | is_empty)
        first = approximate_vector(first, expression.arguments[0])
        can_be_null = first.can_be_null | (operands[1].low == 0)
        return Vector(
            first.values, first.is_null | is_empty, first.low, first.high, can_be_null, first.is_always_null | is_empty
        )
    return _evaluate_operator(expression, operands, is_active)


def evaluate_chunk(expression: Expression, frame: Frame, is_active: np.ndarray) -> Vector:
    """Evaluate within the limits of the current chunk, which is charged for the result until its consumer returns."""
    check_budget()
    chunk = get_chunk()
    start_bytes = chunk.size_bytes
    chunk.add_bytes(_TEMPORARY_ROW_BYTES * frame.row_count)
    vector = _evaluate_node(expression, frame, is_active)
    size_bytes = vector.values.nbytes + frame.row_count
    if vector.values.dtype.kind == "O" and type(expression) is not Constant:  # Its rows share one object.
        if expression.type is SqlType.TEXT:  # A text may be shared by rows, or with an operand.
            size_bytes += chunk.size_bytes - start_bytes
        elif expression.type is SqlType.NUMERIC and type(expression) is Call:  # It may have 3,000 digits.
            size_bytes += sum(map(methodcaller("__sizeof__"), vector.values))
        else:
            size_bytes += OBJECT_BYTES * frame.row_count
    chunk.size_bytes = start_bytes
    chunk.add_bytes(size_bytes if vector.is_exact else 3 * size_bytes)
    return vector
