"""The physical types of stored values, and their canonical Arrow representation."""

from enum import StrEnum

import pyarrow as pa


class StorageType(StrEnum):
    TIMESTAMP = "timestamp"
    TEXT = "text"
    BIGINT = "bigint"
    DOUBLE = "double precision"


# Timestamps are UTC microseconds. DOUBLE values are finite: ingest refuses NaN and infinities.
ARROW_TYPES = {
    StorageType.TIMESTAMP: pa.timestamp("us"),
    StorageType.TEXT: pa.dictionary(pa.int32(), pa.string()),
    StorageType.BIGINT: pa.int64(),
    StorageType.DOUBLE: pa.float64(),
}
