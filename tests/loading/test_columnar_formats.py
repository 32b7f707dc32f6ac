"""Arrow and Parquet input: conversions without loss, refusals and size limits."""

import gzip
import random
from contextlib import suppress
from datetime import date, datetime
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.parquet
import pytest

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.decoding import columnar, decode_rows, limits
from draftmark.ingest.decoding.columns import convert_table
from draftmark.ingest.decoding.notation import Notation
from draftmark.ingest.decoding.texts import convert_texts
from tests.loading.samples import ARROW, CLEAN_CSV, EXPECTED_ROWS, PARQUET, SCHEMA, encode_arrow, encode_parquet


def decode_column(name, values):
    table = pa.table({"event_time": pa.array([0] * len(values), pa.timestamp("s")), name: values})
    return decode_rows(SCHEMA, encode_arrow(table), ARROW)[name]


def test_every_format_gives_identical_rows():
    table = pa.Table.from_pylist(EXPECTED_ROWS)
    expected = decode_rows(SCHEMA, CLEAN_CSV.encode(), "text/csv")
    assert decode_rows(SCHEMA, encode_arrow(table, "zstd"), ARROW).equals(expected)
    assert decode_rows(SCHEMA, encode_parquet(table), PARQUET).equals(expected)


@pytest.mark.parametrize(
    ("name", "values", "expected"),
    [
        (
            "event_time",
            pa.array([1_999, -1], pa.timestamp("ns")),
            [datetime(1970, 1, 1, 0, 0, 0, 1), datetime(1969, 12, 31, 23, 59, 59, 999_999)],
        ),
        ("event_time", pa.array([3_600], pa.timestamp("s", "Asia/Tokyo")), [datetime(1970, 1, 1, 1)]),
        ("event_time", pa.array([date(9999, 12, 31)]), [datetime(9999, 12, 31)]),
        ("piece_count", pa.array([3.0, None]), [3, None]),
        ("piece_count", pa.array([2**63 - 1], pa.uint64()), [2**63 - 1]),
        ("piece_count", pa.array([Decimal("7.00")]), [7]),
        ("piece_count", pa.array([5, 5]).dictionary_encode(), [5, 5]),
        ("weight_kg", pa.array([Decimal("0.3")]), [0.3]),
        ("weight_kg", pa.array([1.5], pa.float32()), [1.5]),
        ("weight_kg", pa.array([None, None], pa.string()), [None, None]),
        ("lane", pa.array(["A", None], pa.large_string()), ["A", None]),
        (
            "lane",
            pa.array(["a value that is not inlined", None], pa.string_view()),
            ["a value that is not inlined", None],
        ),
        ("lane", pa.array([7, None]), ["7", None]),
    ],
)
def test_value_is_converted(name, values, expected):
    assert decode_column(name, values).to_pylist() == expected


def test_text_may_be_empty_or_have_the_maximum_length():
    longest = "A" * limits.MAX_TEXT_BYTES
    for values in ([""], [longest, "B"]):
        assert decode_column("lane", values).to_pylist() == values
    for value, cause in ((longest + "A", "exceeds"), ("A\0", "NUL")):
        with pytest.raises(DraftmarkError, match=f"row 2.*{cause}"):
            decode_column("lane", ["B", value])


def test_view_buffer_may_be_longer_than_its_views():
    views = pa.array(["A"], pa.string_view()).buffers()[1].to_pybytes() + b"\xff" * 3
    values = pa.Array.from_buffers(pa.string_view(), 1, [None, pa.py_buffer(views)])
    table = pa.table({"event_time": pa.array([0], pa.timestamp("s")), "lane": values})
    assert convert_table(SCHEMA, table, Notation())["lane"].to_pylist() == ["A"]


def test_dictionary_is_canonical():
    values = pa.DictionaryArray.from_arrays(pa.array([4, 1, 2, 3, None], pa.int8()), ["unused\0", "A", None, "B", "B"])
    lanes = decode_column("lane", values).chunk(0)
    assert (lanes.dictionary.to_pylist(), lanes.indices.to_pylist()) == (["B", "A"], [0, 1, None, 0, None])


@pytest.mark.parametrize("index_type", [pa.int16(), pa.int32(), pa.uint64()])
@pytest.mark.parametrize(("entry_count", "null_share"), [(1, 0), (5, 0), (5, 0.3), (9000, 0), (9000, 0.3), (5, 1)])
@pytest.mark.parametrize("is_sorted", [False, True])
def test_long_dictionary_column_equals_its_plain_values(index_type, entry_count, null_share, is_sorted):
    random = np.random.default_rng(entry_count)
    codes = random.integers(0, entry_count, 30_001)
    indices = pa.array(np.sort(codes) if is_sorted else codes, index_type, mask=random.random(len(codes)) < null_share)
    entries = [None if index % 7 == 3 else f"L{index % 8000}" for index in range(entry_count)]
    values = pa.DictionaryArray.from_arrays(indices, entries + ["unused\0"] * is_sorted)[1:]
    column = SCHEMA.get_column("lane")
    actual, expected = convert_texts(values, column), convert_texts(values.dictionary_decode(), column)
    assert (actual.dictionary, actual.indices) == (expected.dictionary, expected.indices)


@pytest.mark.parametrize("row_count", [2, 30_000])
@pytest.mark.parametrize("index", [-1, 1])
def test_index_outside_its_dictionary_is_refused(row_count, index):
    values = pa.DictionaryArray.from_arrays(pa.array([0] * row_count + [index]), pa.array(["A"]), safe=False)
    with pytest.raises(pa.ArrowIndexError):
        convert_texts(values, SCHEMA.get_column("lane"))


@pytest.mark.parametrize(
    ("name", "values", "cause"),
    [
        ("weight_kg", pa.array([5.0, float("nan")]), "not finite"),
        ("weight_kg", pa.array([None, -float("inf")]), "not finite"),
        ("weight_kg", pa.array([1, 2**53 + 1]), "lose digits"),
        ("weight_kg", pa.array([None, True]), "type bool"),
        ("piece_count", pa.array([1.0, 1.5]), "lose digits"),
        ("piece_count", pa.array([1.0, 2.0**63]), "out of range"),
        ("piece_count", pa.array([1, 2**63], pa.uint64()), "out of range"),
        ("piece_count", pa.array([Decimal(1), Decimal("1.5")]), "lose digits"),
        ("event_time", pa.array([0, None], pa.timestamp("us")), "is NULL"),
        ("event_time", pa.array([0, 2**62], pa.timestamp("s")), "years 1 to 9999"),
        ("event_time", pa.array([None, 5]), "type int64"),
        ("lane", pa.array([b"A", b"\xff"]).view(pa.string()), "not valid UTF-8"),
    ],
)
def test_bad_value_is_named(name, values, cause):
    with pytest.raises(DraftmarkError, match=f'row 2, column "{name}": .*{cause}'):
        decode_column(name, values)


def test_canonical_numbers_are_not_copied():
    body = encode_arrow(pa.table({"event_time": pa.array([0], pa.timestamp("us")), "weight_kg": [1.0]}))
    address = decode_rows(SCHEMA, body, ARROW)["weight_kg"].chunk(0).buffers()[1].address
    assert 0 <= address - pa.py_buffer(body).address < len(body)


def test_small_body_that_expands_past_the_limit_is_refused(monkeypatch):
    monkeypatch.setattr(limits, "MAX_DECODED_BYTES", 1 << 20)
    many_rows = pa.table({"event_time": pa.array(np.zeros(500_000, np.int64), pa.timestamp("us"))})
    long_text = pa.table({"event_time": many_rows["event_time"][:100], "lane": ["A" * 60_000] * 100})
    for body, content_type, content_encoding in [
        (encode_arrow(long_text, "zstd"), ARROW, None),
        (encode_parquet(many_rows), PARQUET, None),
        (gzip.compress(b"\n" * (2 << 20)), "text/csv", "gzip"),
    ]:
        with pytest.raises(DraftmarkError) as error:
            decode_rows(SCHEMA, body, content_type, content_encoding)
        assert len(body) < 100_000 and error.value.code is ErrorCode.LIMIT_EXCEEDED


def test_parquet_page_size_is_checked_before_decompression(monkeypatch):
    monkeypatch.setattr(limits, "MAX_DECODED_BYTES", 1 << 20)
    body = encode_parquet(pa.table({"lane": ["A" * (2 << 20)]}), compression="zstd", write_statistics=False)
    # The footer claims a small size, and the page's contents are invalid: only its header shows the real size.
    footer_start = len(body) - 8 - int.from_bytes(body[-8:-4], "little")
    declared_bytes = pyarrow.parquet.read_metadata(pa.BufferReader(body)).row_group(0).total_byte_size
    varint = bytes((2 * declared_bytes >> shift) & 127 | (shift < 21) * 128 for shift in (0, 7, 14, 21))
    assert varint in body[footer_start:]
    body = body[:footer_start].replace(b"\x28\xb5\x2f\xfd", bytes(4)) + body[footer_start:].replace(
        varint, b"\x82\x80\x80\0"
    )
    with pytest.raises(DraftmarkError, match="exceeds 1 MiB"):
        decode_rows(SCHEMA, body, PARQUET)


def test_parquet_footer_that_claims_encryption_does_not_crash():
    body = encode_parquet(pa.Table.from_pylist(EXPECTED_ROWS))
    encryption_field = b"\x0c\x10\x1c\x00\x00"  # Field 8, with an empty AES_GCM_V1 struct.
    footer_bytes = int.from_bytes(body[-8:-4], "little") + len(encryption_field)
    body = body[:-9] + encryption_field + b"\x00" + footer_bytes.to_bytes(4, "little") + b"PAR1"
    assert decode_rows(SCHEMA, body, PARQUET).to_pylist() == EXPECTED_ROWS


@pytest.mark.parametrize("page_version", ["1.0", "2.0"])
@pytest.mark.parametrize("encoding", ["DELTA_BYTE_ARRAY", "DELTA_LENGTH_BYTE_ARRAY", "PLAIN"])
def test_parquet_text_encodings_give_identical_rows(encoding, page_version):
    options = {"use_dictionary": False, "column_encoding": {"lane": encoding}, "data_page_version": page_version}
    body = encode_parquet(pa.Table.from_pylist(EXPECTED_ROWS), write_page_checksum=True, **options)
    assert decode_rows(SCHEMA, body, PARQUET).to_pylist() == EXPECTED_ROWS


def test_delta_encoded_text_is_refused_before_it_expands(monkeypatch):
    monkeypatch.setattr(limits, "MAX_DECODED_BYTES", 1 << 20)
    monkeypatch.setattr(columnar, "_MAX_PARQUET_BATCH_BYTES", 1 << 20)
    sizes = []
    monkeypatch.setattr(
        columnar, "check_decoded_size", lambda *size: sizes.append(size[0]) or limits.check_decoded_size(*size)
    )
    table = pa.table({"lane": ["A" * 60_000] * 400})
    with pytest.raises(DraftmarkError, match="exceeds 1 MiB"):
        decode_rows(SCHEMA, encode_parquet(table, use_dictionary=False, column_encoding="DELTA_BYTE_ARRAY"), PARQUET)
    assert max(sizes) < 2 << 20


@pytest.mark.parametrize("content_type", [ARROW, PARQUET, "text/csv", "application/x-ndjson"])
def test_damaged_body_is_refused_or_valid(content_type):
    table = pa.Table.from_pylist(EXPECTED_ROWS, SCHEMA.to_arrow())
    bodies = {
        ARROW: [encode_arrow(table), encode_arrow(table, "lz4"), encode_arrow(pa.Table.from_pylist(EXPECTED_ROWS))],
        PARQUET: [encode_parquet(table)],
        "text/csv": [CLEAN_CSV.encode()],
    }.get(content_type, [b'{"event_time": "2027-01-05", "lane": "A"}\n{"event_time": "2027-01-06", "piece_count": 1}'])
    generator = random.Random(3)
    for _ in range(2_000):
        body = bytearray(generator.choice(bodies))
        for _ in range(generator.randint(1, 3)):
            body[generator.randrange(len(body))] = generator.choice([0, 1, 10, 34, 127, 255, generator.randrange(256)])
        with suppress(DraftmarkError):
            rows = decode_rows(SCHEMA, bytes(body), content_type)
            rows.validate(full=True)
            assert rows.schema == SCHEMA.to_arrow()


def test_every_concatenated_arrow_stream_is_read():
    body = encode_arrow(pa.Table.from_pylist(EXPECTED_ROWS, SCHEMA.to_arrow()))
    other_body = encode_arrow(pa.Table.from_pylist(EXPECTED_ROWS[1:], SCHEMA.to_arrow()), "zstd")
    assert decode_rows(SCHEMA, body + other_body, ARROW).to_pylist() == EXPECTED_ROWS + EXPECTED_ROWS[1:]
    for suffix in (b"x", CLEAN_CSV.encode(), other_body[:-20], encode_arrow(pa.table({"lane": ["A"]}))):
        with pytest.raises(DraftmarkError, match="not valid Arrow"):
            decode_rows(SCHEMA, body + suffix, ARROW)
    with pytest.raises(DraftmarkError, match="not valid Arrow"):
        decode_rows(SCHEMA, body[:-8] + other_body, ARROW)  # The end-of-stream marker is optional.


@pytest.mark.parametrize("repeat_counts", [(1, 1), (1, 50), (50, 1), (1, 0)])
def test_concatenated_parquet_files_are_refused(repeat_counts):
    tables = [pa.Table.from_pylist(EXPECTED_ROWS * count, SCHEMA.to_arrow()) for count in repeat_counts]
    with pytest.raises(DraftmarkError, match="Parquet"):
        decode_rows(SCHEMA, b"".join(map(encode_parquet, tables)), PARQUET)


def test_parquet_page_with_a_wrong_checksum_is_refused():
    body = encode_parquet(pa.Table.from_pylist(EXPECTED_ROWS), write_page_checksum=True, compression="none")
    with pytest.raises(DraftmarkError, match="CRC"):
        decode_rows(SCHEMA, body.replace(b"CHI-DAL", b"CHI-DAX", 1), PARQUET)


def test_nested_column_is_refused_in_a_body():
    table = pa.table({"lane": [[1]]})
    for body, content_type in ((encode_arrow(table), ARROW), (encode_parquet(table), PARQUET)):
        with pytest.raises(DraftmarkError, match="'lane' is nested; send it as JSON text"):
            decode_rows(SCHEMA, body, content_type)
