import json
from datetime import UTC, date, datetime
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pytest

from draftmark.protocols.http.json_rows import encode_rows


def decode_rows(table):
    return json.loads(b"".join([b"[", *encode_rows(table), b"]"]))


def test_floats_parse_back_to_the_same_bits():
    random = np.random.default_rng(0)
    boundaries = np.concatenate([[float(f"1e{exponent}") for exponent in range(-8, 19)], 2.0 ** np.arange(-25, 60)])
    values = np.concatenate(
        [
            10 ** random.uniform(-7, 17, 300_000),
            np.round(random.uniform(0, 1e4, 50_000), 2),
            np.nextafter(random.integers(1, 10**6, 10_000).astype(float), 0),
            np.nextafter(boundaries, 0),
            boundaries,
            np.nextafter(boundaries, np.inf),
            [0.0, 5e-324, 1.7e308],
        ]
    )
    decoded = decode_rows(pa.table({"positive": values, "negative": -values}))
    assert all(type(value) is float for row in decoded for value in row)
    assert np.array(decoded).tobytes() == np.column_stack([values, -values]).tobytes()


def test_integers_of_every_length_are_exact():
    random = np.random.default_rng(0)
    boundaries = 10 ** np.arange(19)
    values = np.concatenate(
        [np.arange(10_001), boundaries - 1, boundaries, random.integers(0, 2**63, 50_000) >> np.arange(50_000) % 63]
    )
    assert decode_rows(pa.table({"positive": values, "negative": -values})) == [[x, -x] for x in values.tolist()]


@pytest.mark.parametrize("texts", [[""], ["CHI-DAL", "", "日本 \x7f"], ["a", '"'], ["a", "\\"], ["a", "\x1f"]])
def test_text_is_escaped_in_every_chunk(texts):
    values = ["plain"] * 70_000 + texts * 70_000
    assert decode_rows(pa.table({"text": values}).slice(1)) == [[value] for value in values[1:]]


def test_short_decimals_stay_short():
    assert b"".join(encode_rows(pa.table({"x": [0.1, 1234.5, 7.0, 0.00025] * 1000}))).startswith(
        b"[0.1],[1234.5],[7.0],[0.00025],"
    )


@pytest.mark.parametrize("repeat_count", [0, 1, 20_000])
def test_all_types_and_nulls_are_lossless(repeat_count):
    integers = [-(2**63), 2**63 - 1, 0, -10, None]
    decimals = [10**37 + 1, -(2**70), 0, None, 1]
    texts = ['line\nbreak "quoted" \\', "", None, "日本", "\x00"]
    table = pa.table(
        {
            "integer": pa.array(integers),
            "decimal": pa.array([None if value is None else Decimal(value) for value in decimals], pa.decimal128(38)),
            "text": pa.array(texts),
            "float": pa.array([1.5, None, float("inf"), float("nan"), -2.0]),
            "time": pa.array([datetime(2027, 1, 5, 6, tzinfo=UTC)] * 4 + [None]),
            "date": pa.array([None] + [date(2027, 1, 5)] * 4),
        }
    ).take(np.tile(np.arange(5), repeat_count))
    columns = (
        integers,
        decimals,
        texts,
        [1.5, None, None, None, -2.0],
        ["2027-01-05T06:00:00Z"] * 4 + [None],
        [None] + ["2027-01-05"] * 4,
    )
    assert decode_rows(table) == [list(row) for row in zip(*columns, strict=True)] * repeat_count


@pytest.mark.parametrize("time_zone", [None, "UTC"])
def test_dates_and_timestamps_of_all_years_equal_those_of_python(time_zone):
    random = np.random.default_rng(0)
    days = np.concatenate(
        [[-719_162, 2_932_896], np.arange(10_500, 12_000), random.integers(-719_162, 2_932_896, 5000)]
    )
    times_us = (days * 86_400 + random.integers(0, 86_400, len(days))) * 10**6 + (days % 50 == 0)
    times = pa.array(times_us, pa.timestamp("us"))
    table = pa.table(
        {"date": pa.array(days.astype(np.int32), pa.date32()), "time": times.cast(pa.timestamp("us", time_zone))}
    )
    suffix = "Z" if time_zone else ""
    expected = [[time.date().isoformat(), time.isoformat() + suffix] for time in times.to_pylist()]
    assert decode_rows(table.slice(1)) == expected[1:]
    assert decode_rows(table.slice(0, 300)) == expected[:300]


def test_sliced_columns_keep_their_nulls():
    columns = {
        "boolean": [True, None, False],
        "null": [None] * 3,
        "empty": ["", "", None],
        "small": [1e-9, 2.5, None],
        "text": ["a", 'b"', "c"],
    }
    table = pa.table({name: values * 101 for name, values in columns.items()})
    table = table.append_column("all_null", pa.nulls(303, pa.string())).append_column(
        "int32", pa.array(range(303), pa.int32())
    )
    assert decode_rows(table.slice(11)) == [list(row.values()) for row in table.slice(11).to_pylist()]
