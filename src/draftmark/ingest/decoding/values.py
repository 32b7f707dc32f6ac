"""Helpers that find and name the first invalid value of an array."""

from collections.abc import Callable
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.catalog.schema import Column
from draftmark.ingest.decoding.limits import check_slow_step, quote_value


class InvalidValueError(Exception):
    """The value at `index` of an array cannot be stored. The caller adds the row number and the column name."""

    def __init__(self, index: int, cause: str, is_ambiguous: bool = False) -> None:
        super().__init__(cause)
        self.index = index
        self.cause = cause
        self.is_ambiguous = is_ambiguous


class AmbiguousValueError(ValueError):
    """The value has two readings under the current notation."""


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
        except (ValueError, OverflowError):  # ArrowInvalid is a ValueError.
            high = middle
    return low


def try_cast(values: pa.Array, target_type: pa.DataType) -> pa.Array | None:
    try:
        if len(values) > 16:
            values.slice(0, 16).cast(target_type)  # A failing cast is slow, so reject the wrong type on a prefix.
        return values.cast(target_type)
    except pa.ArrowInvalid:
        return None


def refuse_values(values: pa.Array, is_invalid: pa.Array, cause: str) -> None:
    index = find_first(is_invalid)
    if index is not None:
        raise InvalidValueError(index, f"{quote_value(values[index].as_py())} {cause}")


def make_type_error(values: pa.Array, column: Column, advice: str = "") -> InvalidValueError:
    cause = f"a value of type {values.type} cannot be stored as {column.type_name}{advice}"
    return InvalidValueError(find_first(values.is_valid()) or 0, cause)


def map_distinct_values(values: pa.Array, convert: Callable[[Any], object], result_type: pa.DataType) -> pa.Array:
    """Call `convert` once per distinct value. The message of its ValueError completes a sentence about the value."""
    check_slow_step()
    encoded = pc.dictionary_encode(values)
    results = []
    for code, value in enumerate(encoded.dictionary.to_pylist()):
        try:
            results.append(convert(value))
        except ValueError as error:
            index = find_first(pc.equal(encoded.indices, code)) or 0
            is_ambiguous = isinstance(error, AmbiguousValueError)
            raise InvalidValueError(index, f"{quote_value(value)} {error}", is_ambiguous) from None
    return pa.array(results, result_type).take(encoded.indices)


def trim_values(values: pa.Array) -> pa.Array:
    """Remove surrounding whitespace; a value that is then empty becomes NULL."""
    trimmed = pc.utf8_trim_whitespace(values)
    return pc.if_else(pc.equal(trimmed, ""), None, trimmed)


def view_text_bytes(values: pa.Array) -> np.ndarray:
    """Return the whole data buffer of a string or binary array, which has at least the bytes of its values."""
    return np.frombuffer(values.buffers()[2] or b"", np.uint8)


def has_letters(values: pa.Array) -> bool:
    return bool(view_text_bytes(values).max(initial=0) > ord("9"))
