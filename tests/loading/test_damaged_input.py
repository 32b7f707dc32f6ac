"""No body crashes the decoders or makes them work without bound. A child process decodes those that might."""

import base64
import multiprocessing
import random
import struct
from concurrent.futures import ProcessPoolExecutor
from datetime import date, datetime, time
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from draftmark.errors import DraftmarkError
from draftmark.ingest.decoding import decode_rows
from draftmark.ingest.decoding.columnar import read_arrow_streams, read_parquet_body
from draftmark.ingest.decoding.limits import BudgetExceededError, DecodingBudget, apply_budget
from draftmark.sql.parsing.parser import parse_statement
from tests.loading.samples import ARROW, NDJSON, PARQUET, encode_arrow, encode_parquet

SCHEMA = parse_statement(
    "CREATE TABLE t (lane TEXT, note TEXT, cost NUMERIC(10, 2), n BIGINT, x DOUBLE PRECISION, day DATE, ts TIMESTAMP, "
    "ok BOOLEAN, clock TEXT)"
).schema
COLUMNS = {
    "lane": pa.array(["a", "b", "c", None, "a", "d", "e", "f"]).dictionary_encode(),
    "note": pa.array(["a text that is not inline", "ü"] * 4, pa.string_view()),
    "cost": pa.array([Decimal("1.50"), None] * 4, pa.decimal128(20, 2)),
    "n": pa.array([Decimal(7)] * 8, pa.decimal256(50, 3)),
    "x": pa.array(list("12345678")).dictionary_encode(),
    "day": pa.array([datetime(2027, 1, 5)] * 8, pa.timestamp("ms", "Europe/Berlin")),
    "ts": pa.array([date(2027, 1, 5)] * 8),
    "ok": pa.array([True, None] * 4),
    "clock": pa.array([time(6, 30)] * 8),
}
TEXTS = {
    NDJSON: b'{"lane":"a","cost":1.5e-3,"n":"1e+05","x":2.5,"day":"13.01.2027"}\n{"cost":7,"x":"1,5","note":[{}]}\n',
    "text/csv; null=-9": b'lane, cost, n, x, day\n"a""b", 1.5e-3, 1e+05, -9.0, 13/01/2027\n-9, "1,5", 2, 0, \n',
}


def decode_bodies(bodies):
    """Return the rows or the error of each body."""
    results = []
    for body, content_type in bodies:
        try:
            rows = decode_rows(SCHEMA, body, content_type)
            rows.validate(full=True)
            results.append(rows)
        except DraftmarkError as error:
            results.append(str(error))
    return results


@pytest.fixture
def decode_in_child():
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        yield lambda bodies: executor.submit(decode_bodies, bodies).result()


def mutate_bodies(seed, count):
    generator = random.Random(seed)
    samples = [(body, content_type) for content_type, body in TEXTS.items()] * 3
    for table in (pa.table({name: values}) for name, values in COLUMNS.items()):
        samples.append((encode_arrow(pa.concat_tables([table, table])), ARROW))
        samples.append((encode_parquet(table, compression="none", write_statistics=False), PARQUET))
    for body, content_type in generator.choices(samples, k=count):
        mutated = bytearray(body)
        for _ in range(generator.randint(1, 3)):
            index = generator.randrange(len(body))
            value = generator.choice([generator.randrange(256), generator.choice(body), 127, 255])
            mutated[index : index + 1] = [value] * (generator.choice([1, 9, 60]) if content_type in TEXTS else 1)
        yield bytes(mutated), content_type


def test_mutated_body_is_decoded_or_refused(decode_in_child):
    assert set(map(type, decode_in_child(list(mutate_bodies(1, 20_000))))) == {str, pa.Table}


def test_json_number_with_any_exponent_is_rounded(decode_in_child):
    numbers = [b"1e-99999999", b'"1e-99999999"', b"1.5e-173", b"0." + b"0" * 5000 + b"1", b"0.00499999999999999999999"]
    results = decode_in_child([(b'{"cost":%b}' % number, NDJSON) for number in numbers])
    assert [rows["cost"].to_pylist() for rows in results] == [[0]] * len(numbers)


def test_huge_decimal_scale_is_refused(decode_in_child):
    values = pa.array([Decimal(1)], pa.decimal128(20))
    tables = [pa.table({name: values.view(pa.decimal128(20, scale))}) for name in COLUMNS for scale in (1 << 28, -99)]
    assert all("scale" in error for error in decode_in_child([(encode_arrow(table), ARROW) for table in tables]))


def test_parquet_index_outside_its_dictionary_is_refused(decode_in_child):
    body = encode_parquet(pa.table({"lane": list("abc" * 5 + "def" * 5)}), compression="none")
    start = body.rindex(bytes([2, 5, 0x24, 0x49, 0x92]))  # Two groups of 2-bit indices.
    body = body[:start] + struct.pack("<BBI", 32, 15 << 1, 1 << 30) + body[start + 6 :]
    assert "not valid Parquet" in decode_in_child([(body, PARQUET)])[0]


@pytest.mark.parametrize("has_deltas", [True, False])
def test_dictionary_is_charged_for_each_batch(has_deltas):
    entries = pa.array([f"{index:0100}" for index in range(1200)])
    batches = [
        pa.record_batch({"lane": pa.DictionaryArray.from_arrays([0], entries[: 1000 + index * has_deltas])})
        for index in range(20 if has_deltas else 200)
    ]
    options = pa.ipc.IpcWriteOptions(emit_dictionary_deltas=True)
    with pa.ipc.new_stream(sink := pa.BufferOutputStream(), batches[0].schema, options=options) as writer:
        writer.write_table(pa.Table.from_batches(batches))
    body = sink.getvalue()
    assert read_arrow_streams(body).num_rows == len(batches)
    with apply_budget(DecodingBudget(1 << 20)), pytest.raises(BudgetExceededError):
        read_arrow_streams(body)


def test_overlapping_views_are_charged_before_their_text_is_validated():
    _, view, text = pa.array(["ü" * 50_000], pa.string_view()).buffers()
    values = pa.Array.from_buffers(pa.string_view(), 100, [None, pa.py_buffer(view.to_pybytes()[:16] * 100), text])
    with apply_budget(DecodingBudget(1 << 20)), pytest.raises(BudgetExceededError):
        read_arrow_streams(pa.py_buffer(encode_arrow(pa.table({"note": values}))))


def share_first_item(message, item_count):
    """Return `message` with all offsets of its vector of `item_count` tables pointing to the first table."""
    data = bytearray(message)
    start = data.index(struct.pack("<I", item_count)) + 4
    (offset,) = struct.unpack_from("<I", data, start)
    struct.pack_into(f"<{item_count}I", data, start, *range(offset, offset - 4 * item_count, -4))
    return bytes(data)


def encode_shared_text(location):
    """Return an Arrow stream of 50 KB that refers 333 times to one text of 20 KB."""
    text, field = "x" * 20_000, pa.field("n", pa.null())
    pairs = {"first": text} | dict.fromkeys(map(str, range(332)), "")
    if location == "message":
        with pa.ipc.new_stream(sink := pa.BufferOutputStream(), pa.schema([field])) as writer:
            writer.write_batch(pa.record_batch({"n": pa.nulls(1)}), custom_metadata=pairs)
        return share_first_item(sink.getvalue(), 333)
    schemas = {
        "name": pa.schema([field.with_name(text), *[field] * 332]),
        "zone": pa.schema([field.with_type(pa.timestamp("s", text)), *[field] * 332]),
        "child": pa.schema({"n": pa.struct([field.with_name(text), *[field] * 332])}),
        "field metadata": pa.schema([field.with_metadata(pairs)]),
        "schema metadata": pa.schema([field], pairs),
    }
    return share_first_item(schemas[location].serialize(), 333)


@pytest.mark.parametrize("location", ["name", "zone", "child", "field metadata", "schema metadata", "message"])
def test_shared_text_of_an_arrow_message_is_charged_for_each_reference(location):
    with apply_budget(DecodingBudget(4 << 20)), pytest.raises(BudgetExceededError):
        read_arrow_streams(pa.py_buffer(encode_shared_text(location)))


def test_arrow_schema_in_a_parquet_footer_is_charged():
    table, sink = pa.table({"n": [1]}), pa.BufferOutputStream()
    with pq.ParquetWriter(sink, table.schema, store_schema=False) as writer:
        writer.add_key_value_metadata({"ARROW:schema": base64.b64encode(encode_shared_text("name"))})
    with apply_budget(DecodingBudget(4 << 20)), pytest.raises(BudgetExceededError):
        read_parquet_body(sink.getvalue())


def test_parquet_group_name_is_charged_for_each_of_its_columns():
    schema = pa.schema({"x" * 20_000: pa.struct(dict.fromkeys(map(str, range(333)), pa.int64()))})
    pq.ParquetWriter(sink := pa.BufferOutputStream(), schema, store_schema=False).close()
    with apply_budget(DecodingBudget(4 << 20)), pytest.raises(BudgetExceededError):
        read_parquet_body(sink.getvalue())


@pytest.mark.parametrize(("encode", "content_type"), [(encode_arrow, ARROW), (encode_parquet, PARQUET)])
def test_body_with_too_many_columns_is_refused(encode, content_type):
    with pytest.raises(DraftmarkError, match="more than 2000 columns"):
        decode_rows(SCHEMA, encode(pa.table([[1]] * 2001, ["n"] * 2001)), content_type)
