"""What a node keeps of the coordinator's data: the records of its own shards, and on request a copy of every key."""

import asyncio
import contextlib
import sqlite3
from collections.abc import AsyncIterator, Iterable
from pathlib import Path

import msgspec

from draftmark.coordinator.base import Snapshot, throttle_watch
from draftmark.coordinator.context import ProcessContext
from draftmark.coordinator.copies import UPDATE_COPY
from draftmark.coordinator.database import EntryDatabase
from draftmark.coordinator.inventory import ShardRecords
from draftmark.coordinator.records import EpochRecord, get_epoch_key, get_shard_key
from draftmark.coordinator.topology import Topology
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.storage.files import run_disk_io, write_file_atomically
from draftmark.tasks import Signal, cancel_tasks


def read_shard_records(path: Path) -> ShardRecords | None:
    try:
        return msgspec.json.decode(path.read_bytes(), type=ShardRecords)
    except (FileNotFoundError, ValueError):
        return None


class ShardRecordFile:
    """The targets and voters of this node's shards. A replica learns of new voters only once they are on disk."""

    def __init__(self, path: Path, topology: Topology, incarnation: bytes) -> None:
        self._path = path
        self._topology = topology
        self._incarnation = incarnation
        self._stored = read_shard_records(path)

    async def store_records(self, shard_ids: Iterable[int]) -> None:
        """Return once the file agrees with the topology."""
        keys = [key for shard_id in shard_ids for key in (get_shard_key(shard_id), get_epoch_key(shard_id))]
        while True:
            entries = {key: entry for key in keys if (entry := self._topology.get_entry(key))}
            if (records := ShardRecords(self._incarnation, entries)) == self._stored:
                return
            await run_disk_io(write_file_atomically, self._path, msgspec.json.encode(records))
            self._stored = records

    def can_observe(self, previous: EpochRecord, record: EpochRecord) -> bool:
        """An election need not wait for the disk, because a rebuild skips epochs. A generation's first one must."""
        is_same_generation = record.generation == previous.generation < previous.epoch
        if record == previous or (is_same_generation and record.members == previous.members):
            return True
        key = get_epoch_key(record.shard_id)
        return self._stored is not None and self._stored.entries.get(key) == self._topology.get_entry(key)


class _CopyService:
    """Concurrent requests share one incremental read of the coordinator and one fsync."""

    def __init__(self, context: ProcessContext, path: Path) -> None:
        self._coordinator = context.coordinator
        self._path = path
        self._database: EntryDatabase | None = None
        self._snapshot = Snapshot()
        self._has_request = asyncio.Event()
        self._update_finished = Signal()
        self._started_update_count = self._finished_update_count = 0
        self._error_message = ""  # Of the last update.

    async def update_copy(self, min_revision: int) -> int:
        required_count = self._started_update_count + 1
        while not 0 < min_revision <= self._snapshot.revision:
            if self._finished_update_count >= required_count:
                if self._error_message or min_revision:
                    reason = self._error_message or f"the coordinator has not reached revision {min_revision}"
                    raise DraftmarkError(ErrorCode.UNAVAILABLE, reason)
                break
            if self._started_update_count < required_count:
                self._has_request.set()
            await self._update_finished.wait()
        return self._snapshot.revision

    async def run_updates(self) -> None:
        try:
            while True:
                await self._has_request.wait()
                self._has_request.clear()
                self._started_update_count += 1
                try:
                    snapshot = await self._coordinator.read_prefix("", self._snapshot)
                    await run_disk_io(self._write_snapshot, snapshot)
                    self._snapshot, self._error_message = snapshot, ""
                except (DraftmarkError, OSError, sqlite3.Error) as error:
                    self._error_message = f"cannot update {self._path}: {error}"
                self._finished_update_count += 1
                self._update_finished.notify()
                await throttle_watch(self._snapshot)  # Each read makes etcd scan every key.
        finally:
            if self._database is not None:
                await run_disk_io(self._database.close)

    def _write_snapshot(self, snapshot: Snapshot) -> None:
        try:
            previous = self._snapshot
            changes = {key: snapshot.get(key) for key, _ in snapshot.items() ^ previous.items()}
            self._database = self._database or EntryDatabase(self._path)
            self._database.write_changes(changes, snapshot.revision, replaces_all=not previous.revision)
        except sqlite3.OperationalError:  # Such as a full disk. The transaction was rolled back.
            raise
        except (DraftmarkError, sqlite3.DatabaseError):  # The file is corrupt, so the next update replaces it.
            self._database, self._snapshot = None, Snapshot()
            for path in self._path.parent.glob(f"{self._path.name}*"):
                path.unlink()
            raise


@contextlib.asynccontextmanager
async def open_copy_service(context: ProcessContext, path: Path) -> AsyncIterator[None]:
    service = _CopyService(context, path)
    task = asyncio.create_task(service.run_updates())
    context.rpc_server.register(UPDATE_COPY, service.update_copy)
    try:
        yield
    finally:
        context.rpc_server.unregister(UPDATE_COPY)
        await cancel_tasks([task])
