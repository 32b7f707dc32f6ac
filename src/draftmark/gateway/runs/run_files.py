"""The files of runs. A run is the sum of consecutive model files of one table, in the layout that queries read.

A run's file has the format of `model.container`, then its MessagePack `RunInfo`, then a trailer with the length of that
and a checksum. It is a cache, which only the same source code reads.
"""

import contextlib
import fcntl
import functools
import mmap
import os
import struct
import time
import weakref
from collections.abc import Collection, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np
import xxhash

from draftmark.controller.view import RowRange
from draftmark.model.container import unpack_arrays
from draftmark.model.estimation.store import StoredSynopsis
from draftmark.process.kernel_cache import compute_source_digest
from draftmark.storage.model_files import Buffer, ModelFileStore, compute_digest

_TRAILER = struct.Struct("<Q32s")
_SOURCE_DIGEST = compute_source_digest(Path(__file__).with_name("building.py"))
_RUN_SUFFIX = ".run"
_LOCK_TIMEOUT_S = 5.0  # A build whose lock has no heartbeat for this long no longer reserves its rows.
_UNUSED_FILE_TIMEOUT_S = 10.0
_PROCESS_START_TIME_S = time.time()


class RunInfo(msgspec.Struct, frozen=True, dict=True):
    digests: tuple[str, ...]  # Of its model files.
    rows: RowRange
    # Two ranges with the same one, the same cuts and the same `row_count` have the same rows. None if the table's other
    # files were not all available, so that `rows` may have a gap.
    row_version: str | None
    revision: int  # Of the runs with these `digests`. A rebuild for another `max_bytes` increments it.
    max_bytes: int
    is_reduced: bool = False  # Whether it was thinned or coarsened to `max_bytes`.
    size_bytes: int = 0
    point_bytes: int = 0  # The estimated part of its model files that holds their samples.

    @functools.cached_property
    def name(self) -> str:
        digest = compute_digest(msgspec.msgpack.encode((self.digests, self.revision)))
        return f"{self.rows.start.tick}_{self.rows.end.tick}_{digest}{_RUN_SUFFIX}"


class _WritableAlias:
    """Presents read-only memory as writable, since numba would compile every kernel again for read-only arrays."""

    def __init__(self, content: Buffer) -> None:
        self._data = np.frombuffer(content, np.uint8)
        self.__array_interface__ = self._data.__array_interface__ | {"data": (self._data.ctypes.data, False)}


def append_trailer(body_parts: Sequence[Buffer], info: RunInfo | None) -> list[Buffer]:
    """Return the consecutive parts of a file."""
    hasher, parts = xxhash.xxh3_128(), [*body_parts, msgspec.msgpack.encode(info)]
    for part in parts:
        hasher.update(part)
    return [*parts, _TRAILER.pack(len(parts[-1]), hasher.hexdigest().encode())]


def _split_file(content: memoryview) -> tuple[memoryview, memoryview, bytes]:
    """Return the body, the encoded info and the checksum."""
    info_bytes, checksum = _TRAILER.unpack(content[-_TRAILER.size :])
    info_start = -_TRAILER.size - info_bytes
    return content[:info_start], content[info_start : -_TRAILER.size], checksum


def unpack_body(content: memoryview, header_type: Any) -> Any:
    return unpack_arrays(np.asarray(_WritableAlias(_split_file(content)[0])), header_type, is_writable=True)[0]


class Run:
    def __init__(self, content: memoryview) -> None:
        """Fault in the pages here, without the GIL, so that the first queries do not."""
        np.frombuffer(content, np.uint8)[:: mmap.PAGESIZE].max()
        _, info, self.checksum = _split_file(content)
        self.info = msgspec.msgpack.decode(info, type=RunInfo)
        self.stored: StoredSynopsis = unpack_body(content, StoredSynopsis)


class Listing(NamedTuple):
    infos: dict[str, RunInfo]  # By name.
    busy_ranges: list[tuple[int, int]]  # The start and end ticks of the runs that some process is building.


def format_key(table_id: str, name: str) -> str:
    return f"{compute_digest((_SOURCE_DIGEST + table_id).encode())}/{name}"


class RunDirectory(ModelFileStore):
    """Has a subdirectory for each table. A key is from `format_key`. Every method blocks.

    A mapping holds a shared lock on its file, so the kernel tracks which files are in use, whichever process dies.
    """

    def __init__(self, directory: Path) -> None:
        super().__init__(directory, is_durable=False)
        self._mappings: dict[mmap.mmap, weakref.ref[np.ndarray]] = {}

    def get_path(self, digest: str) -> Path:
        return self.directory / digest

    def map_file(self, digest: str, verify_checksum: bool = True) -> memoryview | None:
        """Only a file that is older than this process is verified: a power loss may have damaged it."""
        path = self.get_path(digest)
        try:
            with path.open("rb") as file:
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
                is_old = verify_checksum and os.fstat(file.fileno()).st_mtime < _PROCESS_START_TIME_S
                mapping = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)  # It duplicates the descriptor.
            data = np.frombuffer(mapping, np.uint8)
            if is_old and compute_digest(data.data[: -_TRAILER.size]).encode() != _split_file(data.data)[2]:
                raise ValueError("the content does not match its checksum")
        except (FileNotFoundError, BlockingIOError):
            return None
        except (ValueError, struct.error):
            path.unlink(missing_ok=True)
            return None
        with contextlib.suppress(OSError):  # Only some kernels have huge pages.
            mapping.madvise(mmap.MADV_HUGEPAGE)
        self._mappings[mapping] = weakref.ref(data)
        return data.data

    def list_runs(self, table_id: str, known_infos: dict[str, RunInfo]) -> Listing:
        directory, listing = self.get_path(format_key(table_id, "")), Listing({}, [])
        directory.mkdir(parents=True, exist_ok=True)
        for name in os.listdir(directory):
            with contextlib.suppress(FileNotFoundError):
                if name.endswith(_RUN_SUFFIX):
                    if info := known_infos.get(name) or _read_info(directory / name):
                        listing.infos[name] = info
                elif _RUN_SUFFIX in name and abs(time.time() - (directory / name).stat().st_mtime) < _LOCK_TIMEOUT_S:
                    start_tick, end_tick, _ = name.split("_")
                    listing.busy_ranges.append((int(start_tick), int(end_tick)))
        return listing

    def retain_files(self, digests: Collection[str] = (), grace_s: float = _UNUSED_FILE_TIMEOUT_S) -> set[str]:
        """Unmap the files that this process no longer uses, and delete those that no process uses.

        Unmapping a large file takes too long for the event loop, which is where the last query releases it.
        """
        for mapping, reference in list(self._mappings.items()):
            if reference() is None:
                del self._mappings[mapping]
        for directory, _, names in os.walk(self.directory, topdown=False):
            for path in (*(Path(directory, name) for name in names), Path(directory)):
                with contextlib.suppress(OSError):
                    if path != self.directory and abs(time.time() - path.stat().st_mtime) > grace_s:
                        _delete_unless_used(path)
        return set()


def _delete_unless_used(path: Path) -> None:
    """Raise OSError if `path` is a locked file, or a directory with files."""
    if path.is_dir():
        return path.rmdir()
    with path.open("rb") as file:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        path.unlink()


def _read_info(path: Path) -> RunInfo | None:
    """Return None for a damaged file, which is deleted."""
    try:
        with path.open("rb") as file:
            content = memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))
        if (info := msgspec.msgpack.decode(_split_file(content)[1], type=RunInfo)).name == path.name:
            return info
    except (ValueError, struct.error):
        pass
    path.unlink()
    return None
