"""The free space that each kind of write must leave on a disk; see docs/disk-space.md."""

import errno
import shutil
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from enum import IntEnum
from pathlib import Path

from draftmark.storage.commands import AppendReplacedRows, AppendRows, ImportRecords, decode_entry

MAX_RESERVE_BASE_BYTES = 25 << 30
_PENDING_SHARE_COUNT = 32  # So up to 24 nodes on a disk can flush between Reserve.ROWS and Reserve.SMALL_FILES.
_MIN_PENDING_BYTES = 256 << 10


class Reserve(IntEnum):
    """A percentage of the disk, or of MAX_RESERVE_BASE_BYTES. As a disk fills, the highest one is reached first."""

    SMALL_FILES = 1  # Such as manifests, without which no watermark is published.
    LOG = 2
    MODELS = 3
    ROWS = 4
    PEER_LOG = 5  # Checkpointed entries that a peer lacks.
    NEW_REPLICA = 8
    PLACEMENT = 10  # The controller's. It is above NEW_REPLICA, so that a shard can grow while it is copied.

    def compute_bytes(self, total_bytes: int) -> int:
        return min(total_bytes, MAX_RESERVE_BASE_BYTES) * self // 100


def is_disk_full(error: BaseException) -> bool:
    return isinstance(error, OSError) and error.errno in (errno.ENOSPC, errno.EDQUOT)


def has_bulk_data(entry: bytes | memoryview) -> bool:
    """Return whether the log entry adds rows, copies or batch records. Raise CORRUPT_DATA if it is malformed."""
    return any(
        isinstance(command, AppendRows | ImportRecords)
        or (isinstance(command, AppendReplacedRows) and command.row_count > 0)
        for command in decode_entry(entry)
    )


class DiskSpace:
    """Every check asks the file system, because other processes share it."""

    def __init__(self, directory: Path) -> None:
        self.count_unflushed_bytes: Callable[[], int] = int  # Accepted, and yet to be written.
        self.count_reserved_bytes: Callable[[], int] = int  # For the copies of the rows that unresolved ticks replace.
        self._directory = directory
        self._claimed_bytes: dict[object, int] = {}
        self._lock = threading.Lock()

    def measure_spare_bytes(self, reserve: Reserve) -> int:
        """Return the bytes above `reserve`, which are negative below it."""
        usage = shutil.disk_usage(self._directory)
        return usage.free - self.count_unflushed_bytes() - reserve.compute_bytes(usage.total)

    def measure_pending_limit(self) -> int:
        """Return how many bytes a node may leave unflushed, and in its open log segment, which cannot be deleted.

        No node sees the unflushed bytes of the others on its disk, so the limit falls with the free space.
        """
        return max(shutil.disk_usage(self._directory).free // _PENDING_SHARE_COUNT, _MIN_PENDING_BYTES)

    def has_space(self, reserve: Reserve) -> bool:
        return self.measure_spare_bytes(reserve) >= 0

    def has_row_space(self) -> bool:
        """Only new rows yield to the reserved bytes. Any other write may be needed to release them."""
        return self.measure_spare_bytes(Reserve.ROWS) >= self.count_reserved_bytes()

    def require_space(self, size_bytes: int, reserve: Reserve) -> None:
        """Raise ENOSPC unless `size_bytes` fit above `reserve`, beside the copies in progress."""
        spare_bytes = self.measure_spare_bytes(reserve) - sum(self._claimed_bytes.copy().values())
        if size_bytes > spare_bytes:
            message = f"{size_bytes:,} bytes do not fit in the {max(spare_bytes, 0):,} above the disk's reserve"
            raise OSError(errno.ENOSPC, message)

    @contextmanager
    def open_claim(self, reserve: Reserve) -> Iterator[Callable[[int], None]]:
        """Yield a function that claims the bytes that a copy has yet to write, or raises like `require_space`."""
        key = object()

        def claim_bytes(size_bytes: int) -> None:
            with self._lock:
                self._claimed_bytes.pop(key, None)
                self.require_space(size_bytes, reserve)
                self._claimed_bytes[key] = size_bytes

        try:
            yield claim_bytes
        finally:
            self._claimed_bytes.pop(key, None)
