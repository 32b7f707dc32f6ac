"""Group keys that scans compute for each row, for expressions that can map several values to one group."""

from decimal import Decimal

import numpy as np
import pyarrow as pa

from draftmark.sql.aggregation import ComputedKey, KeyOperator
from draftmark.sql.arrays import convert_to_numpy
from draftmark.sql.evaluator import evaluate_expression
from draftmark.sql.expressions import (
    FLOAT_TYPES,
    INTEGER_TYPES,
    NUMBER_TYPES,
    Call,
    Constant,
    Expression,
    Slot,
    SqlType,
    TableColumn,
    create_call,
    get_scale,
)
from draftmark.sql.frames import Frame, build_exact_interval
from draftmark.sql.operators import build_arithmetic, build_cast
from draftmark.sql.preimages import find_monotonic_column


def _encode_key(expression: Expression) -> ComputedKey | None:
    """Return None unless `expression` is a chain of operators on numbers, with one column at its end."""
    monotonic = find_monotonic_column(expression)
    is_increasing = expression.type is SqlType.BIGINT and monotonic is not None and not monotonic[1]
    operators: list[KeyOperator] = []
    while type(expression) is Call and expression.type in NUMBER_TYPES:
        arguments = tuple(str(item.value) if type(item) is Constant else None for item in expression.arguments)
        if arguments.count(None) != 1:
            return None
        operators.insert(0, KeyOperator(expression.name, arguments, expression.type, expression.parameter))
        expression = expression.arguments[arguments.index(None)]
    if type(expression) is not TableColumn or expression.type not in NUMBER_TYPES:
        return None
    return ComputedKey(expression.name, expression.type, tuple(operators), is_increasing)


def _decode_key(key: ComputedKey) -> Expression:
    expression: Expression = Slot(0, SqlType(key.column_type))
    for operator in key.operators:
        sql_type = expression.type
        parse = int if sql_type in INTEGER_TYPES else float if sql_type in FLOAT_TYPES else Decimal
        arguments = tuple(
            expression if text is None else Constant(parse(text), sql_type) for text in operator.arguments
        )
        expression = create_call(operator.name, arguments, SqlType(operator.result_type), operator.parameter)
    return expression


def plan_computed_key(call: Call) -> tuple[ComputedKey, Expression] | None:
    """Return a key with one label for each value of `call`, and that value as a function of the label in Slot 0."""
    value: Expression = Slot(0, SqlType.BIGINT)
    if scale := get_scale(call):
        label = build_cast(build_arithmetic("*", call, Constant(10**scale, SqlType.WIDE_INTEGER)), SqlType.BIGINT)
        value = create_call("unscale", (value,), SqlType.NUMERIC, scale)
    elif scale == 0 or call.name in ("floor", "ceil", "round"):
        label = build_cast(call, SqlType.BIGINT)
    elif call.type in FLOAT_TYPES or (call.type is SqlType.NUMERIC and call.arguments[0].type in FLOAT_TYPES):
        label, value = build_cast(call, SqlType.DOUBLE), create_call("decode_float", (value,), SqlType.DOUBLE)
    else:
        return None
    key = _encode_key(label)
    return None if key is None else (key, build_cast(value, call.type))


def compute_key_labels(key: ComputedKey, values: np.ndarray) -> np.ndarray:
    encoded = pa.array(values).dictionary_encode()
    frame = Frame([build_exact_interval(encoded.dictionary)], len(encoded.dictionary))
    labels = convert_to_numpy(evaluate_expression(_decode_key(key), frame).estimate)
    return (labels + 0).view(np.int64)[convert_to_numpy(encoded.indices)]  # Adding zero turns -0.0 into 0.0.
