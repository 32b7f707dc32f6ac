"""The immutable files of a store: names, durability, checksums and deletion once no reader uses them."""

import errno
import os
import secrets
import weakref
from collections.abc import Iterable, Iterator
from pathlib import Path

import msgspec
import xxhash

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.storage.files import delete_file


class FileInfo(msgspec.Struct, frozen=True, array_like=True):
    """What the manifest records about a file. The footer is the final part, which locates and checks the rest."""

    name: str
    size_bytes: int
    checksum: int
    footer_bytes: int
    footer_checksum: int


class DataFile:
    """A handle that pins a file: an obsolete file is deleted when the last reference to its handle is gone."""

    def __init__(self, directory: Path, info: FileInfo) -> None:
        self.path = directory / info.name
        self.info = info

    def mark_obsolete(self) -> None:
        weakref.finalize(self, delete_file, self.path).atexit = False

    def _create_error(self, cause: object) -> DraftmarkError:
        return DraftmarkError(ErrorCode.CORRUPT_DATA, f"file {self.path} is damaged: {cause}")

    def read_ranges(self, ranges: Iterable[tuple[int, int, int]]) -> Iterator[bytes]:
        """Yield the verified bytes of each (offset, size_bytes, checksum)."""
        try:
            with self.path.open("rb", buffering=0) as file:
                if (actual_size := os.fstat(file.fileno()).st_size) != self.info.size_bytes:
                    raise self._create_error(f"it has {actual_size} bytes, expected {self.info.size_bytes}")
                for offset, size_bytes, checksum in ranges:
                    data = os.pread(file.fileno(), size_bytes, offset)
                    if xxhash.xxh3_64_intdigest(data) != checksum:
                        raise self._create_error(f"checksum mismatch in the {size_bytes} bytes at offset {offset}")
                    yield data
        except OSError as error:
            if error.errno in (errno.ENOENT, errno.EIO):
                raise self._create_error(error.strerror) from None
            raise

    def read_range(self, offset: int, size_bytes: int, checksum: int) -> bytes:
        (data,) = self.read_ranges([(offset, size_bytes, checksum)])
        return data

    def read_footer(self) -> bytes:
        info = self.info
        return self.read_range(info.size_bytes - info.footer_bytes, info.footer_bytes, info.footer_checksum)

    def read_contents(self) -> bytes:
        return self.read_range(0, self.info.size_bytes, self.info.checksum)


def create_file_name(suffix: str) -> str:
    """Return a name that is never reused, so that a delayed deletion cannot affect another file."""
    return secrets.token_hex(12) + suffix


def write_data_file(directory: Path, suffix: str, body: bytes | memoryview, footer: bytes) -> DataFile:
    """Write and fsync a new file. The directory is fsynced when the manifest is replaced."""
    checksum = xxhash.xxh3_64(body)
    checksum.update(footer)
    info = FileInfo(
        name=create_file_name(suffix),
        size_bytes=len(body) + len(footer),
        checksum=checksum.intdigest(),
        footer_bytes=len(footer),
        footer_checksum=xxhash.xxh3_64_intdigest(footer),
    )
    write_durably(directory / info.name, [body, footer])
    return DataFile(directory, info)


def write_durably(path: Path, parts: Iterable[bytes | memoryview]) -> None:
    with path.open("wb") as file:
        file.writelines(parts)
        file.flush()
        os.fsync(file.fileno())
