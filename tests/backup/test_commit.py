"""The commit of a backup: what it protects, and what it deletes."""

import os
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial, partialmethod
from itertools import product
from queue import Queue

import pytest
from msgspec.structs import replace

from draftmark.backup.commit import commit_backup
from draftmark.backup.file_names import RowSet, get_index_name, list_column_digests
from draftmark.backup.index import FORMAT_VERSION, BackupIndex, TableBackup
from draftmark.backup.restore import open_backup
from draftmark.catalog.ticks import format_watermark
from draftmark.errors import DraftmarkError
from draftmark.sql.parsing.parser import parse_statement
from draftmark.storage.backup_location import BackupLocation
from tests.backup.test_backup_files import flip_each_bit

SCHEMA = parse_statement("CREATE TABLE t (cost NUMERIC(12, 2))").schema


def create_location(directory):
    location = BackupLocation.from_text(str(directory))
    location.create_root()
    return location


def write_row_file(location, tick, table_id="a"):
    prefix = RowSet("t", table_id, 0, 0, 0, 1, 5, list_column_digests(SCHEMA)[-1]).get_name_prefix(tick)
    return location.write_checksummed_file(f"{prefix}-ef-0-5", ".parquet", b"rows")


def create_index(tick, file_name, table_id="a"):
    tables = [TableBackup(replace(SCHEMA, table_id=table_id), {file_name: 5}, {})] if file_name else []
    return BackupIndex(FORMAT_VERSION, format_watermark(tick), tables, [], [])


def run_interleaved(monkeypatch, location, indexes, previous_name, schedule):
    """Commit two `indexes` in threads, whose file operations take turns by `schedule`. Return those that succeed."""
    requests, grants, state = [Queue(), Queue()], [Queue(), Queue()], threading.local()

    def wait_and_call(method, *arguments, **options):
        requests[state.thread_index].put(True)
        grants[state.thread_index].get()
        return method(*arguments, **options)

    def commit_index(thread_index):
        state.thread_index = thread_index
        try:
            with suppress(DraftmarkError):
                commit_backup(location, indexes[thread_index], previous_name)
                return indexes[thread_index]
        finally:
            requests[thread_index].put(False)

    with monkeypatch.context() as patch, ThreadPoolExecutor(2) as executor:
        for name in ("list_files", "write_file", "delete_file"):
            patch.setattr(BackupLocation, name, partialmethod(partial(wait_and_call, getattr(BackupLocation, name))))
        results = executor.map(commit_index, range(2))
        is_running = [queue.get() for queue in requests]
        for thread_index in schedule + [0] * 20 + [1] * 20:
            if is_running[thread_index]:
                grants[thread_index].put(None)
                is_running[thread_index] = requests[thread_index].get()
        return list(filter(None, results))


@pytest.fixture
def schedules(tmp_path, monkeypatch):
    """Interleavings with up to three switches between the threads, each with an empty location."""
    monkeypatch.setattr(os, "fsync", lambda descriptor: None)
    return [
        (
            create_location(tmp_path / f"{first}-{a}-{b}-{c}"),
            [first] * a + [1 - first] * b + [first] * c + [1 - first] * 20,
        )
        for first, a, b, c in product((0, 1), range(1, 8), range(1, 9), (1, 2, 20))
    ]


def test_overlapping_runs_leave_a_restorable_backup(schedules, monkeypatch):
    for location, schedule in schedules:
        commit_backup(location, create_index(1, reused_name := write_row_file(location, 1)), None)
        indexes = [create_index(2, write_row_file(location, 2)), create_index(3, reused_name)]
        committed = run_interleaved(monkeypatch, location, indexes, get_index_name(1), schedule)
        assert open_backup(location, ()) == committed[-1]


@pytest.mark.parametrize("is_other_empty", [False, True])
def test_an_overlapping_run_of_another_cluster_replaces_no_backup(schedules, monkeypatch, is_other_empty):
    for location, schedule in schedules:
        other_name = None if is_other_empty else write_row_file(location, 2, "b")
        indexes = [create_index(1, write_row_file(location, 1)), create_index(2, other_name, "b")]
        for index in run_interleaved(monkeypatch, location, indexes, None, schedule):
            assert open_backup(location, ()) == index


def test_only_obsolete_files_of_backups_are_deleted(tmp_path):
    location = create_location(tmp_path)
    commit_backup(location, create_index(10**15, write_row_file(location, 10**15)), None)
    other_names = ["backup-20270108.json", "backup-1.json", f"backup-{10**20}.json", get_index_name(5), "\udcff"]
    for name in other_names:
        (tmp_path / name).write_text('{"dashboards": []}')
    other_names.append(write_row_file(location, 10**15 + 2))  # A later run has written it.
    index = create_index(10**15 + 1, write_row_file(location, 10**15 + 1))
    commit_backup(location, index, get_index_name(10**15))
    names = {str(path.relative_to(tmp_path)) for path in tmp_path.rglob("*") if path.is_file()}
    assert names == {*other_names, *index.list_file_names(), get_index_name(index.tick)}
    assert open_backup(location, ()) == index


def test_files_are_private_under_any_umask(tmp_path):
    location, previous_umask = create_location(tmp_path), os.umask(0)
    try:
        commit_backup(location, create_index(1, write_row_file(location, 1)), None)
    finally:
        os.umask(previous_umask)
    assert {path.stat().st_mode & 0o777 for path in tmp_path.rglob("*") if path.is_file()} == {0o600}


def test_every_flipped_bit_is_detected(tmp_path):
    location = create_location(tmp_path)
    commit_backup(location, create_index(1, name := write_row_file(location, 1)), None)
    readers = {name: partial(location.read_file, name), get_index_name(1): partial(open_backup, location, ())}
    for name, read_file in readers.items():
        for content in flip_each_bit((tmp_path / name).read_bytes()):
            (tmp_path / name).write_bytes(content)
            with pytest.raises(DraftmarkError, match=f"{name} is damaged"):
                read_file()


def test_a_location_that_is_not_utf_8_is_refused():
    with pytest.raises(DraftmarkError, match="not valid UTF-8"):
        BackupLocation.from_text("/backups/\udcff")
