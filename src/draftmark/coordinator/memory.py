"""An in-memory coordinator: the state of the embedded server, and the fake for tests."""

import asyncio
from collections import deque
from collections.abc import AsyncGenerator, Mapping

import msgspec

from draftmark.coordinator.base import (
    Inspection,
    MemberHealth,
    Snapshot,
    VersionedValue,
    require_revision,
    validate_transaction,
)

_HISTORY_LENGTH = 20_000


class Changes(msgspec.Struct, frozen=True):
    revision: int
    entries: dict[str, VersionedValue | None]
    is_complete: bool  # True if `entries` is the whole prefix, because the history did not reach back far enough.

    def apply_to(self, previous: Snapshot) -> Snapshot:
        return (Snapshot() if self.is_complete else previous).apply_changes(self.entries, self.revision)


class MemoryCoordinator:
    def __init__(self, entries: dict[str, VersionedValue] | None = None, revision: int = 1) -> None:
        self.incarnation = b""
        self.revision = revision
        self._entries = entries or {}
        self._history: deque[tuple[int, str]] = deque()  # (revision, key) of every write after `_compacted_revision`.
        self._compacted_revision = revision
        self._change_events: dict[str, asyncio.Event] = {}

    def get_clock_gain_s(self) -> float:
        return 0.0

    async def read_entry(self, key: str) -> VersionedValue | None:
        return self._entries.get(key)

    async def read_prefix(self, prefix: str, previous: Snapshot | None = None) -> Snapshot:
        return self.get_changes(prefix, 0).apply_to(Snapshot())

    async def read_recent_prefix(self, prefix: str, min_revision: int, previous: Snapshot | None = None) -> Snapshot:
        return await self.read_prefix(prefix, previous)

    async def list_keys(self, prefix: str) -> list[str]:
        return [key for key in self._entries if key.startswith(prefix)]

    async def check_members(self) -> MemberHealth:
        return MemberHealth()

    async def inspect_members(self) -> Inspection:
        return Inspection()

    async def read_majority(self, key: str, min_revision: int = 0) -> list[VersionedValue | None]:
        return [require_revision(key, self._entries.get(key), min_revision)]

    async def commit_transaction(self, expected: Mapping[str, int], writes: Mapping[str, bytes | None]) -> int | None:
        validate_transaction(expected, writes)
        if any((entry.revision if (entry := self._entries.get(key)) else 0) != expected[key] for key in expected):
            return None
        writes = {key: value for key, value in writes.items() if value is not None or key in self._entries}
        if writes:
            self.revision += 1
            for key, value in writes.items():
                self._write_key(key, value)
            for prefix in [prefix for prefix in self._change_events if any(key.startswith(prefix) for key in writes)]:
                self._change_events.pop(prefix).set()
        return self.revision

    async def watch_prefix(self, prefix: str, previous: Snapshot | None = None) -> AsyncGenerator[Snapshot, None]:
        snapshot = await self.read_prefix(prefix)
        while True:
            yield snapshot
            snapshot = (await self.wait_for_changes(prefix, snapshot.revision)).apply_to(snapshot)

    async def close(self) -> None:
        pass

    def get_changes(self, prefix: str, after_revision: int) -> Changes:
        if after_revision < self._compacted_revision:
            return Changes(self.revision, {k: v for k, v in self._entries.items() if k.startswith(prefix)}, True)
        entries = {}
        for revision, key in reversed(self._history):
            if revision <= after_revision:
                break
            if key.startswith(prefix):
                entries[key] = self._entries.get(key)
        return Changes(self.revision, entries, False)

    async def wait_for_changes(self, prefix: str, after_revision: int) -> Changes:
        while True:
            changes = self.get_changes(prefix, after_revision)
            if changes.entries or changes.is_complete:
                return changes
            await self._change_events.setdefault(prefix, asyncio.Event()).wait()

    def _write_key(self, key: str, value: bytes | None) -> None:
        if value is None:
            del self._entries[key]
        else:
            self._entries[key] = VersionedValue(value, self.revision)
        self._history.append((self.revision, key))
        if len(self._history) > _HISTORY_LENGTH:
            self._compacted_revision = self._history.popleft()[0]
