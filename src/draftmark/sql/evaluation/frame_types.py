"""The Arrow types of the columns of frames and of final results, and the conversions to them."""

from contextlib import suppress
from decimal import Decimal
from itertools import accumulate

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.catalog.column_types import TYPE_DESCRIPTIONS
from draftmark.sql.arrays import WIDE_INTEGER_TYPE, convert_to_numpy
from draftmark.sql.binding.literals import MAX_TIMESTAMP_US, MIN_TIMESTAMP_US
from draftmark.sql.evaluation.numbers import build_range_error, parse_decimal
from draftmark.sql.expressions import (
    FRACTIONAL_TYPES,
    INTEGER_LIMITS,
    INTEGER_TYPES,
    TIME_TYPES,
    Expression,
    SqlType,
    get_scale,
)

# A WIDE_INTEGER column is decimal instead if one of its values needs it, and a NUMERIC column may be if it is exact.
FRAME_TYPES = {
    **dict.fromkeys(INTEGER_TYPES + TIME_TYPES, pa.int64()),
    **dict.fromkeys(FRACTIONAL_TYPES, pa.float64()),
    SqlType.TEXT: pa.string(),
    SqlType.BOOLEAN: pa.bool_(),
}

_RESULT_TYPES = {
    **{SqlType(column_type.value): description.arrow_type for column_type, description in TYPE_DESCRIPTIONS.items()},
    SqlType.WIDE_INTEGER: pa.int64(),
    SqlType.TIMESTAMPTZ: pa.timestamp("us", "UTC"),
}
_DECIMAL128_PRECISION, _DECIMAL256_PRECISION = 38, 76
# The inclusive ranges of the types whose frame type holds more.
_RESULT_RANGES = {
    **{item: (-INTEGER_LIMITS[item], INTEGER_LIMITS[item] - 1) for item in (SqlType.SMALLINT, SqlType.INTEGER)},
    **dict.fromkeys(TIME_TYPES, (MIN_TIMESTAMP_US, MAX_TIMESTAMP_US)),
}


def get_result_type(output: Expression) -> pa.DataType:
    """A NUMERIC without a fixed scale, such as a quotient, is returned as the nearest float64."""
    if output.type is not SqlType.NUMERIC:
        return _RESULT_TYPES[output.type]
    scale = get_scale(output)
    return (
        pa.float64() if scale is None or scale > _DECIMAL128_PRECISION else pa.decimal128(_DECIMAL128_PRECISION, scale)
    )


def convert_to_floats(values: pa.Array) -> pa.Array:
    """Decimals pass through text, since Arrow's direct cast does not round to the nearest float."""
    return (values.cast(pa.string()) if pa.types.is_decimal(values.type) else values).cast(pa.float64(), safe=False)


def _clip_values(values: pa.Array, low: float, high: float) -> pa.Array:
    return pc.max_element_wise(pc.min_element_wise(values, high, skip_nulls=False), low, skip_nulls=False)


def _is_within_range(values: pa.Array, low: int, high: int) -> bool:
    """May return False because of the arbitrary entry of a NULL."""
    if values.type != FRAME_TYPES[SqlType.BIGINT]:
        return False
    numbers = convert_to_numpy(values)
    return bool(low <= numbers.min(initial=low) and numbers.max(initial=high) <= high)


def _remove_infinities(values: pa.Array) -> pa.Array:
    return pc.if_else(pc.is_finite(values), values, None)


def conform_array(values: pa.Array, sql_type: SqlType, rounding: str = "round") -> pa.Array:
    """Convert an array from a model or a scan to the frame type of `sql_type`."""
    frame_type = FRAME_TYPES[sql_type]
    if values.type == frame_type:
        return values
    if pa.types.is_decimal(values.type):
        if sql_type not in (SqlType.WIDE_INTEGER, SqlType.NUMERIC):
            raise build_range_error(sql_type)
        return values
    if pa.types.is_timestamp(values.type):
        return values.view(frame_type)
    if not pa.types.is_floating(values.type) or sql_type in FRACTIONAL_TYPES:
        return values.cast(frame_type, safe=False)
    values = pc.call_function(rounding, [_remove_infinities(values)])
    if sql_type is SqlType.WIDE_INTEGER and (pc.max(pc.abs(values)).as_py() or 0) >= 2.0**63:
        return values.cast(WIDE_INTEGER_TYPE)
    # No float64 equals the largest integer, and the one below it would not be an upper bound.
    integers = _clip_values(values, -(2.0**63), np.nextafter(2.0**63, 0)).cast(frame_type, safe=False)
    return pc.if_else(pc.greater_equal(values, 2.0**63), 2**63 - 1, integers)


def _convert_to_decimals(arrays: list[pa.Array], scale: int) -> list[pa.Array]:
    """Convert to the narrower decimal type that holds every value. An infinite bound becomes NULL."""
    arrays = [_remove_infinities(values) if pa.types.is_floating(values.type) else values for values in arrays]
    # Arrow's cast does not detect every overflow when it raises the scale of a decimal.
    rescaled = [values for values in arrays if pa.types.is_decimal(values.type) and values.type.scale < scale]
    extremes = [value for values in rescaled for value in pc.min_max(values).as_py().values() if value]
    digit_count = scale + max([0, *(value.adjusted() + 1 for value in extremes)])
    for data_type in (pa.decimal128(_DECIMAL128_PRECISION, scale), pa.decimal256(_DECIMAL256_PRECISION, scale)):
        if digit_count > data_type.precision:
            continue
        with suppress(pa.ArrowInvalid):
            return [values.cast(data_type) for values in arrays]
    raise build_range_error(SqlType.NUMERIC)


def unify_array_types(arrays: list[pa.Array]) -> list[pa.Array]:
    """Give one Arrow type to arrays of one SQL type."""
    if all(values.type == arrays[0].type for values in arrays):
        return arrays
    if any(pa.types.is_floating(values.type) for values in arrays):
        texts = pa.concat_arrays([values.cast(pa.string()) for values in arrays]).to_pylist()
        if "inf" not in texts and "-inf" not in texts:
            with suppress(pa.ArrowInvalid):  # The values span more digits than any decimal type has.
                decimals = pa.array([*(text and parse_decimal(text) for text in texts), Decimal(0)])
                ends = accumulate(map(len, arrays))
                return [decimals[end - len(values) : end] for values, end in zip(arrays, ends, strict=True)]
        return list(map(convert_to_floats, arrays))
    return _convert_to_decimals(arrays, max(getattr(values.type, "scale", 0) for values in arrays))


def convert_to_result(parts: list[pa.Array], sql_type: SqlType, result_type: pa.DataType) -> list[pa.Array]:
    """Convert an estimate, and its bounds if `parts` has them, to `result_type` or to a wider decimal type."""
    if parts[0].type == parts[len(parts) // 2].type == parts[-1].type == result_type:
        return parts
    if pa.types.is_decimal(result_type):
        return _convert_to_decimals(parts, result_type.scale)
    if sql_type is SqlType.NUMERIC:
        return [part if part.type == result_type else convert_to_floats(part) for part in parts]
    if sql_type is SqlType.WIDE_INTEGER:
        return unify_array_types(parts)
    if sql_type in _RESULT_RANGES and not all(_is_within_range(part, *_RESULT_RANGES[sql_type]) for part in parts):
        estimate, parts = parts[0], [_clip_values(part, *_RESULT_RANGES[sql_type]) for part in parts]
        is_changed = pc.not_equal(parts[0], estimate)
        if sql_type in TIME_TYPES and len(parts) > 1:  # float64 rounds the last timestamp up, beyond the range.
            is_changed = pc.and_(is_changed, pc.equal(*parts[1:]).fill_null(True))
        if pc.any(is_changed).as_py():
            raise build_range_error(sql_type)
    if sql_type is SqlType.DATE:
        parts = [part.view(pa.timestamp("us")) for part in parts]
    elif sql_type in TIME_TYPES:
        return [part.view(result_type) for part in parts]
    return [part if part.type == result_type else part.cast(result_type) for part in parts]
