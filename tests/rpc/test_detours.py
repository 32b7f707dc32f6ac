import asyncio
from contextlib import asynccontextmanager

import pytest
import uvloop

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.rpc import Empty, Method
from draftmark.rpc.frames import HEADER
from tests.replication.local_cluster import wait_until
from tests.rpc.test_calls import BLOCK, ECHO, FAIL, open_peers


@asynccontextmanager
async def open_triangle():
    """Yield a client, a server, its address and a relay's. `client.is_cut` cuts the client from the server."""
    async with (
        open_peers(check_interval_s=0.2) as (server, client, address),
        open_peers() as (relay_server, relay_client, relay_address),
    ):
        relay_client.detours.serve_forwarding(relay_server, address.__eq__)
        client.detours.serve_forwarding(server, lambda _: False)
        client.detours.process_name, client.detours.list_relays = "caller", lambda _: [relay_address]
        get_connection, client.is_cut = client._get_connection, False

        def get_lossy_connection(peer_address):
            connection = get_connection(peer_address)
            if peer_address == address and client.is_cut:
                connection.write_control = connection.write_message = lambda *_: None
            return connection

        client._get_connection = get_lossy_connection
        yield client, server, address, relay_address


def test_calls_take_a_detour_while_the_link_is_cut():
    async def run():
        async with open_triangle() as (client, server, address, relay_address):
            assert await client.call(address, ECHO, b"direct", 60) == b"direct"
            client.is_cut = True
            with pytest.raises(DraftmarkError) as failure:
                await client.call(address, ECHO, b"lost", 60)
            assert failure.value.code == ErrorCode.UNAVAILABLE
            await wait_until(lambda: client.detours.list_indirect_callers() == ["caller"])
            assert client.detours.relays == {address: relay_address}
            large_body = bytes(3 << 20)
            assert await client.call(address, ECHO, large_body, 60) == large_body
            with pytest.raises(DraftmarkError, match="the cause") as failure:
                await client.call(address, FAIL, "not_primary", 60)
            assert failure.value.code == ErrorCode.NOT_PRIMARY
            client.send(address, ECHO, b"one-way")
            await wait_until(lambda: server.received == [b"direct", large_body, b"one-way"])
            client.is_cut = False
            await wait_until(lambda: not client.detours.relays and not client.detours.list_indirect_callers())
            assert await client.call(address, ECHO, b"healed", 60) == b"healed"

    uvloop.run(run())


def test_slow_handler_and_stopped_peer_get_no_detour():
    async def run():
        async with open_triangle() as (client, server, address, _):
            with pytest.raises(DraftmarkError, match="did not answer"):
                await client.call(address, BLOCK, Empty(), 1.0)
            assert not client.detours.relays
            await server.close()
            for _ in range(10):
                with pytest.raises(DraftmarkError):
                    await client.call(address, ECHO, b"", 60)
                await asyncio.sleep(0.1)
                assert not client.detours.relays

    uvloop.run(run())


@pytest.mark.parametrize("is_connected", [True, False])
def test_peer_that_stalls_again_after_answering_the_relay_gets_no_detour(is_connected):
    async def run():
        async with open_peers(check_interval_s=3600) as (_, client, address):
            used_relays = []

            async def find_relay(*_):
                """The peer runs once: it answers the relay, and sends a response or the start of its handshake."""
                if is_connected:
                    await client.call(address, ECHO, b"", 60)
                else:
                    handshakes = []
                    client._get_connection(address).handle_handshake = handshakes.append
                    await wait_until(lambda: handshakes)
                return "relay:1"

            async def use_relay(_, relay):
                used_relays.append(relay)
                return True

            detours = client.detours
            detours.list_relays, detours._find_relay, detours._use_relay = lambda _: ["relay:1"], find_relay, use_relay
            detours._probe_peer = lambda *_: asyncio.sleep(0, False)
            await detours._maintain_detour(address)
            assert not used_relays

    uvloop.run(run())


def test_link_that_passes_only_the_start_of_a_handshake_gets_a_detour():
    async def run():
        async with open_triangle() as (client, _, address, relay_address):
            client.is_cut = True  # The server's nonce still arrives.

            def send_and_get_relay():
                client.send(address, ECHO, b"")
                return client.detours.relays.get(address)

            await wait_until(send_and_get_relay)
            assert client.detours.relays == {address: relay_address}

    uvloop.run(run())


def test_relay_forwards_only_to_nodes():
    async def run():
        async with open_triangle() as (client, _, _, relay_address), open_peers() as (other, _, other_address):
            with pytest.raises(DraftmarkError, match="no node is registered"):
                await client.call_through(relay_address, other_address, ECHO, b"", 60)
            assert not other.received

    uvloop.run(run())


@pytest.mark.parametrize(("caller", "expected_purpose"), [("gateway", "models"), ("node", "training"), ("self", None)])
def test_server_counts_the_bytes_of_other_processes_by_purpose(caller, expected_purpose):
    method = Method("read", Empty, bytes, "models")

    async def run():
        async with open_peers() as (server, client, address):
            client.own_address = {"gateway": "", "node": "other:1", "self": address}[caller]
            server.register(method, lambda _: asyncio.sleep(0, bytes(1000)))
            await client.call(address, method, Empty(), 60)
            return {purpose: count for purpose, count in server.exchanged_bytes.items() if count}

    assert uvloop.run(run()) == ({expected_purpose: 2 * HEADER.size + 1 + 1003} if expected_purpose else {})
