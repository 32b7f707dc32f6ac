"""The client of the embedded coordinator, and the RPC methods of its server."""

import asyncio
import logging
from collections.abc import AsyncIterator, Mapping

import msgspec

from draftmark.config import CoordinatorConfig
from draftmark.coordinator.base import (
    Entry,
    Fence,
    Inspection,
    MemberHealth,
    Snapshot,
    require_revision,
    throttle_watch,
    validate_transaction,
)
from draftmark.coordinator.memory import Changes
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.rpc import Method, RpcClient
from draftmark.rpc.method import RequestT, ResponseT

logger = logging.getLogger(__name__)

_CALL_TIMEOUT_S = 5.0
_LONG_POLL_S = 30.0


class ReadEntryRequest(msgspec.Struct, frozen=True):
    incarnation: bytes  # In every request. Unless it is empty, a server with another one answers FORBIDDEN.
    key: str


class ReadEntryResponse(msgspec.Struct, frozen=True):
    entry: Entry | None


class ReadChangesRequest(msgspec.Struct, frozen=True):
    incarnation: bytes
    prefix: str
    after_revision: int
    wait_s: float  # How long the server may wait for a change before it answers with none.


class CommitRequest(msgspec.Struct, frozen=True):
    incarnation: bytes
    expected: dict[str, int]
    writes: dict[str, bytes | None]


class CommitResponse(msgspec.Struct, frozen=True):
    revision: int | None


READ_ENTRY = Method("coordinator.read_entry", ReadEntryRequest, ReadEntryResponse)
READ_CHANGES = Method("coordinator.read_changes", ReadChangesRequest, Changes)
COMMIT = Method("coordinator.commit", CommitRequest, CommitResponse)


class EmbeddedCoordinator:
    def __init__(self, config: CoordinatorConfig, secret: str, fence: Fence | None = None) -> None:
        self._fence = fence or Fence(b"")
        self._address = config.endpoints[0]
        self._client = RpcClient(secret, config.tls)

    async def read_entry(self, key: str) -> Entry | None:
        return (await self._call(READ_ENTRY, ReadEntryRequest(self._fence.incarnation, key))).entry

    async def read_prefix(self, prefix: str, previous: Snapshot | None = None) -> Snapshot:
        previous = Snapshot() if previous is None else previous
        return (await self._read_changes(prefix, previous.revision, 0)).apply_to(previous)

    async def read_recent_prefix(self, prefix: str, min_revision: int) -> Snapshot:
        return await self.read_prefix(prefix)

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

    async def read_majority(self, key: str, min_revision: int = 0) -> list[Entry | None]:
        return [require_revision(key, await self.read_entry(key), min_revision)]

    async def commit_transaction(self, expected: Mapping[str, int], writes: Mapping[str, bytes | None]) -> int | None:
        validate_transaction(expected, writes)
        return (await self._call(COMMIT, CommitRequest(self._fence.incarnation, dict(expected), dict(writes)))).revision

    async def watch_prefix(self, prefix: str, previous: Snapshot | None = None) -> AsyncIterator[Snapshot]:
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
        request = ReadChangesRequest(self._fence.incarnation, prefix, after_revision, wait_s)
        return await self._call(READ_CHANGES, request, wait_s)

    async def _call(self, method: Method[RequestT, ResponseT], request: RequestT, wait_s: float = 0) -> ResponseT:
        try:
            return await self._client.call(self._address, method, request, _CALL_TIMEOUT_S + wait_s)
        except DraftmarkError as error:
            if error.code == ErrorCode.FORBIDDEN:
                self._fence.has_mismatch.set()
            raise DraftmarkError(ErrorCode.UNAVAILABLE, f"the coordinator is unavailable: {error}") from None
