"""The strict operators on NumPy arrays. Callers handle NULLs, division by zero and overflow.

Each kernel also accepts object arrays of Python integers and Fractions, on which it is exact.
"""

import operator
from collections.abc import Callable
from fractions import Fraction
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.sql.buckets import TIME_FIELDS, add_months, compute_bucket_labels
from draftmark.sql.expressions import FLOAT_TYPES, NUMBER_TYPES, TIME_TYPES, Call, SqlType, build_invalid_error
from draftmark.sql.literals import convert_number, round_half_away
from draftmark.sql.time_zones import convert_time_zone
from draftmark.sql.tokens import check_limit

MAX_CONCATENATION_LENGTH = 4096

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


def _round_floats_half_away(values: np.ndarray) -> np.ndarray:
    truncated = np.trunc(values)
    return np.where(np.abs(values - truncated) >= 0.5, truncated + np.sign(values), truncated)


def _divide_values(call: Call, dividends: np.ndarray, divisors: np.ndarray) -> np.ndarray:
    if call.type is not SqlType.BIGINT:
        return dividends / divisors
    return np.abs(dividends) // np.abs(divisors) * np.sign(dividends) * np.sign(divisors)


def _round_values(call: Call, values: np.ndarray) -> np.ndarray:
    scale = Fraction(10) ** call.parameter
    if values.dtype.kind != "f":
        return _map_objects(lambda value: round_half_away(value * scale) / scale, values)
    round_floats = np.rint if call.arguments[0].type is SqlType.DOUBLE else _round_floats_half_away
    return round_floats(values * float(scale)) / float(scale)


def _cast_values(call: Call, values: np.ndarray) -> np.ndarray:
    if call.type is SqlType.TEXT:
        return _map_objects(str, values)
    if values.dtype.kind == "O":
        return _map_objects(lambda value: convert_number(value, call.type), values)
    if call.type in FLOAT_TYPES:
        return values.astype(np.float64, copy=False)
    if values.dtype.kind != "f":
        return values.astype(np.int64, copy=False)
    return np.rint(values) if call.arguments[0].type is SqlType.DOUBLE else _round_floats_half_away(values)


def _concatenate_texts(call: Call, left: np.ndarray, right: np.ndarray) -> np.ndarray:
    length = max(map(len, left), default=0) + max(map(len, right), default=0)
    check_limit("the length of a concatenated text", length, MAX_CONCATENATION_LENGTH)
    return left + right


def _match_pattern(call: Call, values: np.ndarray) -> np.ndarray:
    matches = pc.match_like(pa.array(values, pa.string()), call.parameter, ignore_case=call.name == "ilike")
    return matches.to_numpy(zero_copy_only=False)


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
    "round": _round_values,
    "cast": _cast_values,
    "in": _match_list,
    "like": _match_pattern,
    "ilike": _match_pattern,
    "lower": lambda call, values: _map_objects(str.lower, values),
    "upper": lambda call, values: _map_objects(str.upper, values),
    "bucket": lambda call, values: compute_bucket_labels(call.parameter, values),
    "field": lambda call, values: TIME_FIELDS[call.parameter][1](values.astype(np.int64)),
    "add_months": lambda call, values: add_months(values.astype(np.int64), call.parameter),
    "convert_zone": lambda call, values: convert_time_zone(values.astype(np.int64), *call.parameter),
}


def apply_to_values(call: Call, values: list[Any]) -> Any:
    """Apply a strict operator to constants that are not NULL."""
    if call.name in ("/", "%") and values[1] == 0:
        raise build_invalid_error("division by zero")
    is_exact = call.name == "cast" or call.arguments[0].type is not SqlType.DOUBLE
    with np.errstate(all="ignore"):
        result = KERNELS[call.name](call, *[np.array([value], object if is_exact else np.float64) for value in values])
    value = result.tolist()[0]
    return convert_number(value, call.type) if call.type in NUMBER_TYPES or call.type in TIME_TYPES else value
