"""TEXT and BOOLEAN values, and the text of the Arrow types that have no column type."""

import re
import uuid
from datetime import timedelta
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.catalog.schema import Column
from draftmark.ingest.decoding.limits import MAX_TEXT_BYTES, quote_value
from draftmark.ingest.decoding.values import (
    InvalidValueError,
    find_first,
    find_first_failure,
    make_type_error,
    map_distinct_values,
    refuse_values,
    trim_values,
    view_text_bytes,
)

_BINARY_TYPES = (pa.binary(), pa.large_binary())
STRING_TYPES = (pa.string(), pa.large_string(), *_BINARY_TYPES)
# PostgreSQL's spellings: every prefix that only one of its words has.
_TRUE_SPELLINGS = pa.array(["t", "tr", "tru", "true", "y", "ye", "yes", "on", "1"])
_FALSE_SPELLINGS = pa.array(["f", "fa", "fal", "fals", "false", "n", "no", "of", "off", "0"])
_BOOLEAN_SPELLINGS = pa.concat_arrays([_TRUE_SPELLINGS, _FALSE_SPELLINGS])
_FRACTION_DIGIT_COUNTS = {"s": 0, "ms": 3, "us": 6, "ns": 9}
_MIN_UNHASHED_ROW_COUNT = 8192  # For fewer rows, one Arrow call is faster than a dozen NumPy calls.
_JSON_ENCODER = msgspec.json.Encoder(decimal_format="number")
# Bytes that start as hexadecimal text does are written in hexadecimal too, so that no two values get one text.
_NON_TEXT_PATTERN = re.compile(r"^\\x|[\x00-\x08\udc80-\udcff]")


def decode_utf8(values: pa.Array) -> pa.Array:
    """Validate strings too: those of CSV, NDJSON and Arrow input arrive unchecked, so that the row is named here."""
    if values.type == pa.string() and view_text_bytes(values).max(initial=0) < 128:
        return values
    binary = values.cast(pa.binary())
    try:
        return binary.cast(pa.string())
    except pa.ArrowInvalid:
        index = find_first_failure(binary, lambda part: part.cast(pa.string()))
        raise InvalidValueError(
            index, f"{quote_value(binary[index].as_py())} is not valid UTF-8; save the file as UTF-8"
        ) from None


def convert_booleans(values: pa.Array, column: Column) -> pa.Array:
    if values.type == pa.string() or pa.types.is_integer(values.type) or pa.types.is_floating(values.type):
        encoded = pc.dictionary_encode(values)
        spellings = pc.ascii_lower(trim_values(encoded.dictionary.cast(pa.string())))
        positions = pc.index_in(spellings, _BOOLEAN_SPELLINGS)
        if positions.null_count > spellings.null_count:
            is_invalid = pc.and_(positions.is_null(), spellings.is_valid()).take(encoded.indices)
            refuse_values(values, is_invalid, "is not a boolean; expected true, false, t, f, yes, no, on, off, 1 or 0")
        values = pc.less(positions, len(_TRUE_SPELLINGS)).take(encoded.indices)
    elif not pa.types.is_boolean(values.type):
        raise make_type_error(values, column)
    return convert_texts(values, column)


def convert_texts(values: pa.Array, column: Column) -> pa.Array:
    """Return a dictionary array whose entries are distinct, used, not NULL and in order of first occurrence.

    If `values` is a dictionary array, its entries have one of the STRING_TYPES.
    """
    is_dictionary = pa.types.is_dictionary(values.type)
    if not is_dictionary and values.type not in STRING_TYPES:
        values = _format_values(values, column)
    if is_dictionary and len(values) >= max(_MIN_UNHASHED_ROW_COUNT, len(values.dictionary)):
        indices, entries = _renumber_indices(values.indices, len(values.dictionary))
    else:
        encoded = pc.dictionary_encode(values.indices if is_dictionary else values)
        indices, entries = encoded.indices, encoded.dictionary
    if is_dictionary:
        distinct = pc.dictionary_encode(values.dictionary.take(entries))
        if len(distinct.dictionary) != len(entries):
            indices = distinct.indices.take(indices)
        entries = distinct.dictionary
    if _is_short_ascii(entries):
        return pa.DictionaryArray.from_arrays(indices, entries, safe=False)
    if entries.type in _BINARY_TYPES:
        entries = map_distinct_values(entries, format_bytes, pa.string())
    try:
        entries = decode_utf8(entries) if entries.type in STRING_TYPES else entries.cast(pa.string())
        refuse_values(entries, pc.greater(pc.binary_length(entries), MAX_TEXT_BYTES), f"exceeds {MAX_TEXT_BYTES} bytes")
        refuse_values(entries, pc.match_substring(entries, "\0"), "contains a NUL character")
    except InvalidValueError as error:
        raise InvalidValueError(find_first(pc.equal(indices, error.index)) or 0, error.cause) from None
    return pa.DictionaryArray.from_arrays(indices, entries, safe=False)


def _renumber_indices(indices: pa.Array, entry_count: int) -> tuple[pa.Array, pa.Array]:
    """Return the indices and the dictionary of `pc.dictionary_encode(indices)`, without hashing."""
    codes = indices.drop_null().to_numpy()
    if len(codes) and not 0 <= codes.min() <= codes.max() < entry_count:
        raise pa.ArrowIndexError(f"a dictionary index is outside its {entry_count} entries")
    first_rows = np.full(entry_count, len(codes))
    # A few rows usually have every entry of a small dictionary.
    for prefix in (codes[:_MIN_UNHASHED_ROW_COUNT], codes):
        np.minimum.at(first_rows, prefix, np.arange(len(prefix)))
        if (is_used := first_rows < len(codes)).all():
            break
    entries = codes[np.sort(first_rows[is_used])]
    if np.array_equal(entries, np.arange(len(entries))):
        return indices.cast(pa.int32()), pa.array(entries)
    new_codes = np.zeros(entry_count, np.int32)
    new_codes[entries] = np.arange(len(entries))
    return pa.array(new_codes).take(indices), pa.array(entries)


def _is_short_ascii(entries: pa.Array) -> bool:
    """Return whether the buffers alone show that every value is valid TEXT, which saves five Arrow calls."""
    if entries.type != pa.string() or len(entries) == 0:
        return False
    _, offsets, text = (buffer or b"" for buffer in entries.buffers())
    if len(text) > MAX_TEXT_BYTES and np.diff(np.frombuffer(offsets, np.int32)).max() > MAX_TEXT_BYTES:
        return False
    return bool(np.frombuffer(text, np.int8).min(initial=1) > 0)


def _format_values(values: pa.Array, column: Column) -> pa.Array:
    """Return strings, or integers or booleans, whose distinct values Arrow formats."""
    data_type = values.type
    if pa.types.is_integer(data_type) or pa.types.is_boolean(data_type):
        return values
    if data_type == pa.uuid():
        return map_distinct_values(values.storage, lambda value: str(uuid.UUID(bytes=value)), pa.string())
    if pa.types.is_decimal(data_type):
        return map_distinct_values(values, lambda value: format(value, "f"), pa.string())
    if pa.types.is_fixed_size_binary(data_type):
        return map_distinct_values(values, lambda value: f"\\x{value.hex()}", pa.string())
    if pa.types.is_time(data_type) or pa.types.is_duration(data_type):
        counts = values.view(pa.int32() if data_type.bit_width == 32 else pa.int64())
        return map_distinct_values(counts, lambda count: _format_time(count, data_type.unit), pa.string())
    if pa.types.is_nested(data_type):
        try:
            items = values.to_pylist()
        except (ValueError, OverflowError) as error:
            index = find_first_failure(values, lambda part: part.to_pylist())
            raise InvalidValueError(index, f"the nested value cannot be written as JSON: {error}") from None
        texts = (None if item is None else format_json(item) for item in items)
        return pa.array(texts, pa.large_string())
    raise make_type_error(values, column)


def format_bytes(value: bytes) -> str:
    """Hive and Impala write text as binary, so only other bytes get PostgreSQL's hexadecimal format."""
    text = value.decode(errors="surrogateescape")
    return f"\\x{value.hex()}" if _NON_TEXT_PATTERN.search(text) else text


def _format_time(count: int, unit: str) -> str:
    digit_count = _FRACTION_DIGIT_COUNTS[unit]
    seconds, fraction = divmod(abs(count), 10**digit_count)
    text = f"{'-' if count < 0 else ''}{seconds // 3600:02}:{seconds // 60 % 60:02}:{seconds % 60:02}"
    return f"{text}.{fraction:0{digit_count}}".rstrip("0") if fraction else text


def format_json(value: Any) -> bytes:
    return _JSON_ENCODER.encode(_prepare_json(value))


def _prepare_json(value: Any) -> Any:
    """Replace the values that msgspec would write as Base64 or cannot write. Arrow gives a map as a list of pairs."""
    if isinstance(value, dict):
        return {key: _prepare_json(item) for key, item in value.items()}
    if isinstance(value, list | tuple):
        is_map = value and all(isinstance(item, tuple) and isinstance(item[0], str) for item in value)
        if is_map and len(members := dict(value)) == len(value):
            return _prepare_json(members)
        return [_prepare_json(item) for item in value]
    if isinstance(value, bytes):
        return format_bytes(value)
    if isinstance(value, timedelta):
        return str(value)
    if isinstance(value, float) and not np.isfinite(value):
        return str(value)
    return value.isoformat() if hasattr(value, "isoformat") else value
