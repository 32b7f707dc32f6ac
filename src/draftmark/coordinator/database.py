"""Coordinator entries in a SQLite file: the embedded coordinator's data, and a node's copy of any coordinator's."""

import functools
import operator
import sqlite3
from collections.abc import Mapping
from pathlib import Path

import msgspec
import xxhash

from draftmark.coordinator.base import Snapshot, VersionedValue
from draftmark.errors import DraftmarkError, ErrorCode

_SCHEMA_VERSION = 2  # Version 1 has no checksum. The first write adds it.
_INITIAL_SCHEMA = """
BEGIN;
CREATE TABLE entries (key TEXT PRIMARY KEY, value BLOB NOT NULL, revision INTEGER NOT NULL);
CREATE TABLE state (revision INTEGER NOT NULL);
INSERT INTO state VALUES (1);
PRAGMA user_version = 1;
COMMIT;
"""
# These primary result codes say nothing about the file's contents.
_ENVIRONMENT_ERROR_CODES = frozenset(
    getattr(sqlite3, f"SQLITE_{name}") for name in ("BUSY", "CANTOPEN", "FULL", "IOERR", "LOCKED", "PERM", "READONLY")
)


def _hash_fields(*fields: object) -> int:
    return xxhash.xxh3_64_intdigest(msgspec.msgpack.encode(fields)) >> 1  # SQLite's integers are signed.


class EntryDatabase:
    """Every method blocks. The checksum is the XOR of the hashes of the entries and of the revision."""

    def __init__(self, database_file: Path) -> None:
        """Raise CORRUPT_DATA if the contents are invalid, and UNAVAILABLE for a fault such as a full disk."""
        self._version = self._entries_checksum = 0
        self._hashes: dict[str, int] = {}
        self._connection = sqlite3.connect(database_file, timeout=0, check_same_thread=False)
        try:
            self._verify_contents()
        except (sqlite3.Error, TypeError, ValueError) as error:  # A damaged row can have any shape.
            self.close()
            is_corrupt = getattr(error, "sqlite_errorcode", 0) & 0xFF not in _ENVIRONMENT_ERROR_CODES
            code = ErrorCode.CORRUPT_DATA if is_corrupt else ErrorCode.UNAVAILABLE
            raise DraftmarkError(code, f"cannot open {database_file}: {error}") from None

    @property
    def is_current_version(self) -> bool:
        return self._version == _SCHEMA_VERSION

    def read_snapshot(self) -> Snapshot:
        (revision,) = self._connection.execute("SELECT revision FROM state").fetchone()
        entries = {key: VersionedValue(*rest) for key, *rest in self._connection.execute("SELECT * FROM entries")}
        return Snapshot().apply_changes(entries, revision)

    def write_changes(
        self, changes: Mapping[str, VersionedValue | None], revision: int, replaces_all: bool = False
    ) -> None:
        """Apply `changes` (None deletes) atomically and durably."""
        hashes, checksum = ({}, 0) if replaces_all else (self._hashes, self._entries_checksum)
        changed_hashes = {key: _hash_fields(key, *entry) for key, entry in changes.items() if entry}
        with self._connection as connection:
            connection.execute("BEGIN")
            if self._version != _SCHEMA_VERSION:
                connection.execute("ALTER TABLE state ADD COLUMN checksum INTEGER")
                connection.execute(f"PRAGMA user_version = {_SCHEMA_VERSION}")
            if replaces_all:
                connection.execute("DELETE FROM entries")
            for key, entry in changes.items():
                checksum ^= hashes.get(key, 0) ^ changed_hashes.get(key, 0)
                if entry is None:
                    connection.execute("DELETE FROM entries WHERE key = ?", (key,))
                else:
                    connection.execute("REPLACE INTO entries VALUES (?, ?, ?)", (key, *entry))
            connection.execute(
                "UPDATE state SET revision = ?, checksum = ?", (revision, checksum ^ _hash_fields(revision))
            )
        for key in changes:
            hashes.pop(key, None)
        hashes |= changed_hashes
        self._version, self._hashes, self._entries_checksum = _SCHEMA_VERSION, hashes, checksum

    def checkpoint_log(self) -> None:
        """Empty the write-ahead log. SQLite treats a damaged frame as its end, and omits commits without an error."""
        self._connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")

    def close(self) -> None:
        self._connection.close()

    def _verify_contents(self) -> None:
        connection = self._connection
        # In WAL mode, the exclusive lock is held from the first access until the connection closes.
        for pragma in ("locking_mode = EXCLUSIVE", "journal_mode = WAL", "synchronous = FULL"):
            connection.execute(f"PRAGMA {pragma}")
        self._version = connection.execute("PRAGMA user_version").fetchone()[0]
        if self._version == 0:
            connection.executescript(_INITIAL_SCHEMA)
        elif self._version not in (1, _SCHEMA_VERSION):
            raise ValueError(f"schema version is {self._version}, expected at most {_SCHEMA_VERSION}")
        if (result := connection.execute("PRAGMA integrity_check(1)").fetchone()[0]) != "ok":
            raise ValueError(result)
        snapshot = self.read_snapshot()
        self._hashes = {key: _hash_fields(key, *entry) for key, entry in snapshot.items()}
        self._entries_checksum = functools.reduce(operator.xor, self._hashes.values(), 0)
        if self._version == _SCHEMA_VERSION:
            (checksum,) = connection.execute("SELECT checksum FROM state").fetchone()
            if checksum != self._entries_checksum ^ _hash_fields(snapshot.revision):
                raise ValueError("checksum mismatch")
