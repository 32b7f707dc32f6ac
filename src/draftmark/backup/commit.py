"""Commits a backup and deletes the files that it makes obsolete. Runs may overlap, and hold no lock.

An index makes obsolete the files that it does not list and that were written for its watermark or an earlier one. A
later run that has read the index reuses none of them. For one that has not, the order of the steps suffices: it writes
a pending index and then looks for a new committed one, while the earlier run commits and then looks for a later pending
one. At least one of them sees the other, and starts again or deletes nothing. No two runs have the same watermark.
"""

from collections.abc import Collection
from contextlib import suppress

from draftmark.backup.file_names import PENDING_SUFFIX, RowFile, get_index_name, is_index_name, parse_backup_tick
from draftmark.backup.index import BackupIndex, check_files_exist, encode_index, find_newest_index, read_index
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.storage.backup_location import BackupLocation


def commit_backup(location: BackupLocation, index: BackupIndex, previous_name: str | None) -> None:
    """`previous_name` is that of the newest index when the files to reuse were selected."""
    content, name = encode_index(index), get_index_name(index.tick)
    location.write_file(pending_name := get_index_name(index.tick, PENDING_SUFFIX), content)
    try:
        file_sizes = location.list_files()
        check_same_cluster(location, file_sizes, index.table_ids)
        check_newest_index(location, previous_name)
        advice = "; every node must share this directory with the host of the command"
        check_files_exist(location, index, file_sizes, advice)
    except DraftmarkError:
        _delete_file(location, pending_name)
        raise
    location.write_file(name, content)
    _delete_file(location, pending_name)
    if max(filter(is_index_name, check_newest_index(location, name))) == name:
        unlisted_names = file_sizes.keys() - {name, pending_name, *index.list_file_names()}
        for each in sorted(unlisted_names, key=is_index_name, reverse=True):  # No index outlives its files.
            if (tick := parse_backup_tick(each)) is not None and tick <= index.tick:
                _delete_file(location, each)


def check_newest_index(location: BackupLocation, expected_name: str | None) -> Collection[str]:
    """Raise UNAVAILABLE if another run has committed. Return the names in the top directory."""
    names = location.list_files(is_recursive=False)
    if find_newest_index(names) != expected_name:
        raise DraftmarkError(ErrorCode.UNAVAILABLE, f"another backup has committed to {location}")
    return names


def check_same_cluster(location: BackupLocation, names: Collection[str], table_ids: Collection[str]) -> None:
    """A scheduled backup of a new, empty cluster must not replace the backup that is meant to fill it."""
    newest_name = find_newest_index(names)
    committed_ids = read_index(location, newest_name).table_ids if newest_name else set()
    id_sets = [committed_ids or {file.row_set.table_id for file in map(RowFile.from_name, names) if file}]
    for name in names:
        if is_index_name(name) and name.endswith(PENDING_SUFFIX) and (not committed_ids or name > (newest_name or "")):
            with suppress(DraftmarkError):  # Its run has ended, and `check_newest_index` notices a commit.
                id_sets.append(read_index(location, name).table_ids)
    if any(other_ids and other_ids.isdisjoint(table_ids) for other_ids in id_sets):
        message = f"{location} holds a backup of tables that this cluster does not have"
        raise DraftmarkError(ErrorCode.ALREADY_EXISTS, f"{message}; choose another destination")


def _delete_file(location: BackupLocation, name: str) -> None:
    with suppress(DraftmarkError):  # The next backup tries again.
        if is_index_name(name):
            read_index(location, name)  # Another program's file can have such a name.
        location.delete_file(name)
