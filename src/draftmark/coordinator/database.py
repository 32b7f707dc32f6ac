"""Coordinator entries in a SQLite file: the embedded coordinator's data, and a node's copy of any coordinator's."""

import sqlite3
from collections.abc import Mapping
from pathlib import Path

from draftmark.coordinator.base import Entry, Snapshot
from draftmark.errors import DraftmarkError, ErrorCode

_SCHEMA_VERSION = 1
_SCHEMA = f"""
BEGIN;
CREATE TABLE entries (key TEXT PRIMARY KEY, value BLOB NOT NULL, revision INTEGER NOT NULL);
CREATE TABLE state (revision INTEGER NOT NULL);
INSERT INTO state VALUES (1);
PRAGMA user_version = {_SCHEMA_VERSION};
COMMIT;
"""


class EntryDatabase:
    """Every method blocks."""

    def __init__(self, database_file: Path) -> None:
        try:
            self._connection = connection = sqlite3.connect(database_file, timeout=0, check_same_thread=False)
            # In WAL mode, the exclusive lock is held from the first access until the connection closes.
            for pragma in ("locking_mode = EXCLUSIVE", "journal_mode = WAL", "synchronous = FULL"):
                connection.execute(f"PRAGMA {pragma}")
            (version,) = connection.execute("PRAGMA user_version").fetchone()
            if version == 0:
                connection.executescript(_SCHEMA)
            elif version != _SCHEMA_VERSION:
                raise sqlite3.DatabaseError(f"schema version is {version}, expected {_SCHEMA_VERSION}")
        except sqlite3.Error as error:
            raise DraftmarkError(ErrorCode.CORRUPT_DATA, f"cannot open {database_file}: {error}") from None

    def read_snapshot(self) -> Snapshot:
        (revision,) = self._connection.execute("SELECT revision FROM state").fetchone()
        entries = {key: Entry(*rest) for key, *rest in self._connection.execute("SELECT * FROM entries")}
        return Snapshot().apply_changes(entries, revision)

    def write_changes(self, changes: Mapping[str, Entry | None], revision: int, replaces_all: bool = False) -> None:
        """Apply `changes` (None deletes) atomically and durably."""
        with self._connection as connection:
            if replaces_all:
                connection.execute("DELETE FROM entries")
            for key, entry in changes.items():
                if entry is None:
                    connection.execute("DELETE FROM entries WHERE key = ?", (key,))
                else:
                    connection.execute("REPLACE INTO entries VALUES (?, ?, ?)", (key, *entry))
            connection.execute("UPDATE state SET revision = ?", (revision,))

    def close(self) -> None:
        self._connection.close()
