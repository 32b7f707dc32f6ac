"""Reading local files, and inferring a table from them."""

import gzip
import json
from datetime import date, datetime, time
from decimal import Decimal

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from draftmark.catalog.column_types import ColumnType
from draftmark.errors import DraftmarkError
from draftmark.ingest.decoding import columnar, decode_rows
from draftmark.ingest.decoding.files import InputFile
from draftmark.ingest.decoding.inference import SchemaInference
from draftmark.ingest.decoding.notation import Notation
from tests.loading.samples import CLEAN_CSV, EXPECTED_ROWS, HEADER, SCHEMA, encode_parquet
from tests.loading.test_text_formats import CLEAN_NDJSON, CSV_VARIANTS


def read_file(directory, contents, file_name="input", **options):
    """Return the inferred table and the rows."""
    path = directory / file_name
    path.write_bytes(contents.encode() if isinstance(contents, str) else contents)
    file = InputFile(path, Notation(**options))
    inference = SchemaInference(epoch_unit=options.get("epoch_unit"))
    inference.add_file(file.read_blocks(None), file.notation)
    schema = inference.build_schema("shipments")
    row_count = sum(map(len, file.validate_rows(schema, list)))
    rows = [row for table in file.read_rows(schema) for row in table.to_pylist()]
    assert len(rows) == row_count
    return schema, rows


@pytest.mark.parametrize("name", CSV_VARIANTS)
def test_variant_gives_the_same_table_and_rows(tmp_path, name):
    schema, rows = read_file(tmp_path, CSV_VARIANTS[name])
    assert rows == EXPECTED_ROWS
    assert schema.time_column == "event_time"
    assert "grouping" not in name or schema == SCHEMA


def test_time_zone_name_is_read_unless_it_is_ambiguous(tmp_path):
    texts = [
        "2027-01-13 08:00:00.000 America/Chicago",
        "7/13/2027 8:00 AM America/Chicago",
        "2027-01-13 08:00 -0600 CST",
    ]
    schema, rows = read_file(tmp_path, "\n".join(["at", *texts]))
    assert schema.columns[0].type_name == "TIMESTAMPTZ"
    assert [row["at"] for row in rows] == [
        datetime(2027, 1, 13, 14),
        datetime(2027, 7, 13, 13),
        datetime(2027, 1, 13, 14),
    ]
    for text, cause in {
        "2027-01-13 08:00:00 CST": "several time zones.*offset",
        "2027-11-07 01:30 America/Chicago": "skip or repeat",
        "2027-01-13 08:00 America/Chicgo": "not recognized",
    }.items():
        with pytest.raises(DraftmarkError, match=cause):
            read_file(tmp_path, f"at\n{text}\n")


def test_format_and_compression_are_recognized_by_content(tmp_path):
    assert read_file(tmp_path, gzip.compress(CLEAN_CSV.encode())) == (SCHEMA, EXPECTED_ROWS)
    assert read_file(tmp_path, gzip.compress(CLEAN_NDJSON.encode())) == (SCHEMA, EXPECTED_ROWS)


@pytest.mark.parametrize("encoding", ["utf-16", "cp1252"])
def test_other_encoding_needs_the_option(tmp_path, encoding):
    with pytest.raises(DraftmarkError, match="UTF-8"):
        read_file(tmp_path, CLEAN_CSV.encode(encoding))
    assert read_file(tmp_path, CLEAN_CSV.encode(encoding), encoding=encoding) == (SCHEMA, EXPECTED_ROWS)


def test_inference_reads_every_row(tmp_path):
    lines = [
        f"L{index % 50},id-{index},{index % 3},{index % 7:05},{'ok' if index % 2 else 'late'}\n"
        for index in range(5_000)
    ]
    schema, rows = read_file(tmp_path, "lane,id,amount,zip,status\n" + "".join(lines) + "L1,last,0.5,60601,ok\n")
    assert [column.type for column in schema.columns[2:4]] == [ColumnType.DOUBLE, ColumnType.TEXT]
    assert (schema.group_columns, rows[1]["zip"]) == (("lane", "zip"), "00001")


@pytest.mark.parametrize(
    "values", [["1.2.3", "1.2.10", "1.2.11", "2.4.12"], ["10.0.19", "3.0.11"], ["192.168.1.20", "10.0.0.1"]]
)
def test_versions_and_addresses_are_text(tmp_path, values):
    _, rows = read_file(tmp_path, "\n".join(["release", *values]))
    assert [row["release"] for row in rows] == values


def test_dotted_dates_and_grouped_numbers_are_not_versions(tmp_path):
    _, rows = read_file(tmp_path, "day;amount\n1.2.27;1.234.567\n13.2.27;2.000.000\n", date_order="dmy")
    assert rows[0] == {"day": datetime(2027, 2, 1), "amount": 1_234_567}


def test_parquet_file_with_delta_encoded_text_is_read(tmp_path):
    sink = pa.BufferOutputStream()
    pq.write_table(pa.table({"note": ["ab", "ac"]}), sink, use_dictionary=False, column_encoding="DELTA_BYTE_ARRAY")
    assert read_file(tmp_path, sink.getvalue().to_pybytes())[1] == [{"note": "ab"}, {"note": "ac"}]


def read_column(directory, contents, **options):
    """Return the type and the stored values of the first column."""
    schema, rows = read_file(directory, contents, **options)
    return schema.columns[0].type_name, [row[schema.columns[0].name] for row in rows]


@pytest.mark.parametrize(
    ("values", "type_name", "expected"),
    [
        (pa.array([True]), "BOOLEAN", ["true"]),
        (pa.array([date(2027, 1, 5)]), "DATE", [datetime(2027, 1, 5)]),
        (pa.array([0], pa.timestamp("ms", "Asia/Tokyo")), "TIMESTAMPTZ", [datetime(1970, 1, 1)]),
        (pa.array([0], pa.timestamp("ns")), "TIMESTAMP", [datetime(1970, 1, 1)]),
        (pa.array([Decimal("0.10")], pa.decimal128(12, 2)), "NUMERIC(12, 2)", [10]),
        (pa.array([Decimal("1.5")], pa.decimal128(38, 18)), "NUMERIC(18, 6)", [1_500_000]),
        (pa.array([Decimal("1e-9")], pa.decimal128(38, 18)), "NUMERIC(18, 9)", [1]),
        (pa.array([Decimal(2**60 + 1)], pa.decimal128(38, 0)), "BIGINT", [2**60 + 1]),
        (pa.array([Decimal("1234567890.123456789")]), "TEXT", ["1234567890.123456789"]),
        (pa.array([255], pa.uint8()), "SMALLINT", [255]),
        (pa.array([7], pa.int32()), "INTEGER", [7]),
        (pa.array([7], pa.uint64()), "BIGINT", [7]),
        (pa.array([7, 2**63], pa.uint64()), "TEXT", ["7", str(2**63)]),
        (pa.array([0.5], pa.float32()), "REAL", [0.5]),
        (pa.nulls(1, pa.float64()), "DOUBLE PRECISION", [None]),
        (pa.nulls(1), "TEXT", [None]),
        (pa.array(["2027-01-05"]), "TEXT", ["2027-01-05"]),
        (pa.array([time(6)]), "TEXT", ["06:00:00"]),
        (pa.array([b"\xff"]), "TEXT", ["\\xff"]),
        (pa.array([bytes(16)], pa.uuid()), "TEXT", ["00000000-0000-0000-0000-000000000000"]),
        (pa.array([["a", None], None, [], ["é"]]), "TEXT", ['["a",null]', None, "[]", '["é"]']),
        (pa.array([{"a": Decimal("1.10"), "b": date(2027, 1, 5)}]), "TEXT", ['{"a":1.10,"b":"2027-01-05"}']),
        (pa.array([[("a", 1)]], pa.map_(pa.string(), pa.int8())), "TEXT", ['{"a":1}']),
    ],
)
def test_parquet_column_keeps_its_type(tmp_path, values, type_name, expected):
    for store_schema in (True, False):
        contents = encode_parquet(pa.table({"x": values}), store_schema=store_schema)
        assert read_column(tmp_path, contents) == (type_name, expected)


@pytest.mark.parametrize(
    ("values", "type_name", "expected"),
    [
        (["1.10", "1.1"], "TEXT", ["1.10", "1.1"]),
        (["true", "false"], "TEXT", ["true", "false"]),
        (["1.2.10", "1.2.11"], "TEXT", ["1.2.10", "1.2.11"]),
        ([1, 2, "3"], "TEXT", ["1", "2", "3"]),
        ([1, 2, True], "TEXT", ["1", "2", "true"]),
        (["2027-01-05", "2027-01-06", "soon"], "TEXT", ["2027-01-05", "2027-01-06", "soon"]),
        (["2027-01-05"], "DATE", [datetime(2027, 1, 5)]),
        ([True, None], "BOOLEAN", ["true", None]),
        ([1, 1e22], "DOUBLE PRECISION", [1, 1e22]),
        ([1, 2**63], "TEXT", ["1", str(2**63)]),
        ([{"a": [1.5, "1.5", None]}, []], "TEXT", ['{"a":[1.5,"1.5",null]}', "[]"]),
    ],
)
def test_json_value_keeps_its_type(tmp_path, values, type_name, expected):
    assert read_column(tmp_path, json.dumps([{"x": value} for value in values])) == (type_name, expected)


@pytest.mark.parametrize(
    ("values", "type_name"),
    [
        ("TRUE false", "BOOLEAN"),
        ("t f", "BOOLEAN"),
        ("f f m", "TEXT"),
        ("2027-01-05 13/01/2027", "DATE"),
        ("2027-01-05 2027-01-05T06:00", "TIMESTAMP"),
        ("2027-01-05T06:00+01:00", "TIMESTAMPTZ"),
        ("0.10000000000000001 0.30000000000000004 1.000000000000000056e-01", "DOUBLE PRECISION"),
        ("1e+05 7", "DOUBLE PRECISION"),
        ("9007199254740993 9223372036854775807", "BIGINT"),
        ("536365 536366 C536379", "TEXT"),
        ("1001 1002 12E3", "TEXT"),
        ("192.168.100.200 172.217.160.110", "TEXT"),
        ("+4915112345678", "TEXT"),
        ("1.2 1.10 1.2.3", "TEXT"),
        ("20-11-45 10-11-12 40-47-84", "TEXT"),
        ("20-11-45 11-20-45", "TEXT"),
        ("1001-01-02 1002-03-04 1003-14-01", "TEXT"),
    ],
)
def test_csv_column_gets_the_type_of_its_values(tmp_path, values, type_name):
    inferred_name, stored = read_column(tmp_path, "\n".join(["x", *values.split()]))
    assert inferred_name == type_name
    assert type_name != "TEXT" or stored == values.split()


def test_one_time_of_day_among_many_dates_is_kept(tmp_path):
    dates = [f"{year}/01/{day}" for year in range(1950, 2050) for day in range(1, 31)]
    type_name, values = read_column(tmp_path, "\n".join(["x", dates[0], "2027/01/05 06:00", *dates]))
    assert (type_name, values[1]) == ("TIMESTAMP", datetime(2027, 1, 5, 6))


def test_epoch_unit_applies_to_the_only_column_of_plausible_times(tmp_path):
    schema, rows = read_file(tmp_path, "id,ts\n7,1799128800\n", epoch_unit="s")
    assert (schema.time_column, rows) == ("ts", [{"id": 7, "ts": datetime(2027, 1, 5, 6)}])
    with pytest.raises(DraftmarkError, match="--column-type"):
        read_file(tmp_path, "id,ts\n1234567890,1799128800\n", epoch_unit="s")


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ('Team,"Home\ncity",Status\nA,B,C\nA,B,C\n', [{"team": "A", "home_city": "B", "status": "C"}] * 2),
        ('Team,Note\nA,"b,c,d\ne,f,g,h\ni,j,k,l"\n', [{"team": "A", "note": "b,c,d\ne,f,g,h\ni,j,k,l"}]),
        ("Teams\n\nTeam,City\nA,B\n", [{"team": "A", "city": "B"}]),
        ("#,City\n1,Köln\n", [{"number": 1, "city": "Köln"}]),
        ("Margin,Margin %,Tax %\n5,2,1\n", [{"margin": 5, "margin_percent": 2, "tax": 1}]),
        ('sizes,price\n"8,10",1.25\n', [{"sizes": "8,10", "price": 1.25}]),
        ('"City, State",n\n a ,1\n', [{"city_state": " a ", "n": 1}]),
        (",name\n0,a\n1,b\n", [{"name": "a"}, {"name": "b"}]),
        (",name\n1001,a\n", [{"column_1": 1001, "name": "a"}]),
        (",mpg\nMazda,21\n", [{"column_1": "Mazda", "mpg": 21}]),
        ('query\tn\ntv 55"\t1\n', [{"query": 'tv 55"', "n": 1}]),
        ('query\tn\n"tv 55"""\t1\n', [{"query": 'tv 55"', "n": 1}]),
        ('query\tn\n"a\nb"\t1\n', [{"query": "a\nb", "n": 1}]),
        ('"query"\t"n"\n"a"\t1\n', [{"query": "a", "n": 1}]),
    ],
)
def test_no_line_or_column_is_lost(tmp_path, text, expected):
    assert read_file(tmp_path, text)[1] == expected


QUERIES = ['"best pizza', "weather", 'tv 55"']


@pytest.mark.parametrize(
    ("text", "option", "value", "expected"),
    [
        ("query\tn\n" + "".join(f"{query}\t1\n" for query in QUERIES), "quoting", "none", QUERIES),
        ("\n".join(["query", *QUERIES]), "quoting", "none", QUERIES),
        ("\n".join(["query", '"a""b"', *QUERIES]), "quoting", "none", ['"a""b"', *QUERIES]),
        ('title|n\n"Heroes"|1\n', "quoting", "csv", ["Heroes"]),
        ('title,n\n"Weird" Al,1\n', "quoting", "none", ['"Weird" Al']),
        ("name\nSmith, Ann\nDoe, Jo\n", "header_line", 1, ["Smith, Ann", "Doe, Jo"]),
        ("Teams,\nTeam,City\nA,B\n", "header_line", 2, ["A"]),
        ("Team,City\nA,B,C\nD,E,F\nG,H,I\n", "header_line", 2, ["D", "G"]),
        ("Name;Price, EUR\nA;1,5\n", "delimiter", "semicolon", ["A"]),
        ("version;price\n1.10;1,25\n", "decimal", "comma", ["1.10"]),
        ('sizes,price\n"8,10",1.250\n', "decimal", "point", ["8,10"]),
    ],
)
def test_file_with_two_readings_needs_the_option(tmp_path, text, option, value, expected):
    with pytest.raises(DraftmarkError, match=f"--{option.replace('_', '-')}"):
        read_file(tmp_path, text, "input.txt")
    assert read_column(tmp_path, text, file_name="input.txt", **{option: value})[1] == expected


def test_identifier_beyond_bigint_is_text(tmp_path):
    _, rows = read_file(tmp_path, "id,amount\n1234567890123456789,1\n9876543210987654321,2\n")
    assert [row["id"] for row in rows] == ["1234567890123456789", "9876543210987654321"]


def test_long_header_is_truncated_to_a_valid_column_name(tmp_path):
    _, rows = read_file(tmp_path, f"{'ä' * 40},amount\nyes,1\n")
    assert rows == [{"ä" * 31: "yes", "amount": 1}]
    with pytest.raises(DraftmarkError, match="more than once"):
        read_file(tmp_path, f"{'a' * 63}x,{'a' * 63}y\nyes,no\n")


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (CLEAN_CSV.removeprefix(HEADER), "needs a header row"),
        (HEADER, "no rows"),
        (CLEAN_CSV + "2027-01-05,A,1,heavy\n", 'row 3, column "weight_kg"'),
        (CLEAN_CSV + "2027-01-05,A,NA,1\n" * 5, "--null"),
        ("a,b\n1,2\n,\n3,4\n", "row 2 has no values.*--empty-rows"),
        ("lane,cost\nA,$12.50\n", 'row 1, column "cost".*currency'),
        ("id\n9007199254740993\n9007199254740992\n5.0\n", "digits of 9007199254740993.*--column-type"),
        ('{"x": 0.1234567890123456789}', "lose digits"),
        ("day\n2027-02-27\n2027-02-28\n2027-02-30\n", 'row 3, column "day"'),
        ("x\n1.5\n2.5\n0.25-\n", 'row 3, column "x"'),
        pytest.param(
            encode_parquet(pa.table({"x": pa.array([[0], [2**62]], pa.list_(pa.timestamp("ms")))})),
            "row 2.*as JSON",
            id="nested overflow",
        ),
        ("PK\x03\x04", "Excel workbook"),
    ],
)
def test_file_is_refused_with_the_cause(tmp_path, text, message):
    with pytest.raises(DraftmarkError, match=message):
        read_file(tmp_path, text)


def test_named_range_index_of_pandas_is_a_column(tmp_path, monkeypatch):
    monkeypatch.setattr(columnar, "_PARQUET_BATCH_CELLS", 2)
    frame = pd.DataFrame({"x": [1, 2, 3]}, pd.RangeIndex(2030, 2015, -5, name="year"))
    schema, rows = read_file(tmp_path, frame.to_parquet())
    assert rows == frame.reset_index().to_dict("records")
    assert decode_rows(schema, frame.to_parquet(), "application/vnd.apache.parquet").to_pylist() == rows
    assert read_file(tmp_path, frame.rename_axis(None).to_parquet())[1] == frame.to_dict("records")
    # A slice keeps the metadata of the whole table, which no longer describes its rows.
    assert read_file(tmp_path, encode_parquet(pa.Table.from_pandas(frame)[2:]))[1] == [{"x": 3}]


def test_damaged_compression_is_named(tmp_path):
    with pytest.raises(DraftmarkError, match="in gzip"):
        read_file(tmp_path, gzip.compress(b"x\nabc\n", 0).replace(b"abc", b"abd"))
