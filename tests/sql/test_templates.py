"""The templates of statements and filters, and directly bound literals, against the general parser and planner."""

import random
import re

import pytest
from msgspec.structs import replace

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column
from draftmark.errors import DraftmarkError
from draftmark.sql.parsing.filter_templates import parse_filter
from draftmark.sql.parsing.parser import parse_statement, parse_uncached_statement
from draftmark.sql.parsing.tokens import DIALECT
from draftmark.sql.planning.column_comparisons import compile_comparisons, list_compared_columns
from draftmark.sql.planning.filters import Prerequisites
from draftmark.sql.planning.plan import AggregateScan
from draftmark.sql.planning.planner import plan_select
from tests.sql.harness import NOW_US, SCHEMA

NUMBERS = ["0", "7", "-7", "007", "2.50", "-0.125", "9223372036854775808", "-9223372036854775808", "1e3", "'12'"]
STRINGS = ["'a'", "''", "'Zürich'", "'x AND y'", "'it''s'", r"'a\'", "'1, 2'", "'a\nb'", "' WHERE cost = 1 LIMIT '"]
TIMES = [
    "TIMESTAMP '2025-11-02 01:30:00.5'",
    "timestamp '2025-11-02 01:30+02'",
    "TIMESTAMPTZ '2025-11-02 01:30'",
    "date '2025-11-02'",
    "'2025-11-02T01:30:00Z'",
    "TIMESTAMP 'never'",
    "now()",
]
LITERALS = {
    **dict.fromkeys(("cost", "PIECES", '"weight"', "s.cost", '"s"."pieces"'), NUMBERS),
    **dict.fromkeys(("lane", "shipments.carrier"), STRINGS),
    **dict.fromkeys(("ts", "delivered_at"), TIMES),
}
FRAMES = [
    "SELECT COUNT(*) FROM shipments WHERE {}",
    "select lane, avg(cost) AS pieces from shipments s\nwhere\n{}\ngroup by 1 order by 2 desc limit 3;",
    "SELECT SUM(cost) FILTER ( WHERE pieces > 1) FROM shipments s WHERE {} HAVING COUNT(*) > 1",
    "SELECT date_trunc('day', ts), MAX(ts) < now() FROM shipments s WHERE {} GROUP BY 1",
    "SELECT CASE WHEN cost > 5 THEN 1 ELSE 0 END, COUNT(*) FROM shipments s WHERE {} GROUP BY 1",
    "SELECT DISTINCT lane FROM shipments s WHERE {} ORDER BY 1",
    "SELECT * FROM shipments s WHERE {} LIMIT 5",
    "SELECT COUNT(*) FROM (SELECT * FROM shipments WHERE pieces > 0) s WHERE {}",
    "SELECT COUNT(*) FROM (SELECT lane FROM shipments s WHERE {} GROUP BY lane) t",
    "WITH shipments AS (SELECT * FROM shipments WHERE pieces > 0) SELECT COUNT(*) FROM shipments s WHERE {}",
    "SELECT COUNT(*) FROM shipments s WHERE pieces > 0 -- WHERE {}",
    "SELECT COUNT(*) FROM shipments s /* WHERE {} LIMIT */ WHERE\tpieces>0 OR cost>0",
    'SELECT COUNT(*) AS " WHERE {} LIMIT " FROM shipments s',
    "SELECT COUNT(*) FROM shipments s WHERE {} LIMIT 1; SELECT 1",
    "SELECT COUNT(*) FROM shipments s WHERE {} GROUP BY",
    "SELECT 1 WHERE {}",
]


def describe_statement(parse, sql, time_zone="UTC", schema=SCHEMA):
    """Return the syntax tree and the plan, or the error in place of either."""
    description = []
    try:
        select = parse(sql)
        description.append((select.table_name, repr(select.query)))
        plan = plan_select(select, schema if select.table_name else None, NOW_US, time_zone)
        stage = plan.stage
        description += [plan.aggregations, plan.result_schema, plan.reads_clock, stage.outputs, stage.sort_keys]
        description += [stage.condition, stage.limit]
        if isinstance(scan := stage.source, AggregateScan):  # Its filter is a condition or a predicate.
            description += [scan.compile_aggregations(Prerequisites(is_validation=True)), scan.has_prerequisites]
        else:
            description.append(getattr(getattr(scan, "rows", None), "condition", None))
    except DraftmarkError as error:
        description.append(error.message)
    return description


def draw_comparison(generator):
    column = generator.choice(list(LITERALS))
    first, second = generator.choices(LITERALS[column] if generator.random() < 0.95 else NUMBERS + STRINGS, k=2)
    space = generator.choice(("", " "))
    if generator.random() < 0.6:
        return f"{column}{space}{generator.choice(('=', '<>', '!=', '<', '<=', '>', '>='))}{space}{first}"
    return generator.choice((f"{column} BETWEEN {first} and {second}", f"{column} in{space}({first},{space}{second})"))


@pytest.mark.parametrize("frame", FRAMES)
def test_cached_statement_equals_the_uncached_one(frame):
    generator = random.Random(frame)
    simple_count = 0
    for _ in range(120):
        connector = generator.choice((" AND ", " AND ", "\nand\t", " OR ", " AND NOT "))
        condition = connector.join(draw_comparison(generator) for _ in range(generator.randint(1, 3)))
        sql, time_zone = frame.format(condition), generator.choice(("UTC", "America/Chicago"))
        simple_count += parse_filter(f" WHERE {condition}") is not None
        expected = describe_statement(parse_uncached_statement, sql, time_zone)
        assert describe_statement(parse_statement, sql, time_zone) == expected, sql
    assert 30 < simple_count < 110


CONJUNCTS = [
    "cost BETWEEN 1e40 AND #",
    *("lane IS NOT NULL", "lane NOT IN (?, ?)", "cost NOT BETWEEN # AND #", "NOT cost > #", "lane LIKE ?", "TRUE"),
    *(
        "(cost > # OR lane = ?)",
        "(cost > # AND pieces < #)",
        "cost > # OR pieces BETWEEN # AND #",
        "# < cost",
        "#",
        "?",
    ),
    *("ts > now() - INTERVAL ?", "ts > now() - INTERVAL # day", "ts > now() - INTERVAL ? day", "cost * # / # > -#"),
    *("date_trunc(?, ts) = DATE ?", "extract(? FROM ts) = #", "ts AT TIME ZONE ? > ?", "lane = ANY(?)", "lane = ? ?"),
    *("cost::numeric(#, #) = #", "CASE WHEN cost > # AND pieces > # THEN ? END = ?", "substring(lane FROM #) = ?"),
    *("substring(lane FOR #) = ?", "trim(? FROM lane) = ?", "lane = E?", "lane = U&?", "lane = $$?$$", '"#" = #'),
    *("cost > # --#", "cost > # /* ? AND */", "cost > #e-#", "cost > .#", "cost > #.", "cost > #x", "cost IN (#,)"),
    *("cost > (SELECT #)", "sum(cost) > #", "cost BETWEEN #", "cost > #)", "(cost > #", "cost > # OFFSET #", ""),
]


def test_any_conjunct_parses_as_in_the_general_parser():
    generator, template_count = random.Random(1), 0
    literals = {"#": ["0", "1", "12", "2.50", "9" * 41], "?": ["''", "'1'", "'day'", "'2 hours'", "'{a,b}'", "'UTC'"]}
    for conjunct in CONJUNCTS * 20:
        condition = " AND ".join(generator.sample([conjunct, "cost > #", "lane = ?"], generator.randint(2, 3)))
        condition = re.sub("[#?]", lambda match: generator.choice(literals[match[0]]), condition)
        sql = FRAMES[1].format(condition)
        template_count += parse_filter(sql) is not None
        assert describe_statement(parse_statement, sql) == describe_statement(parse_uncached_statement, sql), sql
    assert template_count > 300


def test_keywords_in_place_of_a_column_parse_as_in_the_general_parser():
    words = {*DIALECT.tokenizer_class.KEYWORDS, *DIALECT.parser_class.NO_PAREN_FUNCTION_PARSERS, "e", "x", "now"}
    for word in sorted(filter(str.isidentifier, words)):
        for condition in (f"{word} < 1", f"{word} IN ('a')", f"{word} BETWEEN 1 AND 2", f"{word}.cost = 1"):
            sql = f"SELECT COUNT(*) FROM shipments WHERE {condition}"
            assert describe_statement(parse_statement, sql) == describe_statement(parse_uncached_statement, sql), sql


@pytest.mark.parametrize("form", ["{} IN ( {} )", "{} = ANY( ARRAY[{}] )", "{}=any(array[ {}])"])
@pytest.mark.parametrize("literal", ["'{}'", "' ,{}'", "{}", "-{}", "{}.5", "'{}'::INT2", "{}000000000"])
def test_long_list_skips_the_general_parser(form, literal):
    for column in ("lane", "pieces", "cost"):
        sql = FRAMES[0].format(form.format(column, " ,\n".join(map(literal.format, range(1, 1200, 2)))))
        assert parse_statement(sql).template is not None
        assert describe_statement(parse_statement, sql) == describe_statement(parse_uncached_statement, sql)


@pytest.mark.parametrize("time_zone", ["UTC", "America/Chicago"])
@pytest.mark.parametrize(
    "column_type",
    [
        "SMALLINT",
        "INT",
        "BIGINT",
        "REAL",
        "FLOAT8",
        "NUMERIC(9, 2)",
        "TEXT",
        "BOOL",
        "DATE",
        "TIMESTAMP",
        "TIMESTAMPTZ",
    ],
)
def test_directly_bound_literals_give_the_predicate_of_the_binder(column_type, time_zone):
    schema = parse_statement(f"CREATE TABLE t (x {column_type}, y {column_type})").schema
    numbers = [*NUMBERS, "8", "0.1", "7.005", "-0.0", "16777217", "9007199254740993", "9223372036854775806"]
    numbers += ["'7'::INT4", "'0.1'::FLOAT8", "'0.1'::FLOAT4", "'2.555'::NUMERIC", "'70000'::INT2", "1e-30", "NULL"]
    times = [*TIMES, "'2025-11-02 24:00'", "TIMESTAMP '2025-03-09 02:30:00.1234565'", "DATE '0001-01-01'"]
    booleans = ["TRUE", "false", "'t'", "'off'"]
    own_literals = {"TEXT": STRINGS, "BOOL": booleans, "DATE": times, "TIME": times}.get(column_type[:4], numbers)
    generator, direct_count = random.Random(column_type), 0

    def draw_literal():
        return generator.choice(own_literals if generator.random() < 0.95 else numbers + STRINGS + times)

    for _ in range(400):
        forms = [f"{operator} {{}}" for operator in ("=", "<>", "<", "<=", ">", ">=")]
        forms += ["BETWEEN {} AND {}", "IN ({})", "IN ({}, {}, {})", "= ANY(ARRAY[{}, {}])"]
        comparisons = [
            f"{generator.choice(('x', 't.x', 'y'))} {form.format(draw_literal(), draw_literal(), draw_literal())}"
            for form in generator.choices(forms, k=generator.randint(1, 3))
        ]
        sql = f"SELECT COUNT(*) FROM t WHERE {' AND '.join(comparisons)}"
        expected = describe_statement(parse_uncached_statement, sql, time_zone, schema)
        assert describe_statement(parse_statement, sql, time_zone, schema) == expected, sql
        columns = list_compared_columns(schema, "t", time_zone)
        direct_count += compile_comparisons(parse_statement(sql).query.where, columns) is not None
    assert direct_count > 30


def test_statements_with_other_filters_share_a_template():
    first, second = (parse_statement(FRAMES[1].format(condition)) for condition in ("cost > 1", "lane IN ('a', 'b')"))
    assert first.template is second.template is not None


def test_cached_plan_follows_the_clock_and_the_schema():
    select = parse_statement("SELECT COUNT(*) FROM shipments WHERE ts < now()")
    assert [plan_select(select, SCHEMA, now_us, "UTC").aggregations[0].predicate.ranges for now_us in (5, 6)] == [
        ((None, 5),),
        ((None, 6),),
    ]
    select = parse_statement("SELECT MAX(x) FROM shipments WHERE x IN ('1')")
    schemas = [replace(SCHEMA, columns=(Column("x", type_),)) for type_ in (ColumnType.TEXT, ColumnType.DOUBLE)]
    assert [plan_select(select, schema, 0, "UTC").result_schema[0].type for schema in schemas] == ["string", "double"]
