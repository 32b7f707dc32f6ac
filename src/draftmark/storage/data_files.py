"""The immutable files of a store: names, durability, checksums and deletion once no reader uses them."""

import errno
import os
import secrets
import weakref
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec
import numpy as np
import xxhash

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.storage.files import delete_file

_PIECE_PAGE_COUNT = 8  # Pages are verified while they are still in the CPU's second-level cache.
_RESOURCE_ERRORS = (errno.EMFILE, errno.ENFILE, errno.ENOMEM)  # These say nothing about the file.


class FileInfo(msgspec.Struct, frozen=True, array_like=True):
    """What the manifest records about a file. The footer is the final part, which locates and checks the rest."""

    name: str
    size_bytes: int
    checksum: int
    footer_bytes: int
    footer_checksum: int


class DamagedFileError(DraftmarkError):
    """With `is_read_error`, the disk returned no bytes, so the file itself may be intact."""

    def __init__(self, message: str, file: "DataFile", is_read_error: bool) -> None:
        super().__init__(ErrorCode.CORRUPT_DATA, message)
        self.file = file
        self.is_read_error = is_read_error


class DataFile:
    """A handle that pins a file: an obsolete file is deleted when the last reference to its handle is gone."""

    def __init__(self, directory: Path, info: FileInfo) -> None:
        self.path = directory / info.name
        self.info = info

    def mark_obsolete(self) -> None:
        weakref.finalize(self, delete_file, self.path).atexit = False

    def _create_error(self, cause: object, is_read_error: bool = False) -> DamagedFileError:
        return DamagedFileError(f"file {self.path} is damaged: {cause}", self, is_read_error)

    @contextmanager
    def _open_file(self) -> Iterator[int]:
        try:
            descriptor = os.open(self.path, os.O_RDONLY)
            try:
                if (actual_size := os.lseek(descriptor, 0, os.SEEK_END)) != self.info.size_bytes:
                    raise self._create_error(f"it has {actual_size} bytes, expected {self.info.size_bytes}")
                yield descriptor
            finally:
                os.close(descriptor)
        except OSError as error:
            if error.errno in _RESOURCE_ERRORS:
                raise
            raise self._create_error(error.strerror, error.errno != errno.ENOENT) from None

    def _verify_bytes(self, data: bytes | memoryview, offset: int, checksum: int) -> None:
        if xxhash.xxh3_64_intdigest(data) != checksum:
            raise self._create_error(f"checksum mismatch in the {len(data)} bytes at offset {offset}")

    def read_ranges(self, ranges: Iterable[tuple[int, int, int]]) -> Iterator[bytes]:
        """Yield the verified bytes of each (offset, size_bytes, checksum)."""
        with self._open_file() as descriptor:
            for offset, size_bytes, checksum in ranges:
                self._verify_bytes(data := os.pread(descriptor, size_bytes, offset), offset, checksum)
                yield data

    def read_pages(
        self, starts: Sequence[int], stops: Sequence[int], page_bytes: int, checksums: Sequence[int]
    ) -> tuple[np.ndarray, int]:
        """Read and verify the pages of the body that cover the ascending byte ranges [starts[i], stops[i]).

        Return a buffer, whose other bytes are arbitrary, and its offset in the file.
        """
        body_bytes = self.info.size_bytes - self.info.footer_bytes
        starts = [start - start % page_bytes for start in starts]
        stops = [min(stop + -stop % page_bytes, body_bytes) for stop in stops]
        buffer = np.empty(stops[-1] - starts[0], np.uint8)
        view, first, piece_bytes = buffer.data, starts[0], _PIECE_PAGE_COUNT * page_bytes
        with self._open_file() as descriptor:
            for range_start, range_stop in zip(starts, stops, strict=True):
                for start in range(range_start, range_stop, piece_bytes):
                    stop = min(start + piece_bytes, range_stop)
                    os.preadv(descriptor, [view[start - first : stop - first]], start)
                    for offset in range(start, stop, page_bytes):
                        page = view[offset - first : offset - first + page_bytes]
                        self._verify_bytes(page, offset, checksums[offset // page_bytes])
        return buffer, first

    def read_range(self, offset: int, size_bytes: int, checksum: int) -> bytes:
        (data,) = self.read_ranges([(offset, size_bytes, checksum)])
        return data

    def read_cached_range(self, offset: int, size_bytes: int, checksum: int) -> bytes | None:
        """Like `read_range`, but return None unless the page cache has all of the bytes."""
        buffer = bytearray(size_bytes)
        with self._open_file() as descriptor, suppress(OSError):
            if os.preadv(descriptor, [buffer], offset, getattr(os, "RWF_NOWAIT", 0)) == size_bytes:
                self._verify_bytes(data := bytes(buffer), offset, checksum)
                return data
        return None

    def read_footer(self) -> bytes:
        info = self.info
        return self.read_range(info.size_bytes - info.footer_bytes, info.footer_bytes, info.footer_checksum)

    def read_contents(self) -> bytes:
        return self.read_range(0, self.info.size_bytes, self.info.checksum)


def is_disk_error(error: BaseException) -> bool:
    """Any other error comes from the rows or the code, so every replica would have it, at every attempt."""
    return isinstance(error, OSError) or (isinstance(error, DraftmarkError) and error.code is ErrorCode.CORRUPT_DATA)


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
    try:
        write_durably(directory / info.name, [body, footer])
    except OSError:
        (directory / info.name).unlink(missing_ok=True)
        raise
    return DataFile(directory, info)


def write_durably(path: Path, parts: Iterable[bytes | memoryview]) -> None:
    with path.open("wb") as file:
        file.writelines(parts)
        file.flush()
        os.fsync(file.fileno())
