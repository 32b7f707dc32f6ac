"""The strict operators on NumPy arrays. Callers handle NULLs, division by zero and overflow.

Each kernel also accepts object arrays of Python integers and Decimals, on which it is exact.
"""

import operator
from collections.abc import Callable
from decimal import Decimal, localcontext
from functools import partial
from typing import Any

import numpy as np
import pyarrow as pa

from draftmark.sql.evaluation.letter_case import convert_case, match_pattern
from draftmark.sql.evaluation.numbers import (
    DECIMAL_CONTEXT,
    build_range_error,
    convert_number,
    divide_decimals,
    parse_decimal,
    round_decimal,
)
from draftmark.sql.evaluation.templates import format_number, format_times
from draftmark.sql.evaluation.text_kernels import MAX_CONCATENATION_LENGTH, TEXT_KERNELS, list_lengths
from draftmark.sql.evaluation.time_buckets import TIME_FIELDS, add_months, compute_time_labels
from draftmark.sql.expressions import (
    FLOAT_TYPES,
    FRACTIONAL_TYPES,
    INTEGER_LIMITS,
    Call,
    SqlType,
    build_invalid_error,
)
from draftmark.sql.parsing.tokens import check_limit
from draftmark.sql.time_zones import DAY_US, convert_time_zone

COMPARISONS = {
    "=": operator.eq, "<>": operator.ne, "<": operator.lt, "<=": operator.le, ">": operator.gt, ">=": operator.ge
}  # fmt: skip


def _map_objects(function: Callable[[Any], Any], values: np.ndarray) -> np.ndarray:
    return np.frompyfunc(function, 1, 1)(values)


def convert_to_integers(values: np.ndarray) -> np.ndarray:
    """Convert integral floats to int64, or to Python integers if one does not fit."""
    if not np.isfinite(values).all():
        raise build_invalid_error("an unbounded value cannot be converted to an integer")
    return values.astype(np.int64) if np.abs(values).max(initial=0) < 2.0**63 else _map_objects(int, values)


def convert_to_decimals(values: np.ndarray) -> np.ndarray:
    """Convert floats to their shortest decimals, which recovers any NUMERIC of up to 15 digits."""
    return values if values.dtype.kind == "O" else _map_objects(lambda value: parse_decimal(repr(value)), values)


def _round_floats_half_away(values: np.ndarray) -> np.ndarray:
    """Round approximations of NUMERIC values, in which a tie may be off by a few units in the last place."""
    truncated, tolerance = np.trunc(values), np.minimum(np.abs(values) * 2.0**-51, 2.0**-10)
    return np.where(np.abs(values - truncated) >= 0.5 - tolerance, truncated + np.sign(values), truncated)


def _divide_values(call: Call, dividends: np.ndarray, divisors: np.ndarray) -> np.ndarray:
    if call.type is SqlType.NUMERIC and dividends.dtype.kind == "O":
        return np.frompyfunc(divide_decimals, 2, 1)(dividends, divisors)
    if call.type not in INTEGER_LIMITS:
        return dividends / divisors
    return np.abs(dividends) // np.abs(divisors) * np.sign(dividends) * np.sign(divisors)


def _round_values(call: Call, values: np.ndarray) -> np.ndarray:
    if values.dtype.kind == "O":
        return _map_objects(lambda value: round_decimal(value, call.parameter), values)
    if call.type is SqlType.DOUBLE:
        return np.rint(values)
    return _round_floats_half_away(values * 10.0**call.parameter) / 10.0**call.parameter


def _cast_values(call: Call, values: np.ndarray) -> np.ndarray:
    source_type = call.arguments[0].type
    if call.type is SqlType.TEXT:
        if source_type is SqlType.DATE:
            return np.datetime_as_string(values.astype(np.int64).view("datetime64[us]"), "D").astype(object)
        return _map_objects("{:f}".format if source_type is SqlType.NUMERIC else str, values)
    if values.dtype.kind == "O" or (source_type, call.type) == (SqlType.REAL, SqlType.NUMERIC):
        return _map_objects(lambda value: convert_number(value, call.type, source_type), values)
    if call.type in FRACTIONAL_TYPES or values.dtype.kind != "f":
        return values
    return np.rint(values) if source_type in FLOAT_TYPES else _round_floats_half_away(values)


def _unscale_values(call: Call, values: np.ndarray) -> np.ndarray:
    if values.dtype.kind == "O":
        return _map_objects(lambda value: Decimal(value).scaleb(-call.parameter), values)
    return values / 10.0**call.parameter


def _drop_digits(call: Call, values: np.ndarray) -> np.ndarray:
    """Divide integers by a power of ten, rounding half away from zero."""
    divisor = 10**call.parameter
    return values // divisor + (values % divisor + (values > 0) > divisor // 2)


def _concatenate_texts(call: Call, left: np.ndarray, right: np.ndarray) -> np.ndarray:
    length = int((list_lengths(left) + list_lengths(right)).max(initial=0))
    check_limit("the length of a concatenated text", length, MAX_CONCATENATION_LENGTH)
    return left + right


def _match_pattern(call: Call, values: np.ndarray) -> np.ndarray:
    return match_pattern(call.name, pa.array(values, pa.string()), call.parameter).to_numpy(zero_copy_only=False)


def _convert_case(call: Call, values: np.ndarray) -> np.ndarray:
    return convert_case(call.name, pa.array(values, pa.string())).to_numpy(zero_copy_only=False)


def _apply_text_kernel(call: Call, *arguments: np.ndarray) -> np.ndarray:
    values = np.frompyfunc(TEXT_KERNELS[call.name], len(arguments), 1)(*arguments)
    return values if call.type is SqlType.TEXT else values.astype(np.int64)


def _format_numbers(call: Call, values: np.ndarray) -> np.ndarray:
    values = convert_to_decimals(values) if call.arguments[0].type is SqlType.NUMERIC else values
    return _map_objects(partial(format_number, call.parameter, call.arguments[0].type), values)


def _match_list(call: Call, values: np.ndarray) -> np.ndarray:
    members = call.parameter if values.dtype.kind != "f" else frozenset(map(float, call.parameter))
    return _map_objects(members.__contains__, values).astype(np.bool_)


def _wrap_function(function: Callable[..., np.ndarray]) -> Callable[..., np.ndarray]:
    return lambda call, *arguments: function(*arguments)


KERNELS: dict[str, Callable[..., np.ndarray]] = {
    **{name: _wrap_function(function) for name, function in COMPARISONS.items()},
    "+": _wrap_function(np.add),
    "||": _concatenate_texts,
    "-": _wrap_function(np.subtract),
    "*": _wrap_function(np.multiply),
    "/": _divide_values,
    "%": lambda call, dividends, divisors: np.abs(dividends) % np.abs(divisors) * np.sign(dividends),
    "not": _wrap_function(np.logical_not),
    "floor": _wrap_function(np.floor),
    "ceil": _wrap_function(np.ceil),
    "sqrt": _wrap_function(np.sqrt),
    "ln": _wrap_function(np.log),
    "log": _wrap_function(np.log10),
    "exp": _wrap_function(np.exp),
    "power": _wrap_function(np.power),
    "clamp": _wrap_function(np.clip),
    "round": _round_values,
    "cast": _cast_values,
    "unscale": _unscale_values,
    "drop_digits": _drop_digits,
    "shortest_decimal": lambda call, values: values,  # See `convert_to_decimals`.
    "decode_boolean": lambda call, values: values == "true",
    "decode_float": lambda call, values: values.view(np.float64),
    "limit_digits": lambda call, values: values,  # See `find_overflows`.
    "in": _match_list,
    "like": _match_pattern,
    "ilike": _match_pattern,
    "lower": _convert_case,
    "upper": _convert_case,
    **dict.fromkeys(TEXT_KERNELS, _apply_text_kernel),
    "format_time": lambda call, values: format_times(call.parameter, values),
    "format_number": _format_numbers,
    "bucket": lambda call, values: compute_time_labels(call.parameter, values.astype(np.int64)),
    "field": lambda call, values: TIME_FIELDS[call.parameter][1](values.astype(np.int64)),
    "count_days": lambda call, microseconds: microseconds // DAY_US,
    "add_months": lambda call, values: add_months(values.astype(np.int64), call.parameter),
    "convert_zone": lambda call, values: convert_time_zone(values.astype(np.int64), *call.parameter),
}


def apply_kernel(call: Call, operands: list[np.ndarray], is_exact: bool) -> np.ndarray:
    """Apply a strict operator. With `is_exact`, a conversion to NUMERIC gives Decimals instead of floats."""
    is_decimal = is_exact and call.type is SqlType.NUMERIC
    if is_decimal and call.name in ("cast", "unscale"):
        operands = [operands[0].astype(object)]
    try:
        with localcontext(DECIMAL_CONTEXT):
            values = KERNELS[call.name](call, *operands)
    except ArithmeticError:
        raise build_range_error(call.type) from None
    if call.type is SqlType.REAL:
        values = values.astype(np.float32)
    if call.type in FRACTIONAL_TYPES:
        return values if is_decimal else values.astype(np.float64, copy=False)
    return convert_to_integers(values) if values.dtype.kind == "f" and np.isfinite(values).all() else values


def find_overflows(call: Call, values: np.ndarray) -> np.ndarray:
    """Return where the results of `call` do not fit its type. The parameter of "limit_digits" counts integer digits."""
    if call.name == "limit_digits":
        limit = Decimal(f"1e{call.parameter}") if values.dtype.kind == "O" else float(f"1e{call.parameter}")
        return (values >= limit) | (values <= -limit)
    if call.type in INTEGER_LIMITS:
        return ~((values >= -INTEGER_LIMITS[call.type]) & (values <= INTEGER_LIMITS[call.type] - 1))
    return ~np.isfinite(values) if values.dtype.kind == "f" else np.zeros(len(values), dtype=np.bool_)


def apply_to_values(call: Call, values: list[Any]) -> Any:
    """Apply a strict operator to constants that are not NULL. The result may be out of the range of its type."""
    if call.name in ("/", "%") and values[1] == 0:
        raise build_invalid_error("division by zero")
    dtype = np.float64 if call.arguments[0].type in FLOAT_TYPES else object
    with np.errstate(all="ignore"):
        result = apply_kernel(call, [np.array([value], dtype) for value in values], is_exact=True)
    if result.dtype.kind == "f" and call.type not in FLOAT_TYPES and not np.isfinite(result[0]):
        raise build_range_error(call.type)
    return (convert_to_decimals(result) if call.type is SqlType.NUMERIC else result).tolist()[0]
