"""A directory of immutable model files, each named by the checksum of its content."""

import contextlib
import mmap
import os
import re
import tempfile
import time
from collections.abc import Collection
from pathlib import Path

import msgspec
import xxhash

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.storage.disk_space import DiskSpace, Reserve
from draftmark.storage.files import sync_directory

Buffer = bytes | memoryview

_DIGEST_PATTERN = re.compile(r"[0-9a-f]{32}")
_HASH_CHUNK_BYTES = 1 << 20
_MAX_SMALL_FILE_BYTES = 256 << 10
_MARK_INTERVAL_S = 10.0  # Marking a file as in use is a disk write.


class FileReference(msgspec.Struct, frozen=True, array_like=True):
    digest: str
    size_bytes: int
    holders: tuple[str, ...]  # Node ids, in the order in which a reader tries them.


def compute_digest(content: Buffer) -> str:
    hasher = xxhash.xxh3_128()
    view = memoryview(content)
    for offset in range(0, len(view), _HASH_CHUNK_BYTES):
        hasher.update(view[offset : offset + _HASH_CHUNK_BYTES])
    return hasher.hexdigest()


def _choose_reserve(size_bytes: int, is_manifest: bool) -> Reserve:
    return Reserve.SMALL_FILES if is_manifest or size_bytes <= _MAX_SMALL_FILE_BYTES else Reserve.MODELS


class ModelFileStore:
    """Every method blocks. Several threads and processes may share one directory."""

    def __init__(self, directory: Path, is_durable: bool) -> None:
        self.directory = directory
        self._is_durable = is_durable
        self._disk = DiskSpace(directory)
        directory.mkdir(parents=True, exist_ok=True)

    def get_path(self, digest: str) -> Path:
        if not _DIGEST_PATTERN.fullmatch(digest):
            raise DraftmarkError(ErrorCode.INVALID_REQUEST, f"digest {digest!r} is not 32 hexadecimal digits")
        return self.directory / digest

    def require_space(self, size_bytes: int, is_manifest: bool = False) -> None:
        """Raise ENOSPC if `write_file` would refuse a file of `size_bytes` now."""
        self.directory.mkdir(parents=True, exist_ok=True)
        self._disk.require_space(size_bytes, _choose_reserve(size_bytes, is_manifest))

    def write_file(self, digest: str, content: Buffer, is_manifest: bool = False) -> None:
        path, reserve = self.get_path(digest), _choose_reserve(len(content), is_manifest)
        self.directory.mkdir(parents=True, exist_ok=True)
        descriptor, temporary_path = tempfile.mkstemp(dir=self.directory, suffix=".partial")
        try:
            with open(descriptor, "wb") as file, self._disk.open_claim(reserve) as claim_bytes:
                claim_bytes(len(content))
                file.write(content)
                file.flush()
                if self._is_durable:
                    os.fsync(descriptor)
            os.replace(temporary_path, path)
        except OSError:
            Path(temporary_path).unlink(missing_ok=True)
            raise
        if self._is_durable:
            sync_directory(self.directory)

    def map_file(self, digest: str, verify_checksum: bool = True) -> memoryview | None:
        """Map the file read-only. Return None if it is absent, or corrupt, in which case it is deleted."""
        path = self.get_path(digest)
        try:
            with path.open("rb") as file:
                is_empty = os.fstat(file.fileno()).st_size == 0
                content = memoryview(b"" if is_empty else mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))
            if verify_checksum and compute_digest(content) != digest:
                path.unlink()
                return None
            os.utime(path)
        except FileNotFoundError:
            return None
        return content

    def retain_files(self, digests: Collection[str], grace_s: float) -> set[str]:
        """Mark `digests` as in use, and delete the files that no process has used for `grace_s`.

        Return the digests of all remaining files.
        """
        self.directory.mkdir(parents=True, exist_ok=True)
        remaining = set()
        with os.scandir(self.directory) as entries:
            for entry in entries:
                with contextlib.suppress(FileNotFoundError):
                    age_s = abs(time.time() - entry.stat().st_mtime)
                    if entry.name not in digests and age_s > grace_s:
                        os.unlink(entry)
                        continue
                    if entry.name in digests and age_s > _MARK_INTERVAL_S:
                        os.utime(entry)
                    if _DIGEST_PATTERN.fullmatch(entry.name):
                        remaining.add(entry.name)
        return remaining
