"""Numbers that --epoch-unit would misread, and the order of numbered files."""

from datetime import datetime, timedelta

import pytest

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column, TableSchema
from draftmark.errors import DraftmarkError
from draftmark.ingest.decoding import decode_rows
from draftmark.ingest.decoding.paths import list_files

DAY_MS = 86_400_000


def decode_numbers(column_type, numbers, unit, content_type):
    lines = [f'{{"t": {number}}}' for number in numbers] if "json" in content_type else ["t", *map(str, numbers)]
    body = "\n".join(lines) + "\n"
    schema = TableSchema("t", (Column("t", column_type),))
    return decode_rows(schema, body.encode(), f"{content_type}; epoch-unit={unit}", None)["t"].to_pylist()


def decode_number(column_type, number, unit, content_type):
    return decode_numbers(column_type, [number], unit, content_type)[0]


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


@pytest.mark.parametrize("content_type", ["text/csv", "application/x-ndjson"])
@pytest.mark.parametrize("column_type", [ColumnType.DATE, ColumnType.TIMESTAMP])
@pytest.mark.parametrize(("unit", "units_per_ms"), [("ms", 1), ("us", 1000)])
@pytest.mark.parametrize(("days", "hour"), [([8], 0), (range(-7000, 12000), 0), (range(-7000, 12000), 5)])
def test_birth_dates_are_kept(days, hour, unit, units_per_ms, column_type, content_type):
    numbers = [(day * DAY_MS + hour * 3_600_000) * units_per_ms for day in days]
    start = datetime(1970, 1, 1, 0 if column_type is ColumnType.DATE else hour)
    times = decode_numbers(column_type, numbers, unit, content_type)
    assert [time.replace(tzinfo=None) for time in times] == [start + timedelta(days=day) for day in days]


@pytest.mark.parametrize("column_type", [ColumnType.DATE, ColumnType.TIMESTAMP])
@pytest.mark.parametrize(
    "numbers",
    [
        [day * 86_400 for day in range(-7000, 12000)],
        [1799107299, *[253402300799] * 9],
        [1799107299, *range(1799107200123, 1799107200223)],
    ],
    ids=["birth_dates", "sentinels", "recent_milliseconds"],
)
def test_seconds_are_refused_among_other_values(column_type, numbers):
    with pytest.raises(DraftmarkError, match="--epoch-unit"):
        decode_numbers(column_type, numbers, "ms", "text/csv")


@pytest.mark.parametrize(
    "names",
    [
        ["hour=7/part-9.csv", "hour=7/part-10.csv", "hour=23/part-1.csv"],
        ["part2.csv", "part10.csv", "part100.csv"],
        ["2027-9-10.csv", "2027-10-1.csv"],
        ["w9h9.csv", "w9h10.csv", "w10h9.csv"],
        ["apple.csv", "banana.csv", "c.csv"],
        [f"{index:08X}.csv" for index in range(300)],
        [f"data{index:04x}.csv" for index in range(300)],
        ["part1a10.csv", "part9a00.csv", "parta000.csv"],
        ["part10a1.csv", "part1a10.csv"],
        [f"events-{0x01A30000 + index:08x}-7abc-8000.csv" for index in range(300)],
        [f"{index:04x}/part-{part}.csv" for index in range(20) for part in (2, 10)],
        [f"part-{part}-{index:04x}.csv" for part in (2, 10) for index in range(20)],
        [*(f"{index:08x}.csv" for index in range(20)), "final.csv"],
        ["01JH8Z9.csv", "01JH90A.csv", "01JH9A0.csv", "01JHA00.csv"],
    ],
    ids=lambda names: names[0],
)
def test_numbered_files_are_listed_by_value(tmp_path, names):
    for name in names:
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).write_text("x\n1\n")
    for pattern in (str(tmp_path), f"{tmp_path}/**/*.csv"):
        assert list_files(pattern, may_be_expanded=False)[0] == [tmp_path / name for name in names]
