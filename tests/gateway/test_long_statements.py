"""Work that grows with a statement, or with the views that it reads, leaves the event loop."""

import asyncio
import threading

import pytest

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway import service
from draftmark.gateway.api import QueryRequest
from draftmark.protocols.http import copy
from draftmark.sql import views


def record_threads(monkeypatch, owner, name):
    function, threads = getattr(owner, name), []
    monkeypatch.setattr(owner, name, lambda *a, **k: threads.append(threading.current_thread()) or function(*a, **k))
    return threads


def test_long_copy_is_parsed_in_a_thread_or_refused(monkeypatch):
    threads = record_threads(monkeypatch, copy, "split_statements")
    assert asyncio.run(copy.find_copy(f"COPY (SELECT {'/**/' * 2000} 1) TO STDOUT", "ann")).format == "text"
    with pytest.raises(DraftmarkError) as raised:
        asyncio.run(copy.find_copy(f"COPY (SELECT {'/**/' * 500_000} 1) TO STDOUT", "ann"))
    assert raised.value.code is ErrorCode.LIMIT_EXCEEDED
    assert len(threads) == 1 and threading.current_thread() not in threads


def test_long_view_is_planned_in_a_thread(cluster, session, open_gateway, monkeypatch):
    table = session.create_table("x BIGINT")
    condition = " OR ".join(f"x % 1000 = {index}" for index in range(100))
    branches = " UNION ALL ".join([f"SELECT count(*) FROM {table}_view"] * 3)

    async def run_statements():
        async with open_gateway() as gateway:
            user = await gateway.authenticate_token(cluster.token)
            threads = [record_threads(monkeypatch, module, "plan_select") for module in (views, service)]
            for sql in (f"CREATE VIEW {table}_view AS SELECT x FROM {table} WHERE {condition}", branches):
                await gateway.execute_statement(QueryRequest(sql, mode="exact"), user)
            return threads

    assert all(each and threading.current_thread() not in each for each in asyncio.run(run_statements()))
