"""Statements on which an unguarded parser would run for hours or overflow its stack."""

import subprocess
import sys

import pytest

CHAINED_TABLES = ", ".join(f"c{i + 1} AS (SELECT a.n FROM c{i} a JOIN c{i} b USING (n))" for i in range(30))
CHAINED_WINDOWS = ", ".join(f"w{i + 1} AS (ORDER BY rank() OVER w{i}, rank() OVER w{i})" for i in range(40))
STATEMENTS = {
    **{name: f"SELECT {f'{name}(' * 45}x{')' * 45}" for name in ("time", "struct", "object", "union", "to_array")},
    "interval": "SELECT " + "interval NOT 'a' x (" * 40 + "x" + ")" * 40,
    "type": "SELECT 1::" + "array<" * 16_500,
    "from": "SELECT " + "FROM " * 9_900 + "x",
    "commands": "SELECT 1 " + "begin show " * 90_000,
    "join": "SELECT 1 FROM " + "x JOIN " * 9_900 + "x",
    "end_as_name": "SELECT " + "f(t.end, " * 3_000 + "1" + ")" * 3_000,
    "common_tables": f"WITH c0 AS (SELECT 1 AS n), {CHAINED_TABLES} SELECT 1 GROUP BY ROLLUP((SELECT n FROM c30))",
    "windows": f"SELECT rank() OVER w40 FROM t WINDOW w0 AS (ORDER BY x), {CHAINED_WINDOWS}",
}
PROGRAM = """
import sys
from draftmark.protocols.postgres.catalog.routing import choose_route
from draftmark.protocols.postgres.statements import split_statements
from draftmark.sql.parsing.parser import parse_statement

sql = sys.stdin.read()
choose_route(*split_statements(sql))
parse_statement(sql)
"""


@pytest.mark.parametrize("name", STATEMENTS)
def test_statement_is_refused_by_both_entry_points(name):
    """Compiled code that holds the GIL cannot be interrupted, so it runs in a child process."""
    command = [sys.executable, "-c", PROGRAM]
    process = subprocess.run(command, input=STATEMENTS[name], capture_output=True, text=True, timeout=60)
    assert process.returncode == 1
    assert process.stderr.splitlines()[-1].startswith("draftmark.errors.DraftmarkError")


def test_parser_does_not_log_a_password():
    sql = "WITH a AS (SELECT 1) ALTER USER u PASSWORD 'hunter2'"
    process = subprocess.run([sys.executable, "-c", PROGRAM], input=sql, capture_output=True, text=True, timeout=60)
    assert "DraftmarkError" in process.stderr and "hunter2" not in process.stderr.partition("Traceback")[0]
