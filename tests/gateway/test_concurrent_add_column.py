"""Rows that arrive while ADD COLUMN checks a generated column."""

import asyncio
from contextlib import nullcontext

import pyarrow as pa
import pytest
import uvloop

from draftmark.errors import DraftmarkError
from draftmark.gateway.api import QueryRequest

ADD_COLUMN = "ALTER TABLE {} ADD q BIGINT GENERATED ALWAYS AS (10 / x) STORED"


def list_column_names(session, table):
    return [column["name"] for column in session.get(f"/v1/tables/{table}").json()["columns"]]


@pytest.mark.parametrize("value", [0, 5])
def test_row_that_arrives_after_the_first_scan_is_checked(cluster, session, open_gateway, monkeypatch, value):
    table = session.create_table("x BIGINT")
    session.insert_columns(table, x=[1])

    async def add_column():
        async with open_gateway() as gateway:
            execute_command = gateway._execute_command

            async def insert_and_execute(*arguments):
                monkeypatch.undo()
                await asyncio.to_thread(session.insert_columns, table, x=[value])
                return await execute_command(*arguments)

            monkeypatch.setattr(gateway, "_execute_command", insert_and_execute)
            request = QueryRequest(ADD_COLUMN.format(table), timeout_ms=120_000)
            with nullcontext() if value else pytest.raises(DraftmarkError, match="division by zero"):
                await gateway.execute_statement(request, await gateway.authenticate_token(cluster.token))

    uvloop.run(add_column())
    if value:
        assert session.run_query(f"SELECT q FROM {table} ORDER BY x", mode="exact")["rows"] == [[10], [2]]
    else:
        assert list_column_names(session, table) == ["x"]
        assert session.run_query(f"SELECT x FROM {table} ORDER BY x", mode="exact")["rows"] == [[0], [1]]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the shards do not refuse a batch of an earlier schema")
def test_insert_that_spans_the_statement_leaves_no_undefined_value(cluster, session, open_gateway, monkeypatch):
    table = session.create_table("x BIGINT")

    async def insert_row():
        async with open_gateway() as gateway:
            user, write_batch = await gateway.authenticate_token(cluster.token), gateway._writer.write_batch

            async def add_column_and_write(*arguments):
                await asyncio.to_thread(session.post_query, ADD_COLUMN.format(table))
                return await write_batch(*arguments)

            monkeypatch.setattr(gateway._writer, "write_batch", add_column_and_write)
            await gateway.insert_rows(await gateway.get_table(table, user), pa.table({"x": [0]}), "key", user)

    uvloop.run(insert_row())
    assert [0, None] not in session.run_query(f"SELECT * FROM {table}", mode="exact")["rows"]
