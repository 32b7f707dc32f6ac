"""File operations that survive a power loss."""

import os
from pathlib import Path


def sync_directory(path: Path) -> None:
    """Make the creations, renames and deletions in directory `path` durable."""
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def create_directory(path: Path) -> None:
    """Create `path` and its missing parents durably."""
    if not path.is_dir():
        create_directory(path.parent)
        path.mkdir(exist_ok=True)
        sync_directory(path.parent)


def write_file_atomically(path: Path, data: bytes) -> None:
    temporary_path = path.with_name(path.name + ".tmp")
    with temporary_path.open("wb") as file:
        file.write(data)
        file.flush()
        os.fsync(file.fileno())
    temporary_path.replace(path)
    sync_directory(path.parent)
