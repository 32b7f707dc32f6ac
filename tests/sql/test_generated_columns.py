"""The definitions of generated columns, their values, and their use in plans."""

from datetime import date, datetime
from decimal import Decimal

import pyarrow as pa
import pytest
from msgspec.structs import replace

from draftmark.catalog.column_values import decode_values
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.ingest.decoding.columns import convert_table
from draftmark.ingest.decoding.notation import Notation
from draftmark.scan.predicates import collect_columns, collect_input_columns
from draftmark.sql.generated_columns import bind_generated_columns, check_inserted_rows
from draftmark.sql.parsing.parser import parse_statement
from draftmark.sql.parsing.table_definitions import alter_table
from draftmark.sql.planning.planner import plan_select

COLUMNS = "ts TIMESTAMP, due TIMESTAMPTZ, lane TEXT, hour INTEGER, price NUMERIC(8, 2), rate NUMERIC(3, 2), kg FLOAT8"
INPUTS = {
    "ts": [datetime(2027, 1, 5, 7), datetime(2027, 1, 6, 23), None],
    "lane": ["a'b", "12", None],
    "hour": [3, 0, None],
    "price": [Decimal("10.05"), Decimal("-999999.99"), None],
    "rate": [Decimal("0.10"), Decimal("0.55"), None],
    "kg": [2.5, 0.0, None],
}


def create_schema(*definitions, options=""):
    """Each of `definitions` is a name, a type and an expression."""
    columns = "".join(f", {name} {type_} GENERATED ALWAYS AS ({sql}) STORED" for name, type_, sql in definitions)
    return parse_statement(f"CREATE TABLE t ({COLUMNS}{columns}) {options}").schema


def alter_schema(schema, *actions):
    for action in actions:
        schema = alter_table(schema, parse_statement(f"ALTER TABLE t {action}"))
    return schema


def create_rows(schema, **columns):
    return convert_table(schema, pa.table(INPUTS | columns), Notation())


def compute_values(schema, rows):
    generated = bind_generated_columns(schema)["g"]
    return decode_values(generated.column, generated.compute_values(rows, raises_errors=False)).to_pylist()


@pytest.mark.parametrize(
    ("type_name", "expression", "expected"),
    [
        ("NUMERIC(12, 4)", "price * (1 - rate)", [Decimal("9.045"), Decimal("-449999.9955"), None]),
        ("NUMERIC(12, 2)", "price * (1 - rate)", [Decimal("9.05"), Decimal("-450000.00"), None]),
        ("NUMERIC(18, 6)", "hour", [3, 0, None]),
        ("NUMERIC(12, 3)", "price / rate", [Decimal("100.5"), Decimal("-1818181.8"), None]),
        ("NUMERIC(4, 1)", "kg / 3", [Decimal("0.8"), 0, None]),
        ("FLOAT8", "price / NULLIF(kg, 0)", [10.05 / 2.5, None, None]),
        ("REAL", "kg + .5", [3, 0.5, None]),
        ("INTEGER", "CASE WHEN hour > 0 THEN 1 ELSE 0 END", [1, 0, 0]),
        ("BIGINT", "extract(hour FROM ts) - hour /* comment */", [4, 23, None]),
        ("BOOLEAN", "price > kg", [True, False, None]),
        ("TEXT", "upper(lane) || '''s'", ["A'B's", "12's", None]),
        ("DATE", "ts + interval '2 hours'", [date(2027, 1, 5), date(2027, 1, 7), None]),
        ("SMALLINT", "7", [7, 7, 7]),
        ("TEXT", "NULL", [None] * 3),
    ],
)
def test_values_have_the_type_of_the_column(type_name, expression, expected):
    schema = create_schema(("g", type_name, expression))
    check_inserted_rows(schema, rows := create_rows(schema))
    assert compute_values(schema, rows) == expected


@pytest.mark.parametrize(
    ("type_name", "expression", "first_value", "message"),
    [
        ("INTEGER", "6 / hour", 2, "division by zero"),
        ("FLOAT8", "ln(kg + 0.5 * hour - 3)", 0, "range|logarithm"),
        ("NUMERIC(6, 2)", "price + 1", Decimal("11.05"), "out of range"),
        ("SMALLINT", "price", 10, "out of range"),
    ],
)
def test_undefined_value_is_refused_in_inserts_and_null_in_reads(type_name, expression, first_value, message):
    schema = create_schema(("g", type_name, expression))
    with pytest.raises(DraftmarkError, match=f'generated column "g": .*({message})') as error:
        check_inserted_rows(schema, rows := create_rows(schema))
    assert error.value.code is ErrorCode.INVALID_ROW
    assert compute_values(schema, rows) == [first_value, None, None]


def test_insert_cannot_give_a_value():
    schema = create_schema(("g", "INTEGER", "hour + 1"))
    with pytest.raises(DraftmarkError, match='cannot insert a value into generated column "g"'):
        check_inserted_rows(schema, create_rows(schema, g=[None, 1, None]))


@pytest.mark.parametrize(
    ("type_name", "expression", "options", "message"),
    [
        ("INTEGER", "missing + 1", "", '"missing" does not exist'),
        ("INTEGER", "t.hour", "", "hour|t"),
        ("INTEGER", "g + 1", "", 'cannot read the generated column "g"'),
        ("INTEGER", "SUM(hour)", "", "aggregate"),
        ("INTEGER", "rank() OVER (ORDER BY hour)", "", "window"),
        ("INTEGER", "(SELECT 1)", "", "subquer"),
        ("INTEGER", "hour, hour", "", "not supported"),
        ("INTEGER", "", "", "empty"),
        ("BOOLEAN", "ts < now()", "", "immutable"),
        ("DATE", "due", "", "immutable"),
        ("BOOLEAN", "ts < due", "", "immutable"),
        ("DATE", "kg", "", "cast"),
        ("TEXT", "'" + "x" * 2000 + "'", "", "over the limit"),
        ("TIMESTAMP", "ts", "WITH (time_column = 'g')", "time_column cannot be"),
        ("TEXT", "upper(lane)", "WITH (group_columns = 'g')", "placement key cannot be"),
    ],
)
def test_invalid_definition_is_refused(type_name, expression, options, message):
    with pytest.raises(DraftmarkError, match=message):
        create_schema(("g", type_name, expression), options=options)
    if not options:
        with pytest.raises(DraftmarkError, match=message):
            alter_schema(create_schema(), f"ADD g {type_name} GENERATED ALWAYS AS ({expression}) STORED")


def test_rows_are_never_sorted_by_a_generated_column():
    schema = create_schema(("g", "TEXT", "upper(lane)"), options="WITH (group_columns = 'g', placement = 'arrival')")
    assert (schema.group_columns, schema.placement_column) == (("g",), None)


def test_expression_follows_renamed_inputs():
    schema = create_schema(("g", "BIGINT", "extract(hour FROM ts) - HOUR * \"hour\" + length('hour')"))
    rows = create_rows(schema)
    schema = alter_schema(schema, 'RENAME hour TO "the ""hour"""', "RENAME kg TO hour", "RENAME ts TO kg")
    expected = 'extract(hour FROM "kg") - "the ""hour""" * "the ""hour""" + length(\'hour\')'
    assert schema.get_column("g").expression == expected
    assert compute_values(schema, rows) == [2, 27, None]


def test_input_is_dropped_only_with_its_generated_columns():
    schema = create_schema(("g", "FLOAT8", "kg * hour"), ("other", "INTEGER", "hour + 1"))
    with pytest.raises(DraftmarkError, match='generated column "g" reads it'):
        alter_schema(schema, "DROP COLUMN kg")
    for actions in (["DROP COLUMN kg CASCADE"], ["DROP COLUMN g", "DROP COLUMN kg RESTRICT"]):
        altered = alter_schema(schema, *actions)
        assert altered.generated_columns == ("other",) and len(altered.to_public().columns) == len(schema.columns) - 2


GENERATED = (
    ("net", "NUMERIC(12, 4)", "price * (1 - rate)"),
    ("rounded", "NUMERIC(12, 2)", "price * rate"),
    ("per_kg", "FLOAT8", "price / kg"),
    ("is_heavy", "BOOLEAN", "kg > price"),
    ("early", "SMALLINT", "CASE WHEN hour < 6 THEN 1 ELSE 0 END"),
    ("late", "FLOAT8", "CASE WHEN hour > 20 THEN 1.0 ELSE 0 END"),
    ("day", "DATE", "ts::date"),
    ("prefix", "TEXT", "left(lane, 1)"),
)


def list_read_columns(sql, schema, is_exact=False):
    aggregations = plan_select(parse_statement(sql), schema, 0, "UTC", is_exact=is_exact).aggregations
    return set().union(*(collect_input_columns(each) | collect_columns(each.predicate) for each in aggregations))


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        ("SELECT SUM(price * (1 - rate)), AVG(t.price / t.kg) + 1 FROM t", {"net", "per_kg"}),
        ("SELECT SUM(2 * x) FROM (SELECT price * (1 - rate) AS x FROM t) AS sales", {"net"}),
        ("SELECT lane FROM t GROUP BY ROLLUP (lane) ORDER BY MAX(price / kg)", {"lane", "per_kg"}),
        ("SELECT COUNT(*) FROM t WHERE kg > price AND price / kg > 2", {"is_heavy", "per_kg"}),
        ("SELECT COUNT(*) FILTER (WHERE kg > price) FROM t", {"is_heavy"}),
        ("SELECT AVG(CASE WHEN hour < 6 THEN 1 ELSE 0 END) FROM t", {"early"}),
        ("SELECT AVG(CASE WHEN hour > 20 THEN 1.0 ELSE 0 END) FROM t", {"late"}),
        ("SELECT left(lane, 1), kg > price, COUNT(*) FROM t GROUP BY 1, 2", {"prefix", "is_heavy"}),
        ("SELECT SUM((price * rate)::numeric(12, 2)) FROM t", {"rounded"}),
        ("SELECT SUM(price * rate) FROM t", {"price", "rate"}),
        ("SELECT SUM(CASE WHEN hour > 20 THEN 1.0 ELSE 0 END) FROM t", {"hour"}),
        ("SELECT ts::date, COUNT(*) FROM t WHERE ts::date > '2027-01-01' GROUP BY 1", {"ts"}),
        ("SELECT left(lane, 1), COUNT(*) FROM t GROUP BY lane", {"lane"}),
    ],
)
def test_spelled_expression_uses_the_column_that_has_its_values(sql, expected):
    schema = create_schema(*GENERATED)
    assert list_read_columns(sql, schema) == expected
    assert list_read_columns(sql, schema, is_exact=True).isdisjoint(schema.generated_columns)
    plans = [plan_select(parse_statement(sql), each, 0, "UTC") for each in (schema, create_schema())]
    assert plans[0].output_schema == plans[1].output_schema


def test_unmodeled_column_is_replaced_with_its_expression():
    schema = create_schema(*GENERATED)
    schema = replace(schema, unmodeled_columns=schema.generated_columns)
    sql = "SELECT SUM(net), AVG(price / kg), COUNT(is_heavy) FROM t WHERE is_heavy AND early = 1 AND prefix = 'a'"
    assert list_read_columns(sql, schema) == {"price", "rate", "kg", "hour", "lane"}


def test_fixed_time_zone_is_immutable():
    schema = create_schema(("g", "DATE", "(due AT TIME ZONE 'Asia/Tokyo')::date"))
    assert compute_values(schema, create_rows(schema, due=["2027-01-05 20:00Z", None, None])) == [
        date(2027, 1, 6),
        None,
        None,
    ]
