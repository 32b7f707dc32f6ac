"""A write that its client has abandoned is not stored after a later one, and an outdated catalog loses no row."""

import asyncio
import itertools
import socket
import time
from types import SimpleNamespace

import pyarrow as pa
import pytest

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.admission import CapacityLimit
from draftmark.gateway.api import QueryRequest
from draftmark.ingest import write_order
from draftmark.ingest.messages import WRITE, PrimaryTime, WriteOrder
from draftmark.ingest.write_order import PrimaryClock, WriteFence
from draftmark.protocols.postgres.connection import ClientReader, PostgresConnection
from draftmark.storage.commands import AppendRows, OpenBatch, decode_entry


def read_rows(session, table):
    return session.run_query(f"SELECT * FROM {table} ORDER BY 1, 2", mode="exact")["rows"]


async def delay_command(gateway, monkeypatch, command_type, start_write):
    """Return the task of a write, once a message with such a command is in flight, and the event that delivers it."""
    call_primary, is_sent, is_delivered = gateway._shard_client.call_primary, asyncio.Event(), asyncio.Event()

    async def call_with_delay(shard_id, method, request, timeout_s):
        if method is WRITE and any(isinstance(each, command_type) for each in decode_entry(request.entry)):
            is_sent.set()
            await is_delivered.wait()
        return await call_primary(shard_id, method, request, timeout_s)

    monkeypatch.setattr(gateway._shard_client, "call_primary", call_with_delay)
    task = asyncio.create_task(start_write())
    await is_sent.wait()
    return task, is_delivered


@pytest.mark.parametrize("command_type", [OpenBatch, AppendRows])
@pytest.mark.parametrize(
    ("columns", "later_sql", "is_abandoned", "expected_rows"),
    [
        ("id BIGINT PRIMARY KEY, n BIGINT", "INSERT INTO {} VALUES (1, 2)", True, [[1, 2]]),
        ("id BIGINT PRIMARY KEY, n BIGINT", "INSERT INTO {} VALUES (1, 2)", False, [[1, 1]]),
        ("id BIGINT, n BIGINT", "DELETE FROM {} WHERE id = 1", True, []),
        ("id BIGINT, n BIGINT", "TRUNCATE {}", False, [[1, 1]]),
    ],
)
def test_delayed_batch_is_stored_after_a_later_write_only_if_its_client_waits(
    cluster, session, open_gateway, monkeypatch, command_type, columns, later_sql, is_abandoned, expected_rows
):
    table = session.create_table(columns)

    async def run_writes():
        async with open_gateway() as gateway:
            user = await gateway.authenticate_token(cluster.token)
            schema = await gateway.get_table(table, user)
            await gateway.insert_rows(schema, pa.table({"id": [1], "n": [0]}), None, user)
            rows = pa.table({"id": [1], "n": [1]})
            task, is_delivered = await delay_command(
                gateway, monkeypatch, command_type, lambda: gateway.insert_rows(schema, rows, "key", user)
            )
            if is_abandoned:
                task.cancel()
            await asyncio.to_thread(session.run_query, later_sql.format(table))
            is_delivered.set()
            await asyncio.wait([task, *gateway._writer._tasks])
            assert task.cancelled() if is_abandoned else task.result()

    asyncio.run(run_writes())
    assert read_rows(session, table) == expected_rows


def test_fence_holds_later_writes_for_an_entry_that_was_refused_twice(monkeypatch):
    monkeypatch.setattr(write_order, "time", SimpleNamespace(monotonic=itertools.count(step=0.1).__next__))

    async def admit_entries():
        fence = WriteFence()
        assert not await fence.admit_entry(WriteOrder(PrimaryTime(0, fence.read_time().time_s)))
        old_time = fence.read_time()
        assert await fence.admit_entry(WriteOrder(fence.read_time(), 0.0))
        assert await fence.admit_entry(WriteOrder(old_time))
        assert not await fence.admit_entry(WriteOrder(old_time, 5.0, is_resent=True))
        resend_time = fence.read_time()
        orders = WriteOrder(fence.read_time(), 0.0), WriteOrder(resend_time, 5.0, is_resent=True)
        assert await asyncio.gather(*map(fence.admit_entry, orders)) == [True, True]

    asyncio.run(admit_entries())


async def freeze_catalog(gateway, monkeypatch):
    """Keep the lease without renewals, as for a second after the last one."""
    monkeypatch.setattr(gateway._catalog, "_is_validated_within", lambda max_age_s: True)
    await gateway._catalog.refresh(60)


def test_batch_for_a_replaced_table_is_refused_despite_a_lease(cluster, session, open_gateway, monkeypatch):
    table = session.create_table("n BIGINT")
    session.run_query(f"CREATE TABLE {table}_next (LIKE {table} INCLUDING ALL)")

    async def run_writes():
        async with open_gateway() as gateway:
            user = await gateway.authenticate_token(cluster.token)
            schema = await gateway.get_table(table, user)
            await gateway.insert_rows(schema, pa.table({"n": [1]}), None, user)
            await freeze_catalog(gateway, monkeypatch)
            await asyncio.to_thread(session.run_query, f"ALTER TABLE {table} SET (replace_with = '{table}_next')")
            with pytest.raises(DraftmarkError) as raised:
                await gateway.insert_rows(schema, pa.table({"n": [2]}), None, user)
            assert raised.value.code is ErrorCode.UNKNOWN_TABLE

    asyncio.run(run_writes())


def test_lower_version_stays_after_a_deletion_that_a_lease_hides(cluster, session, open_gateway, monkeypatch):
    table = session.create_table("id BIGINT PRIMARY KEY, revision BIGINT", "version_column = 'revision'")
    session.run_query(f"INSERT INTO {table} VALUES (1, 5)")

    async def run_writes():
        async with open_gateway() as gateway:
            user = await gateway.authenticate_token(cluster.token)
            schema = await gateway.get_table(table, user)
            await freeze_catalog(gateway, monkeypatch)
            deletion = asyncio.create_task(asyncio.to_thread(session.run_query, f"DELETE FROM {table}"))
            while not gateway._context.topology.tables[table].deletion_count:
                await gateway._context.topology.refresh()
            await gateway.insert_rows(schema, pa.table({"id": [1], "revision": [1]}), None, user)
            await deletion

    asyncio.run(run_writes())
    assert read_rows(session, table) == [[1, 1]]


def test_used_key_is_no_duplicate_after_a_truncation_that_a_lease_hides(cluster, session, open_gateway, monkeypatch):
    table = session.create_table("id BIGINT, n BIGINT")

    async def run_writes():
        async with open_gateway() as gateway:
            user = await gateway.authenticate_token(cluster.token)
            request = QueryRequest(f"INSERT INTO {table} VALUES (1, 1)", idempotency_key="key")
            await gateway.execute_statement(request, user)
            insert = await gateway.prepare_insert(request, user)
            await freeze_catalog(gateway, monkeypatch)
            await asyncio.to_thread(session.run_query, f"TRUNCATE {table}")
            await gateway.commit_inserts([insert], request, user, lambda: None)

    asyncio.run(run_writes())
    assert read_rows(session, table) == [[1, 1]]


def test_canceled_change_is_not_committed_later(cluster, session, open_gateway, monkeypatch):
    table = session.create_table("n BIGINT")

    async def run_statement():
        async with open_gateway() as gateway:
            coordinator, delayed = gateway._catalog._coordinator, []
            commit_transaction = coordinator.commit_transaction

            async def delay_first_commit(expected, writes):
                if not delayed and any(table in key for key in writes):
                    delayed.extend((expected, writes))
                    raise asyncio.CancelledError
                return await commit_transaction(expected, writes)

            monkeypatch.setattr(coordinator, "commit_transaction", delay_first_commit)
            user = await gateway.authenticate_token(cluster.token)
            with pytest.raises(asyncio.CancelledError):
                await gateway.execute_statement(QueryRequest(f"DROP TABLE {table}"), user)
            assert await commit_transaction(*delayed) is None

    asyncio.run(run_statement())


def test_overtaken_entry_is_confirmed_without_a_second_transfer(cluster, session, open_gateway, monkeypatch):
    """The link is so slow that another gateway's write overtakes every entry with rows."""
    table, transfers = session.create_table("id BIGINT PRIMARY KEY, n BIGINT"), []

    async def run_writes():
        async with open_gateway() as gateway:
            user, call_primary = await gateway.authenticate_token(cluster.token), gateway._shard_client.call_primary
            schema = await gateway.get_table(table, user)

            async def call_slowly(shard_id, method, request, timeout_s):
                if method is WRITE and any(isinstance(each, AppendRows) for each in decode_entry(request.entry)):
                    transfers.append(request)
                    await asyncio.to_thread(session.insert_columns, table, id=[1], n=[2])
                return await call_primary(shard_id, method, request, timeout_s)

            monkeypatch.setattr(gateway._shard_client, "call_primary", call_slowly)
            await gateway.insert_rows(schema, pa.table({"id": [1], "n": [1]}), None, user)

    asyncio.run(run_writes())
    assert (len(transfers), read_rows(session, table)) == (1, [[1, 1]])


def test_refusal_corrects_a_bound_that_has_run_ahead():
    fence, clock = WriteFence(), PrimaryClock()
    clock.add_sample(PrimaryTime(fence.read_time().primary_id, time.monotonic() + 1000), False)
    for is_admitted in (False, True):
        assert asyncio.run(fence.admit_entry(WriteOrder(clock.convert_time(time.monotonic())))) == is_admitted
        clock.add_sample(fence.read_time(), not is_admitted)


def test_end_of_a_connection_is_seen_behind_unread_input():
    async def close_client():
        server_socket, client_socket = socket.socketpair()
        _, writer = await asyncio.open_connection(sock=server_socket)
        writer.transport.pause_reading()
        connection = PostgresConnection(ClientReader(), writer, CapacityLimit(1, "bytes"))
        client_socket.send(b"a pipeline")
        connection.require_client()
        client_socket.close()
        with pytest.raises(ConnectionResetError):
            connection.require_client()
        writer.close()

    asyncio.run(close_client())


def test_entry_with_an_expired_piece_is_confirmed(cluster, session, open_gateway, monkeypatch):
    """A client leaves during the first transfer, and another gateway's write overtakes every transfer."""
    table, transfers = session.create_table("id BIGINT PRIMARY KEY, n BIGINT"), []

    async def run_writes():
        async with open_gateway() as gateway:
            user, call_primary = await gateway.authenticate_token(cluster.token), gateway._shard_client.call_primary
            schema, has_transfer = await gateway.get_table(table, user), asyncio.Event()

            async def call_slowly(shard_id, method, request, timeout_s):
                if method is WRITE and any(isinstance(each, AppendRows) for each in decode_entry(request.entry)):
                    transfers.append(request)
                    abandoned.cancel()
                    await asyncio.to_thread(session.insert_columns, table, id=[1], n=[2])
                    has_transfer.set()
                return await call_primary(shard_id, method, request, timeout_s)

            monkeypatch.setattr(gateway._shard_client, "call_primary", call_slowly)
            abandoned = asyncio.create_task(gateway.insert_rows(schema, pa.table({"id": [1], "n": [1]}), None, user))
            await has_transfer.wait()
            await gateway.insert_rows(schema, pa.table({"id": [1], "n": [3]}), None, user)

    asyncio.run(run_writes())
    assert len(transfers) <= 3 and read_rows(session, table) == [[1, 3]]
