"""PostgreSQL's input rules for each column type, in every format."""

import json
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal
from uuid import UUID

import pyarrow as pa
import pytest

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column, TableSchema
from draftmark.errors import DraftmarkError
from draftmark.ingest.decoding import decode_rows
from tests.loading.samples import ARROW, NDJSON, PARQUET, encode_arrow, encode_parquet

BOOLEAN, DATE, INTEGER, REAL, SMALLINT, TEXT, TIMESTAMP = (
    Column("x", ColumnType[name]) for name in ("BOOLEAN", "DATE", "INTEGER", "REAL", "SMALLINT", "TEXT", "TIMESTAMP")
)
MONEY = Column("x", ColumnType.NUMERIC, precision=6, scale=2)
WIDE_NUMERIC = Column("x", ColumnType.NUMERIC, precision=18, scale=2)


def decode_values(column, body, content_type):
    schema = TableSchema("t", (column,))
    rows = decode_rows(schema, body, content_type)
    assert rows.schema == schema.to_arrow()
    return rows["x"].to_pylist()


def encode_bodies(values):
    """Yield `values` in each format. JSON gets decimals as numbers, and dates as strings."""
    table = pa.table({"x": values})
    yield encode_arrow(table), ARROW
    yield encode_parquet(table), PARQUET
    values = table["x"].to_pylist()
    yield "".join(f'"{"" if value is None else value}"\n' for value in ["x", *values]).encode(), "text/csv"
    texts = [value if isinstance(value, Decimal) else json.dumps(value, default=str) for value in values]
    yield "".join(f'{{"x": {text}}}\n' for text in texts).encode(), NDJSON


@pytest.mark.parametrize(
    ("column", "values", "expected"),
    [
        (BOOLEAN, [True, None, False], ["true", None, "false"]),
        (BOOLEAN, ["t", " YES ", "on", "1", "Tru", None], ["true"] * 5 + [None]),
        (BOOLEAN, ["f", "No", "of", "OFF", "0"], ["false"] * 5),
        (BOOLEAN, [1, 0], ["true", "false"]),
        (DATE, [date(1969, 12, 31), None, date.max], [datetime(1969, 12, 31), None, datetime(9999, 12, 31)]),
        (DATE, [datetime(1969, 12, 31, 23, 30)], [datetime(1969, 12, 31)]),
        (DATE, ["2027-01-05T23:30:00-06:00", "Jan 5, 2027", "20270105"], [datetime(2027, 1, 5)] * 3),
        (DATE, pa.array([datetime(2027, 1, 4, 15, tzinfo=UTC)], pa.timestamp("us", "+09:00")), [datetime(2027, 1, 5)]),
        (MONEY, [Decimal("9999.99"), None, Decimal("-0.10")], [999_999, None, -10]),
        (MONEY, [Decimal("0.125"), Decimal("-0.125"), Decimal("0.1249")], [13, -13, 12]),
        (MONEY, [19.99, None, 0.29], [1999, None, 29]),
        (MONEY, [2.675, 1.005, 0.1 + 0.2, 1e-300], [268, 101, 30, 0]),
        (MONEY, [12, -9999], [1200, -999_900]),
        (MONEY, [" 1.5 ", "+.5", "1e3", "1,234.50"], [150, 50, 100_000, 123_450]),
        (MONEY, [Decimal("0.00" + "4" * 60)], [0]),
        (WIDE_NUMERIC, [Decimal("9999999999999999.99"), Decimal("-90071992547409.93")], [10**18 - 1, -(2**53) - 1]),
        (SMALLINT, [32_767, None], [32_767, None]),
        (REAL, [1.1, None, 0.0], [1.100000023841858, None, 0.0]),
    ],
)
def test_value_is_encoded_alike_from_every_format(column, values, expected):
    for body, content_type in encode_bodies(values):
        assert decode_values(column, body, content_type) == expected, content_type


@pytest.mark.parametrize(
    ("column", "values", "cause"),
    [
        (BOOLEAN, ["t", "o"], "not a boolean"),
        (BOOLEAN, [None, 2], "not a boolean"),
        (DATE, ["2027-02-28", "2027-02-29"], "not a valid date"),
        (DATE, [None, 20_000], "--epoch-unit"),
        (MONEY, [Decimal(1), Decimal("9999.995")], r"out of range for NUMERIC\(6, 2\)"),
        (MONEY, [1, -10_000], "out of range"),
        (MONEY, [Decimal(1), Decimal(2**128 + 1)], "out of range"),
        (MONEY, [Decimal(1), Decimal(2**126)], "out of range"),
        (MONEY, [1.0, 1e126], "out of range"),
        (MONEY, [1.0, 1e300], "out of range"),
        (MONEY, [1.0, float("nan")], "not finite"),
        (MONEY, ["1", "-"], "not a number"),
        (INTEGER, [1, 2**31], "out of range for INTEGER"),
        (SMALLINT, [1, -32_769], "out of range for SMALLINT"),
        (REAL, [1.0, 1e39], "out of range for REAL"),
        (REAL, [1.0, 1e-50], "out of range for REAL"),
    ],
)
def test_bad_value_is_named_in_every_format(column, values, cause):
    for body, content_type in encode_bodies(values):
        with pytest.raises(DraftmarkError, match=f'row 2, column "x": .*{cause}'):
            decode_values(column, body, content_type)


@pytest.mark.parametrize(
    ("values", "expected"),
    [
        (pa.array([True, False]), ["true", "false"]),
        (pa.array([2**64 - 1], pa.uint64()), ["18446744073709551615"]),
        (pa.array([UUID(int=255).bytes], pa.uuid()), ["00000000-0000-0000-0000-0000000000ff"]),
        (pa.array([b"Impala", b"\xff\0", b"\\xff00"]), ["Impala", "\\xff00", "\\x5c7866663030"]),
        (pa.array([b"AB"], pa.binary(2)), ["\\x4142"]),
        (pa.array([time(6, 30), None, time(0, 0, 10, 50_000)]), ["06:30:00", None, "00:00:10.05"]),
        (pa.array([timedelta(days=-2, seconds=1)]), ["-47:59:59"]),
        (pa.array([Decimal("1e-20")]), ["0.00000000000000000001"]),
    ],
)
def test_other_types_are_stored_as_text(values, expected):
    table = pa.table({"x": values})
    assert decode_values(TEXT, encode_arrow(table), ARROW) == expected
    assert decode_values(TEXT, encode_parquet(table), PARQUET) == expected


def test_dictionary_of_views_is_read_as_polars_sends_it():
    values = pa.DictionaryArray.from_arrays(pa.array([1, None, 0], pa.uint32()), pa.array(["A", "B"], pa.string_view()))
    assert decode_values(TEXT, encode_arrow(pa.table({"x": values})), ARROW) == ["B", None, "A"]


@pytest.mark.parametrize(("unit", "value"), [("s", 1799128800.25), ("ms", 1799128800250), ("us", 1799128800250000)])
def test_epoch_unit_reads_numbers_as_timestamps(unit, value):
    for body, content_type in encode_bodies([value, None]):
        expected = [datetime(2027, 1, 5, 6, 0, 0, 250_000), None]
        assert decode_values(TIMESTAMP, body, f"{content_type}; epoch-unit={unit}") == expected


def test_null_marker_applies_to_nan_in_every_format():
    for body, content_type in encode_bodies([0.5, float("nan")]):
        assert decode_values(REAL, body, f"{content_type}; null=NaN") == [0.5, None]
