"""Replaces the values that equal the `null` option with NULL, whichever type the input gives them."""

import math
import re
from decimal import Context, Decimal, DecimalException, Inexact, InvalidOperation

import pyarrow as pa
import pyarrow.compute as pc

from draftmark.ingest.decoding.notation import Notation
from draftmark.ingest.decoding.numbers import NON_FINITE_PATTERN, normalize_numbers
from draftmark.ingest.decoding.values import try_cast

_NUMBER_PATTERN = re.compile(r"[-+]?\d+(\.\d+)?([eE][-+]?\d{1,3})?", re.ASCII)


def replace_null_marker(values: pa.Array, marker: str | None) -> pa.Array:
    """Replace the strings that spell `marker` in any case, or the typed values that it names."""
    if marker is None:
        return values
    data_type, is_number = values.type, _NUMBER_PATTERN.fullmatch(marker)
    if data_type in (pa.string(), pa.bool_()):
        is_marker = pc.equal(pc.utf8_lower(values.cast(pa.string())), marker.lower())
    elif pa.types.is_floating(data_type) and (is_number or re.match(NON_FINITE_PATTERN, marker)):
        number = float(marker)
        is_marker = pc.is_nan(values) if math.isnan(number) else pc.equal(values, pa.scalar(number, data_type))
    elif pa.types.is_integer(data_type) and is_number:
        is_marker = _match_number(values.cast(pa.string()), marker)
    elif pa.types.is_decimal(data_type) and is_number:
        try:
            is_marker = pc.equal(values, pa.scalar(_fit_decimal(marker, data_type), data_type))
        except DecimalException:
            return values
    elif pa.types.is_date(data_type) or pa.types.is_timestamp(data_type):
        times = try_cast(pa.array([marker]), pa.timestamp("us")) or try_cast(pa.array([marker]), data_type)
        if times is None or (times := try_cast(times, data_type)) is None:
            return values
        is_marker = pc.equal(values, times[0])
    else:
        return values
    return pc.if_else(is_marker, None, values)


def replace_number_marker(texts: pa.Array, notation: Notation, is_integer: bool) -> pa.Array:
    """Replace the other spellings of a numeric marker in a column of numbers, such as -999.0 for -999."""
    if notation.null is None or not _NUMBER_PATTERN.fullmatch(notation.null):
        return texts
    return pc.if_else(_match_number(normalize_numbers(texts, notation, is_integer), notation.null), None, texts)


def replace_epoch_marker(values: pa.Array, notation: Notation) -> pa.Array:
    """Replace the other spellings of a numeric marker in a column of times, where only some strings are numbers."""
    if notation.null is None or values.type != pa.string() or not _NUMBER_PATTERN.fullmatch(notation.null):
        return values
    numbers = pc.if_else(pc.match_substring_regex(values, f"^{_NUMBER_PATTERN.pattern}$"), values, None)
    return pc.if_else(_match_number(numbers, notation.null), None, values)


def _fit_decimal(marker: str, data_type: pa.DataType) -> Decimal:
    """Raise DecimalException if no value of `data_type` equals `marker`."""
    context = Context(data_type.precision, traps=[Inexact, InvalidOperation])
    return context.quantize(Decimal(marker), Decimal(f"1e{-data_type.scale}"))


def _match_number(texts: pa.Array, marker: str) -> pa.Array:
    """Compare as doubles, then exactly, because a double does not tell long integers apart."""
    candidates = pc.unique(texts.filter(pc.equal(texts.cast(pa.float64()), float(marker)))).to_pylist()
    matches = [text for text in candidates if Decimal(text, Context(traps=[])) == Decimal(marker)]
    return pc.is_in(texts, pa.array(matches, pa.string()))
