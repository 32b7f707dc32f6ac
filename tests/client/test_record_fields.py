"""The decoding of `draftmark consume --field` and `--ignore-unknown-fields`."""

import io
import json
from collections import Counter
from decimal import Decimal

import fastavro
import pytest

from draftmark.client.kafka.avro import AvroConverter
from draftmark.client.kafka.decoding import RecordDecoder
from draftmark.client.kafka.fields import parse_field_options
from draftmark.errors import DraftmarkError
from draftmark.ingest.decoding.notation import Notation
from draftmark.sql.parsing.parser import parse_statement

SCHEMA = parse_statement("CREATE TABLE t (id BIGINT, city TEXT, weight_kg DOUBLE PRECISION)").schema


def decode_values(values, *fields, ignores_unknown=False, convert=None, **notation):
    decoder = RecordDecoder(
        Notation(is_uniform=False, **notation), convert, parse_field_options(fields), ignores_unknown
    )
    tables, causes = decoder.decode_values(SCHEMA, values, skipped_counts := Counter())
    return [tuple(row.values()) for table in tables for row in table.to_pylist()], causes, skipped_counts


def test_unknown_fields_are_counted_once_and_only_for_valid_records(caplog):
    values = [b'{"id": 1, "Weight (kg)": 2, "new": {"a": 1}, "secret": 1}'] * 40
    values += [b'{"id": "x", "new": 1}', b'{"id": 1, "id": 2, "new": 1}', b'{"other": null, "id": 9007199254740993}']
    rows, causes, counts = decode_values(values, ignores_unknown=True, excluded_names=frozenset({"secret"}))
    assert rows == [(1, None, 2.0)] * 40 + [(9007199254740993, None, None)]
    assert (list(causes), counts) == ([40, 41], {"new": 40, "other": 1})
    assert caplog.text.count("'new'") == 1


@pytest.mark.parametrize(
    ("value", "expected_row", "expected_counts"),
    [
        (b'{"id": 2, "a": {"id": 3, "city": [{"id": 4}]}, "b": null}', (2, None, None), {"a": 1, "b": 1}),
        (b'{"a": [[], {}], "\\u0069d": 2}', (2, None, None), {"a": 1}),
        (b'{"ID": 2, "a": 1}', (2, None, None), {"a": 1}),
        (b'{"id": "2", "a": 1}', (2, None, None), {"a": 1}),
        (b'{"id": 2, "a": NaN}', (2, None, None), {"a": 1}),
        (b'{"id": 2, "a": 1e999}', (2, None, None), {"a": 1}),
        (b'{"id": 2, "a": "\xff"}', (2, None, None), {"a": 1}),
        (b'{"id": 2, "id": 3, "a": 1}', None, {}),
        (b'{"id": 2, "a": 1} {"id": 3}', None, {}),
        (b'{"id": 2, "a": ' + b"[" * 100_000 + b"]" * 100_000 + b"}", None, {}),
    ],
    ids=lambda value: repr(value)[:40],
)
def test_unknown_field_does_not_change_the_columns(value, expected_row, expected_counts):
    rows, causes, counts = decode_values([b'{"id": 1, "new": 1}', value], ignores_unknown=True)
    assert rows == [(1, None, None), *filter(None, [expected_row])]
    assert (list(causes), counts) == ([] if expected_row else [1], {"new": 1, **expected_counts})


@pytest.mark.parametrize("key", ["_id", "@id", "__ID", "id %"])
def test_unknown_field_that_resembles_a_column_is_never_stored_in_it(key):
    values = [json.dumps(record).encode() for record in ({"id": 1, key: 7}, {key: 8, "ID": 2}, {key: 9})]
    rows, causes, counts = decode_values(values, ignores_unknown=True)
    assert (rows, list(causes), counts) == ([(1, None, None), (2, None, None)], [2], {key: 2})
    assert "--field or --exclude-column" in causes[2]
    assert decode_values(values[2:], f"id={key}", ignores_unknown=True)[0] == [(9, None, None)]
    assert decode_values(values[2:], ignores_unknown=True, excluded_names=frozenset({key}))[0] == [(None, None, None)]
    assert decode_values(values[2:])[0] == [(9, None, None)]


@pytest.mark.parametrize(
    ("fields", "value", "expected_row", "expected_counts"),
    [
        (["city=a.b.c"], '{"id": 1, "a": {"b": {"c": "Oslo", "d": 1}}}', (1, "Oslo", None), {"a.b.d": 1}),
        (["city=a.b.c"], '{"id": 1, "a": {"b": null}}', (1, None, None), {}),
        (["city=a.b"], '{"id": 1}', (1, None, None), {}),
        (["City=city.name"], '{"city": {"name": "Oslo"}}', (None, "Oslo", None), {}),
        (["id=city.id"], '{"city": {"id": 1, "x": 2}}', (1, '{"id":1,"x":2}', None), {}),
        (["id=a.1.n", "weight_kg=a.1.n"], '{"a": [0, {"n": 5}]}', (5, None, 5.0), {"a.0": 1}),
        (["id=weight_kg", "weight_kg=id"], '{"id": 1, "weight_kg": 2}', (2, None, 1.0), {}),
        ([r"id=a\.b.c\\"], r'{"a.b": {"c\\": 9007199254740993}}', (9007199254740993, None, None), {}),
    ],
)
def test_path_selects_a_value(fields, value, expected_row, expected_counts):
    assert decode_values([value.encode()], *fields) == ([expected_row], {}, expected_counts)


@pytest.mark.parametrize(
    ("value", "cause"),
    [
        ('{"a": 1}', "'a' is not an object"),
        ('{"a": [{"b": 1}]}', "'a' is not an object"),
        ('{"a": {"b": 1, "b": 2}}', "more than once"),
        ('{"a": {"b": "x"}}', 'column "id"'),
        ('{"a": {"b": 1}, "ID": 2}', "maps another path"),
        ('{"a": {"b": 1}, "new": 2}', "'new' does not exist"),
    ],
)
def test_record_that_contradicts_a_path_is_bad(value, cause):
    rows, causes, _ = decode_values([b'{"a": {"b": 7}}', value.encode()], "id=a.b")
    assert rows == [(7, None, None)]
    assert cause in causes[1]


def test_absent_path_is_reported_and_its_column_takes_no_other_field(caplog):
    assert decode_values([b'{"id": 1}'], "id=typo.id", ignores_unknown=True) == ([(None, None, None)], {}, {"id": 1})
    assert 'no record so far has the path of column "id"' in caplog.text


@pytest.mark.parametrize("fields", [["id"], ["=a"], ["id="], ["id=a..b"], ["id=a", "id=b"], ["id=a", "ID=b"], ["no=a"]])
def test_invalid_option_is_not_a_bad_record(fields):
    with pytest.raises(DraftmarkError, match="--field"):
        decode_values([b"{}"], *fields)


def test_nested_avro_decimal_ignores_the_decimal_mark_of_strings():
    decimal_type = {"type": "bytes", "logicalType": "decimal", "precision": 9, "scale": 3}
    inner = {"type": "record", "name": "Load", "fields": [{"name": "kg", "type": decimal_type}]}
    fields = [{"name": "load", "type": ["null", inner]}, {"name": "new", "type": "int"}]
    schema = {"type": "record", "name": "Event", "fields": fields}
    fastavro.schemaless_writer(stream := io.BytesIO(), schema, {"load": {"kg": Decimal("1.234")}, "new": 1})
    convert = AvroConverter(json.dumps(schema), "", maps_nested_fields=True).convert_value
    result = decode_values(
        [stream.getvalue()], "weight_kg=load.kg", ignores_unknown=True, convert=convert, decimal="comma"
    )
    assert result == ([(None, None, 1.234)], {}, {"new": 1})
