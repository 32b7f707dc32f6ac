"""Limits and TLS of the HTTP server, on a gateway in the test's process whose limits are lowered."""

import asyncio
import re
import socket
import ssl
import tracemalloc
from contextlib import ExitStack

import httpx
import pytest
import uvloop

from draftmark.cluster.certificates import issue_certificate
from draftmark.errors import DraftmarkError
from draftmark.gateway.api import User
from draftmark.process.tls import create_server_context
from draftmark.protocols.connection_limit import ConnectionLimit
from draftmark.protocols.http import handlers, server
from draftmark.protocols.http.channel import Channel
from draftmark.protocols.http.server import HttpServer
from tests.gateway.session import assert_error
from tests.waiting import wait_until


def run_with_server(open_gateway, token, check, server_context=None, client_context=True):
    async def run():
        async with open_gateway() as gateway:
            http_server = HttpServer(gateway, gateway.metrics.registry)
            port = await http_server.start("127.0.0.1", 0, server_context)
            url = f"{'https' if server_context else 'http'}://127.0.0.1:{port}"
            options = {"headers": {"Authorization": f"Bearer {token}"}, "timeout": 60, "trust_env": False}
            async with httpx.AsyncClient(base_url=url, verify=client_context, **options) as client:
                await check(client)
            await http_server.close()

    uvloop.run(run())


def test_ingest_past_the_in_flight_limit_gets_429(cluster, session, open_gateway, monkeypatch):
    monkeypatch.setattr(handlers, "MAX_IN_FLIGHT_INGEST_BYTES", 1)
    path, headers = f"/v1/tables/{session.create_table('x BIGINT')}/rows", {"Content-Type": "text/csv"}
    is_reading, read_body = asyncio.Event(), handlers._read_body
    monkeypatch.setattr(handlers, "_read_body", lambda *arguments: is_reading.set() or read_body(*arguments))

    async def check(client):
        may_finish = asyncio.Event()

        async def stream_body():
            yield b"x\n"
            await may_finish.wait()
            yield b"1\n"

        upload = asyncio.create_task(client.post(path, content=stream_body(), headers=headers))
        await is_reading.wait()
        response = await client.post(path, content="x\n2\n", headers=headers)
        assert_error(response, 429, "overloaded", "in flight")
        assert int(response.headers["Retry-After"]) >= 1
        may_finish.set()
        assert (await upload).json()["row_count"] == 1
        assert (await client.post(path, content="x\n2\n", headers=headers)).status_code == 200

    run_with_server(open_gateway, cluster.token, check)


def test_connection_past_the_limit_gets_429(cluster, open_gateway, monkeypatch):
    monkeypatch.setattr(server, "MAX_CONNECTION_COUNT", 1)

    async def check(client):
        assert (await client.get("/v1/tables")).status_code == 200
        async with httpx.AsyncClient(base_url=client.base_url, headers=client.headers, trust_env=False) as other:
            assert_error(await other.get("/v1/tables"), 429, "overloaded", "connections")
        assert (await client.get("/v1/tables")).status_code == 200

    run_with_server(open_gateway, cluster.token, check)


async def open_stream(stack, client, data):
    reader, writer = await asyncio.open_connection(client.base_url.host, client.base_url.port)
    stack.callback(writer.close)
    writer.write(data)
    return reader


@pytest.mark.parametrize("data", [b"", b"GET /ready HT", b"GET /v1/tables HTTP/1.1\r\nHost: x\r\n\r\n"])
def test_unauthenticated_connections_do_not_exclude_a_user(cluster, open_gateway, monkeypatch, data):
    monkeypatch.setattr(server, "MAX_CONNECTION_COUNT", 8)

    async def check(client):
        with ExitStack() as stack:
            readers = [await open_stream(stack, client, data) for _ in range(300)]
            assert (await client.get("/v1/tables")).status_code == 200
            assert b" 429 " in await asyncio.wait_for(readers[0].read(), 20)

    run_with_server(open_gateway, cluster.token, check)


def test_unfinished_tls_handshakes_are_bounded(cluster, open_gateway, monkeypatch, tmp_path):
    monkeypatch.setattr("draftmark.protocols.http.listener._MAX_HANDSHAKE_COUNT", 4)
    tls = issue_certificate(tmp_path / "ca", tmp_path / "tls", ["127.0.0.1"])

    async def check(client):
        with ExitStack() as stack:
            readers = [await open_stream(stack, client, b"") for _ in range(4)]
            assert (await client.get("/v1/tables")).status_code == 200
            assert await asyncio.wait_for(readers[0].read(), 20) == b""

    client_context = ssl.create_default_context(cafile=tls.ca_file)
    run_with_server(open_gateway, cluster.token, check, create_server_context(tls), client_context)


def test_connections_of_one_user_leave_room_for_another(cluster, session, open_gateway, monkeypatch):
    monkeypatch.setattr(server, "MAX_CONNECTION_COUNT", 8)
    session.run_query("CREATE USER large_pool PASSWORD 'secret'")
    request = b"GET /v1/tables HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer large_pool:secret\r\n\r\n"

    async def check(client):
        with ExitStack() as stack:
            lines = [await (await open_stream(stack, client, request)).readline() for _ in range(9)]
            assert [int(line.split()[1]) for line in lines] == [200] * 7 + [429] * 2
            assert (await client.get("/v1/tables")).status_code == 200

    run_with_server(open_gateway, cluster.token, check)


def test_two_users_who_fill_the_limit_do_not_exclude_the_admin(cluster, session, open_gateway, monkeypatch):
    monkeypatch.setattr(server, "MAX_CONNECTION_COUNT", 256)
    for name in ("first_pool", "second_pool"):
        session.run_query(f"CREATE USER {name} PASSWORD 'secret'")

    async def check(client):
        with ExitStack() as stack:

            async def send_request(token):
                request = f"GET /v1/tables HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\n\r\n"
                return int((await (await open_stream(stack, client, request.encode())).readline()).split()[1])

            tokens = ["first_pool:secret", "second_pool:secret"] * 129 + [cluster.token] * 2
            assert [await send_request(token) for token in tokens] == [200] * 256 + [429, 429, 200, 429]

    run_with_server(open_gateway, cluster.token, check)


def test_two_users_who_fill_the_limit_do_not_exclude_others():
    limit = ConnectionLimit(server.MAX_CONNECTION_COUNT, "connections")

    def count_accepted_connections(user_name, attempt_count):
        for index in range(attempt_count):
            try:
                limit.assign_user(object(), User(user_name, "reader"))
            except DraftmarkError:
                return index
        return attempt_count

    assert [count_accepted_connections(name, 9000) for name in ("first", "second")] == [7168, 1024]
    assert [count_accepted_connections(f"user_{index}", 9) for index in range(129)] == [8] * 128 + [0]


def test_unread_console_file_is_not_copied_for_each_connection(cluster, open_gateway, monkeypatch):
    channels, pause_writing, connection_count = set(), Channel.pause_writing, 20
    monkeypatch.setattr(Channel, "pause_writing", lambda channel: channels.add(channel) or pause_writing(channel))

    async def check(client):
        with ExitStack() as stack:
            tracemalloc.start()
            stack.callback(tracemalloc.stop)
            for _ in range(connection_count):
                connection = stack.enter_context(socket.create_connection(("127.0.0.1", client.base_url.port)))
                connection.sendall(b"GET /console/echarts.common.min.js HTTP/1.1\r\nHost: x\r\n\r\n" * 30)
            await wait_until(lambda: len(channels) == connection_count, 60)
            traces = tracemalloc.take_snapshot().filter_traces([tracemalloc.Filter(True, "*/http/console/*")]).traces
            assert sum(trace.size for trace in traces) < connection_count * 8192

    run_with_server(open_gateway, cluster.token, check)


def test_tls_serves_clients_that_trust_the_ca(cluster, open_gateway, tmp_path):
    tls = issue_certificate(tmp_path / "ca", tmp_path / "tls", ["127.0.0.1"])

    async def check(client):
        assert (await client.post("/v1/query", json={"sql": "SELECT 1"})).json()["rows"] == [[1]]

    client_context = ssl.create_default_context(cafile=tls.ca_file)
    run_with_server(open_gateway, cluster.token, check, create_server_context(tls), client_context)


async def exchange_bytes(client, data):
    """Return all that the server sends before it closes the connection."""
    reader, writer = await asyncio.open_connection(client.base_url.host, client.base_url.port)
    writer.write(data)
    response = await asyncio.wait_for(reader.read(), 20)
    writer.close()
    return response


@pytest.mark.parametrize("header", ["Authorization: Bearer {}\r", "Authorization Bearer {}", "Authorization: \0{}"])
def test_malformed_header_is_not_logged(cluster, open_gateway, caplog, header):
    async def check(client):
        request = f"GET /v1/status HTTP/1.1\r\nHost: x\r\n{header.format(cluster.token)}\r\n\r\n"
        assert b" 400 " in await exchange_bytes(client, request.encode())

    run_with_server(open_gateway, cluster.token, check)
    assert cluster.token not in caplog.text


def test_unfinished_headers_are_bounded(cluster, open_gateway):
    start, headers = b"GET /ready HTTP/1.1\r\nHost: x\r\n", b"X: %s\r\n" % (b"x" * 8000) * 3

    async def check(client):
        assert b'"limit_exceeded"' in await exchange_bytes(client, start + headers)
        assert b'"limit_exceeded"' in await exchange_bytes(client, start + b"\r\n" + start + headers)
        chunked = start + b"Transfer-Encoding: chunked\r\n\r\n1\r\nx\r\n0\r\n"
        assert b'"limit_exceeded"' in await exchange_bytes(client, chunked + headers)
        for _ in range(5):
            assert (await client.get("/ready", headers={"A": "x" * 7000, "B": "x" * 7000})).status_code == 200
        response = await client.post("/v1/query", content=bytes(30 << 20), headers={"Authorization": "Bearer x"})
        assert_error(response, 401, "unauthenticated")

    run_with_server(open_gateway, cluster.token, check)


def test_user_dropped_during_its_upload_cannot_move_a_stream(cluster, session, open_gateway):
    path = f"/v1/tables/{session.create_table('x BIGINT')}/streams/topic"
    session.run_query("CREATE USER slow_consumer PASSWORD 'secret' ROLE writer")

    async def stream_body():
        yield b'{"expected": {}, '
        await asyncio.sleep(1)
        await asyncio.to_thread(session.run_query, "DROP USER slow_consumer")
        yield b'"position": {"end_offset": 42}}'

    async def check(client):
        assert_error(await client.post(path, content=stream_body()), 401, "unauthenticated")

    run_with_server(open_gateway, "slow_consumer:secret", check)


def test_stalled_uploads_of_one_user_do_not_exclude_another(cluster, session, open_gateway):
    path = f"/v1/tables/{session.create_table('x BIGINT')}/rows"
    session.run_query("CREATE USER second_producer PASSWORD 'secret' ROLE writer")
    head = f"POST {path} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {cluster.token}\r\nContent-Length: %d\r\n\r\n"

    async def check(client):
        for size_bytes in (512 << 20, 64 << 20):
            streams = [await asyncio.open_connection(client.base_url.host, client.base_url.port) for _ in range(8)]
            for _, writer in streams:
                writer.write(head.encode() % size_bytes)
            await asyncio.sleep(1)
            assert (await client.post(path, content="x\n1\n", headers={"Content-Type": "text/csv"})).status_code == 200
            for _, writer in streams:
                writer.close()

    run_with_server(open_gateway, "second_producer:secret", check)


def encode_upload_head(table, token, headers):
    start = f"POST /v1/tables/{table}/rows HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\n"
    return f"{start}Content-Type: text/csv\r\n{headers}\r\n\r\n".encode()


def encode_uploads(table, token, row_counts):
    bodies = [b"x\n" + b"1\n" * row_count for row_count in row_counts]
    return b"".join(encode_upload_head(table, token, f"Content-Length: {len(body)}") + body for body in bodies)


def test_pipelined_requests_of_any_size_are_answered_in_order(cluster, session, open_gateway, monkeypatch):
    monkeypatch.setattr(server, "MAX_PIPELINED_BYTES", 700_000)
    table, row_counts = session.create_table("x BIGINT"), [1, 10, 20_000, 700_000, 3, 4, 900_000, 9000, 9001]
    missing = b"GET /missing HTTP/1.1\r\nHost: x\r\n%s\r\n"
    data = missing % b"" * 1000 + encode_uploads(table, cluster.token, row_counts) + missing % b"Connection: close\r\n"

    async def check(client):
        for response in await asyncio.gather(exchange_bytes(client, data), exchange_bytes(client, data)):
            assert re.findall(rb"HTTP/1.1 (\d+)", response) == [b"401"] * 1000 + [b"200"] * len(row_counts) + [b"401"]
            assert list(map(int, re.findall(rb'"row_count":(\d+)', response))) == row_counts

    run_with_server(open_gateway, cluster.token, check)


def test_refusal_of_a_pipelined_upload_follows_the_earlier_responses(cluster, session, open_gateway, monkeypatch):
    table, create_limits = session.create_table("x BIGINT"), server.ConnectionLimits

    def create_full_limits(*arguments):
        limits = create_limits(*arguments)
        limits.pipelined_bytes.reserve(server.MAX_PIPELINED_BYTES)
        return limits

    monkeypatch.setattr(server, "ConnectionLimits", create_full_limits)

    async def check(client):
        response = await exchange_bytes(client, encode_uploads(table, cluster.token, (1, 10, 20_000)))
        assert re.findall(rb"HTTP/1.1 (\d+)", response) == [b"200", b"200", b"429"]
        assert (await client.post("/v1/query", json={"sql": "SELECT 1" + " " * 500_000})).status_code == 200

    run_with_server(open_gateway, cluster.token, check)
    assert session.run_query(f"SELECT COUNT(*) FROM {table}", mode="exact")["rows"][0][0] == 11


def test_malformed_chunk_of_a_running_upload_gets_400(cluster, session, open_gateway, monkeypatch):
    table = session.create_table("x BIGINT")
    is_reading, read_body = asyncio.Event(), handlers._read_body
    monkeypatch.setattr(handlers, "_read_body", lambda *arguments: is_reading.set() or read_body(*arguments))

    async def check(client):
        reader, writer = await asyncio.open_connection(client.base_url.host, client.base_url.port)
        writer.write(encode_upload_head(table, cluster.token, "Transfer-Encoding: chunked") + b"4\r\nx\n1\n\r\n")
        await is_reading.wait()
        writer.write(b"zz\r\n")
        response = await asyncio.wait_for(reader.read(), 20)
        writer.close()
        assert re.findall(rb"HTTP/1.\d (\d+)", response) == [b"400"]

    run_with_server(open_gateway, cluster.token, check)
    assert session.run_query(f"SELECT COUNT(*) FROM {table}", mode="exact")["rows"][0][0] == 0


def test_upload_during_an_orderly_stop_is_not_taken_for_oversized_headers(cluster, session, open_gateway, monkeypatch):
    data = encode_uploads(session.create_table("x BIGINT"), cluster.token, [20_000])
    is_reading, read_body = asyncio.Event(), handlers._read_body
    monkeypatch.setattr(handlers, "_read_body", lambda *arguments: is_reading.set() or read_body(*arguments))

    async def run():
        async with open_gateway() as gateway:
            http_server = HttpServer(gateway, gateway.metrics.registry)
            reader, writer = await asyncio.open_connection("127.0.0.1", await http_server.start("127.0.0.1", 0, None))
            writer.write(data[:1000])
            await is_reading.wait()
            for connection in http_server._connections:  # The first step of `close`.
                connection.close_after_response()
            writer.write(data[1000:])
            await http_server.close()
            assert b" 413 " not in await reader.read()
            writer.close()

    asyncio.run(run())


@pytest.mark.parametrize("protocol", ["h2c", "websocket"])
@pytest.mark.parametrize("row_count", [1, 100_000])
def test_response_to_an_upgrade_offer_ends_the_connection(cluster, session, open_gateway, protocol, row_count):
    table, body = session.create_table("x BIGINT"), b"x\n" + b"1\n" * row_count
    headers = f"Connection: Upgrade\r\nUpgrade: {protocol}\r\nContent-Length: {len(body)}"
    offer = encode_upload_head(table, cluster.token, headers) + body

    async def check(client):
        reader, writer = await asyncio.open_connection(client.base_url.host, client.base_url.port)
        writer.write(offer + encode_uploads(table, cluster.token, [5]))
        head = await reader.readuntil(b"\r\n\r\n")
        assert head.startswith(b"HTTP/1.1 200")
        assert b"Connection: close" in head
        assert b"HTTP/1.1" not in await asyncio.wait_for(reader.read(), 20)
        writer.close()

    run_with_server(open_gateway, cluster.token, check)
    assert session.run_query(f"SELECT COUNT(*) FROM {table}", mode="exact")["rows"][0][0] == row_count
