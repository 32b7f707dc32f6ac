"""The embedded coordinator: one process that owns a SQLite file and serves it from memory."""

import asyncio
import sqlite3
from pathlib import Path

from draftmark.config import TlsConfig
from draftmark.coordinator import embedded
from draftmark.coordinator.base import Entry
from draftmark.coordinator.embedded import CommitRequest, CommitResponse, ReadChangesRequest, ReadEntryResponse
from draftmark.coordinator.memory import Changes, MemoryCoordinator
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.rpc import RpcServer

_SCHEMA_VERSION = 1
_SCHEMA = f"""
BEGIN;
CREATE TABLE entries (key TEXT PRIMARY KEY, value BLOB NOT NULL, revision INTEGER NOT NULL);
CREATE TABLE state (revision INTEGER NOT NULL);
INSERT INTO state VALUES (1);
PRAGMA user_version = {_SCHEMA_VERSION};
COMMIT;
"""

_Commit = tuple[int, dict[str, bytes | None]]


class EmbeddedServer:
    """Keeps two copies of the state, so that reads never wait for an fsync and never see an unsynced write.

    Transactions are evaluated against `_accepted`. After a group commit to SQLite they are replayed on `_durable`,
    which serves reads, and only then answered.
    """

    def __init__(self, database_file: Path) -> None:
        self._database = _open_database(database_file)
        (revision,) = self._database.execute("SELECT revision FROM state").fetchone()
        entries = {key: Entry(*rest) for key, *rest in self._database.execute("SELECT * FROM entries")}
        self._accepted = MemoryCoordinator(dict(entries), revision)
        self._durable = MemoryCoordinator(entries, revision)
        self._unsynced_commits: list[_Commit] = []
        self._has_unsynced_commits = asyncio.Event()
        self._sync_condition = asyncio.Condition()

    async def serve(self, host: str, port: int, secret: str, tls: TlsConfig | None = None) -> None:
        """Serve until cancelled. A failed write ends the server, since a retried fsync proves nothing."""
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

    async def _read_entry(self, key: str) -> ReadEntryResponse:
        return ReadEntryResponse(await self._durable.read_entry(key))

    async def _read_changes(self, request: ReadChangesRequest) -> Changes:
        try:
            async with asyncio.timeout(request.wait_s):
                if request.wait_s:
                    return await self._durable.wait_for_changes(request.prefix, request.after_revision)
        except TimeoutError:
            pass
        return self._durable.get_changes(request.prefix, request.after_revision)

    async def _commit_transaction(self, request: CommitRequest) -> CommitResponse:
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
        await asyncio.to_thread(self._write_commits, commits)
        for _, writes in commits:
            await self._durable.commit_transaction({}, writes)
        async with self._sync_condition:
            self._sync_condition.notify_all()

    def _write_commits(self, commits: list[_Commit]) -> None:
        with self._database:
            for revision, writes in commits:
                for key, value in writes.items():
                    if value is None:
                        self._database.execute("DELETE FROM entries WHERE key = ?", (key,))
                    else:
                        self._database.execute("REPLACE INTO entries VALUES (?, ?, ?)", (key, value, revision))
            self._database.execute("UPDATE state SET revision = ?", (commits[-1][0],))


def _open_database(database_file: Path) -> sqlite3.Connection:
    try:
        database = sqlite3.connect(database_file, timeout=0, check_same_thread=False)
        # In WAL mode, the exclusive lock is held from the first access until the process exits.
        database.executescript("PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;")
        (version,) = database.execute("PRAGMA user_version").fetchone()
        if version == 0:
            database.executescript(_SCHEMA)
        elif version != _SCHEMA_VERSION:
            raise sqlite3.DatabaseError(f"schema version is {version}, expected {_SCHEMA_VERSION}")
    except sqlite3.Error as error:
        raise DraftmarkError(ErrorCode.CORRUPT_DATA, f"cannot open {database_file}: {error}") from None
    return database
