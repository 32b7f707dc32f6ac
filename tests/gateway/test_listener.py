import asyncio
import socket
import ssl
from contextlib import ExitStack

import pytest
import uvloop

from draftmark.cluster.certificates import issue_certificate
from draftmark.process.tls import create_server_context
from draftmark.protocols.http.listener import HttpListener

CONNECTION_COUNT = 40


class EchoProtocol(asyncio.Protocol):
    def connection_made(self, transport):
        self.transport = transport

    def data_received(self, data):
        self.transport.write(data)
        self.transport.close()


def test_waiting_connections_are_accepted_within_a_few_loop_iterations():
    protocols = []

    def create_protocol():
        protocols.append(EchoProtocol())
        return protocols[-1]

    async def run():
        listener = HttpListener(create_protocol, None)
        port = await listener.start("127.0.0.1", 0)
        with ExitStack() as stack:
            for _ in range(CONNECTION_COUNT):
                stack.enter_context(socket.create_connection(("127.0.0.1", port)))
            iteration_count = 0
            while len(protocols) < CONNECTION_COUNT:
                await asyncio.sleep(0)
                iteration_count += 1
            assert iteration_count < 10
        await listener.close()
        with pytest.raises(ConnectionRefusedError):
            socket.create_connection(("127.0.0.1", port))

    uvloop.run(run())


def test_every_connection_of_a_batch_uses_tls(tmp_path):
    tls = issue_certificate(tmp_path / "ca", tmp_path / "tls", ["127.0.0.1"])

    async def exchange_message(connection, context):
        server_hostname = context and "127.0.0.1"
        reader, writer = await asyncio.open_connection(sock=connection, ssl=context, server_hostname=server_hostname)
        writer.write(b"plain text")
        try:
            return await reader.read()
        except ConnectionResetError:
            return b""
        finally:
            writer.close()

    async def run():
        listener = HttpListener(EchoProtocol, create_server_context(tls))
        port = await listener.start("127.0.0.1", 0)
        contexts = [ssl.create_default_context(cafile=tls.ca_file), None] * 4
        connections = [socket.create_connection(("127.0.0.1", port)) for _ in contexts]
        responses = await asyncio.gather(*map(exchange_message, connections, contexts))
        assert [response == b"plain text" for response in responses] == [True, False] * 4
        await listener.close()

    uvloop.run(run())


def test_closed_tls_connection_delivers_its_buffer_after_the_default_shutdown_timeout(tmp_path, monkeypatch):
    """uvloop has the same default as asyncio, 30 s, but as a compiled constant."""
    monkeypatch.setattr(asyncio.constants, "SSL_SHUTDOWN_TIMEOUT", 0.01)
    tls, content = issue_certificate(tmp_path / "ca", tmp_path / "tls", ["127.0.0.1"]), bytes(32 << 20)
    is_closed = asyncio.Event()

    class SendingProtocol(asyncio.Protocol):
        def connection_made(self, transport):
            transport.write(content)
            transport.close()
            is_closed.set()

    async def run():
        listener = HttpListener(SendingProtocol, create_server_context(tls))
        port = await listener.start("127.0.0.1", 0)
        context = ssl.create_default_context(cafile=tls.ca_file)
        reader, writer = await asyncio.open_connection("127.0.0.1", port, ssl=context)
        await is_closed.wait()
        await asyncio.sleep(2 * asyncio.constants.SSL_SHUTDOWN_TIMEOUT)  # The loop runs timers in order.
        assert len(await reader.read()) == len(content)
        writer.close()
        await listener.close()

    asyncio.run(run())
