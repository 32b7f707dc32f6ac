"""HTTP/1.x framing in the server and in the load benchmark, without a cluster."""

import asyncio
import json
import re
import socket
import ssl
from contextlib import asynccontextmanager

import pyarrow as pa
import pytest
import uvloop
from prometheus_client import CollectorRegistry

from draftmark.bench.load_connections import GatewayConnections
from draftmark.cluster.certificates import issue_certificate
from draftmark.gateway.api import QueryResult, StreamedResult, User
from draftmark.process.tls import create_server_context
from draftmark.protocols.http import connection
from draftmark.protocols.http.server import HttpServer

BODY = b'{"sql": "SELECT 1"}'
ROWS = pa.table({"n": [1]})


def create_rows(row_count):
    numbers = pa.array(range(row_count), pa.int64())
    return pa.table({"n": numbers, "n_low": numbers, "text": numbers.cast(pa.string())})


class FakeGateway:
    def __init__(self):
        self.is_blocked, self.was_cancelled = asyncio.Event(), asyncio.Event()
        self.requests = []

    async def authenticate_token(self, token, client_host):
        return User("ada", "admin")

    def check_readiness(self, lists_nodes):
        return {"ready": True}

    async def execute_statement(self, request, user):
        async def generate_rows():
            yield ROWS
            if request.sql == "failing stream":
                raise RuntimeError("planted")

        self.requests.append(request)
        if request.sql == "blocked":
            self.is_blocked.set()
            try:
                await asyncio.Future()
            finally:
                self.was_cancelled.set()
        if request.sql.endswith("stream"):
            return StreamedResult(ROWS, "watermark", 0.95, more_rows=generate_rows())
        return QueryResult(create_rows(int(request.sql)) if request.sql.isdigit() else ROWS, "watermark", 0.95)


@asynccontextmanager
async def open_connection():
    gateway = FakeGateway()
    server = HttpServer(gateway, CollectorRegistry())
    reader, writer = await asyncio.open_connection("127.0.0.1", await server.start("127.0.0.1", 0, None))
    async with asyncio.timeout(60):
        yield gateway, reader, writer
    writer.close()
    await server.close()


def encode_query(body=BODY, headers=b"Connection: close\r\n", version=b"1.1"):
    start = b"POST /v1/query HTTP/%b\r\nHost: x\r\nauthorization: Bearer x \r\n" % version
    return start + headers + b"Content-Length: %d\r\n\r\n" % len(body) + body


def exchange_bytes(*pieces):
    """Return the requests that ran, and all that the server sent before it closed the connection."""

    async def run():
        async with open_connection() as (gateway, reader, writer):
            for piece in pieces:
                writer.write(piece)
                for _ in range(3):
                    await asyncio.sleep(0)
            return gateway.requests, await reader.read()

    return uvloop.run(run())


def list_statuses(response):
    return list(map(int, re.findall(rb"HTTP/1.1 (\d+)", response)))


def test_requests_may_arrive_one_byte_at_a_time():
    data = encode_query(headers=b"") + encode_query()
    requests, response = exchange_bytes(*(data[index : index + 1] for index in range(len(data))))
    assert list_statuses(response) == [200, 200]
    assert [request.sql for request in requests] == ["SELECT 1"] * 2


def test_trailer_is_no_header_of_this_or_the_next_request():
    head = b"POST /v1/query HTTP/1.1\r\nAuthorization: Bearer x\r\nTransfer-Encoding: chunked\r\n\r\n"
    requests, _ = exchange_bytes(
        head + b"%x\r\n%b\r\n0\r\nIdempotency-Key: k\r\n\r\n" % (len(BODY), BODY) + encode_query()
    )
    assert [request.idempotency_key for request in requests] == [None, None]


@pytest.mark.parametrize("header", [b"Transfer-Encoding: chunked", b"Content-Length: 3", b"Content-Length: -1"])
def test_ambiguous_length_is_refused_after_the_earlier_responses(header):
    requests, response = exchange_bytes(encode_query(headers=b"") + encode_query(headers=header + b"\r\n"))
    assert (list_statuses(response), len(requests)) == ([200, 400], 1)


def test_head_has_no_body():
    _, response = exchange_bytes(b"HEAD /ready HTTP/1.1\r\n\r\nHEAD / HTTP/1.1\r\nConnection: close\r\n\r\n")
    *heads, rest = response.split(b"\r\n\r\n")
    assert ([head[:12] for head in heads], rest) == ([b"HTTP/1.1 200"] * 2, b"")


def test_stream_for_http_1_0_ends_with_the_connection():
    keep_alive = b"Connection: keep-alive\r\n"
    _, response = exchange_bytes(
        encode_query(BODY, keep_alive, b"1.0"), encode_query(b'{"sql": "stream"}', keep_alive, b"1.0")
    )
    assert re.findall(rb"Connection: (\S+)", response) == [b"keep-alive", b"close"]
    assert response.split(b"\r\n\r\n")[-1].startswith(b'{"columns":["n"],"rows":[[1],[1]],')


def test_failed_stream_has_no_last_chunk():
    _, response = exchange_bytes(encode_query(b'{"sql": "failing stream"}', b""))
    assert list_statuses(response) == [200]
    assert not response.endswith(b"0\r\n\r\n")


def test_expectation_is_answered_before_the_body():
    async def run():
        async with open_connection() as (_, reader, writer):
            writer.write(encode_query(headers=b"Expect: 100-continue\r\nConnection: close\r\n").removesuffix(BODY))
            assert list_statuses(await reader.readuntil(b"\r\n\r\n")) == [100]
            writer.write(BODY)
            assert list_statuses(await reader.read()) == [200]

    uvloop.run(run())


def test_disconnection_cancels_the_query():
    async def run():
        async with open_connection() as (gateway, _, writer):
            writer.write(encode_query(b'{"sql": "blocked"}'))
            await gateway.is_blocked.wait()
            writer.close()
            await gateway.was_cancelled.wait()

    uvloop.run(run())


def test_idle_connection_is_closed(monkeypatch):
    monkeypatch.setattr(connection, "IDLE_TIMEOUT_S", 0.05)
    assert exchange_bytes() == ([], b"")


def test_load_benchmark_reads_whole_responses_and_replaces_a_lost_connection():
    async def run():
        async with open_connection() as (_, _, writer):
            url = f"http://127.0.0.1:{writer.get_extra_info('peername')[1]}/"
            connections = GatewayConnections(url, "token", ssl.create_default_context())
            for _ in range(2):
                for body, expected_rows in ((BODY, [1]), (b'{"sql": "stream"}', [1, 1])):
                    status, content = await connections.post_query(body)
                    assert (status, pa.ipc.open_stream(content).read_all()["n"].to_pylist()) == (200, expected_rows)
                assert (await connections.post_query(b"{"))[0] == 400
                with pytest.raises(ConnectionError, match="before the end"):
                    await connections.post_query(b'{"sql": "failing stream"}')
            connections.close()

    uvloop.run(run())


def test_arrow_results_of_every_size_arrive_whole_over_tls(tmp_path):
    tls = issue_certificate(tmp_path / "ca", tmp_path / "tls", ["127.0.0.1"])

    async def run():
        server = HttpServer(FakeGateway(), CollectorRegistry())
        url = f"https://127.0.0.1:{await server.start('127.0.0.1', 0, create_server_context(tls))}"
        connections = GatewayConnections(url, "token", ssl.create_default_context(cafile=tls.ca_file))
        for row_count in (0, 100, 2000, 60_000, 200_000, 400_000):
            _, content = await connections.post_query(b'{"sql": "%d"}' % row_count)
            assert pa.ipc.open_stream(content).read_all() == create_rows(row_count)
        connections.close()
        await server.close()

    uvloop.run(run())


def test_failed_stream_for_http_1_0_ends_with_a_reset():
    with pytest.raises(ConnectionResetError):
        exchange_bytes(encode_query(b'{"sql": "failing stream"}', b"", b"1.0"))


def test_request_that_arrives_with_the_end_of_its_connection_does_not_run():
    async def run():
        async with open_connection() as (gateway, reader, writer):
            with socket.create_connection(writer.get_extra_info("peername")) as client:
                client.sendall(encode_query(b'{"sql": "abandoned"}'))
            writer.write(encode_query())
            await reader.read()
            for _ in range(20):
                await asyncio.sleep(0)
            return [request.sql for request in gateway.requests]

    assert uvloop.run(run()) == ["SELECT 1"]


@pytest.mark.parametrize("sql", [b"stream", b"1000000"])
def test_stream_for_http_1_0_ends_over_tls(tmp_path, monkeypatch, sql):
    monkeypatch.setattr("draftmark.protocols.http.result_sender._MAX_WHOLE_TABLE_BYTES", 0)
    tls = issue_certificate(tmp_path / "ca", tmp_path / "tls", ["127.0.0.1"])

    def read_response(port):
        context = ssl.create_default_context(cafile=tls.ca_file)
        plain_client = socket.create_connection(("127.0.0.1", port), timeout=30)
        with context.wrap_socket(plain_client, server_hostname="127.0.0.1", suppress_ragged_eofs=False) as client:
            client.sendall(encode_query(b'{"sql": "%b"}' % sql, b"", b"1.0"))
            return b"".join(iter(lambda: client.recv(1 << 16), b""))

    async def run():
        server = HttpServer(FakeGateway(), CollectorRegistry())
        try:
            return await asyncio.to_thread(
                read_response, await server.start("127.0.0.1", 0, create_server_context(tls))
            )
        finally:
            await server.close()

    head, body = uvloop.run(run()).split(b"\r\n\r\n")
    assert b"Content-Length" not in head
    assert len(json.loads(body)["rows"]) == (2 if sql == b"stream" else int(sql))


@pytest.mark.parametrize("method", [b"GET", b"HEAD"])
def test_probe_that_half_closes_is_answered(method):
    async def run():
        async with open_connection() as (_, _, writer):
            with socket.create_connection(writer.get_extra_info("peername"), timeout=30) as client:
                client.sendall(method + b" /ready HTTP/1.0\r\n\r\n")
                client.shutdown(socket.SHUT_WR)
                return await asyncio.to_thread(client.recv, 1 << 16)

    assert list_statuses(uvloop.run(run())) == [200]
