"""The definition of draftmark_queries. gateway/query_log.py supplies its rows."""

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column, TableSchema

QUERY_LOG_TABLE = TableSchema(
    "draftmark_queries",
    (
        Column("started_at", ColumnType.TIMESTAMP, has_time_zone=True),
        Column("user_name", ColumnType.TEXT),
        Column("gateway_id", ColumnType.TEXT),
        Column("mode", ColumnType.TEXT),
        Column("duration_ms", ColumnType.DOUBLE),
        Column("rows_scanned", ColumnType.BIGINT),
        Column("max_error_met", ColumnType.BOOLEAN),
        Column("error", ColumnType.TEXT),
        Column("sql", ColumnType.TEXT),
    ),
    table_id="query_log",  # Views store it.
)
