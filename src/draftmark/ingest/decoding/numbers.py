"""Integers and floats, also written as text with either decimal mark and optional digit grouping."""

import decimal
from collections.abc import Iterable

import pyarrow as pa
import pyarrow.compute as pc

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column
from draftmark.catalog.storage_types import ARROW_TYPES
from draftmark.ingest.decoding.limits import quote_value
from draftmark.ingest.decoding.notation import Notation, describe_option
from draftmark.ingest.decoding.values import (
    InvalidValueError,
    find_first,
    find_first_failure,
    has_letters,
    make_type_error,
    map_distinct_values,
    refuse_values,
    trim_values,
    view_text_bytes,
)

_GROUP_SEPARATORS = " '\u00a0\u202f\u2019"


def _build_pattern(decimal_mark: str, group_mark: str) -> str:
    integer = rf"(\d+|[1-9]\d{{0,2}}([{group_mark}{_GROUP_SEPARATORS}]\d{{3}})+)"
    return rf"^[-+\x{{2212}}]?({integer}([{decimal_mark}]\d*)?|[{decimal_mark}]\d+)([eE][-+]?\d+)?$"


NUMBER_PATTERNS = {"point": _build_pattern(".", ","), "comma": _build_pattern(",", ".")}
NON_FINITE_PATTERN = r"(?i)^[-+]?(nan|inf|infinity)$"
_NON_FINITE_CAUSE = f"is not finite; if it marks a missing value, {describe_option('null', 'NaN|inf')}"


def convert_numbers(values: pa.Array, column: Column, notation: Notation) -> pa.Array:
    """Convert to the storage type of an integer or floating-point `column`."""
    target_type = ARROW_TYPES[column.storage_type]
    is_integer = target_type == pa.int64()
    if pa.types.is_decimal(values.type):
        # Arrow's direct cast to float64 is not correctly rounded; its cast from text is.
        values = values if is_integer else values.cast(pa.string()).cast(target_type)
    elif values.type == pa.string():
        values = _parse_numbers(values, column, notation)
    elif not (pa.types.is_integer(values.type) or pa.types.is_floating(values.type)):
        raise make_type_error(values, column)
    if pa.types.is_floating(values.type):
        values = values if values.type == pa.float64() else values.cast(pa.float64())
        if (is_finite := pc.is_finite(values)).false_count:
            refuse_values(values, pc.invert(is_finite), _NON_FINITE_CAUSE)
        if is_integer:
            refuse_values(values, pc.greater_equal(values, 2.0**63), f"is out of range for {column.type_name}")
    if column.type is ColumnType.REAL:
        rounded = values.cast(pa.float32(), safe=False).cast(target_type)
        is_underflow = pc.and_(values.cast(pa.bool_()), pc.equal(rounded, 0.0))
        refuse_values(values, pc.or_(pc.is_inf(rounded), is_underflow), "is out of range for REAL")
        return rounded
    try:
        values = values if values.type == column.arrow_type else values.cast(column.arrow_type)
    except pa.ArrowInvalid:
        index = find_first_failure(values, lambda part: part.cast(column.arrow_type))
        cause = f"{values[index].as_py()} is out of range for {column.type_name} or would lose digits"
        raise InvalidValueError(index, cause) from None
    return values if values.type == target_type else values.cast(target_type)


def detect_decimal_mark(columns: Iterable[pa.Array], notation: Notation) -> None:
    """Set `notation.decimal` from the first column with a value that is a number under only one decimal mark."""
    for values in columns:
        if notation.decimal is not None:
            return
        text = view_text_bytes(values)
        if ord(".") not in text and ord(",") not in text:
            continue
        # A short prefix nearly always decides, which saves matching the whole column.
        for sample in (values.slice(0, 256), values):
            trimmed = trim_values(sample)
            is_point, is_comma = (pc.match_substring_regex(trimmed, pattern) for pattern in NUMBER_PATTERNS.values())
            index = find_first(pc.xor(is_point, is_comma))
            if index is not None:
                notation.decimal = "point" if is_point[index].as_py() or notation.has_assumed_point else "comma"
                break


def _parse_numbers(values: pa.Array, column: Column, notation: Notation) -> pa.Array:
    """Convert strings to int64 or float64. `detect_decimal_mark` has already seen `values`."""
    target_type = ARROW_TYPES[column.storage_type]
    is_integer = pa.types.is_integer(target_type)
    # Arrow's cast would read the hexadecimal 0xFFFFFFFFFFFFFFFF as -1.
    if not has_letters(values) if is_integer else notation.has_decimal_point:
        try:
            numbers = values.cast(target_type)
        except pa.ArrowInvalid:
            pass
        else:
            record_decimal_point(values, notation)
            return numbers if is_integer else _refuse_underflow(values, numbers, column)
    normalized = normalize_numbers(values, notation, is_integer)
    if is_integer:
        if has_letters(normalized):
            normalized = map_distinct_values(normalized, _expand_exponent, pa.string())
        normalized = pc.replace_substring_regex(normalized, r"\.0*$", "")
    try:
        numbers = normalized.cast(target_type)
    except pa.ArrowInvalid:
        index = find_first_failure(normalized, lambda part: part.cast(target_type))
        is_too_large = normalized[index].as_py().lstrip("-").isdigit()
        cause = f"is out of range for {column.type_name}" if is_too_large else "is not an integer"
        raise InvalidValueError(index, f"{quote_value(values[index].as_py())} {cause}") from None
    return numbers if is_integer else _refuse_underflow(values, numbers, column)


def _expand_exponent(text: str) -> str:
    """Return 100000 for 1e+05. Excel's 1.23E+11 has lost digits, so it stays as it is, as a huge exponent does."""
    if "." in text and "E+" in text:
        return text
    number = decimal.Decimal(text, decimal.Context(traps=[]))
    return format(number, "f") if number.is_finite() and abs(number.adjusted()) < 100 else text


def _refuse_underflow(texts: pa.Array, numbers: pa.Array, column: Column) -> pa.Array:
    """Return `numbers`, unless one is zero and its text is not."""
    is_zero, pattern = pc.equal(numbers, 0.0), "^[^eE]*[1-9]"
    if is_zero.true_count and pc.match_substring_regex(pc.unique(texts.filter(is_zero)), pattern).true_count:
        is_underflow = pc.and_(is_zero, pc.match_substring_regex(texts, pattern))
        refuse_values(texts, is_underflow, f"is out of range for {column.type_name}")
    return numbers


def normalize_numbers(values: pa.Array, notation: Notation, is_integer: bool) -> pa.Array:
    """Return the strings with a decimal point and no digit grouping, or refuse one that is not a number."""
    values = trim_values(values)
    _check_number_syntax(values, notation, is_integer)
    record_decimal_point(values, notation)
    return remove_grouping(values, notation)


def remove_grouping(values: pa.Array, notation: Notation) -> pa.Array:
    group_mark = "." if notation.decimal == "comma" else ","
    normalized = pc.replace_substring_regex(values, f"^[+]|[{group_mark}{_GROUP_SEPARATORS}]", "")
    return pc.replace_substring(pc.replace_substring(normalized, ",", "."), "\u2212", "-")


def record_decimal_point(values: pa.Array, notation: Notation) -> None:
    """Once 1.234 has been read by assumption, a decimal comma in a later block must be refused."""
    if notation.decimal is None and pc.match_substring(values, ".").true_count:
        notation.has_assumed_point = True


def _check_number_syntax(values: pa.Array, notation: Notation, is_integer: bool) -> None:
    if notation.decimal is None:
        marks = "," if notation.has_decimal_point and not is_integer else ",."
        index = find_first(pc.match_substring_regex(values, rf"^[-+\x{{2212}}]?[1-9]\d{{0,2}}[{marks}]\d{{3}}$"))
        if index is not None:
            raise InvalidValueError(
                index,
                f"{quote_value(values[index].as_py())} is ambiguous: the separator may be a decimal mark or group "
                f"thousands; {describe_option('decimal', 'point|comma')}",
                is_ambiguous=True,
            )
    index = find_first(pc.invert(pc.match_substring_regex(values, NUMBER_PATTERNS[notation.decimal or "point"])))
    if index is None:
        return
    value = values.slice(index, 1)
    if pc.match_substring_regex(value, NON_FINITE_PATTERN).true_count:
        cause = _NON_FINITE_CAUSE
    elif pc.match_substring_regex(value, r"[$€£¥%]").true_count:
        cause = "is not a number; remove its currency or percent sign, or declare the column as TEXT"
    elif any(pc.match_substring_regex(value, pattern).true_count for pattern in NUMBER_PATTERNS.values()):
        cause = f"is not a number with a decimal {notation.decimal}, which this input uses elsewhere"
        if notation.decimal is None:
            cause = f"is not a number with a decimal point; {describe_option('decimal', 'comma')}"
    else:
        cause = f"is not a number; if it marks a missing value, {describe_option('null', 'TEXT')}"
    raise InvalidValueError(index, f"{quote_value(value[0].as_py())} {cause}")
