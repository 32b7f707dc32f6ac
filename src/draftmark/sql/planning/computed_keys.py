"""Group keys that scans compute for each row, for expressions that can map several values to one group."""

import numpy as np
import pyarrow as pa

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.sql.aggregation import ComputedKey
from draftmark.sql.arrays import convert_to_numpy, flip_negative_bits, get_null_mask
from draftmark.sql.binding.operators import build_arithmetic, build_cast
from draftmark.sql.evaluation.row_expressions import encode_expression, evaluate_rows
from draftmark.sql.expressions import (
    FLOAT_TYPES,
    NUMBER_TYPES,
    Call,
    Constant,
    Expression,
    Slot,
    SqlType,
    build_needs_exact_error,
    collect_column_names,
    create_call,
    get_scale,
    walk_expression,
)
from draftmark.sql.planning.preimages import find_monotonic_column

# These bound the work of listing the edges for a model. An evaluation may take microseconds for each value.
_MAX_ENUMERATED_VALUE_COUNT = 100_000
_MAX_SEARCHED_EDGE_COUNT = 2_000
_MIN_PROBE_COUNT = 256


def _encode_key(expression: Expression) -> ComputedKey | None:
    """Return None unless `expression` is arithmetic on one numeric column."""
    names = collect_column_names(expression)
    if len(names) != 1 or any(node.type not in NUMBER_TYPES for node in walk_expression(expression)):
        return None
    monotonic = find_monotonic_column(expression)
    is_increasing = expression.type is SqlType.BIGINT and monotonic is not None and not monotonic[1]
    return ComputedKey(names[0], encode_expression(expression), is_increasing)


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


def evaluate_key(key: ComputedKey, values: pa.Array) -> pa.Array:
    """Return the label of each value. A joined column can make it NULL."""
    encoded = values.dictionary_encode()
    results = evaluate_rows(key.expression, pa.table({key.column: encoded.dictionary}))
    labels = (convert_to_numpy(results) + 0).view(np.int64)  # Adding zero turns -0.0 into 0.0.
    return pa.array(labels, mask=get_null_mask(results) if results.null_count else None).take(encoded.indices)


def compute_key_labels(key: ComputedKey, values: np.ndarray) -> np.ndarray:
    if (labels := evaluate_key(key, pa.array(values))).null_count:
        raise build_needs_exact_error(f'the group key is NULL for some values of "{key.column}"')
    return convert_to_numpy(labels)


def _search_starts(key: ComputedKey, bounds: np.ndarray) -> np.ndarray | None:
    """Find the first value of each label of an increasing key, by subdividing the ranges whose ends differ in label."""
    is_float = bounds.dtype.kind == "f"

    def decode_ordinals(ordinals: np.ndarray) -> np.ndarray:
        return flip_negative_bits(ordinals).view(np.float64) if is_float else ordinals

    lows, highs = (flip_negative_bits(bounds.view(np.int64)) if is_float else bounds)[:, None]
    while len(lows) <= _MAX_SEARCHED_EDGE_COUNT:
        part_count, widths = max(_MIN_PROBE_COUNT // len(lows), 2), (highs - lows).view(np.uint64)[:, None]
        offsets = np.minimum(
            (widths // part_count + (widths % part_count > 0)) * np.arange(part_count, dtype=np.uint64), widths
        )
        probes = np.column_stack((lows[:, None] + offsets.view(np.int64), highs))
        labels = compute_key_labels(key, decode_ordinals(probes.ravel())).reshape(probes.shape)
        has_edge = labels[:, 1:] != labels[:, :-1]
        lows, highs = probes[:, :-1][has_edge], probes[:, 1:][has_edge]
        if (lows + 1 == highs).all():
            return np.append(bounds[0], decode_ordinals(highs))
    return None


def compute_key_edges(key: ComputedKey, low: float, high: float) -> tuple[np.ndarray, np.ndarray]:
    is_float = isinstance(low, float | np.floating)
    message = f"grouping by this expression of \"{key.column}\" needs mode 'exact'"
    try:
        starts = _search_starts(key, np.array([low, high])) if key.is_increasing else None
        if starts is None:
            if is_float or high - low >= _MAX_ENUMERATED_VALUE_COUNT:
                raise DraftmarkError(ErrorCode.NEEDS_EXACT, message)
            starts = low + np.arange(high - low + 1)
        labels = compute_key_labels(key, starts)
    except DraftmarkError as error:
        if error.code is not ErrorCode.INVALID_REQUEST:
            raise
        # No matching row need hold the value for which the expression is undefined.
        raise DraftmarkError(ErrorCode.NEEDS_EXACT, message) from None
    is_first = np.append(True, labels[1:] != labels[:-1])
    return np.append(starts[is_first], np.nextafter(high, np.inf) if is_float else min(high + 1, 2**63 - 1)), labels[
        is_first
    ]
