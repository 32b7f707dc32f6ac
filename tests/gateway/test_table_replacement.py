"""`load --replace`, and the statements that it uses."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from click.testing import CliRunner

from draftmark import Client
from draftmark.cli import load
from draftmark.cli.main import main
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway import table_replacement
from draftmark.gateway.api import QueryRequest
from tests.gateway.session import Session, assert_error


@pytest.fixture
def load_text(cluster, tmp_path):
    def load_text(table, text):
        (path := tmp_path / "rows.csv").write_text(text)
        return CliRunner().invoke(main, ["load", "--directory", str(cluster.directory), "--replace", table, str(path)])

    return load_text


def create_successor(session, table, values):
    session.run_query(f"CREATE TABLE {table}_new (LIKE {table} INCLUDING ALL)")
    session.run_query(f"INSERT INTO {table}_new VALUES {values}")
    return f"ALTER TABLE {table} SET (replace_with = '{table}_new')"


def test_joins_see_each_version_whole_and_in_order(session, other_session, load_text):
    facts, table = session.create_table("lane BIGINT"), session.create_table("lane BIGINT, version BIGINT")
    session.run_query(f"INSERT INTO {facts} SELECT n % 100 FROM generate_series(1, 1000) n")
    session.run_query(f"INSERT INTO {table} SELECT n, 1 FROM generate_series(0, 99) n")
    sql, is_done = f"SELECT SUM(version) FROM {facts} JOIN {table} USING (lane)", threading.Event()

    def read_answer(each, mode):
        answer = each.run_query(sql, mode=mode)
        answers.add((answer["watermark"], answer["rows"][0][0]))

    def read_until_done(each, mode):
        while not is_done.wait(0.02):
            read_answer(each, mode)

    answers = set()
    read_answer(session, "exact")
    with ThreadPoolExecutor(2) as executor:
        readers = executor.map(read_until_done, (session, other_session), ("exact", "auto"))
        try:
            for version in (2, 3):
                result = load_text(table, "lane,version\n" + "".join(f"{lane},{version}\n" for lane in range(100)))
                assert f"Loaded 100 rows into {table}" in result.stdout
                read_answer(other_session, "auto")
        finally:
            is_done.set()
    list(readers)
    answers = sorted(answers)
    totals = [total for _, total in answers]
    assert (set(totals), totals, len(dict(answers))) == ({1000, 2000, 3000}, sorted(totals), len(answers))
    assert_error(session.post_query(sql, mode="exact", as_of=answers[0][0]), 400, "invalid_request", "was replaced")


def test_bad_file_changes_nothing(session, load_text):
    table = session.create_table("n BIGINT")
    session.run_query(f"INSERT INTO {table} VALUES (1)")
    assert load_text(table, "n\n2\nthree\n").exit_code == 1
    assert session.run_query(f"SELECT n FROM {table}", mode="exact")["rows"] == [[1]]
    assert not [each for each in session.get("/v1/tables").json()["tables"] if each["name"].startswith("replacing_")]


def test_load_spares_another_table_that_has_taken_the_name(session, load_text, monkeypatch):
    table, wait_until_visible = session.create_table("n BIGINT"), load._wait_until_visible

    def reuse_name(*arguments):
        session.run_query(f"ALTER TABLE {table} RENAME TO {table}_old")
        session.run_query(f"CREATE TABLE {table} (n BIGINT)")
        session.run_query(f"INSERT INTO {table} VALUES (1)")
        return wait_until_visible(*arguments)

    monkeypatch.setattr(load, "_wait_until_visible", reuse_name)
    assert "another table has taken the name" in load_text(table, "n\n2\n").output
    assert session.run_query(f"SELECT n FROM {table}", mode="exact")["rows"] == [[1]]


@pytest.mark.parametrize("is_executed", [False, True])
def test_exit_status_is_right_after_the_replacement_gets_no_response(session, load_text, monkeypatch, is_executed):
    table, run_query = session.create_table("n BIGINT"), Client.query

    def lose_response(client, sql, **options):
        answer = run_query(client, sql, **options) if is_executed or "replace_with" not in sql else None
        if "replace_with" in sql:
            raise DraftmarkError(ErrorCode.UNAVAILABLE, "no response")
        return answer

    monkeypatch.setattr(Client, "query", lose_response)
    assert load_text(table, "n\n2\n").exit_code == (not is_executed)
    assert session.run_query(f"SELECT n FROM {table}", mode="exact")["rows"] == [[2]] * is_executed


def test_views_grants_and_the_key_stay(cluster, session, open_gateway, monkeypatch):
    monkeypatch.setattr(table_replacement, "_MAX_USER_COUNT", 1)
    table = session.create_table("old TEXT, k BIGINT PRIMARY KEY, n BIGINT")
    session.run_query(f"ALTER TABLE {table} DROP old")
    session.run_query(f"CREATE VIEW {table}_view AS SELECT n FROM {table}")
    statement, names = create_successor(session, table, "(1, 2), (1, 3)"), [f"{table}_{index}" for index in range(3)]
    for name in names:
        session.run_query(f"CREATE USER {name} PASSWORD 'p' ROLE restricted")
    session.run_query(f"GRANT SELECT ON {table} TO {names[0]}, {names[1]}")
    session.run_query(f"GRANT SELECT ON {table}_new TO {names[2]}")

    async def replace_table():
        async with open_gateway() as gateway:
            await gateway.execute_statement(QueryRequest(statement), await gateway.authenticate_token(cluster.token))

    asyncio.run(replace_table())
    for name, expected_rows in zip(names, ([[3]], [[3]], None), strict=True):
        with Session(cluster.gateways[1].http_url, f"{name}:p") as reader:
            assert reader.post_query(f"SELECT n FROM {table}_view", mode="exact").json().get("rows") == expected_rows
        session.run_query(f"DROP USER {name}")


def test_refusals(cluster, session):
    table = session.create_table("n BIGINT")
    statement = create_successor(session, table, "(1)")
    session.run_query(f"CREATE USER {table} PASSWORD 'p' ROLE writer")
    with Session(cluster.gateways[0].http_url, f"{table}:p") as writer:
        assert_error(writer.post_query(statement), 403, "forbidden")
    session.run_query(f"DROP USER {table}")
    assert_error(
        session.post_query(f"ALTER TABLE {table} SET (replace_with = '{table}')"),
        400,
        "invalid_request",
        "another table",
    )
    session.run_query(f"ALTER TABLE {table} ADD m BIGINT")
    assert_error(session.post_query(statement), 400, "invalid_request", "since the last ALTER TABLE")
    assert_error(session.post_query(f"CREATE TABLE x (LIKE {table})"), 400, "unsupported", "INCLUDING ALL")
