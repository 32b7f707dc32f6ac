"""Emulates a power loss on one host: servers log each fsync, and the test then truncates what was not synced.

It does not undo unsynced directory entries or overwrites.
"""

import os
import subprocess
from pathlib import Path


def build_sync_logger(output_directory: Path, log_path: Path) -> dict[str, str]:
    """Return the environment in which processes log the syncs of Python and of native code, such as SQLite."""
    library_path = output_directory.absolute() / "sync_log.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, Path(__file__).with_name("sync_log.c")], check=True)
    return {"LD_PRELOAD": str(library_path), "SYNC_LOG_PATH": str(log_path.absolute())}


def mark_files_synced(directory: Path, log_path: Path) -> None:
    with log_path.open("ab", buffering=0) as log_file:
        log_file.write(b"".join(_format_entry(path.stat()) for path in list_files(directory)))


def discard_unsynced_bytes(directory: Path, log_path: Path) -> None:
    synced_sizes = dict(map(int, line.split()) for line in log_path.read_bytes().split(b"\n")[:-1])
    for path in list_files(directory):
        status = path.stat()
        os.truncate(path, min(status.st_size, synced_sizes.get(status.st_ino, 0)))


def list_files(directory: Path) -> list[Path]:
    return sorted(path for path in directory.rglob("*") if path.is_file())


def _format_entry(status: os.stat_result) -> bytes:
    return f"{status.st_ino} {status.st_size}\n".encode()
