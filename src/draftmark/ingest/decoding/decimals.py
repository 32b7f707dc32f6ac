"""NUMERIC values, rounded half away from zero to the column's scale as in PostgreSQL, and stored as integers."""

import decimal

import pyarrow as pa
import pyarrow.compute as pc

from draftmark.catalog.schema import Column
from draftmark.ingest.decoding.notation import Notation
from draftmark.ingest.decoding.numbers import normalize_numbers, record_decimal_point
from draftmark.ingest.decoding.values import has_letters, make_type_error, map_distinct_values, try_cast

_WIDE_PRECISION = 38


def convert_decimals(values: pa.Array, column: Column, notation: Notation) -> pa.Array:
    """Return each value times 10 ** `column.scale`."""
    if pa.types.is_floating(values.type):
        integers = _scale_floats(values, column) if values.type == pa.float64() else None
    elif pa.types.is_integer(values.type) or pa.types.is_decimal(values.type):
        integers = _scale_exactly(values, column)
    elif values.type == pa.string():
        integers = _scale_texts(values, column) if notation.has_decimal_point else None
        if integers is not None:
            record_decimal_point(values, notation)
    else:
        raise make_type_error(values, column)
    if integers is None:
        # A float stands for its shortest decimal text, so that 2.675 is rounded up.
        text_notation = notation if values.type == pa.string() else Notation(decimal="point")
        texts = normalize_numbers(values.cast(pa.string()), text_notation, is_integer=False)
        if (integers := _scale_texts(texts, column)) is None:
            integers = _round_texts(texts, column)
    return integers


def _scale_floats(values: pa.Array, column: Column) -> pa.Array | None:
    """Return None unless every value has at most 15 digits, which a double identifies, and needs no rounding."""
    factor = 10.0**column.scale
    scaled = pc.round(pc.multiply(values, factor))
    is_in_range = pc.less(pc.abs(scaled), 10.0 ** min(column.precision, 15))
    is_exact = pc.and_(is_in_range, pc.equal(pc.divide(scaled, factor), values))
    return None if is_exact.false_count else scaled.cast(pa.int64())


def _scale_texts(values: pa.Array, column: Column) -> pa.Array | None:
    # Arrow's parser does not detect every overflow of 128 bits.
    max_length = pc.max(pc.binary_length(values)).as_py() or 0
    may_overflow = has_letters(values) or max_length + column.scale > _WIDE_PRECISION
    return None if may_overflow else _scale_exactly(values, column)


def _scale_exactly(values: pa.Array, column: Column) -> pa.Array | None:
    """Return None if a value needs rounding or exceeds the column's precision."""
    decimals = try_cast(values, pa.decimal128(_WIDE_PRECISION, column.scale))
    integers = None if decimals is None else try_cast(decimals.view(pa.decimal128(_WIDE_PRECISION)), pa.int64())
    if integers is None or any(
        abs(bound.as_py() or 0) >= 10**column.precision for bound in pc.min_max(integers).values()
    ):
        return None
    return integers


def _round_texts(texts: pa.Array, column: Column) -> pa.Array:
    context = decimal.Context(column.precision, decimal.ROUND_HALF_UP, traps=[decimal.InvalidOperation])
    unit = decimal.Decimal(f"1e{-column.scale}")

    def round_text(text: str) -> int:
        try:
            return int(context.scaleb(context.quantize(decimal.Decimal(text), unit), column.scale))
        except decimal.InvalidOperation:
            raise ValueError(f"is out of range for {column.type_name}") from None

    return map_distinct_values(texts, round_text, pa.int64())
