"""Emulates a power loss on one host: servers log each fsync, and the test then truncates what was not synced.

It does not undo unsynced directory entries or overwrites. It skips SQLite's files, whose syncs it cannot observe.
"""

import os
from collections.abc import Callable
from pathlib import Path


def log_sync_calls(log_path: str) -> None:
    """Make this process and its forks append the inode and size of each file that they sync to `log_path`."""
    log_descriptor = os.open(log_path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)

    def wrap_sync(sync: Callable[[int], None]) -> Callable[[int], None]:
        def sync_and_log(descriptor: int) -> None:
            status = os.fstat(descriptor if isinstance(descriptor, int) else descriptor.fileno())
            sync(descriptor)
            os.write(log_descriptor, _format_entry(status))

        return sync_and_log

    os.fsync, os.fdatasync = wrap_sync(os.fsync), wrap_sync(os.fdatasync)


def mark_files_synced(directory: Path, log_path: Path) -> None:
    with log_path.open("ab", buffering=0) as log_file:
        log_file.write(b"".join(_format_entry(path.stat()) for path in list_files(directory)))


def discard_unsynced_bytes(directory: Path, log_path: Path) -> None:
    synced_sizes = dict(map(int, line.split()) for line in log_path.read_bytes().split(b"\n")[:-1])
    for path in list_files(directory):
        if ".sqlite" in path.name:
            continue
        status = path.stat()
        os.truncate(path, min(status.st_size, synced_sizes.get(status.st_ino, 0)))


def list_files(directory: Path) -> list[Path]:
    return sorted(path for path in directory.rglob("*") if path.is_file())


def _format_entry(status: os.stat_result) -> bytes:
    return f"{status.st_ino} {status.st_size}\n".encode()
