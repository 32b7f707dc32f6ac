"""Routes calls around a cut link, through a third node. journal/cut-links-and-slow-disks.md has the design.

A silent peer is either down or behind a cut link. Only in the second case does another node reach it.
"""

import asyncio
import logging
import time
from collections.abc import Callable
from typing import TYPE_CHECKING

import msgspec

from draftmark.concurrency.tasks import cancel_tasks
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.rpc.method import PURPOSES, Empty, Method
from draftmark.rpc.server import RpcServer

if TYPE_CHECKING:
    from draftmark.rpc.client import RpcClient

logger = logging.getLogger(__name__)

MAX_SILENT_PEER_COUNT = 256
# In the client's check intervals.
_PROBE_TIMEOUT = 2.0
_CONFIRMATION_TIMEOUT = 0.5
_MAX_SEARCH_DELAY = 8.0
_NOTICE_LIFETIME = 6.0
_HEALED_PROBE_COUNT = 4  # A detour ends after this many direct probes in a row, so a flapping link is not used.


class EncodedCall(msgspec.Struct, frozen=True, array_like=True, gc=False):
    address: str
    method_id: int
    method_name: str
    body: memoryview
    timeout_s: float | None  # None for a one-way message.
    is_liveness_probe: bool = False


FORWARD_METHODS = {purpose: Method(f"rpc.forward_{purpose}", EncodedCall, memoryview, purpose) for purpose in PURPOSES}
_PROBE = Method("rpc.probe", str, Empty)  # Takes the caller's name if it uses a detour, and otherwise "".


class Detours:
    """One process's detours. Until `list_relays` is set, there are none."""

    def __init__(self, client: "RpcClient", check_interval_s: float) -> None:
        self.relays: dict[str, str] = {}  # The address of the forwarding node, by the peer's address.
        self.process_name = ""
        # Returns the addresses of a few nodes that might reach the given one.
        self.list_relays: Callable[[str], list[str]] = lambda _: []
        self._client = client
        self._interval_s = check_interval_s
        self._tasks: dict[str, asyncio.Task[None]] = {}
        self._notice_times_s: dict[str, float] = {}

    def serve_forwarding(self, server: RpcServer, is_node_address: Callable[[str], bool]) -> None:
        """Forward the calls of other processes: over one hop, and only to the nodes of the cluster."""

        async def forward_call(call: EncodedCall) -> memoryview:
            if not is_node_address(call.address):
                raise DraftmarkError(ErrorCode.UNAVAILABLE, f"no node is registered at address {call.address}")
            if call.timeout_s is None:
                self._client.send_encoded(call)
                return memoryview(b"")
            return await self._client.call_encoded(call)

        async def answer_probe(caller_name: str) -> Empty:
            if caller_name:
                self._notice_times_s[caller_name] = time.monotonic()
            return Empty()

        server.register(_PROBE, answer_probe)
        for method in FORWARD_METHODS.values():
            server.register(method, forward_call)

    def list_indirect_callers(self) -> list[str]:
        """Return the names of the processes that reach this one only through a detour."""
        min_time_s = time.monotonic() - _NOTICE_LIFETIME * self._interval_s
        self._notice_times_s = {name: time_s for name, time_s in self._notice_times_s.items() if time_s > min_time_s}
        return sorted(self._notice_times_s)

    def record_silence(self, address: str) -> None:
        if address not in self._tasks and len(self._tasks) < MAX_SILENT_PEER_COUNT:
            self._tasks[address] = asyncio.create_task(self._maintain_detour(address))
            self._tasks[address].add_done_callback(lambda _: self._tasks.pop(address))

    def record_contact(self, address: str) -> None:
        if address in self._tasks and address not in self.relays:
            self._tasks[address].cancel()

    async def close(self) -> None:
        await cancel_tasks(self._tasks.values())

    async def _maintain_detour(self, address: str) -> None:
        """Run until the direct link works, or no node is registered at `address`."""
        delay = 1.0
        try:
            while candidates := self.list_relays(address):
                relay = await self._find_relay(address, candidates)
                # A peer that was only busy answers both ways at about the same time. It may stall again before it
                # reads this probe, so its answer to an earlier ping or call counts too.
                if address not in self.relays and (
                    await self._probe_peer(address, None, _CONFIRMATION_TIMEOUT)
                    or self._client.has_direct_contact(address)
                ):
                    return
                if relay is None:
                    self.relays.pop(address, None)
                    await asyncio.sleep(delay * self._interval_s)
                    delay = min(2 * delay, _MAX_SEARCH_DELAY)
                elif await self._use_relay(address, relay):
                    return
        finally:
            self.relays.pop(address, None)

    async def _use_relay(self, address: str, relay: str) -> bool:
        """Return True once the direct link has healed, or False once `relay` fails."""
        logger.warning("the link to %s is cut; forwarding calls through %s", address, relay)
        self.relays[address] = relay
        self._client.close_connection(address, "the link is cut")
        success_count = 0
        while await self._probe_peer(address, relay, caller_name=self.process_name):
            success_count = success_count + 1 if await self._probe_peer(address, None) else 0
            if success_count == _HEALED_PROBE_COUNT:
                logger.info("the link to %s works again", address)
                return True
            await asyncio.sleep(self._interval_s)
        return False

    async def _find_relay(self, address: str, candidates: list[str]) -> str | None:
        async def try_relay(relay: str) -> str | None:
            return relay if await self._probe_peer(address, relay) else None

        attempts = [asyncio.create_task(try_relay(relay)) for relay in candidates]
        try:
            pending = set(attempts)
            while pending:
                done, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
                if relay := next(filter(None, (attempt.result() for attempt in done)), None):
                    return relay
            return None
        finally:
            await cancel_tasks(attempts)

    async def _probe_peer(
        self, address: str, relay: str | None, timeout: float = _PROBE_TIMEOUT, caller_name: str = ""
    ) -> bool:
        try:
            await self._client.call_through(relay, address, _PROBE, caller_name, timeout * self._interval_s)
        except DraftmarkError:
            return False
        return True
