from pathlib import Path

import pytest

from draftmark.errors import DraftmarkError
from tests.sql.harness import assert_matches_duckdb, run_query

FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures"


def load_dashboard_queries():
    for paragraph in (FIXTURE_DIRECTORY / "dashboard_queries.sql").read_text().split("\n\n# ")[1:]:
        title, _, text = paragraph.partition("\n")
        yield pytest.param(text.strip().removesuffix(";").split(";\n"), id=title)


def load_refusals():
    for line in (FIXTURE_DIRECTORY / "refusals.sql").read_text().splitlines()[1:]:
        code, fragment, sql = line.split(" | ", 2)
        yield pytest.param(code, fragment, sql, id=sql)


@pytest.mark.parametrize("statements", list(load_dashboard_queries()))
def test_dashboard_query_matches_duckdb(statements):
    row_count = assert_matches_duckdb(*statements)
    assert (row_count == 0) == ("WHERE 1 " in statements[0])


@pytest.mark.parametrize(("code", "fragment", "sql"), list(load_refusals()))
def test_refusal_names_its_cause(code, fragment, sql):
    with pytest.raises(DraftmarkError) as error:
        run_query(sql)
    assert (error.value.code, fragment.lower() in error.value.message.lower()) == (code, True), error.value.message
