"""Numbers written as text, with either decimal mark and optional digit grouping."""

from collections.abc import Callable, Iterable

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.ingest.decoding.limits import InvalidValueError, quote_value
from draftmark.ingest.decoding.notation import Notation, describe_option

_GROUP_SEPARATORS = " '\u00a0\u202f\u2019"


def _build_pattern(decimal_mark: str, group_mark: str) -> str:
    integer = rf"(\d+|[1-9]\d{{0,2}}([{group_mark}{_GROUP_SEPARATORS}]\d{{3}})+)"
    return rf"^[-+\x{{2212}}]?({integer}([{decimal_mark}]\d*)?|[{decimal_mark}]\d+)([eE][-+]?\d+)?$"


NUMBER_PATTERNS = {"point": _build_pattern(".", ","), "comma": _build_pattern(",", ".")}
_NON_FINITE_PATTERN = r"(?i)^[-+]?(nan|inf|infinity)$"


def find_first(mask: pa.Array) -> int | None:
    """Return the index of the first true value."""
    return pc.index(mask, True).as_py() if mask.true_count else None


def find_first_failure(values: pa.Array, convert: Callable[[pa.Array], object]) -> int:
    """Return the index of the first value on which `convert` raises, given that it raises on `values`."""
    low, high = 0, len(values)
    while high - low > 1:
        middle = (low + high) // 2
        try:
            convert(values.slice(low, middle - low))
            low = middle
        except pa.ArrowInvalid:
            high = middle
    return low


def trim_values(values: pa.Array) -> pa.Array:
    """Remove surrounding whitespace; a value that is then empty becomes NULL."""
    trimmed = pc.utf8_trim_whitespace(values)
    return pc.if_else(pc.equal(trimmed, ""), None, trimmed)


def detect_decimal_mark(columns: Iterable[pa.Array], notation: Notation) -> None:
    """Set `notation.decimal` from the first column with a value that is a number under only one decimal mark."""
    for values in columns:
        if notation.decimal is not None:
            return
        # A short prefix nearly always decides, which saves matching the whole column.
        for sample in (values.slice(0, 256), values):
            trimmed = trim_values(sample)
            is_point, is_comma = (pc.match_substring_regex(trimmed, pattern) for pattern in NUMBER_PATTERNS.values())
            index = find_first(pc.xor(is_point, is_comma))
            if index is not None:
                notation.decimal = "point" if is_point[index].as_py() else "comma"
                break


def parse_numbers(values: pa.Array, target_type: pa.DataType, notation: Notation) -> pa.Array:
    """Convert strings to int64 or float64. `detect_decimal_mark` has already seen `values`."""
    is_point = notation.decimal == "point" or (notation.decimal is None and notation.is_decimal_point_assumed)
    is_integer = pa.types.is_integer(target_type)
    # Arrow's cast would read the hexadecimal 0xFFFFFFFFFFFFFFFF as -1.
    if not _has_letters(values) if is_integer else is_point:
        try:
            numbers = values.cast(target_type)
        except pa.ArrowInvalid:
            pass
        else:
            _record_decimal_point(values, notation)
            return numbers
    values = trim_values(values)
    _check_number_syntax(values, notation, is_integer)
    _record_decimal_point(values, notation)
    group_mark = "." if notation.decimal == "comma" else ","
    normalized = pc.replace_substring_regex(values, f"^[+]|[{group_mark}{_GROUP_SEPARATORS}]", "")
    normalized = pc.replace_substring(pc.replace_substring(normalized, ",", "."), "\u2212", "-")
    if is_integer:
        normalized = pc.replace_substring_regex(normalized, r"\.0*$", "")
    try:
        return normalized.cast(target_type)
    except pa.ArrowInvalid:
        index = find_first_failure(normalized, lambda part: part.cast(target_type))
        cause = "is out of range for BIGINT" if normalized[index].as_py().lstrip("-").isdigit() else "is not an integer"
        raise InvalidValueError(index, f"{quote_value(values[index].as_py())} {cause}") from None


def _record_decimal_point(values: pa.Array, notation: Notation) -> None:
    """Once 1.234 has been read by assumption, a decimal comma in a later block must be refused."""
    if notation.decimal is None and pc.match_substring(values, ".").true_count:
        notation.decimal = "point"


def _has_letters(values: pa.Array) -> bool:
    return bool(np.frombuffer(values.buffers()[2] or b"", np.uint8).max(initial=0) > ord("9"))


def _check_number_syntax(values: pa.Array, notation: Notation, is_integer: bool) -> None:
    if notation.decimal is None:
        marks = "," if notation.is_decimal_point_assumed and not is_integer else ",."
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
    if pc.match_substring_regex(value, _NON_FINITE_PATTERN).true_count:
        cause = "is not finite; NaN and infinities cannot be stored"
    elif pc.match_substring_regex(value, r"[$€£¥%]").true_count:
        cause = "is not a number; remove its currency or percent sign, or declare the column as TEXT"
    elif any(pc.match_substring_regex(value, pattern).true_count for pattern in NUMBER_PATTERNS.values()):
        cause = f"is not a number with a decimal {notation.decimal}, which this input uses elsewhere"
    else:
        cause = f"is not a number; if it marks a missing value, {describe_option('null', 'TEXT')}"
    raise InvalidValueError(index, f"{quote_value(value[0].as_py())} {cause}")
