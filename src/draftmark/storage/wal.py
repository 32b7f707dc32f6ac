"""The write-ahead log that all replicas of a node share, so that one fsync commits entries of many shards."""

import asyncio
import time
from collections import Counter, deque
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from draftmark.replication.disk_monitor import DiskMonitor
from draftmark.storage.files import run_disk_io
from draftmark.storage.wal_segment import SegmentWriter, WalRecord, WalSegment

MAX_SEGMENT_BYTES = 64 << 20
MAX_SEGMENT_AGE_S = 600.0
MAX_CACHED_BYTES = 128 << 20  # Payloads that are fsynced but not yet applied.

SyncCallback = Callable[[int], None]


class WriteAheadLog:
    """The queue of unwritten records is bounded by the replication protocol's flow control."""

    def __init__(self, directory: Path, recovered_segments: list[WalSegment]) -> None:
        self._directory = directory
        self._closed_segments = recovered_segments
        self._sequence = int(recovered_segments[-1].path.stem) if recovered_segments else 0
        self._queue: list[tuple[WalRecord, SyncCallback]] = []
        self._has_work = asyncio.Event()
        self._cached_records: deque[WalRecord] = deque()
        self._cached_bytes = 0
        # A thread of its own, so that scans and checkpoints cannot delay an fsync.
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="wal")
        self._open_segment()
        self.max_segment_bytes = MAX_SEGMENT_BYTES
        self.appended_bytes = 0
        self.is_syncing = False
        self.disk_monitor = DiskMonitor()

    @property
    def size_bytes(self) -> int:
        return self._writer.segment.size_bytes + sum(segment.size_bytes for segment in self._closed_segments)

    def append(self, record: WalRecord, on_sync: SyncCallback) -> None:
        """Queue `record`. After each fsync, `on_sync` gets the number of its records that became durable."""
        self._queue.append((record, on_sync))
        self.appended_bytes += record.size_bytes
        self._has_work.set()

    async def write_batches(self) -> None:
        """Write and fsync whatever is queued, until cancelled. Raises OSError at the first disk error."""
        loop = asyncio.get_running_loop()
        while True:
            await self._has_work.wait()
            self._has_work.clear()
            batch, self._queue = self._queue, []
            records = [record for record, _ in batch]
            self.is_syncing = True
            duration_s = await loop.run_in_executor(self._executor, self._write_batch, records)
            self.disk_monitor.record_sync(duration_s, sum(record.size_bytes for record in records))
            segment = self._writer.segment
            for record in records:
                self._index_record(record, segment)
            for on_sync, record_count in Counter(on_sync for _, on_sync in batch).items():
                on_sync(record_count)
            is_large = segment.size_bytes >= min(self.max_segment_bytes, MAX_SEGMENT_BYTES)
            if is_large or time.monotonic() - self._opened_at_s >= MAX_SEGMENT_AGE_S:
                await loop.run_in_executor(self._executor, self._roll_segment)
                self._closed_segments.append(segment)
            self.is_syncing = False

    async def delete_segments(self, base_indices: Mapping[int, int]) -> None:
        """Delete the segments in which no shard of `base_indices` has an entry after its base index.

        Any segment may go, not only the oldest, so a shard without a primary retains only its own few.
        """
        for segment in [segment for segment in self._closed_segments if segment.is_covered(base_indices)]:
            self._closed_segments.remove(segment)
            await run_disk_io(segment.path.unlink)

    async def drop_page_cache(self, consumed_indices: Mapping[int, int]) -> None:
        """Free the cached pages of segments that nobody will read. Writes to reused pages cost far less CPU."""
        for segment in [segment for segment in self._closed_segments if segment.is_cached]:
            if segment.is_covered(consumed_indices):
                await run_disk_io(segment.drop_page_cache)

    def close(self) -> None:
        self._executor.shutdown()
        self._writer.close()

    def _write_batch(self, records: list[WalRecord]) -> float:
        """Return the duration in seconds. Measured in the writing thread, it excludes the lag of the event loop."""
        start_s = time.monotonic()
        self._writer.write_batch(records)
        return time.monotonic() - start_s

    def _index_record(self, record: WalRecord, segment: WalSegment) -> None:
        record.segment = segment
        segment.add_record(record)
        if record.is_evicted:
            record.evict()
        self._cached_records.append(record)
        self._cached_bytes += record.size_bytes
        while self._cached_records and (self._cached_bytes > MAX_CACHED_BYTES or self._cached_records[0].is_evicted):
            oldest = self._cached_records.popleft()
            oldest.evict()
            self._cached_bytes -= oldest.size_bytes

    def _roll_segment(self) -> None:
        previous_writer = self._writer
        previous_writer.sync()
        self._open_segment()
        previous_writer.close()

    def _open_segment(self) -> None:
        self._sequence += 1
        self._writer = SegmentWriter(self._directory / f"{self._sequence:016d}.wal")
        self._opened_at_s = time.monotonic()
