"""Stored text stays text in each format of `draftmark sql`."""

import csv
import io
import json
from decimal import Decimal

import pyarrow as pa
import pytest
from click.testing import CliRunner

from draftmark.cli.main import main
from draftmark.cli.sql import _format_csv_field
from draftmark.client import Answer, Client
from draftmark.errors import DraftmarkError, ErrorCode

TEXTS = ["a\r=1+1", "a\n=1+1", 'a",=1+1', "a;=1+1", "\x1b[2J", "\x9b2J", "a\u2028b", "\u202eb", "Zürich", "-", ""]
FORMULAS = ["=1+1", "+1", "-1", "@A1", " =1+1", "\n=1+1", "\t=1+1", "\uff1d1+1"]


@pytest.fixture
def run_sql(monkeypatch):
    def run_sql(output_format, values, error=None):
        def query(*arguments, **options):
            if error:
                raise error
            return Answer(pa.table({TEXTS[0]: values}), "SELECT", "", "complete", 0.95, {}, True, 0, None, ())

        monkeypatch.setattr(Client, "query", query)
        arguments = ["sql", "--url", "http://127.0.0.1", "--format", output_format, "SELECT"]
        result = CliRunner().invoke(main, arguments, env={"DRAFTMARK_TOKEN": "unused"}, color=True)
        return (result.stderr_bytes if error else result.stdout_bytes).decode()

    return run_sql


def test_csv_keeps_rows_and_text_and_has_no_formula(run_sql):
    rows = list(csv.reader(io.StringIO(run_sql("csv", [*TEXTS, *FORMULAS, None]), newline="")))
    assert rows == [[text] for text in [TEXTS[0], *TEXTS, *("'" + formula for formula in FORMULAS), ""]]
    assert run_sql("csv", [Decimal("-0.00000001")]).endswith("\n-0.00000001\n")


def test_csv_for_a_terminal_has_no_control_character():
    assert all(_format_csv_field(text, is_terminal=True).isprintable() for text in TEXTS)


def test_json_table_and_errors_have_no_control_character(run_sql):
    document, table = run_sql("json", TEXTS), run_sql("table", TEXTS)
    message = run_sql("table", [], DraftmarkError(ErrorCode.INVALID_REQUEST, "".join(TEXTS)))
    assert json.loads(document)["rows"] == [[text] for text in TEXTS]
    assert len(table.splitlines()) == len(TEXTS) + 3
    for output in (document, table, message):
        assert "Zürich" in output and output.replace("\n", "").isprintable()


def test_real_is_printed_as_its_shortest_text(run_sql):
    values = pa.array([0.7], pa.float32())
    assert run_sql("csv", values).endswith("\n0.7\n")
    assert json.loads(run_sql("json", values))["rows"] == [[0.7]]
