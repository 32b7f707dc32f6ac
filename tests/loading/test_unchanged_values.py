"""Each row and value is stored as the input means it, or the input is refused with the option that decides."""

from datetime import date, datetime, timedelta
from decimal import Decimal

import pandas as pd
import pyarrow as pa
import pytest

from draftmark.catalog.column_types import ColumnType
from draftmark.errors import DraftmarkError
from draftmark.ingest.decoding import delimited
from draftmark.ingest.decoding.files import InputFile
from draftmark.ingest.decoding.notation import Notation
from draftmark.ingest.decoding.paths import parse_partitions
from draftmark.sql.parsing.parser import parse_statement
from tests.loading.samples import encode_parquet
from tests.loading.test_files import read_file

DAILY = "(day DATE, a BIGINT, b BIGINT) WITH (time_column = 'day')"
JANUARY_13 = datetime(2027, 1, 13)


@pytest.fixture
def load_rows(tmp_path):
    def load_rows(definition, contents, directory=".", omissions=None, **options):
        """`contents` is text, or the columns of a Parquet file."""
        schema = parse_statement(f"CREATE TABLE t {definition}").schema
        (path := tmp_path / directory / "input").parent.mkdir(exist_ok=True)
        path.write_bytes(contents.encode() if isinstance(contents, str) else encode_parquet(pa.table(contents)))
        file = InputFile(path, Notation(**options), parse_partitions(path))
        validated = pa.concat_tables(file.validate_rows(schema, list)).to_pylist()
        assert validated == pa.concat_tables(file.read_rows(schema)).to_pylist()
        assert omissions in (None, file.notation.omissions)
        return [tuple(row.values()) for row in validated]

    return load_rows


def test_row_whose_only_values_are_directory_names_is_not_dropped(load_rows):
    arguments = DAILY, "a,b\n1,2\n,\n", "day=2027-01-13"
    with pytest.raises(DraftmarkError, match=r"row 2 has no values.*--empty-rows"):
        load_rows(*arguments)
    assert load_rows(*arguments, empty_rows="keep") == [(JANUARY_13, 1, 2), (JANUARY_13, None, None)]
    assert len(load_rows(*arguments, empty_rows="skip", omissions={"rows without values (1 in all)"})) == 1
    assert len(load_rows(DAILY, "Day,a\n,\n2027-01-13,1\n,\n", omissions={"rows without values (2 in all)"})) == 1


@pytest.mark.parametrize("name", ["_id", "@id", "ID", "id_"])
def test_excluded_name_leaves_a_similar_column(load_rows, name):
    for contents in (f"{name},id\n9,1\n9,2\n", f'{{"{name}":9,"id":1}}\n{{"id":2}}\n', {name: [9, 9], "id": [1, 2]}):
        assert load_rows("(id BIGINT)", contents, excluded_names={name}) == [(1,), (2,)]


def test_respelled_exclusion_is_printed_or_refused(load_rows):
    omissions = {"the column 'Weight (kg)', for --exclude-column weight_kg"}
    options = {"excluded_names": {"weight_kg"}, "omissions": omissions}
    assert load_rows("(id BIGINT, weight_kg BIGINT)", "id,Weight (kg)\n1,2\n", **options) == [(1, None)]
    with pytest.raises(DraftmarkError, match="spell it exactly"):
        load_rows("(id BIGINT)", "id,Weight (kg),weight kg\n1,2,3\n", **options)


def test_key_is_excluded_from_all_records_or_none(load_rows):
    assert load_rows("(id BIGINT)", '{"id":1}\n{"ID":2}\n', excluded_names={"id"}) == [(None,), (None,)]
    with pytest.raises(DraftmarkError, match="'ID' only in the rows without"):
        load_rows("(id BIGINT)", '{"id":9,"ID":1}\n{"ID":2}\n', excluded_names={"id"})


COMMA, EPOCH, MARKER = {"decimal": "comma"}, {"epoch_unit": "ms"}, {"null": "-999"}


@pytest.mark.parametrize(
    ("type_name", "contents", "options", "expected"),
    [
        ("FLOAT8", '{"x":"1,789"}', COMMA, [1.789]),
        ("FLOAT8", '{"x":"1,789"}\n{"x":1.789}\n{"x":-0.5e1}\n', COMMA, [1.789, 1.789, -5]),
        ("FLOAT8", '{"x":1.789}\n\n{"x":2}\n', COMMA, [1.789, 2]),
        ("FLOAT8", {"x": ["1,789"]}, COMMA, [1.789]),
        ("FLOAT8", '{"x":"1,789"}\n{"x":0.5}\n', {}, "--decimal"),
        ("FLOAT8", {"x": ["1,789"]}, {}, "--decimal"),
        ("FLOAT8", '{"x":-999}\n{"x":1}\n', MARKER, [None, 1]),
        ("FLOAT8", "x\n-999.0\n-999.5\n", MARKER, [None, -999.5]),
        ("BIGINT", {"x": [-999, 1]}, MARKER, [None, 1]),
        ("BIGINT", {"x": [2**63 - 1, 2**63 - 2]}, {"null": str(2**63 - 1)}, [None, 2**63 - 2]),
        ("NUMERIC(2, 1)", {"x": [Decimal("-999.0"), Decimal("1.5")]}, MARKER, [None, 15]),
        ("REAL", {"x": pa.array([-99.9, 1], pa.float32())}, {"null": "-99.9"}, [None, 1]),
        ("DATE", {"x": [date(9999, 12, 31), JANUARY_13.date()]}, {"null": "9999-12-31"}, [None, JANUARY_13]),
        ("TEXT", 'x\n"NA"\nNA\n""\n', {"null": "NA", "empty_rows": "keep"}, ["NA", None, None]),
        ("DATE", "x\n20270113\n", EPOCH, [JANUARY_13]),
        ("DATE", {"x": [20270113]}, EPOCH, [JANUARY_13]),
        ("DATE", "x\n20270113\n1799834400000\n", EPOCH, "--epoch-unit"),
        ("TIMESTAMP", "x\n20270113\n", EPOCH, "--epoch-unit"),
        ("DATE", "x\n99991231\n", EPOCH, [datetime(9999, 12, 31)]),
        ("DATE", {"x": [20270113, 17530101]}, EPOCH, [JANUARY_13, datetime(1753, 1, 1)]),
        ("TIMESTAMP", "x\n20270113\n99991231\n", EPOCH, "--epoch-unit"),
        ("TIMESTAMP", {"x": [20270113, 0, 99999999]}, EPOCH, "--epoch-unit"),
        ("TIMESTAMP", "x\n20270113\n20270114\n20271301\n", EPOCH, "--epoch-unit"),
        ("TIMESTAMP", "x\n20270113\n1799834400000\n1799834400000\n", EPOCH, "row 1.*--epoch-unit"),
        (
            "TIMESTAMP",
            '{"x":189907200000}\n{"x":189993600000}\n{"x":190080000000}\n',
            EPOCH,
            [datetime(1976, 1, day) for day in (8, 9, 10)],
        ),
        ("TEXT", {"x": [b"K\xf6ln"]}, {"encoding": "cp1252"}, "--encoding"),
        ("DATE", "x\n202701\n", EPOCH, "--epoch-unit"),
        ("TIMESTAMP", "x\n2027011310\n", EPOCH, "--epoch-unit"),
        ("TIMESTAMP", {"x": [202701131030]}, EPOCH, "--epoch-unit"),
        ("TIMESTAMP", {"x": [20270113103000]}, EPOCH, "--epoch-unit"),
        ("TIMESTAMP", "x\n2027011310\n", {"epoch_unit": "s"}, [datetime(1970, 1, 1) + timedelta(seconds=2027011310)]),
        ("TIMESTAMP", "x\n-999.0\n2027-01-13\n", EPOCH | MARKER, [None, JANUARY_13]),
        ("TIMESTAMP", "x\n1880-01-01 00:53:28+00:53:28\n", {}, [datetime(1880, 1, 1)]),
        ("TEXT", pd.DataFrame({"x": pd.period_range("2027-01", periods=2, freq="M")}), {}, "pandas.period"),
        ("NUMERIC(12, 3)", {"x": pa.array([1234567.9], pa.float32())}, {}, [1234567900]),
        ("FLOAT8", "x\n0\n1e-400\n", {}, "row 2.*out of range"),
        ("REAL", '{"x":1e-400}\n', {}, "out of range"),
        ("FLOAT8", '{"x":0e-400}\n{"x":5e-324}\n', {}, [0, 5e-324]),
        ("BIGINT", "x\n1e+05\n9.007199254740993e15\n", {}, [100_000, 2**53 + 1]),
        ("BIGINT", "x\n15e-1\n", {}, "not an integer"),
    ],
)
def test_value_is_exact_or_refused(load_rows, type_name, contents, options, expected):
    if isinstance(expected, str):
        with pytest.raises(DraftmarkError, match=expected):
            load_rows(f"(x {type_name})", contents, **options)
    else:
        assert load_rows(f"(x {type_name})", contents, **options) == [(value,) for value in expected]


@pytest.mark.parametrize("definition", ["(x FLOAT8, n BIGINT)", "(n BIGINT, x FLOAT8)"])
def test_assumed_decimal_point_decides_no_other_column(load_rows, definition):
    with pytest.raises(DraftmarkError, match=r"'12\.000' is ambiguous"):
        load_rows(definition, "n\tx\n12.000\t2.500\n")


def test_directory_names_do_not_share_the_decimal_mark_of_the_file(load_rows):
    definition = "(n BIGINT, x FLOAT8, rate FLOAT8)"
    assert load_rows(definition, "n;x\n1;0,5\n", "rate=1.125") == [(1, 0.5, 1.125)]
    with pytest.raises(DraftmarkError, match="--decimal"):
        load_rows(definition, "n;x\n1;1,250\n", "rate=0.5")


@pytest.mark.parametrize("directory", ["rate=1,125", "rate=1.125"])
def test_directory_name_may_have_the_declared_decimal_comma(load_rows, directory):
    assert load_rows("(n BIGINT, rate FLOAT8)", "n\n1\n", directory, **COMMA) == [(1, 1.125)]


def test_date_order_is_decided_by_any_column_with_the_same_separator(load_rows):
    definition, february_1 = "(a DATE, b DATE)", datetime(2027, 2, 1)
    assert load_rows(definition, "a,b\n01/02/2027,13/01/2027\n") == [(february_1, JANUARY_13)]
    assert load_rows(definition, "a,b\n01/13/2027,01.02.2027\n") == [(JANUARY_13, february_1)]
    for row in ("01.02.2027,03/04/2027", "13/01/2027,27-01-12"):
        with pytest.raises(DraftmarkError, match="--date-order"):
            load_rows(definition, f"a,b\n{row}\n")


@pytest.mark.parametrize("first_value", ["n", '5" pipe'])
def test_quoted_crlf_survives_every_block_boundary(load_rows, monkeypatch, first_value):
    for block_bytes in range(64, 90):
        monkeypatch.setattr(delimited, "BLOCK_BYTES", block_bytes)
        rows = load_rows("(a TEXT, b TEXT)", "a,b\r\n" + f'{first_value},"x\r\ny"\r\n' * 20)
        assert rows == [(first_value, "x\r\ny")] * 20


def test_padding_is_removed_only_outside_quotes(load_rows):
    text = 'a, b\n" x ", "12"" pipe"\nNA , "NA"\ny, "p , q\n r" \n'
    expected = [(" x ", '12" pipe'), (None, "NA"), ("y", "p , q\n r")]
    assert load_rows("(a TEXT, b TEXT)", text, null="NA") == expected
    assert load_rows("(a TEXT, b TEXT)", "a, b\nx, NA\n", null="NA") == [("x", None)]


@pytest.mark.parametrize("part", ["a,b\nx,b\n", " a,b \nx,b\n", '\ufeff"a","b"\r\nx,b\r\n'])
def test_repeated_header_needs_the_option(load_rows, part):
    arguments = "(a TEXT, b TEXT)", part * 2
    with pytest.raises(DraftmarkError, match=r"row 2 equals the header.*--repeated-headers"):
        load_rows(*arguments)
    omissions = {"rows that repeat the header (1 in all)"}
    assert load_rows(*arguments, repeated_headers="skip", omissions=omissions) == [("x", "b")] * 2
    assert len(load_rows(*arguments, repeated_headers="keep")) == 3


def test_telephone_number_with_spaces_is_text(tmp_path):
    schema, rows = read_file(tmp_path, "phone,n\n+34 612 345 678,1\n")
    assert (schema.columns[0].type, rows[0]["phone"]) == (ColumnType.TEXT, "+34 612 345 678")


def test_zstd_may_start_with_a_skippable_frame(tmp_path):
    contents = b"\x50\x2a\x4d\x18\x04\0\0\0abcd" + pa.compress(b"id\n1\n", "zstd", asbytes=True)
    assert read_file(tmp_path, contents)[1] == [{"id": 1}]


@pytest.mark.parametrize("header", ["CITY,ZIP (US)", "city,zip_us", '\ufeff"city", Zip (US)'])
def test_repeated_header_in_another_spelling_is_not_stored(load_rows, header):
    arguments = "(city TEXT, zip_us TEXT)", f"City,Zip (US)\na,b\n{header}\ncity,city\n"
    with pytest.raises(DraftmarkError, match="row 2 equals the header"):
        load_rows(*arguments)
    assert load_rows(*arguments, repeated_headers="skip") == [("a", "b"), ("city", "city")]


@pytest.mark.parametrize("option", [None, "skip"])
def test_repeated_header_in_another_order_is_refused(load_rows, option):
    arguments = "(origin TEXT, target TEXT)", "origin,target\na,b\nTarget,origin\nb,a\n"
    with pytest.raises(DraftmarkError, match="row 2 has the header's names in another order"):
        load_rows(*arguments, repeated_headers=option)
    assert len(load_rows(*arguments, repeated_headers="keep")) == 3


def test_excluded_column_of_a_padded_file_may_have_long_values(load_rows):
    assert load_rows("(x BIGINT)", f'x, body\n1, "{"a" * 200_000}"\n', excluded_names={"body"}) == [(1,)]


def test_path_need_not_be_utf_8_except_in_a_partition_value(load_rows):
    for contents in ("x\n1\n", {"x": [1]}):
        assert load_rows("(x BIGINT)", contents, "K\udcf6ln") == [(1,)]
    for directory in ("city=K\udcf6ln", "city=K%F6ln"):
        with pytest.raises(DraftmarkError, match=r"directory name .* is not UTF-8"):
            load_rows("(x BIGINT, city TEXT)", "x\n1\n", directory)


@pytest.mark.parametrize("header", ["Cost ($),Lane: ID", "#cost,lane_id", 'Cost €,"Lane, id?"'])
def test_repeated_header_with_other_symbols_is_refused(load_rows, header):
    with pytest.raises(DraftmarkError, match="row 2 has the header's names in another order"):
        load_rows("(lane_id TEXT, cost TEXT)", f"lane_id,cost\na,b\n{header}\nb,a\n")


def test_symbols_tell_names_and_single_values_apart(load_rows):
    definition, part = "(margin TEXT, margin_percent TEXT)", "Margin,Margin %\na,b\n"
    assert load_rows(definition, part * 2, repeated_headers="skip") == [("a", "b")] * 2
    with pytest.raises(DraftmarkError, match="in another order"):
        load_rows(definition, f"{part}Margin %,Margin\nb,a\n", repeated_headers="skip")
    assert load_rows("(c TEXT)", "c\nC#\nC++\n") == [("C#",), ("C++",)]


@pytest.mark.parametrize(
    "old_text",
    [
        "lane,cost\nCHI,0.5\n",
        "lane,cost\nCHI,0.5\n\n",
        "Lane\nCHI\n",
        "lane;cost\nCHI;0.5\n",
        "CHI,0.5\n",
        "lane,note\nCHI,a\n",
    ],
)
def test_rows_above_a_wider_header_are_no_title(load_rows, tmp_path, old_text):
    text = f"{old_text}lane,cost,note\n" + "DAL,2.5,a\n" * 3
    with pytest.raises(DraftmarkError, match=r"line 1, .* is above the header"):
        load_rows("(lane TEXT, cost FLOAT8, note TEXT)", text)
    with pytest.raises(DraftmarkError, match=r"line 1, .* is above the header"):
        read_file(tmp_path, text)


@pytest.mark.parametrize("old_text", ["CHI,a\nNYC,b\n", "CHI,a\nNYC,b\n\n", "DAL,b\n", "DAL\nDAL\nCHI\n"])
def test_narrower_rows_of_text_above_the_header_are_no_title(load_rows, tmp_path, old_text):
    text = f"{old_text}lane,note,cost\n" + "DAL,a,2.5\n" * 3
    with pytest.raises(DraftmarkError, match=r"line 1, .* is above the header"):
        load_rows("(lane TEXT, cost FLOAT8, note TEXT)", text)
    with pytest.raises(DraftmarkError, match=r"line 1, .* is above the header"):
        read_file(tmp_path, text)


@pytest.mark.parametrize(
    "title",
    [
        "Cost\n",
        "Note:\nprices in USD\n\n",
        "Total rows:,1\n",
        "Shipments\nFrom,2027-01-01\nTo,2027-01-31\n",
        "Account,12345\nOwner,Bob\n\n",
        "DAL\nExported 2027-01-14\n",
    ],
)
def test_title_that_is_unlike_the_rows_needs_no_option(load_rows, title):
    omissions = {f"the title above line {len(title.splitlines()) + 1}, {' '.join(title.split())!r}"}
    rows = load_rows("(lane TEXT, cost FLOAT8, note TEXT)", f"{title}lane,cost,note\nDAL,2,a\n", omissions=omissions)
    assert rows == [("DAL", 2, "a")]


@pytest.mark.xfail(strict=True, raises=DraftmarkError, reason="both lines could be rows of the first two columns")
def test_title_of_two_text_pairs_needs_no_option(load_rows):
    text = "Report,Sales\nAuthor,Bob\n\nregion,product,amount\nEast,Tea,5\n"
    omissions = {"the title above line 4, 'Report,Sales Author,Bob'"}
    assert load_rows("(region TEXT, product TEXT, amount BIGINT)", text, omissions=omissions) == [("East", "Tea", 5)]


@pytest.mark.parametrize("header_line", [None, 2])
def test_lines_above_the_header_are_reported(load_rows, header_line):
    text, omissions = "Costs, by lane\nlane,cost,note\nDAL,2,a\n", {"the title above line 2, 'Costs, by lane'"}
    rows = load_rows("(lane TEXT, cost FLOAT8, note TEXT)", text, omissions=omissions, header_line=header_line)
    assert rows == [("DAL", 2, "a")]


@pytest.mark.parametrize(
    "numbers", [("12345678901234567", "0,5"), ("0,5", "12345678901234567"), ("1", "1 234 567 890 123 456,7")]
)
def test_digits_are_checked_before_the_decimal_mark_is_known(tmp_path, numbers):
    text = "amount;n\n" + "".join(f"{number};1\n" for number in (numbers[0], *["1"] * 1200, numbers[1]))
    with pytest.raises(DraftmarkError, match="would lose digits"):
        read_file(tmp_path, text)
