"""Lossless conversion between a column's stored values and the Arrow type that clients see."""

import pyarrow as pa
import pyarrow.compute as pc

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column
from draftmark.catalog.storage_types import ARROW_TYPES

_UNSCALED_TYPE = pa.decimal128(19)  # Holds every int64.


def decode_values(column: Column, values: pa.Array) -> pa.Array:
    if column.type is ColumnType.NUMERIC:
        return values.cast(_UNSCALED_TYPE).view(column.arrow_type)
    if column.type is ColumnType.BOOLEAN:
        return pc.equal(values, "true")
    return values.cast(column.arrow_type)


def encode_values(column: Column, values: pa.Array) -> pa.Array:
    """Invert `decode_values`. It validates nothing, so it is only for values that were stored before."""
    if column.type is ColumnType.NUMERIC:
        values = values.view(_UNSCALED_TYPE)
    elif column.type is ColumnType.BOOLEAN:
        values = values.cast(pa.string())
    return values.cast(ARROW_TYPES[column.storage_type])
