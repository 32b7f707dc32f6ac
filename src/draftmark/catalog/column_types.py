"""The column types of SQL, and how each maps to one of the four storage types.

Storage, scans and models see only storage types. Ingest encodes values into them, and SQL decodes them.
"""

from dataclasses import dataclass
from enum import StrEnum

import pyarrow as pa

from draftmark.catalog.storage_types import StorageType

MAX_NUMERIC_PRECISION = 18


class ColumnType(StrEnum):
    TIMESTAMP = "timestamp"
    TEXT = "text"
    BIGINT = "bigint"
    DOUBLE = "double precision"
    BOOLEAN = "boolean"
    DATE = "date"
    NUMERIC = "numeric"
    SMALLINT = "smallint"
    INTEGER = "integer"
    REAL = "real"


@dataclass(frozen=True)
class TypeDescription:
    storage_type: StorageType
    arrow_type: pa.DataType  # Of decoded values. `Column.arrow_type` adds a column's time zone, precision and scale.
    postgres_name: str  # As in pg_type.typname.
    aliases: tuple[str, ...] = ()


TYPE_DESCRIPTIONS = {
    ColumnType.TIMESTAMP: TypeDescription(
        StorageType.TIMESTAMP, pa.timestamp("us"), "timestamp", ("timestamptz", "datetime")
    ),
    ColumnType.TEXT: TypeDescription(StorageType.TEXT, pa.string(), "text", ("varchar", "character varying", "string")),
    ColumnType.BIGINT: TypeDescription(StorageType.BIGINT, pa.int64(), "int8"),
    ColumnType.DOUBLE: TypeDescription(StorageType.DOUBLE, pa.float64(), "float8", ("double", "float")),
    # The texts "false" and "true", which sort as the booleans do.
    ColumnType.BOOLEAN: TypeDescription(StorageType.TEXT, pa.bool_(), "bool"),
    # Midnight of the date in UTC.
    ColumnType.DATE: TypeDescription(StorageType.TIMESTAMP, pa.date32(), "date"),
    # The value times 10 ** scale.
    ColumnType.NUMERIC: TypeDescription(
        StorageType.BIGINT, pa.decimal128(MAX_NUMERIC_PRECISION), "numeric", ("decimal", "dec")
    ),
    # These three store only values that their Arrow type can hold.
    ColumnType.SMALLINT: TypeDescription(StorageType.BIGINT, pa.int16(), "int2"),
    ColumnType.INTEGER: TypeDescription(StorageType.BIGINT, pa.int32(), "int4", ("int",)),
    ColumnType.REAL: TypeDescription(StorageType.DOUBLE, pa.float32(), "float4"),
}
# Iterating over the enum makes a missing description an error at import.
COLUMN_TYPES_BY_NAME = {
    name: column_type
    for column_type in ColumnType
    for name in (
        column_type.value,
        TYPE_DESCRIPTIONS[column_type].postgres_name,
        *TYPE_DESCRIPTIONS[column_type].aliases,
    )
}
