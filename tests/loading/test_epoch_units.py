"""Numbers that --epoch-unit would misread, and the order of numbered files."""

import pytest

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column, TableSchema
from draftmark.errors import DraftmarkError
from draftmark.ingest.decoding import decode_rows
from draftmark.ingest.decoding.paths import list_files


def decode_number(column_type, number, unit, content_type):
    body = f'{{"t": {number}}}' if "json" in content_type else f"t\n{number}\n"
    schema = TableSchema("t", (Column("t", column_type),))
    return decode_rows(schema, body.encode(), f"{content_type}; epoch-unit={unit}", None)["t"][0].as_py()


@pytest.mark.parametrize("content_type", ["text/csv", "application/x-ndjson"])
@pytest.mark.parametrize(
    ("column_type", "number", "unit"),
    [
        (ColumnType.DATE, 20823, "ms"),
        (ColumnType.DATE, -3000, "ms"),
        (ColumnType.TIMESTAMP, 46402.5, "s"),
        (ColumnType.TIMESTAMP, 1799107299, "ms"),
        (ColumnType.TIMESTAMP, 1799107200123, "us"),
    ],
)
def test_count_of_a_larger_unit_is_refused(column_type, number, unit, content_type):
    with pytest.raises(DraftmarkError, match="may count days or a larger unit"):
        decode_number(column_type, number, unit, content_type)


@pytest.mark.parametrize(
    ("column_type", "number", "expected"),
    [
        (ColumnType.DATE, 0, "1970-01-01"),
        (ColumnType.TIMESTAMP, -1, "1969-12-31"),
        (ColumnType.DATE, 1799107200123, "2027-01-05"),
    ],
)
def test_sentinels_and_recent_times_are_kept(column_type, number, expected):
    assert str(decode_number(column_type, number, "ms", "text/csv")).startswith(expected)


def test_numbered_files_are_listed_by_value(tmp_path):
    names = ["hour=7/part-9.csv", "hour=7/part-10.csv", "hour=23/part-1.csv"]
    for name in names:
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).write_text("x\n1\n")
    for pattern in (str(tmp_path), f"{tmp_path}/*/*.csv"):
        assert list_files(pattern, may_be_expanded=False)[0] == [tmp_path / name for name in names]
