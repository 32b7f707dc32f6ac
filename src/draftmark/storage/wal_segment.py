"""Write-ahead log segments on disk: the records in them, writing one, and recovering all after a restart."""

import contextlib
import logging
import mmap
import os
import secrets
import shutil
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.replication.messages import Position
from draftmark.storage import wal_format
from draftmark.storage.files import sync_directory
from draftmark.storage.wal_format import RecordHeader, SegmentContents, compute_checksum

logger = logging.getLogger(__name__)

QUARANTINE_DIRECTORY_NAME = "corrupt"
_MAX_BUFFERS_PER_WRITE = 1024  # IOV_MAX.


@dataclass(eq=False)
class WalSegment:
    path: Path
    size_bytes: int
    last_indices: dict[int, int] = field(default_factory=dict)  # The highest log index of each shard in it.
    is_cached: bool = True

    def is_covered(self, indices: Mapping[int, int]) -> bool:
        """Return whether no shard of `indices` has an entry here after its index."""
        return all(index <= indices.get(shard_id, index) for shard_id, index in self.last_indices.items())

    def drop_page_cache(self) -> None:
        self.is_cached = False
        if hasattr(os, "posix_fadvise"):
            with self.path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def add_record(self, record: "WalRecord") -> None:
        index = record.previous.log_index + 1
        self.last_indices[record.shard_id] = max(index, self.last_indices.get(record.shard_id, 0))


@dataclass(slots=True, eq=False)
class WalRecord:
    """One log entry. Its payload is in memory until it is both fsynced and evicted."""

    shard_id: int
    epoch: int
    previous: Position
    size_bytes: int
    payload: memoryview | None = None
    checksum: int = 0
    offset: int = 0
    segment: WalSegment | None = None  # Set once it is fsynced.
    is_evicted: bool = False

    def read(self) -> memoryview:
        if self.payload is not None:
            return self.payload
        assert self.segment is not None
        with self.segment.path.open("rb") as file:
            file.seek(self.offset)
            payload = file.read(self.size_bytes)
        if compute_checksum(payload) != self.checksum:
            raise DraftmarkError(
                ErrorCode.CORRUPT_DATA, f"checksum mismatch at offset {self.offset} of {self.segment.path}"
            )
        return memoryview(payload)

    def evict(self) -> None:
        self.is_evicted = True
        if self.segment is not None:
            self.payload = None


class SegmentWriter:
    """Blocking writes to a new segment. It must not be used again after an error: a failed fsync is not retried."""

    def __init__(self, path: Path) -> None:
        self._salt = secrets.randbits(64)
        self._descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL | os.O_APPEND, 0o600)
        self.segment = WalSegment(path, 0)
        try:
            self._write_buffers([wal_format.encode_segment_header(self._salt)])
            self.sync()
            sync_directory(path.parent)
        except OSError:
            self.close()
            raise

    def write_batch(self, records: list[WalRecord]) -> None:
        start = offset = self.segment.size_bytes
        buffers: list[bytes | memoryview] = []
        for record in records:
            assert record.payload is not None
            record.checksum = compute_checksum(record.payload)
            header = RecordHeader(
                record.shard_id, record.epoch, record.previous.pack(), record.size_bytes, record.checksum
            )
            buffers += [wal_format.encode_record_header(header, self._salt, offset), record.payload]
            record.offset = offset + wal_format.RECORD_HEADER_BYTES
            offset = record.offset + record.size_bytes
        try:
            self._write_buffers(buffers)
            self.sync()
        except OSError:
            # After a failed fsync the page cache can hold bytes that the disk lacks; a restart must not read them.
            with contextlib.suppress(OSError):
                os.ftruncate(self._descriptor, start)
            raise
        self._write_buffers([wal_format.encode_sync_marker(self._salt)])

    def sync(self) -> None:
        os.fdatasync(self._descriptor)

    def close(self) -> None:
        os.close(self._descriptor)

    def _write_buffers(self, buffers: Sequence[bytes | memoryview]) -> None:
        views = [memoryview(buffer) for buffer in buffers]
        first = 0
        while first < len(views):
            written_bytes = os.writev(self._descriptor, views[first : first + _MAX_BUFFERS_PER_WRITE])
            self.segment.size_bytes += written_bytes
            while first < len(views) and written_bytes >= len(views[first]):
                written_bytes -= len(views[first])
                first += 1
            if written_bytes:
                views[first] = views[first][written_bytes:]


def recover_segments(directory: Path, report_loss: Callable[[], None]) -> tuple[list[WalSegment], list[WalRecord]]:
    """Return the valid prefix of the log, fsynced.

    At corruption, `report_loss` is called first, so that a crash during the repair cannot hide the loss. The corrupt
    segment and all later ones are then kept in a subdirectory, replacing those of any earlier repair.
    """
    paths = sorted(directory.glob("*.wal"))
    segments: list[WalSegment] = []
    records = []
    for path in paths:
        contents = _read_segment(path)
        is_complete = 0 < contents.valid_bytes == path.stat().st_size
        is_corrupt = contents.is_corrupt or (not is_complete and path != paths[-1])
        if is_corrupt:
            logger.error("write-ahead log segment %s is corrupt at offset %d", path, contents.valid_bytes)
            report_loss()
            _quarantine_segments(path, paths[len(segments) + 1 :])
        if contents.valid_bytes:
            with path.open("r+b") as file:
                file.truncate(contents.valid_bytes)
                os.fsync(file.fileno())
            segments.append(segment := WalSegment(path, contents.valid_bytes))
        else:
            path.unlink()
        for (shard_id, epoch, previous, size_bytes, checksum), offset in contents.records:
            record = WalRecord(shard_id, epoch, Position.unpack(previous), size_bytes, None, checksum, offset, segment)
            segment.add_record(record)
            records.append(record)
        if is_corrupt:
            break
    sync_directory(directory)
    return segments, records


def _read_segment(path: Path) -> SegmentContents:
    if not path.stat().st_size:
        return wal_format.parse_segment(b"")
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as data:
        return wal_format.parse_segment(data)


def _quarantine_segments(corrupt_path: Path, later_paths: list[Path]) -> None:
    quarantine_directory = corrupt_path.parent / QUARANTINE_DIRECTORY_NAME
    shutil.rmtree(quarantine_directory, ignore_errors=True)
    quarantine_directory.mkdir()
    shutil.copy(corrupt_path, quarantine_directory)
    for path in later_paths:
        path.rename(quarantine_directory / path.name)
    sync_directory(corrupt_path.parent)
