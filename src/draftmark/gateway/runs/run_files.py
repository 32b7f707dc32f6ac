"""The files of runs. A run is the sum of consecutive model files of one table, in the layout that queries read.

A run's file has the format of `model.container`, then its MessagePack `RunInfo`, then a trailer with the length and the
checksum of that, and the checksum of the whole. It is a cache, which only the same source code reads.
"""

import contextlib
import fcntl
import functools
import logging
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
from draftmark.gateway.runs.shared_copies import open_shared_copy
from draftmark.model.container import unpack_arrays
from draftmark.model.estimation.store import StoredSynopsis
from draftmark.process.kernel_cache import compute_source_digest
from draftmark.storage.model_files import Buffer, ModelFileStore, compute_digest

logger = logging.getLogger(__name__)

_TRAILER = struct.Struct("<QQ32s")
_SOURCE_DIGEST = compute_source_digest(Path(__file__).with_name("building.py"))
_RUN_SUFFIX = ".run"
_LOCK_TIMEOUT_S = 5.0  # A build whose lock has no heartbeat for this long no longer reserves its rows.
_UNUSED_FILE_TIMEOUT_S = 10.0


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
    return [*parts, _TRAILER.pack(len(parts[-1]), xxhash.xxh3_64_intdigest(parts[-1]), hasher.hexdigest().encode())]


def _split_file(content: memoryview) -> tuple[memoryview, memoryview, bytes]:
    """Return the body, the encoded info and the checksum."""
    info_bytes, _, checksum = _TRAILER.unpack(content[-_TRAILER.size :])
    info_start = -_TRAILER.size - info_bytes
    return content[:info_start], content[info_start : -_TRAILER.size], checksum


def _is_intact(content: memoryview) -> bool:
    if len(content) < _TRAILER.size:
        return False
    _, info_checksum, checksum = _TRAILER.unpack(content[-_TRAILER.size :])
    is_info_intact = xxhash.xxh3_64_intdigest(_split_file(content)[1]) == info_checksum
    return is_info_intact and compute_digest(content[: -_TRAILER.size]).encode() == checksum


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


class _Mapping(NamedTuple):
    path: str
    owner: object
    reference: weakref.ref[np.ndarray]  # To the array that its users share.


def format_key(table_id: str, name: str) -> str:
    return f"{compute_digest((_SOURCE_DIGEST + table_id).encode())}/{name}"


class RunDirectory(ModelFileStore):
    """Has a subdirectory for each table. A key is from `format_key`. Every method blocks.

    A mapping holds a shared lock on its file, so the kernel tracks which files are in use, whichever process dies.
    """

    def __init__(self, directory: Path) -> None:
        super().__init__(directory, is_durable=False)
        self._mappings: dict[int, _Mapping] = {}  # By id of the owner.

    def get_path(self, digest: str) -> Path:
        return self.directory / digest

    def map_file(self, digest: str, verify_checksum: bool = True) -> memoryview | None:
        """Map the host's copy in memory, which is always verified, and which later damage to the file cannot reach."""
        path = self.get_path(digest)
        try:
            data = open_shared_copy(path, "draftmark-" + compute_digest(digest.encode()), _is_intact)
        except FileNotFoundError:
            return None
        if data is None:
            logger.warning("deleting the damaged cache file %s", path)
            path.unlink(missing_ok=True)
            return None
        self._mappings[id(data.base)] = _Mapping(str(path), data.base, weakref.ref(data))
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
        for key in [key for key, mapping in self._mappings.copy().items() if mapping.reference() is None]:
            self._mappings.pop(key, None)
        mapped_paths = {mapping.path for mapping in self._mappings.copy().values()}
        for directory, _, names in os.walk(self.directory, topdown=False):
            unmapped_paths = [each for name in names if (each := f"{directory}/{name}") not in mapped_paths]
            for path in map(Path, unmapped_paths + [directory] * (len(unmapped_paths) == len(names))):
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
    with contextlib.suppress(OSError, struct.error), path.open("rb", buffering=0) as file:
        trailer_start = file.seek(-_TRAILER.size, os.SEEK_END)
        info_bytes, info_checksum, _ = _TRAILER.unpack(file.read(_TRAILER.size))
        content = os.pread(file.fileno(), info_bytes, trailer_start - info_bytes) if info_bytes < trailer_start else b""
        is_intact = content and xxhash.xxh3_64_intdigest(content) == info_checksum
        if is_intact and (info := msgspec.msgpack.decode(content, type=RunInfo)).name == path.name:
            return info
    path.unlink()
    return None
