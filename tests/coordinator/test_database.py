import sqlite3
from contextlib import closing

import pytest

from draftmark.coordinator.base import VersionedValue
from draftmark.coordinator.database import EntryDatabase
from draftmark.errors import DraftmarkError, ErrorCode

ENTRIES = {"first": VersionedValue(b"first value", 70), "second": VersionedValue(b"second value", 71)}


def write_changes(path, changes, revision=71):
    with closing(EntryDatabase(path)) as database:
        database.write_changes(changes, revision)


def read_snapshot(path):
    with closing(EntryDatabase(path)) as database:
        return database.read_snapshot()


def test_flipped_bit_is_refused_or_changes_nothing(tmp_path):
    write_changes(path := tmp_path / "entries", ENTRIES | {"deleted": VersionedValue(b"", 3)})
    write_changes(path, {"deleted": None})
    content, refusal_count = path.read_bytes(), 0
    for offset in (index for index, value in enumerate(content) if value):
        damaged = bytearray(content)
        damaged[offset] ^= 1 << offset % 8
        (path := tmp_path / str(offset)).write_bytes(damaged)
        try:
            snapshot = read_snapshot(path)
            assert (snapshot, snapshot.revision) == (ENTRIES, 71)
        except DraftmarkError as error:
            refusal_count += error.code == ErrorCode.CORRUPT_DATA
    assert refusal_count > 100


def test_version_1_opens_whole_and_gets_a_checksum(tmp_path):
    write_changes(path := tmp_path / "entries", ENTRIES)
    with closing(sqlite3.connect(path)) as connection:
        connection.executescript("ALTER TABLE state DROP COLUMN checksum; PRAGMA user_version = 1")
    write_changes(path, {"third": VersionedValue(b"", 72)}, 72)
    assert read_snapshot(path) == ENTRIES | {"third": VersionedValue(b"", 72)}
    path.write_bytes(path.read_bytes().replace(b"first value", b"first valud"))
    with pytest.raises(DraftmarkError, match="checksum mismatch"):
        read_snapshot(path)


def test_locked_file_is_not_reported_as_corrupt(tmp_path):
    write_changes(path := tmp_path / "entries", ENTRIES)
    with closing(EntryDatabase(path)), pytest.raises(DraftmarkError, match="locked") as failure:
        EntryDatabase(path)
    assert failure.value.retryable
