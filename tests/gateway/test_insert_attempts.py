"""An INSERT whose gateway dies, whose client disconnects, or whose response is lost is stored once."""

import asyncio
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import AsyncMock, Mock

import httpx
import psycopg
import pytest

import draftmark
from draftmark.cluster import start_cluster, stop_cluster
from draftmark.coordinator.memory import MemoryCoordinator
from draftmark.gateway import insert_attempts
from draftmark.gateway.api import QueryRequest
from draftmark.gateway.insert_attempts import InsertAttempt, SupersededError
from tests.gateway.session import Session


def count_rows(session, table):
    return session.run_query(f"SELECT count(*) FROM {table}", mode="exact")["rows"][0][0]


def test_insert_of_a_killed_gateway_is_resumed(tmp_path):
    """The gateway kills itself after it has stored the rows."""
    cluster = start_cluster(tmp_path / "cluster", node_count=1, gateway_count=1)
    script = """
import asyncio, os, signal, sys
from dataclasses import replace
from pathlib import Path
from draftmark.cluster.admin import open_admin_context
from draftmark.cluster.directory import ClusterDirectory
from draftmark.gateway.api import QueryRequest
from draftmark.gateway.service import GatewayService
from draftmark.gateway.shared_read import SharedReads

async def run_insert(path, gateway_id, token, sql):
    directory = ClusterDirectory(Path(path) / "cluster")
    config = directory.get_gateway_config(directory.read_layout(), gateway_id)
    async with open_admin_context(replace(config, gateway_id="killed", cache_directory=Path(path))) as context:
        gateway = GatewayService(context, SharedReads())
        gateway._wait_for_rows = lambda tick: os.killpg(0, signal.SIGKILL)
        async with gateway.serve():
            await gateway.execute_statement(QueryRequest(sql), await gateway.authenticate_token(token))

asyncio.run(run_insert(*sys.argv[1:]))
"""
    try:
        with Session(cluster.gateways[0].http_url, cluster.token) as session:
            table = session.create_table("n BIGINT")
            sql = f"INSERT INTO {table} VALUES (1), (2)"
            arguments = [sys.executable, "-c", script, tmp_path, cluster.gateways[0].gateway_id, cluster.token, sql]
            assert subprocess.run(arguments, check=False, start_new_session=True).returncode == -signal.SIGKILL
            assert count_rows(session, table) == 2
            with psycopg.connect(cluster.gateways[0].postgres_url, autocommit=True) as connection:
                for expected_count in (2, 4):
                    connection.execute(sql)
                    assert count_rows(session, table) == expected_count
    finally:
        stop_cluster(tmp_path / "cluster")


@pytest.mark.parametrize("check_count", [0, 1, 2])
def test_commit_of_a_disconnected_client_is_resumed(cluster, session, open_gateway, check_count):
    table = session.create_table("n BIGINT")
    request = QueryRequest(f"INSERT INTO {table} VALUES (1)")

    async def run_commit():
        async with open_gateway() as gateway:
            user = await gateway.authenticate_token(cluster.token)
            require_client = Mock(side_effect=[*[None] * check_count, ConnectionResetError])
            with pytest.raises(ConnectionResetError):
                await gateway.commit_inserts(
                    [await gateway.prepare_insert(request, user)], request, user, require_client
                )

    asyncio.run(run_commit())
    assert count_rows(session, table) == min(check_count, 1)
    session.run_query(request.sql)
    assert count_rows(session, table) == 1


def test_client_retries_an_insert_whose_response_is_lost(cluster, session, monkeypatch):
    table, send_request, lost_responses = session.create_table("n BIGINT"), httpx.Client.request, []

    def lose_first_response(*arguments, **options):
        response = send_request(*arguments, **options)
        if response.request.method == "POST" and not lost_responses:
            lost_responses.append(response.status_code)
            raise httpx.ReadError("connection reset")
        return response

    monkeypatch.setattr(httpx.Client, "request", lose_first_response)
    with draftmark.connect([gateway.http_url for gateway in cluster.gateways], cluster.token) as client:
        for expected_count in (1, 2):
            assert client.query(f"/* comment */ insert INTO {table} VALUES (1)").command == "INSERT 0 1"
            assert count_rows(session, table) == expected_count
    assert lost_responses == [200]


def test_postgres_key_serves_one_commit(cluster, session):
    table = session.create_table("n BIGINT")
    sql = f"INSERT INTO {table} VALUES (1)"
    with psycopg.connect(cluster.gateways[0].postgres_url, autocommit=True) as connection:
        connection.execute("SET draftmark.idempotency_key = 'k'")
        connection.execute(sql)
        connection.execute(f"BEGIN; SET LOCAL draftmark.idempotency_key = 'k'; {sql}; COMMIT")
        assert count_rows(session, table) == 1
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
            connection.execute(f"SET draftmark.idempotency_key = 'k'; {sql}, (2)")
    options = "-c draftmark.idempotency_key=k"
    with psycopg.connect(cluster.gateways[1].postgres_url, autocommit=True, options=options) as connection:
        for expected_count in (1, 2):
            connection.execute(f"RESET ALL; {sql}")
            assert count_rows(session, table) == expected_count


def test_concurrent_equal_inserts_are_all_stored(session, other_session):
    table = session.create_table("n BIGINT")
    with ThreadPoolExecutor(6) as executor:
        list(executor.map(lambda each: each.run_query(f"INSERT INTO {table} VALUES (1)"), [session, other_session] * 3))
    assert count_rows(session, table) == 6


async def begin_attempt(coordinator, request_id, attempt_index=0, is_key_used=False):
    attempt = InsertAttempt(coordinator, b"digest", {"table": 0}, (request_id, attempt_index))
    await attempt.begin_attempt(AsyncMock(return_value=is_key_used), time.monotonic() + 60)
    return attempt


def test_takeover_fences_a_paused_attempt_and_gives_its_retry_another_key(monkeypatch):
    monkeypatch.setattr(insert_attempts, "LEASE_S", 0.0)

    async def run_attempts():
        coordinator = MemoryCoordinator()
        paused, second = await begin_attempt(coordinator, "a"), await begin_attempt(coordinator, "b")
        assert second.record.idempotency_key == paused.record.idempotency_key
        await second.finish_attempt(0)
        with pytest.raises(SupersededError):
            await paused.finish_attempt(0)
        await paused.record_failure()
        retry = await begin_attempt(coordinator, "a", 1)
        assert retry.record.idempotency_key != paused.record.idempotency_key
        await retry.record_failure()
        second_retry = await begin_attempt(coordinator, "b", 1, is_key_used=True)
        assert second_retry.record.idempotency_key == paused.record.idempotency_key

    asyncio.run(run_attempts())


def test_delayed_attempt_leaves_no_record_after_its_retry():
    async def run_attempts():
        coordinator = MemoryCoordinator()
        first, retry = await begin_attempt(coordinator, "a"), await begin_attempt(coordinator, "a", 1)
        assert retry.record.idempotency_key == first.record.idempotency_key
        await retry.finish_attempt(0)
        await first.record_failure()
        with pytest.raises(SupersededError):
            await begin_attempt(coordinator, "a")
        assert not (await begin_attempt(coordinator, "b")).is_resumed

    asyncio.run(run_attempts())
