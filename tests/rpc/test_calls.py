import asyncio
import random
import socket
from contextlib import asynccontextmanager, suppress
from unittest import mock

import pytest
import uvloop

from draftmark.cluster.certificates import issue_certificate
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.process.tls import create_client_context
from draftmark.rpc import Empty, Method, RpcClient, RpcServer
from draftmark.rpc import server as rpc_server
from draftmark.rpc.client import MAX_CONNECTING_COUNT, MAX_ONE_WAY_QUEUED_BYTES
from draftmark.rpc.frames import FrameKind, Message
from tests.waiting import wait_until

SECRET = "the-secret-of-this-test"
ECHO = Method("echo", bytes, bytes)
FAIL = Method("fail", str, Empty)
BLOCK = Method("block", Empty, Empty)


class Proxy:
    """Forwards TCP connections and records their bytes. Connections can be made to go silent."""

    def __init__(self, port):
        self.port = port
        self.recordings = []  # Two per connection: client to server, then server to client.
        self.silent_count = 0  # The connections before this index forward nothing.

    async def forward_connection(self, reader, writer):
        index = len(self.recordings) // 2
        self.recordings += [bytearray(), bytearray()]
        server_reader, server_writer = await asyncio.open_connection("127.0.0.1", self.port)

        async def forward(source, target, recording):
            with suppress(OSError):
                while data := await source.read(1 << 20):
                    recording += data
                    if index >= self.silent_count:
                        target.write(data)
            target.close()

        await asyncio.gather(
            forward(reader, server_writer, self.recordings[2 * index]),
            forward(server_reader, writer, self.recordings[2 * index + 1]),
        )


@asynccontextmanager
async def open_peers(server_tls=None, client_tls=None, client_secret=SECRET, check_interval_s=1.0):
    server, client = RpcServer(SECRET, server_tls), RpcClient(client_secret, client_tls, check_interval_s)
    server.received = []

    async def echo(body):
        server.received.append(body)
        return body

    async def fail(code):
        raise DraftmarkError(ErrorCode(code), "the cause")

    server.register(ECHO, echo)
    server.register(FAIL, fail)
    server.register(BLOCK, lambda _: asyncio.Future())
    port = await server.start("127.0.0.1", 0)
    try:
        yield server, client, f"127.0.0.1:{port}"
    finally:
        await client.close()
        await server.close()


@asynccontextmanager
async def open_proxy(address):
    proxy = Proxy(int(address.split(":")[1]))
    listener = await asyncio.start_server(proxy.forward_connection, "127.0.0.1", 0)
    yield proxy, f"127.0.0.1:{listener.sockets[0].getsockname()[1]}"
    listener.close()


async def capture_error(call):
    with pytest.raises(DraftmarkError) as caught:
        await call
    return caught.value


@pytest.mark.parametrize("run", [asyncio.run, uvloop.run])
@pytest.mark.parametrize("has_tls", [False, True])
def test_concurrent_calls_of_all_sizes(run, has_tls, tmp_path):
    tls = issue_certificate(tmp_path, tmp_path, ["127.0.0.1"]) if has_tls else None
    bodies = [random.Random(size).randbytes(size) for size in [0, 1, 20_000, 300_000, 5_000_000] * 5]

    async def run_test():
        async with open_peers(tls, tls) as (_, client, address):
            assert await asyncio.gather(*(client.call(address, ECHO, body, 30) for body in bodies)) == bodies

    run(run_test())


def test_a_tls_handshake_that_outlasts_the_server_gets_no_service(tmp_path):
    tls = issue_certificate(tmp_path, tmp_path, ["127.0.0.1"])

    async def run_test():
        server = RpcServer("secret", tls)
        reader, writer = await asyncio.open_connection("127.0.0.1", await server.start("127.0.0.1", 0))
        await asyncio.sleep(0.1)  # Lets the server accept the connection.
        await server.close()
        with suppress(OSError):
            await writer.start_tls(create_client_context(tls), server_hostname="127.0.0.1")
            assert await reader.read(100) == b""
        writer.close()

    uvloop.run(run_test())


def test_connections_that_closed_in_the_listen_queue_get_no_tls_handshake(tmp_path, monkeypatch):
    tls = issue_certificate(tmp_path, tmp_path, ["127.0.0.1"])
    create_connection = mock.Mock(wraps=rpc_server._ServerConnection)
    monkeypatch.setattr(rpc_server, "_ServerConnection", create_connection)

    async def run_test():
        async with open_peers(tls, tls) as (_, client, address):
            for _ in range(100):  # The server's event loop does not run meanwhile.
                with socket.create_connection(("127.0.0.1", int(address.split(":")[1]))) as connection:
                    connection.sendall(b"\x16\x03\x01")  # The start of a ClientHello.
            assert await client.call(address, ECHO, b"body", 60) == b"body"

    uvloop.run(run_test())
    assert create_connection.call_count == 1


def test_small_call_completes_during_a_large_transfer():
    async def run_test():
        async with open_peers() as (server, client, address):
            await client.call(address, ECHO, b"", 30)
            large_call = asyncio.create_task(client.call(address, ECHO, bytes(100 << 20), 60))
            await asyncio.sleep(0)
            await client.call(address, ECHO, b"small", 60)
            assert server.received == [b"", b"small"]
            assert len(await large_call) == 100 << 20

    uvloop.run(run_test())


def test_one_way_messages_arrive_in_order():
    bodies = [bytes([index]) * (1_000_000 if index % 7 == 0 else 10) for index in range(50)]

    async def run_test():
        async with open_peers() as (server, client, address):
            for body in bodies:
                client.send(address, ECHO, body)
            await wait_until(lambda: len(server.received) == len(bodies))
            assert server.received == bodies

    uvloop.run(run_test())


def test_one_way_messages_past_the_queue_limit_are_dropped():
    body = bytes(MAX_ONE_WAY_QUEUED_BYTES // 4)

    async def run_test():
        async with open_peers() as (server, client, address):
            for _ in range(10):
                client.send(address, ECHO, body)
            await wait_until(lambda: len(server.received) == 4)
            client.send(address, ECHO, b"last")
            await wait_until(lambda: server.received[-1] == b"last")
            assert len(server.received) == 5

    uvloop.run(run_test())


def test_errors_cross_the_wire():
    async def run_test():
        async with open_peers() as (server, client, address):
            error = await capture_error(client.call(address, FAIL, "not_primary", 30))
            assert (error.code, error.message) == (ErrorCode.NOT_PRIMARY, "the cause")
            assert (await capture_error(client.call(address, FAIL, "no such code", 30))).code == ErrorCode.INTERNAL
            assert (await capture_error(client.call(address, FAIL, 5, 30))).code == ErrorCode.INVALID_REQUEST
            assert (await capture_error(client.call(address, BLOCK, Empty(), 0.05))).code == ErrorCode.TIMEOUT
            server.unregister(FAIL)
            assert (await capture_error(client.call(address, FAIL, "timeout", 30))).code == ErrorCode.UNAVAILABLE
            assert await client.call(address, ECHO, b"usable", 30) == b"usable"

    uvloop.run(run_test())


def test_closed_server_fails_calls_and_a_restarted_one_is_reached_again():
    async def run_test():
        async with open_peers() as (server, client, address):
            blocked_call = asyncio.create_task(client.call(address, BLOCK, Empty(), 30))
            await client.call(address, ECHO, b"", 30)
            await server.close()
            assert (await capture_error(blocked_call)).code == ErrorCode.UNAVAILABLE
            assert (await capture_error(client.call(address, ECHO, b"", 30))).code == ErrorCode.UNAVAILABLE
            await server.start("127.0.0.1", int(address.split(":")[1]))
            assert await client.call(address, ECHO, b"again", 30) == b"again"

    uvloop.run(run_test())


def test_half_open_connection_is_replaced_but_a_slow_handler_is_not_a_failure():
    async def run_test():
        async with open_peers(check_interval_s=0.03) as (_, client, address), open_proxy(address) as (proxy, address):
            assert (await capture_error(client.call(address, BLOCK, Empty(), 1.0))).code == ErrorCode.TIMEOUT
            proxy.silent_count = 1
            error = await capture_error(client.call(address, ECHO, b"", 30))
            assert error.code == ErrorCode.UNAVAILABLE and "ping" in error.message
            assert await client.call(address, ECHO, b"again", 30) == b"again"

    uvloop.run(run_test())


def test_only_a_used_connection_is_pinged():
    async def run_test():
        async with open_peers(check_interval_s=0.03) as (_, client, address), open_proxy(address) as (proxy, address):
            await client.call(address, ECHO, b"", 30)
            sent_bytes = len(proxy.recordings[0])
            await asyncio.sleep(0.3)
            assert len(proxy.recordings[0]) == sent_bytes
            proxy.silent_count = 1

            def is_reconnected():
                client.send(address, ECHO, b"")
                return len(proxy.recordings) > 2

            await wait_until(is_reconnected)

    uvloop.run(run_test())


def test_liveness_probe_keeps_the_connection_to_a_silent_peer_open_until_its_timeout():
    async def run_test():
        async with open_peers(check_interval_s=0.03) as (_, client, address), open_proxy(address) as (proxy, address):
            await client.call(address, ECHO, b"", 30)
            proxy.silent_count = 1
            long_call = asyncio.create_task(capture_error(client.call(address, BLOCK, Empty(), 30)))
            error = await capture_error(client.call(address, ECHO, b"", 1.0, is_liveness_probe=True))
            assert error.code == ErrorCode.TIMEOUT
            assert "ping" in (await long_call).message

    uvloop.run(run_test())


def test_silent_peers_do_not_block_connections_to_others(monkeypatch):
    async def run_test():
        async with open_peers(check_interval_s=60) as (_, client, address):
            loop = asyncio.get_running_loop()
            create_connection, attempted_ports = loop.create_connection, []

            async def connect_or_hang(factory, host, port, **options):
                attempted_ports.append(port)
                return await (asyncio.Future() if host == "silent" else create_connection(factory, host, port))

            monkeypatch.setattr(loop, "create_connection", connect_or_hang)
            for port in range(1, 3 * MAX_CONNECTING_COUNT + 1):
                client.send(f"silent:{port}", ECHO, b"")
            await asyncio.sleep(0)
            await asyncio.sleep(0)
            assert len(attempted_ports) == MAX_CONNECTING_COUNT
            assert await client.call(address, ECHO, b"reachable", 30) == b"reachable"

    asyncio.run(run_test())


def test_wrong_secret_is_refused():
    async def run_test():
        async with open_peers(client_secret="another-secret") as (server, client, address):
            assert "different cluster secret" in (await capture_error(client.call(address, ECHO, b"x", 30))).message
            assert server.received == []

    uvloop.run(run_test())


def test_secret_is_never_sent_and_a_recorded_session_cannot_be_replayed():
    async def run_test():
        async with open_peers() as (server, client, address), open_proxy(address) as (proxy, proxy_address):
            await client.call(proxy_address, ECHO, b"once", 30)
            assert SECRET.encode() not in b"".join(proxy.recordings)
            request = b"".join(Message(FrameKind.REQUEST, ECHO.method_id, 1, memoryview(b"\xc4\x00")).take_frame())
            for stream in (proxy.recordings[0], request):
                reader, writer = await asyncio.open_connection("127.0.0.1", proxy.port)
                writer.write(stream)
                with suppress(ConnectionResetError):
                    await reader.read()
                writer.close()
            assert server.received == [b"once"]

    uvloop.run(run_test())


@pytest.mark.parametrize("fault", ["other_ca", "wrong_host_name", "no_tls"])
def test_tls_refuses_an_untrusted_peer(fault, tmp_path):
    host_name = "other.example" if fault == "wrong_host_name" else "127.0.0.1"
    server_tls = issue_certificate(tmp_path / "ca", tmp_path / "server", [host_name])
    client_ca = tmp_path / ("other_ca" if fault == "other_ca" else "ca")
    client_tls = issue_certificate(client_ca, tmp_path / "client", ["127.0.0.1"])
    client_tls.ca_file.write_bytes(server_tls.ca_file.read_bytes())

    async def run_test():
        client_config = None if fault == "no_tls" else client_tls
        async with open_peers(server_tls, client_config, check_interval_s=0.1) as (server, client, address):
            assert (await capture_error(client.call(address, ECHO, b"x", 30))).code == ErrorCode.UNAVAILABLE
            assert server.received == []

    uvloop.run(run_test())
