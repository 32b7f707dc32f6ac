from datetime import datetime

import pyarrow as pa
import pyarrow.parquet

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column, TableSchema

SCHEMA = TableSchema(
    "shipments",
    (
        Column("event_time", ColumnType.TIMESTAMP),
        Column("lane", ColumnType.TEXT),
        Column("piece_count", ColumnType.BIGINT),
        Column("weight_kg", ColumnType.DOUBLE),
    ),
    time_column="event_time",
)
HEADER = "event_time,lane,piece_count,weight_kg\n"
CLEAN_CSV = HEADER + "2027-01-05T06:00:00,CHI-DAL,1200,1234.5\n2027-01-13T18:30:00,Köln,,-0.25\n"
EXPECTED_ROWS = [
    {"event_time": datetime(2027, 1, 5, 6), "lane": "CHI-DAL", "piece_count": 1200, "weight_kg": 1234.5},
    {"event_time": datetime(2027, 1, 13, 18, 30), "lane": "Köln", "piece_count": None, "weight_kg": -0.25},
]
ARROW = "application/vnd.apache.arrow.stream"
PARQUET = "application/vnd.apache.parquet"
NDJSON = "application/x-ndjson"


def encode_arrow(table, compression=None):
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema, options=pa.ipc.IpcWriteOptions(compression=compression)) as writer:
        writer.write_table(table)
    return sink.getvalue().to_pybytes()


def encode_parquet(table, **options):
    sink = pa.BufferOutputStream()
    pyarrow.parquet.write_table(table, sink, row_group_size=max(1, table.num_rows // 2), **options)
    return sink.getvalue().to_pybytes()
