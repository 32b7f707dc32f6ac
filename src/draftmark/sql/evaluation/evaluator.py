"""Vectorized evaluation of expressions over a frame, with interval arithmetic.

If the true value of every input is within its bounds, the true value of the result is within the result's bounds.
The bounds of a condition are "certainly true" and "possibly true".
"""

from collections.abc import Iterable
from decimal import Decimal
from functools import reduce
from itertools import product
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.arrays.table_sizes import measure_decoded_array
from draftmark.concurrency.query_budget import ByteScope, charge_bytes, check_budget
from draftmark.sql.aggregation import Interval
from draftmark.sql.arrays import WIDE_INTEGER_TYPE
from draftmark.sql.evaluation.frames import Frame, build_exact_interval, concatenate_intervals, is_exact_interval
from draftmark.sql.evaluation.kernels import (
    apply_kernel,
    charge_texts,
    convert_to_decimals,
    find_overflows,
    measure_concatenations,
)
from draftmark.sql.evaluation.numbers import build_range_error
from draftmark.sql.evaluation.numeric_floats import convert_to_exact, has_decimals, restore_digits
from draftmark.sql.evaluation.text_kernels import MAX_CONCATENATION_LENGTH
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
    walk_expression,
)

# These are monotonic in each argument, so their extremes are at the corners of the arguments' bounds.
_MONOTONIC_OPERATORS = frozenset(
    {"+", "-", "*", "/", "<", "<=", ">", ">=", "not", "floor", "ceil", "round", "cast", "sqrt", "ln", "log", "exp"}
    | {"bucket", "unscale", "limit_digits", "count_days", "shortest_decimal", "drop_digits", "clamp"}
)
_MAX_CANCELLATION_RATIO = 1000  # A sum that is no smaller than its terms by this ratio is as precise as a scan's.
_TOTAL_ROUNDING_SHARE = 2.0**-31  # Of a float total: 2^22 additions that all round in one direction.
_TEXT_CHUNK_BYTES = 1 << 20  # Operations on arrays of Python strings hold the GIL, and so delay other queries.
_MIN_TEXT_ROW_BYTES = 256  # An operation also has a cost per row.
# No text that these return is longer than their text arguments together.
_NON_EXPANDING_OPERATORS = frozenset(
    {"||", "case", "substring", "split_part", "left", "right", "btrim", "ltrim", "rtrim"}
)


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


def _omit_long_concatenations(operands: list[Vector], is_active: np.ndarray) -> list[Vector]:
    """Make the operands NULL where their concatenation is too long but not needed, so that it raises no error."""
    left, right = operands
    is_omitted = left.is_null | right.is_null | ~is_active
    lengths = measure_concatenations(left.values[is_omitted], right.values[is_omitted])
    is_omitted[np.flatnonzero(is_omitted)] = lengths > MAX_CONCATENATION_LENGTH

    def omit_texts(vector: Vector) -> Vector:
        values, is_null = np.where(is_omitted, "", vector.values), vector.is_null | is_omitted
        if vector.is_exact:
            return build_exact_vector(values, is_null)
        return vector._replace(values=values, is_null=is_null)

    return list(map(omit_texts, operands)) if is_omitted.any() else operands


def _replace_unused_arguments(call: Call, operands: list[Vector], is_active: np.ndarray) -> list[Vector]:
    """Give the last argument a value that raises no error, in the rows whose result is NULL or not needed."""
    last = operands[-1]
    is_unused = reduce(np.logical_or, [operand.is_null for operand in operands], ~is_active)
    values = np.where(is_unused, "" if call.name == "replace" else 1, last.values)
    return [*operands[:-1], build_exact_vector(values, last.is_null)] if last.is_exact else operands


def _evaluate_strict_call(call: Call, operands: list[Vector], is_active: np.ndarray) -> Vector:
    if call.name == "||":
        operands = _omit_long_concatenations(operands, is_active)
    elif call.name in ("substring", "split_part", "replace") and type(call.arguments[-1]) is not Constant:
        operands = _replace_unused_arguments(call, operands, is_active)
    is_exact = all(operand.is_exact for operand in operands)
    if not is_exact:
        operands = list(map(approximate_vector, operands, call.arguments))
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


def _add_totals(call: Call, totals: list[Vector], is_active: np.ndarray) -> Vector:
    """Each of the float `totals` was rounded while its rows were added, which matters where they cancel."""
    addition = create_call("+", call.arguments[:2], call.type)
    result = reduce(lambda left, right: _evaluate_strict_call(addition, [left, right], is_active), totals)
    magnitudes = sum(np.abs(total.values) for total in totals) * ~result.is_always_null
    errors = np.where(magnitudes > _MAX_CANCELLATION_RATIO * np.abs(result.values), magnitudes, 0)
    errors *= _TOTAL_ROUNDING_SHARE
    return result._replace(low=result.low - errors, high=result.high + errors) if errors.any() else result


def _test_truth(vector: Vector, truth_value: bool = True) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Return where a condition has `truth_value`: by its estimate, certainly and possibly."""
    if truth_value:
        return vector.values & ~vector.is_null, vector.low & ~vector.can_be_null, vector.high & ~vector.is_always_null
    return ~vector.values & ~vector.is_null, ~vector.high & ~vector.can_be_null, ~vector.low & ~vector.is_always_null


def _evaluate_connector(call: Call, operands: list[Vector]) -> Vector:
    combine_true, combine_false = (np.all, np.any) if call.name == "and" else (np.any, np.all)
    is_true, is_always_true, can_be_true = combine_true([_test_truth(item, True) for item in operands], axis=0)
    is_false, is_always_false, can_be_false = combine_false([_test_truth(item, False) for item in operands], axis=0)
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
        tests.append(_evaluate_vector(condition, frame, is_active))
        _, is_always_true, can_be_true = _test_truth(tests[-1])
        vectors.append(_evaluate_vector(expression, frame, is_active & is_always_true))
        if _is_null_guard(condition, expression):
            vectors[-1] = vectors[-1]._replace(can_be_null=vectors[-1].is_always_null)
        is_active = is_active & ~can_be_true
    if has_decimals(vectors, expressions) and (exact := convert_to_exact(tests + vectors, conditions + expressions)):
        tests, vectors = exact[: len(tests)], exact[len(tests) :]
    is_exact = all(vector.is_exact for vector in tests + vectors)
    result, *branches = vectors if is_exact else map(approximate_vector, vectors, expressions)
    result = result._replace(can_be_null=np.zeros(frame.row_count, dtype=np.bool_))
    is_open = can_be_open = np.ones(frame.row_count, dtype=np.bool_)
    for test, branch in zip(tests, branches, strict=True):
        is_true, is_always_true, can_be_true = _test_truth(test)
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
    return build_exact_vector(result.values, result.is_null) if is_exact else result


def _evaluate_node(expression: Expression, frame: Frame, is_active: np.ndarray) -> Vector:
    """Evaluate every row, but raise errors such as division by zero only where `is_active`."""
    if type(expression) is Slot:
        return load_interval(frame.columns[expression.index], expression.type)
    if type(expression) is Constant:
        return load_constant(expression, frame.row_count)
    assert type(expression) is Call
    if expression.name == "case":
        return _evaluate_case(expression, frame, is_active)
    if expression.name == "lookup":
        keys = [store_vector(_evaluate_vector(key, frame, is_active), key.type) for key in expression.arguments]
        output, key_values = expression.parameter, [require_exact(key, "a join key") for key in keys]
        return load_interval(output.table.look_up_values(key_values, output.output_index), expression.type)
    if expression.name in ("and", "or"):
        operands = []
        for argument in expression.arguments:
            operands.append(_evaluate_vector(argument, frame, is_active))
            is_active = is_active & ~_test_truth(operands[-1], expression.name == "or")[2]
        return _evaluate_connector(expression, operands)
    operands = [_evaluate_vector(argument, frame, is_active) for argument in expression.arguments]
    first = operands[0]
    if expression.name in ("is_null", "is_true"):
        is_null_test = expression.name == "is_null"
        values, low, high = (
            (first.is_null, first.is_always_null, first.can_be_null) if is_null_test else _test_truth(first)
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
    if SqlType.NUMERIC in (expression.type, expression.arguments[0].type) and not all(
        each.is_exact for each in operands
    ):
        return _evaluate_numeric_call(expression, operands, is_active)
    return _evaluate_strict_call(expression, operands, is_active)


def _evaluate_vector(expression: Expression, frame: Frame, is_active: np.ndarray, is_root: bool = False) -> Vector:
    """Evaluate within the query's budget. A constant text is one shared object, unless it is stored as a result."""
    check_budget()
    if expression.type is not SqlType.TEXT or (type(expression) is Constant and not is_root):
        return _evaluate_node(expression, frame, is_active)
    with ByteScope():
        vector = _evaluate_node(expression, frame, is_active)
    for texts in (vector.values,) if vector.is_exact else (vector.values, vector.low, vector.high):
        charge_texts(texts)
    return vector


def evaluate_vector(expression: Expression, frame: Frame) -> Vector:
    is_active = np.ones(frame.row_count, dtype=np.bool_) if frame.is_certain is None else frame.is_certain
    with np.errstate(all="ignore"):
        return _evaluate_vector(expression, frame, is_active, is_root=True)


def _unscale_large_integers(interval: Interval, scale: int) -> Interval | None:
    """Move the decimal point without rounding. Return None for estimates that float64 holds to their last digit."""
    parts = [interval.estimate] if is_exact_interval(interval) else [interval.estimate, interval.low, interval.high]
    if len(parts) > 1 and all(abs(value or 0) < 10**14 for value in pc.min_max(parts[0]).as_py().values()):
        return None
    parts = [part.cast(WIDE_INTEGER_TYPE).view(pa.decimal128(WIDE_INTEGER_TYPE.precision, scale)) for part in parts]
    return (
        build_exact_interval(parts[0])
        if len(parts) == 1
        else Interval(parts[0], parts[1], parts[2], interval.may_be_null)
    )


def _bound_text_length(expression: Expression, frame: Frame) -> int:
    """Return a bound on the length of each text that one row of `expression` computes, for the size of chunks."""
    is_text = expression.type is SqlType.TEXT
    if type(expression) is Constant:
        return len(expression.value or "") if is_text else 0
    if type(expression) is Slot:
        return _measure_longest_text(frame.columns[expression.index]) if is_text else 0
    assert type(expression) is Call
    if is_text and expression.name not in _NON_EXPANDING_OPERATORS:
        return MAX_CONCATENATION_LENGTH
    return sum(_bound_text_length(argument, frame) for argument in expression.arguments)


def _measure_longest_text(interval: Interval) -> int:
    texts = interval.estimate.dictionary if pa.types.is_dictionary(interval.estimate.type) else interval.estimate
    if not is_exact_interval(interval) or not pa.types.is_string(texts.type):
        return MAX_CONCATENATION_LENGTH
    return pc.max(pc.binary_length(texts)).as_py() or 0


def evaluate_expression(expression: Expression, frame: Frame) -> Interval:
    if type(expression) is Slot:
        return frame.columns[expression.index]
    if type(expression) is Call and expression.name == "unscale":
        slot = expression.arguments[0]
        if (
            type(slot) is Slot
            and slot.type in INTEGER_TYPES
            and (interval := _unscale_large_integers(frame.columns[slot.index], expression.parameter))
        ):
            return interval
    if type(expression) is Constant and expression.type is SqlType.TEXT and expression.value is not None:
        text = pa.scalar(expression.value, pa.string())
        charge_bytes(frame.row_count * text.as_buffer().size, "the texts")
        return build_exact_interval(pa.repeat(text, frame.row_count))
    if expression.type is SqlType.TEXT:
        nodes = list(walk_expression(expression))
        length = min(_bound_text_length(expression, frame), MAX_CONCATENATION_LENGTH)
        constant_lengths = (len(str(node.value)) for node in nodes if type(node) is Constant)
        row_bytes = max(_MIN_TEXT_ROW_BYTES, length, *constant_lengths)
        if (chunk_count := frame.row_count * row_bytes // _TEXT_CHUNK_BYTES) > 1:
            slot_indices = frozenset(node.index for node in nodes if type(node) is Slot)
            chunks = np.array_split(np.arange(frame.row_count), min(chunk_count, frame.row_count))
            vectors = (evaluate_vector(expression, frame.take_rows(indices, slot_indices)) for indices in chunks)
            return concatenate_intervals([store_vector(vector, expression.type) for vector in vectors])
    return store_vector(evaluate_vector(expression, frame), expression.type)


def _measure_concatenation(expression: Expression, frame: Frame) -> int | None:
    """Return the bytes of a concatenation of constants and columns. Return None for other texts, or with a NULL."""
    if type(expression) is Constant and expression.value is not None:
        return frame.row_count * len(expression.value)
    if type(expression) is Slot and not (texts := frame.columns[expression.index].estimate).null_count:
        return measure_decoded_array(texts) if pa.types.is_dictionary(texts.type) else texts.nbytes
    if type(expression) is Call and expression.name == "||":
        sizes = [_measure_concatenation(argument, frame) for argument in expression.arguments]
        return None if None in sizes else sum(filter(None, sizes))
    return None


def check_concatenation_bytes(expressions: Iterable[Expression], frame: Frame) -> None:
    """Refuse `expressions` before any is evaluated, if their concatenations alone exceed the query's memory."""
    if calls := [each for each in expressions if type(each) is Call and each.name == "||"]:
        with ByteScope():
            charge_bytes(sum(_measure_concatenation(call, frame) or 0 for call in calls), "the texts")


def evaluate_condition(condition: Expression, frame: Frame) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Return where `condition` is true: by the estimates, certainly and possibly."""
    return _test_truth(evaluate_vector(condition, frame))
