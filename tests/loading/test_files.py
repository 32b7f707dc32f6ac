"""Reading local files, and inferring a table from them."""

import gzip
from datetime import date, datetime
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from draftmark.column_types import ColumnType
from draftmark.errors import DraftmarkError
from draftmark.ingest.decoding.files import InputFile
from draftmark.ingest.decoding.inference import infer_schema
from draftmark.ingest.decoding.notation import Notation
from tests.loading.samples import CLEAN_CSV, EXPECTED_ROWS, HEADER, SCHEMA
from tests.loading.test_text_formats import CLEAN_NDJSON, CSV_VARIANTS


def read_file(directory, contents, **options):
    """Return the inferred table and the rows."""
    path = directory / "input"
    path.write_bytes(contents.encode() if isinstance(contents, str) else contents)
    file = InputFile(path, Notation(**options))
    schema = infer_schema("shipments", ((rows, file.format_name == "Parquet") for rows, _ in file.read_blocks(None)))
    row_count = file.validate_rows(schema, lambda _: None)
    rows = [row for table in file.read_rows(schema) for row in table.to_pylist()]
    assert len(rows) == row_count
    return schema, rows


@pytest.mark.parametrize("name", CSV_VARIANTS)
def test_variant_gives_the_same_table_and_rows(tmp_path, name):
    schema, rows = read_file(tmp_path, CSV_VARIANTS[name])
    assert rows == EXPECTED_ROWS
    assert schema.time_column == "event_time"
    assert "grouping" not in name or schema == SCHEMA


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
    assert (schema.group_columns, rows[1]["zip"]) == (("lane",), "00001")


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


def test_parquet_boolean_date_and_decimal_columns_lose_no_value(tmp_path):
    columns = {
        "is_paid": pa.array([True]),
        "order_date": pa.array([date(2027, 1, 5)]),
        "amount": pa.array([Decimal("0.10")], pa.decimal128(12, 2)),
        "order_id": pa.array([Decimal(2**60 + 1)], pa.decimal128(38, 0)),
        "discount": pa.nulls(1, pa.float64()),
    }
    sink = pa.BufferOutputStream()
    pq.write_table(pa.table(columns), sink)
    schema, rows = read_file(tmp_path, sink.getvalue().to_pybytes())
    assert list(rows[0].values()) == ["true", datetime(2027, 1, 5), 0.1, 2**60 + 1, None]
    assert schema.get_column("discount").type is ColumnType.DOUBLE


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
        ("PK\x03\x04", "Excel workbook"),
    ],
)
def test_file_is_refused_with_the_cause(tmp_path, text, message):
    with pytest.raises(DraftmarkError, match=message):
        read_file(tmp_path, text)
