"""The client of the embedded coordinator, and the RPC methods of its server."""

import asyncio
import logging
from collections.abc import AsyncGenerator, Mapping
from typing import TypeVar

import msgspec

from draftmark.coordinator.base import (
    CoordinatorFence,
    Inspection,
    MemberHealth,
    Snapshot,
    VersionedValue,
    require_revision,
    throttle_watch,
    validate_transaction,
)
from draftmark.coordinator.memory import Changes
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.process.config import CoordinatorConfig
from draftmark.rpc import Method, RpcClient
from draftmark.rpc.method import RequestT

logger = logging.getLogger(__name__)

_CALL_TIMEOUT_S = 5.0
_LONG_POLL_S = 30.0


class RequiredState(msgspec.Struct, frozen=True, array_like=True):
    incarnation: bytes  # A server with another one answers FORBIDDEN. If it is empty, nothing is required.
    min_revision: int  # A server that has not reached it answers CORRUPT_DATA.


class ReadEntryRequest(msgspec.Struct, frozen=True):
    required: RequiredState
    key: str


class ReadEntryResponse(msgspec.Struct, frozen=True):
    entry: VersionedValue | None
    revision: int


class ReadChangesRequest(msgspec.Struct, frozen=True):
    required: RequiredState
    prefix: str
    after_revision: int
    wait_s: float  # How long the server may wait for a change before it answers with none.


class CommitRequest(msgspec.Struct, frozen=True):
    required: RequiredState
    expected: dict[str, int]
    writes: dict[str, bytes | None]


class CommitResponse(msgspec.Struct, frozen=True):
    revision: int | None


ResponseT = TypeVar("ResponseT", ReadEntryResponse, Changes, CommitResponse)

READ_ENTRY = Method("coordinator.read_entry", ReadEntryRequest, ReadEntryResponse)
READ_CHANGES = Method("coordinator.read_changes", ReadChangesRequest, Changes)
COMMIT = Method("coordinator.commit", CommitRequest, CommitResponse)


class EmbeddedCoordinator:
    def __init__(self, config: CoordinatorConfig, secret: str, fence: CoordinatorFence | None = None) -> None:
        self._fence = fence or CoordinatorFence(b"")
        self.incarnation = self._fence.incarnation
        self._address = config.endpoints[0]
        self._client = RpcClient(secret, config.tls)

    def get_clock_gain_s(self) -> float:
        return 0.0  # It listens only on loopback, so all processes share their clocks.

    async def read_entry(self, key: str) -> VersionedValue | None:
        return (await self._call(READ_ENTRY, ReadEntryRequest(self._get_required_state(), key))).entry

    async def read_prefix(self, prefix: str, previous: Snapshot | None = None) -> Snapshot:
        previous = Snapshot() if previous is None else previous
        return (await self._read_changes(prefix, previous.revision, 0)).apply_to(previous)

    async def read_recent_prefix(self, prefix: str, min_revision: int, previous: Snapshot | None = None) -> Snapshot:
        return await self.read_prefix(prefix, previous)

    async def list_keys(self, prefix: str) -> list[str]:
        return list(await self.read_prefix(prefix))

    async def check_members(self) -> MemberHealth:
        try:
            await self.read_entry("")
        except DraftmarkError:
            return MemberHealth(unreachable_members=(self._address,))
        return MemberHealth()

    async def inspect_members(self) -> Inspection:
        return Inspection()

    async def read_majority(self, key: str, min_revision: int = 0) -> list[VersionedValue | None]:
        return [require_revision(key, await self.read_entry(key), min_revision)]

    async def commit_transaction(self, expected: Mapping[str, int], writes: Mapping[str, bytes | None]) -> int | None:
        validate_transaction(expected, writes)
        return (
            await self._call(COMMIT, CommitRequest(self._get_required_state(), dict(expected), dict(writes)))
        ).revision

    async def watch_prefix(self, prefix: str, previous: Snapshot | None = None) -> AsyncGenerator[Snapshot, None]:
        snapshot = Snapshot() if previous is None else previous
        wait_s = 0.0
        while True:
            try:
                changes = await self._read_changes(prefix, snapshot.revision, wait_s)
            except DraftmarkError as error:
                logger.debug("watch of %s failed: %s", prefix, error)
                await asyncio.sleep(0.25)
                continue
            snapshot = changes.apply_to(snapshot)
            if changes.entries or changes.is_complete or not wait_s:
                yield snapshot
                await throttle_watch(snapshot)
            wait_s = _LONG_POLL_S

    async def close(self) -> None:
        await self._client.close()

    async def _read_changes(self, prefix: str, after_revision: int, wait_s: float) -> Changes:
        request = ReadChangesRequest(self._get_required_state(), prefix, after_revision, wait_s)
        return await self._call(READ_CHANGES, request, wait_s)

    def _get_required_state(self) -> RequiredState:
        self._fence.require_current()
        return RequiredState(self.incarnation, self._fence.revision)

    async def _call(self, method: Method[RequestT, ResponseT], request: RequestT, wait_s: float = 0) -> ResponseT:
        try:
            response = await self._client.call(self._address, method, request, _CALL_TIMEOUT_S + wait_s)
        except DraftmarkError as error:
            self._fence.is_outdated |= error.code == ErrorCode.CORRUPT_DATA
            if error.code in (ErrorCode.FORBIDDEN, ErrorCode.CORRUPT_DATA):
                self._fence.has_mismatch.set()
            raise DraftmarkError(ErrorCode.UNAVAILABLE, f"the coordinator is unavailable: {error}") from None
        self._fence.observe_revision(response.revision or 0)
        return response
