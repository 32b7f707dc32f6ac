"""The client's own retry of a write, when its table has changed since an attempt whose response was lost."""

import uuid

import httpx
import pytest

import draftmark

WRITES = {
    "batch": lambda client, table: client.insert(table, {"id": [1, 2, 3]}),
    "statement": lambda client, table: client.query(f'INSERT INTO public . "{table}"(id) VALUES (1), (2), (3)'),
    "unquoted": lambda client, table: client.query(f"insert into {table.upper()} VALUES (1), (2), (3)"),
}


@pytest.fixture
def table(client):
    client.query(f"CREATE TABLE {(name := f't_{uuid.uuid4().hex[:12]}')} (id BIGINT)")
    return name


def count_rows(client, table):
    return client.query(f"SELECT COUNT(*) FROM {table}", mode="exact").table[0][0].as_py()


def lose_first_response(monkeypatch, client, *statements):
    """`statements` run before the retry."""
    send_request = httpx.Client.request

    def send_and_fail(self, method, *arguments, **options):
        response = send_request(self, method, *arguments, **options)
        if method == "GET":
            return response
        monkeypatch.undo()
        for sql in statements:
            client.query(sql)
        raise httpx.ReadError("connection reset")

    monkeypatch.setattr(httpx.Client, "request", send_and_fail)


@pytest.mark.parametrize("write_rows", WRITES.values(), ids=WRITES)
def test_retry_stores_no_row_in_a_table_that_has_taken_the_name(client, table, monkeypatch, write_rows):
    statements = f"ALTER TABLE {table} RENAME TO {table}_old", f"CREATE TABLE {table} (id BIGINT)"
    lose_first_response(monkeypatch, client, *statements)
    with pytest.raises(draftmark.DraftmarkError, match=r"may have stored|may be partly stored"):
        write_rows(client, table)
    assert (count_rows(client, f"{table}_old"), count_rows(client, table)) == (3, 0)


@pytest.mark.parametrize("write_rows", [WRITES["batch"], WRITES["statement"]])
def test_write_follows_the_name_if_no_other_table_can_have_its_rows(client, table, monkeypatch, write_rows):
    lose_first_response(monkeypatch, client, f"DROP TABLE {table}", create := f"CREATE TABLE {table} (id BIGINT)")
    write_rows(client, table)
    client.query(f"ALTER TABLE {table} RENAME TO {table}_old")
    client.query(create)
    write_rows(client, table)
    assert (count_rows(client, f"{table}_old"), count_rows(client, table)) == (3, 3)


def test_refused_retry_names_its_key(client, table, monkeypatch):
    lose_first_response(monkeypatch, client, f"ALTER TABLE {table} RENAME COLUMN id TO other")
    with pytest.raises(draftmark.DraftmarkError, match="repeat the call with idempotency_key="):
        client.insert(table, {"id": [1]})
