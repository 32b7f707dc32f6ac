import pytest

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import Column, TableSchema
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.sql.parsing import statements
from draftmark.sql.parsing.parser import parse_statement, parse_uncached_statement
from tests.sql.harness import run_query


def test_create_table_folds_names_and_resolves_options():
    statement = parse_statement("""
        create table if not exists public.Events (
            Time timestamp(6) with time zone NOT NULL, "Lane" character varying(20), Key int4 NULL, value float8
        ) WITH (time_column = 'Time', GROUP_COLUMNS = 'Lane, key', retention = '1 day 12:00'); -- done
    """)
    columns = (
        Column("time", ColumnType.TIMESTAMP, has_time_zone=True),
        Column("Lane", ColumnType.TEXT),
        Column("key", ColumnType.INTEGER),
        Column("value", ColumnType.DOUBLE),
    )
    schema = TableSchema("events", columns, "", "time", ("Lane", "key"), "key", 36 * 3600 * 10**6)
    assert statement == statements.CreateTable(schema, if_not_exists=True)


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        ("CREATE TABLE t (a TEXT)", statements.CreateTable(TableSchema("t", (Column("a", ColumnType.TEXT),)))),
        ("DROP TABLE IF EXISTS T", statements.DropTable("t", if_exists=True)),
        ("ALTER TABLE t ADD b DOUBLE PRECISION", statements.AddColumn("t", Column("b", ColumnType.DOUBLE))),
        ('/* nightly */ OPTIMIZE TABLE "T;1"; -- wait', statements.OptimizeTable("T;1")),
        ("optimize\ntable t -- wait", statements.OptimizeTable("t")),
        ("CREATE USER Ann WITH PASSWORD 'it''s' ROLE writer", statements.CreateUser("ann", "it's", "writer")),
        ("ALTER USER ann ROLE admin", statements.AlterUser("ann", role="admin")),
        (
            "ALTER ROLE ann SET draftmark.answer_columns TO off",
            statements.AlterUser("ann", setting=("draftmark.answer_columns", "off")),
        ),
        (
            "ALTER ROLE ann SET draftmark.max_error = .05",
            statements.AlterUser("ann", setting=("draftmark.max_error", ".05")),
        ),
        (
            'ALTER ROLE ann SET "Draftmark.Mode" TO DEFAULT',
            statements.AlterUser("ann", setting=("draftmark.mode", None)),
        ),
        ("ALTER ROLE ann RESET ALL", statements.AlterUser("ann", setting=(None, None))),
        (
            "ALTER USER ann RESET draftmark.answer_columns",
            statements.AlterUser("ann", setting=("draftmark.answer_columns", None)),
        ),
        ("DROP USER ann", statements.DropUser("ann")),
    ],
)
def test_definition_is_parsed(sql, expected):
    assert parse_statement(sql) == expected


def test_explain_holds_its_query():
    sql = "SELECT count(*) FROM t WHERE a = ';'"
    assert parse_statement(f"explain {sql};") == statements.Explain(parse_uncached_statement(sql))


@pytest.mark.parametrize(
    "sql", ["CREATE USER a PASSWORD hunter2", "CREATE USER a PASSWORD 'hunter2", "CREATE USER a 'hunter2'"]
)
def test_error_does_not_repeat_a_password(sql):
    with pytest.raises(DraftmarkError) as error:
        parse_statement(sql)
    assert "hunter2" not in error.value.message.lower()


def nest_common_tables(body, count):
    tables = [f"t{index + 1} AS ({body.format(f't{index}')})" for index in range(count)]
    return f"WITH t0 AS (SELECT cost AS x FROM shipments), {', '.join(tables)} SELECT sum(x) FROM t{count}"


OVERSIZED_STATEMENTS = {
    "length": "SELECT '" + "a" * 1_000_000 + "'",
    "tokens": "SELECT 1 IN (" + "1," * 50_000 + "1)",
    "parentheses": "SELECT " + "(" * 49 + "1" + ")" * 49,
    "prefix operators": "SELECT " + "NOT " * 5000 + "true",
    "infix operators": "SELECT " + "1 + " * 5000 + "1",
    "operators in an unsupported function": "SELECT (concat("
    + "x::int - " * 3000
    + "1 AT TIME ZONE 'a'))"
    + "[1]" * 300,
    "parser backtracking": "SELECT " + "ARRAY[" * 40 + "1" + "]" * 40,
    "join backtracking": "SELECT 1 FROM " + "shipments JOIN " * 40 + "shipments",
    "inlined expressions": nest_common_tables("SELECT x + x AS x FROM {}", 30),
    "inlined subqueries": nest_common_tables(
        "SELECT a.x FROM {0} a JOIN (SELECT x FROM {0} GROUP BY x) b ON a.x = b.x", 30
    ),
    "concatenation": "WITH t AS (SELECT '" + "a" * 3000 + "' AS x) SELECT x || x FROM t",
    "columns": "CREATE TABLE t (" + ", ".join(f"c{index} INT" for index in range(257)) + ")",
    "outputs": "SELECT " + "*, " * 100 + "1 FROM shipments LIMIT 1",
    "computed bounds": "SELECT count(*) FROM shipments WHERE cost * 2 IN (" + ", ".join(map(str, range(2000))) + ")",
    "name": "DROP TABLE " + "a" * 64,
}


@pytest.mark.parametrize("name", OVERSIZED_STATEMENTS)
def test_oversized_statement_is_refused(name):
    with pytest.raises(DraftmarkError) as error:
        run_query(OVERSIZED_STATEMENTS[name])
    assert error.value.code in (ErrorCode.LIMIT_EXCEEDED, ErrorCode.UNSUPPORTED if "unsupported" in name else None)


def test_long_lists_are_within_the_limits():
    members = ", ".join(map(str, range(0, 40_000, 2)))
    alternatives = " OR ".join(f"pieces = {value}" for value in range(0, 4000, 2))
    tables = [
        run_query(f"SELECT count(*) FROM shipments WHERE {sql}").table
        for sql in (f"pieces IN ({members})", alternatives)
    ]
    assert tables[0].equals(tables[1])
    assert tables[0][0][0].as_py() > 0
