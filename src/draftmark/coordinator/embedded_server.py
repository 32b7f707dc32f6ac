"""The embedded coordinator: one process that owns a SQLite file and serves it from memory."""

import asyncio
import logging
import sqlite3
from pathlib import Path

from draftmark.coordinator import embedded
from draftmark.coordinator.base import INCARNATION_KEY, REBUILD_INSTRUCTION, VersionedValue
from draftmark.coordinator.database import EntryDatabase
from draftmark.coordinator.embedded import (
    CommitRequest,
    CommitResponse,
    ReadChangesRequest,
    ReadEntryRequest,
    ReadEntryResponse,
    RequiredState,
)
from draftmark.coordinator.memory import Changes, MemoryCoordinator
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.process.config import TlsConfig
from draftmark.rpc import RpcServer

logger = logging.getLogger(__name__)

FULL_DISK_RETRY_DELAY_S = 0.5
_FULL_DISK_MESSAGE = "the coordinator's disk is full; it takes writes again once there is space"

_Commit = tuple[int, dict[str, bytes | None]]


class EmbeddedServer:
    """Keeps two copies of the state, so that reads never wait for an fsync and never see an unsynced write.

    Transactions are evaluated against `_accepted`. After a group commit to SQLite they are replayed on `_durable`,
    which serves reads, and only then answered.
    """

    def __init__(self, database_file: Path) -> None:
        try:
            self._database = EntryDatabase(database_file)
        except DraftmarkError as error:
            if error.retryable:
                raise
            raise DraftmarkError(error.code, f"{error}; {REBUILD_INSTRUCTION}") from None
        snapshot = self._database.read_snapshot()
        self._accepted = MemoryCoordinator(dict(snapshot), snapshot.revision)
        self._durable = MemoryCoordinator(dict(snapshot), snapshot.revision)
        self._unsynced_commits: list[_Commit] = []
        self._is_disk_full = False
        self._has_unsynced_commits = asyncio.Event()
        self._sync_condition = asyncio.Condition()

    async def serve(self, host: str, port: int, secret: str, tls: TlsConfig | None = None) -> None:
        """Serve until cancelled. Disk errors other than a full disk end it, since a retried fsync proves nothing."""
        server = RpcServer(secret, tls)
        server.register(embedded.READ_ENTRY, self._read_entry)
        server.register(embedded.READ_CHANGES, self._read_changes)
        server.register(embedded.COMMIT, self._commit_transaction)
        try:
            await server.start(host, port)
            while True:
                await self._sync_commits()
        finally:
            await server.close()

    async def _require_state(self, required: RequiredState) -> None:
        if not required.incarnation:
            return
        entry = await self._durable.read_entry(INCARNATION_KEY)
        if entry is None or entry.value != required.incarnation:
            raise DraftmarkError(ErrorCode.FORBIDDEN, "it does not hold this cluster's data")
        if self._durable.revision < required.min_revision:
            raise DraftmarkError(ErrorCode.CORRUPT_DATA, f"it has lost revision {required.min_revision}")

    async def _read_entry(self, request: ReadEntryRequest) -> ReadEntryResponse:
        await self._require_state(request.required)
        return ReadEntryResponse(await self._durable.read_entry(request.key), self._durable.revision)

    async def _read_changes(self, request: ReadChangesRequest) -> Changes:
        await self._require_state(request.required)
        try:
            async with asyncio.timeout(request.wait_s):
                if request.wait_s:
                    return await self._durable.wait_for_changes(request.prefix, request.after_revision)
        except TimeoutError:
            pass
        return self._durable.get_changes(request.prefix, request.after_revision)

    async def _commit_transaction(self, request: CommitRequest) -> CommitResponse:
        await self._require_state(request.required)
        if self._is_disk_full:
            raise DraftmarkError(ErrorCode.UNAVAILABLE, _FULL_DISK_MESSAGE)
        previous_revision = self._accepted.revision
        revision = await self._accepted.commit_transaction(request.expected, request.writes)
        observed_revision = self._accepted.revision
        if observed_revision > previous_revision:
            self._unsynced_commits.append((observed_revision, request.writes))
            self._has_unsynced_commits.set()
        # A failed comparison waits too, because it reveals the write that it conflicts with.
        async with self._sync_condition:
            await self._sync_condition.wait_for(lambda: self._durable.revision >= observed_revision)
        return CommitResponse(revision)

    async def _sync_commits(self) -> None:
        await self._has_unsynced_commits.wait()
        self._has_unsynced_commits.clear()
        commits, self._unsynced_commits = self._unsynced_commits, []
        while not await asyncio.to_thread(self._write_commits, commits):
            if not self._is_disk_full:
                logger.error(_FULL_DISK_MESSAGE)
            self._is_disk_full = True
            await asyncio.sleep(FULL_DISK_RETRY_DELAY_S)
        self._is_disk_full = False
        for _, writes in commits:
            await self._durable.commit_transaction({}, writes)
        async with self._sync_condition:
            self._sync_condition.notify_all()

    def _write_commits(self, commits: list[_Commit]) -> bool:
        """Return False if the disk is full. SQLite has then rolled back, and reports a failed fsync otherwise."""
        changes = {
            key: None if value is None else VersionedValue(value, revision)
            for revision, writes in commits
            for key, value in writes.items()
        }
        try:
            self._database.write_changes(changes, commits[-1][0])
        except sqlite3.OperationalError as error:
            if error.sqlite_errorcode != sqlite3.SQLITE_FULL:
                raise
            return False
        return True
