"""Converts the rows of `Client.insert` to Arrow, which would give all Python objects the type of the first."""

import math
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass
from datetime import date, datetime, time, timedelta
from decimal import Decimal
from typing import Any
from uuid import UUID

import numpy as np
import pyarrow as pa

from draftmark.ingest.decoding.blocks import TextKind, create_text_field
from draftmark.ingest.decoding.columnar import drop_pandas_index
from draftmark.ingest.decoding.limits import make_input_error
from draftmark.ingest.decoding.texts import format_json

_MISSING_TYPE_NAMES = ("NoneType", "NaTType", "NAType", "MaskedConstant")  # The client does not import pandas.
_NESTED_TYPES = (dict, list, tuple, set, np.ndarray)
# Beside other types, Arrow converts these to integers or crashes.
_UNMIXABLE_TYPES = (UUID, np.complexfloating, np.datetime64, np.timedelta64)
_TYPED_ARRAY_ATTRIBUTES = ("dtype", "__arrow_array__", "__arrow_c_array__", "__arrow_c_stream__")


@dataclass(frozen=True)
class _NumberTexts:
    """Decimals of several scales. An Arrow type has one scale, so a TEXT column would get 3.00 for 3."""

    texts: pa.Array


def convert_to_arrow(rows: Any) -> pa.Table:
    try:
        if hasattr(rows, "reset_index"):
            return _convert_pandas(rows)
        if hasattr(rows, "get_columns") and "Object" in map(str, rows.dtypes):  # Polars exports objects' addresses.
            rows = {item.name: item if str(item.dtype) == "Object" else item.to_arrow() for item in rows.get_columns()}
        if isinstance(rows, Mapping):
            rows = _build_table([_convert_column(name, values) for name, values in rows.items()], list(rows))
        return drop_pandas_index(pa.table(rows), set())
    except (pa.ArrowException, ValueError, TypeError, OverflowError) as error:
        raise make_input_error(f"the rows cannot be converted to Arrow: {error}") from error


def _convert_pandas(frame: Any) -> pa.Table:
    # A named index, such as the time, is data. Unnamed row labels are not.
    frame = frame.reset_index([name for name in frame.index.names if name is not None and name not in frame.columns])
    is_object = np.array(list(map(_is_object_dtype, frame.dtypes)), bool)
    typed = iter(pa.Table.from_pandas(frame.loc[:, ~is_object], preserve_index=False).columns)
    columns = [
        _convert_column(name, values) if flag else next(typed)
        for (name, values), flag in zip(frame.items(), is_object, strict=True)
    ]
    return _build_table(columns, list(map(str, frame.columns)))


def _build_table(columns: list[Any], names: list[str]) -> pa.Table:
    table = pa.table([column.texts if isinstance(column, _NumberTexts) else column for column in columns], names)
    for index, column in enumerate(columns):
        if isinstance(column, _NumberTexts):  # The decimal mark of other columns does not apply to JSON numbers.
            table = table.set_column(index, create_text_field(names[index], TextKind.JSON_LITERAL), column.texts)
    return table


def _is_object_dtype(dtype: Any) -> bool:
    if str(dtype) == "category":
        return _is_object_dtype(dtype.categories.dtype) and dtype.categories.inferred_type != "string"
    return str(dtype).lower() == "object"


def _convert_column(name: object, values: Any) -> Any:
    """Return an array for a sequence of Python objects, and any other `values` as they are."""
    if isinstance(values, Mapping | str | bytes | bytearray):  # Arrow would store its keys, characters or bytes.
        raise TypeError(f"column {name!r}: expected a sequence of values, got {type(values).__name__}")
    if isinstance(values, np.ndarray) and values.dtype.kind in "SU":
        values = values.astype(object)  # Arrow truncates fixed-width strings at a NUL.
    values = _remove_unit_multiplier(values)
    is_typed = not isinstance(values, Iterable) or any(hasattr(values, key) for key in _TYPED_ARRAY_ATTRIBUTES)
    if is_typed and not _is_object_dtype(getattr(values, "dtype", None)):
        return values
    try:
        return _convert_objects(list(values), is_nan_missing=hasattr(values, "isna"))
    except (pa.ArrowException, ValueError, TypeError, OverflowError) as error:
        raise ValueError(f"column {name!r}: {error}") from error


def _convert_objects(values: Collection[Any], is_nan_missing: bool) -> pa.Array | _NumberTexts:
    kinds = set(map(type, values)) - {type(None)}
    if kinds & {np.float16, np.longdouble}:
        values = list(map(_convert_unsupported_float, values))
    if np.datetime64 in kinds:
        values = list(map(_remove_unit_multiplier, values))
    if {int, Decimal} <= kinds:  # Arrow infers the precision from the decimals alone.
        values = [Decimal(value) if type(value) is int else value for value in values]
    checked_types = (date, time, timedelta, *_NESTED_TYPES, *(_UNMIXABLE_TYPES if len(kinds) > 1 else ()))
    if not any(issubclass(kind, checked_types) for kind in kinds):
        array = pa.array(values, from_pandas=is_nan_missing)
        return _preserve_scales(values, array) if pa.types.is_decimal(array.type) else array
    values = [_simplify_object(value, is_nan_missing) for value in values]
    present = [value for value in values if value is not None]
    for family in (date, time, timedelta, UUID, _NESTED_TYPES):
        if 0 < sum(isinstance(value, family) for value in present) < len(present):
            raise TypeError(f"the types {', '.join(sorted({type(value).__name__ for value in present}))} are mixed")
    if present and isinstance(present[0], _NESTED_TYPES):
        return pa.array([None if value is None else format_json(value) for value in values], pa.large_string())
    forms = {(isinstance(value, datetime), repr(getattr(value, "tzinfo", None))) for value in present}
    if len(forms) > 1 or any(isinstance(value, time) and value.tzinfo for value in present[:1]):
        return pa.array([None if value is None else value.isoformat() for value in values])
    return pa.array(values)


def _remove_unit_multiplier(values: Any) -> Any:
    """Arrow reads datetime64[10s] as datetime64[s]."""
    if isinstance(values, np.ndarray | np.datetime64) and values.dtype.kind == "M":
        unit, multiplier = np.datetime_data(values.dtype)
        return values if multiplier == 1 else values.astype(f"datetime64[{unit}]")
    return values


def _convert_unsupported_float(value: Any) -> Any:
    """Arrow truncates a float16 or a longdouble to an integer if another value is one."""
    if isinstance(value, np.longdouble):
        if float(value) != value and not np.isnan(value):
            raise ValueError(f"a double cannot hold the longdouble {value!s}; convert it to float or Decimal")
        return float(value)
    return np.float32(value) if isinstance(value, np.float16) else value


def _preserve_scales(values: Collection[Any], decimals: pa.Array) -> pa.Array | _NumberTexts:
    """Return `decimals`, which are the converted `values`, unless one of them has gained trailing zeros."""
    is_valid = decimals.is_valid().to_pylist()
    texts = [format(Decimal(value), "f") if flag else None for value, flag in zip(values, is_valid, strict=True)]
    has_one_scale = all(len(text.partition(".")[2]) == decimals.type.scale for text in texts if text)
    return decimals if has_one_scale else _NumberTexts(pa.array(texts, pa.string()))


def _simplify_object(value: Any, is_nan_missing: bool) -> Any:
    """Replace missing values with None, NumPy's scalars with Python's, and sequences with lists, at every depth.

    `format_json` would read tuples as the entries of an Arrow map.
    """
    if type(value).__name__ in _MISSING_TYPE_NAMES:
        return None
    if isinstance(value, dict):
        return {key: _simplify_object(item, is_nan_missing) for key, item in value.items()}
    if isinstance(value, set):  # Its order differs between processes, so a retry would conflict.
        value = sorted(value, key=repr)
    if isinstance(value, _NESTED_TYPES):
        return [_simplify_object(item, is_nan_missing) for item in value]
    value = pa.scalar(value).as_py() if isinstance(value, np.generic) else value
    return None if is_nan_missing and isinstance(value, float) and math.isnan(value) else value
