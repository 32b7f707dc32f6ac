"""What a node keeps of the coordinator's data: a few records, and on request the view and a copy of every key."""

import asyncio
import contextlib
import logging
import sqlite3
import time
from collections.abc import AsyncIterator, Iterable
from pathlib import Path

import msgspec
import xxhash

from draftmark.concurrency.tasks import Signal, cancel_tasks
from draftmark.controller.view import VIEW_KEY, ViewRecord, decode_view
from draftmark.coordinator.base import (
    ABSENT_ENTRY,
    INCARNATION_KEY,
    Snapshot,
    VersionedValue,
    require_incarnation,
    throttle_watch,
)
from draftmark.coordinator.context import ProcessContext
from draftmark.coordinator.copies import ACCEPT_COORDINATOR, COPY_VIEW, UPDATE_COPY, Evidence
from draftmark.coordinator.database import EntryDatabase
from draftmark.coordinator.incarnations import refuse_coordinator, wait_for_incarnation
from draftmark.coordinator.inventory import COPY_REVISIONS_PREFIX, ShardRecords
from draftmark.coordinator.records import (
    CATALOG_VERSION_KEY,
    REFUSAL_KEY,
    TICK_KEY,
    EpochRecord,
    NodeRecord,
    decode_record,
    encode_record,
    get_epoch_key,
    get_node_key,
    get_shard_key,
)
from draftmark.coordinator.topology import Topology
from draftmark.coordinator.witnesses import (
    ANNOUNCE_VIEW,
    CONFIRM_VIEW,
    READ_ANNOUNCED_VIEW,
    READ_COPY,
    READ_WITNESS,
    WITNESS_LEASE_S,
    WitnessState,
    is_retired,
)
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.node.data_directory import DataDirectory
from draftmark.node.registration import is_directory_current
from draftmark.rpc import Empty
from draftmark.storage.files import run_disk_io, write_file_atomically

logger = logging.getLogger(__name__)

NODE_RECORDS_NAME = "node-records.json"
VIEW_RECORD_NAME = "view-record.json"
_MIN_TICK_READ_INTERVAL_S = 5.0
_RETRY_DELAY_S = 0.5
_LEASE_WAIT_S = 1.05 * WITNESS_LEASE_S  # The margin absorbs a clock that runs fast.
_TICK_READS_PER_S = 50  # Over all nodes.
_NODE_RECORD_WRITES_PER_S = 200  # Over all nodes.


def read_shard_records(path: Path) -> ShardRecords | None:
    """Return None if the file is absent or damaged."""
    try:
        records = msgspec.json.decode(path.read_bytes(), type=ShardRecords)
    except (FileNotFoundError, ValueError):
        return None
    is_valid = records.format_version == 1 or records == _build_records(records.incarnation, records.entries)
    return records if is_valid else None


def _build_records(incarnation: bytes, entries: dict[str, VersionedValue]) -> ShardRecords:
    content = msgspec.msgpack.encode((incarnation, sorted(entries.items())))
    return ShardRecords(incarnation, entries, checksum=xxhash.xxh3_64_intdigest(content))


async def _write_records(path: Path, records: ShardRecords) -> None:
    await run_disk_io(write_file_atomically, path, msgspec.json.encode(records))


def read_versioned_copy(path: Path) -> tuple[Snapshot, bool]:
    """Return the entries, or none if the file is absent or unreadable, and whether it is newer than version 0.3.0.

    That version writes no checksum, and records nothing under COPY_REVISIONS_PREFIX.
    """
    if path.exists():
        try:
            with contextlib.closing(EntryDatabase(path)) as database:
                if INCARNATION_KEY in (snapshot := database.read_snapshot()):
                    return snapshot, database.is_current_version
        except (DraftmarkError, sqlite3.Error) as error:
            logger.error("the copy of the coordinator's records is unreadable: %s", error)
    return Snapshot(), False


async def require_copy_revision(context: ProcessContext, entry: VersionedValue | None, copy_revision: int) -> None:
    """`entry` is this node's under COPY_REVISIONS_PREFIX."""
    if (decode_record(entry.value, int) if entry else 0) < copy_revision:
        evidence = f"{context.process_name} has a copy of revision {copy_revision}"
        key = COPY_REVISIONS_PREFIX + context.process_name
        await refuse_coordinator(context.coordinator, evidence, {key: entry.revision if entry else 0})


async def require_copy_history(context: ProcessContext, copy: Snapshot) -> None:
    """The coordinator must have reached `copy.revision`, and `copy` must have every entry that is unchanged since."""
    snapshot = await context.coordinator.read_prefix("")
    if snapshot.revision < copy.revision or any(
        entry.revision <= copy.revision and entry != copy.get(key) for key, entry in snapshot.items()
    ):
        await refuse_coordinator(context.coordinator, f"{context.process_name} has a copy of revision {copy.revision}")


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
            if (records := _build_records(self._incarnation, entries)) == self._stored:
                return
            await _write_records(self._path, records)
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
        self._context = context
        self._coordinator = context.coordinator
        self._path = path
        self._database: EntryDatabase | None = None
        self._snapshot = Snapshot()
        self._has_request = asyncio.Event()
        self._update_finished = Signal()
        self._started_update_count = self._finished_update_count = 0
        self._error_message = ""  # Of the last update.
        self.task = asyncio.create_task(self._run_updates())

    def get_revision(self, key: str) -> int:
        return self._snapshot.get(key, ABSENT_ENTRY).revision

    async def read_copy(self, request: tuple[bytes, int, list[str]]) -> tuple[int, list[dict[str, VersionedValue]]]:
        (incarnation, min_revision, prefixes), snapshot = request, self._snapshot
        require_incarnation(self._coordinator, incarnation)
        if snapshot.revision < min_revision:
            raise DraftmarkError(ErrorCode.UNAVAILABLE, f"this node's copy has not reached revision {min_revision}")
        return snapshot.revision, [
            {key: entry for key, entry in snapshot.items() if key.startswith(prefix)} for prefix in prefixes
        ]

    async def wait_for_failure(self) -> None:
        await asyncio.shield(self.task)

    async def update_copy(self, request: tuple[bytes, int]) -> int:
        incarnation, min_revision = request
        require_incarnation(self._coordinator, incarnation)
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
        node = self._snapshot.get(get_node_key(self._context.process_name))
        if node and decode_record(node.value, NodeRecord).is_draining:
            raise DraftmarkError(ErrorCode.UNAVAILABLE, "the copy of a draining node does not count")
        return self._snapshot.revision

    async def _run_updates(self) -> None:
        try:
            while True:
                await self._has_request.wait()
                self._has_request.clear()
                self._started_update_count += 1
                try:
                    snapshot = await self._fetch_snapshot()
                    await run_disk_io(self._write_snapshot, snapshot)
                    self._snapshot, self._error_message = snapshot, ""
                except (DraftmarkError, OSError, sqlite3.Error) as error:
                    if isinstance(error, DraftmarkError) and not error.retryable:
                        raise
                    self._error_message = f"cannot update {self._path}: {error}"
                self._finished_update_count += 1
                self._update_finished.notify()
                await throttle_watch(self._snapshot)  # Each read makes etcd scan every key.
        finally:
            if self._database is not None:
                await run_disk_io(self._database.close)

    async def _fetch_snapshot(self) -> Snapshot:
        key = COPY_REVISIONS_PREFIX + self._context.process_name
        snapshot = await self._coordinator.read_prefix("", self._snapshot)
        await require_copy_revision(self._context, entry := snapshot.get(key), self._snapshot.revision)
        expected = {key: entry.revision if entry else 0, REFUSAL_KEY: 0}
        if await self._coordinator.commit_transaction(expected, {key: encode_record(snapshot.revision)}) is None:
            raise DraftmarkError(ErrorCode.UNAVAILABLE, f"key {key!r} changed, or the coordinator was refused")
        return snapshot

    def _write_snapshot(self, snapshot: Snapshot) -> None:
        previous = self._snapshot if self._database else Snapshot()
        changes = {key: snapshot.get(key) for key, _ in snapshot.items() ^ previous.items()}
        self._database = self._database or self._open_database()
        try:
            self._database.write_changes(changes, snapshot.revision, replaces_all=not previous.revision)
            self._database.checkpoint_log()
        except sqlite3.Error:  # The next update verifies the file, and replaces every entry.
            self._database.close()
            self._database = None
            raise

    def _open_database(self) -> EntryDatabase:
        """A corrupt file is emptied, not deleted, so that a rebuild still sees that this node has lost a copy."""
        try:
            return EntryDatabase(self._path)
        except DraftmarkError as error:
            if error.retryable:
                raise
            logger.error("replacing the copy of the coordinator's records: %s", error)
        for path in sorted(self._path.parent.glob(f"{self._path.name}*")):
            write_file_atomically(path, b"")
        return EntryDatabase(self._path)


class _ViewFile:
    """The view with the highest tick that a controller was about to publish. Concurrent requests share one write."""

    def __init__(self, context: ProcessContext, incarnation: bytes, issued_tick: int) -> None:
        """An earlier process of this node may have stored any view up to `issued_tick`, and granted a lease."""
        self._max_served_tick = issued_tick  # An upper bound, among the views that this witness must know.
        self._announced = ABSENT_ENTRY
        self._lease_expiry_s = time.monotonic() + _LEASE_WAIT_S if issued_tick else 0.0
        self._context = context
        self._incarnation = incarnation
        self._lock = asyncio.Lock()
        self._newest = (0, b"")
        self._stored_tick = 0

    async def store_view(self, request: tuple[bytes, bytes]) -> Empty:
        incarnation, view = request
        require_incarnation(self._context.coordinator, incarnation)
        record = decode_view(view, ViewRecord)
        tick, lease_expiry_s = record.tick, 0.0
        self._newest = max(self._newest, (tick, view))
        if not record.needs_announcement:
            self._max_served_tick, lease_expiry_s = max(self._max_served_tick, tick), self._lease_expiry_s
        async with self._lock:
            if self._stored_tick < tick:
                tick, view = self._newest
                path = self._context.node_config.data_directory / VIEW_RECORD_NAME
                await _write_records(path, _build_records(self._incarnation, {VIEW_KEY: VersionedValue(view, 0)}))
                self._stored_tick = tick
        await asyncio.sleep(lease_expiry_s - time.monotonic())
        return Empty()

    async def record_announcement(self, request: tuple[bytes, str, VersionedValue]) -> Empty:
        incarnation, node_id, entry = request
        require_incarnation(self._context.coordinator, incarnation)
        if node_id != self._context.process_name:
            raise DraftmarkError(ErrorCode.UNAVAILABLE, f"{self._context.process_name} has the address of {node_id}")
        if entry.revision > self._announced.revision:
            self._max_served_tick = max(self._max_served_tick, decode_view(entry.value, ViewRecord).tick)
            self._announced = entry
        return Empty()

    async def read_announced_view(self, incarnation: bytes) -> VersionedValue:
        require_incarnation(self._context.coordinator, incarnation)
        return self._announced

    def grant_lease(self, tick: int) -> int:
        """Return the newest tick that may have been served. If that is not after `tick`, start a lease."""
        if self._max_served_tick <= tick:
            self._lease_expiry_s = time.monotonic() + _LEASE_WAIT_S
        return self._max_served_tick


async def store_node_records(context: ProcessContext) -> None:
    """Keep on disk the nodes for which a rebuild must wait, and a recent tick, which reveals an old coordinator."""
    topology, path = context.topology, context.node_config.data_directory / NODE_RECORDS_NAME
    incarnation = await wait_for_incarnation(context.coordinator)
    nodes: dict[str, NodeRecord] = {}
    has_other_nodes = asyncio.Event()
    topology.add_listener(lambda: None if topology.nodes == nodes else has_other_nodes.set())
    while True:
        try:
            tick = await context.coordinator.read_entry(TICK_KEY)
        except DraftmarkError:
            await asyncio.sleep(_MIN_TICK_READ_INTERVAL_S)
            continue
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(max(_MIN_TICK_READ_INTERVAL_S, len(nodes) / _TICK_READS_PER_S)):
                while True:
                    has_other_nodes.clear()
                    nodes = dict(topology.nodes)
                    entries = {key: entry for key in map(get_node_key, nodes) if (entry := topology.get_entry(key))}
                    await _write_records(
                        path, _build_records(incarnation, entries | ({TICK_KEY: tick} if tick else {}))
                    )
                    await asyncio.sleep(len(nodes) / _NODE_RECORD_WRITES_PER_S)
                    await has_other_nodes.wait()


def register_acceptance_service(context: ProcessContext, directory: DataDirectory) -> None:
    """Call it once the coordinator has been compared with `directory`."""
    is_verified = directory.read_identity() is not None and not directory.unverified_path.exists()
    has_own_writes = is_verified and is_directory_current(context, directory)

    async def accept_coordinator(incarnation: bytes) -> Evidence:
        require_incarnation(context.coordinator, incarnation)
        await context.coordinator.read_entry(INCARNATION_KEY)  # The fence compares the revision.
        # With `recover-shard`, the operator has declared this node's disk to be the best that remains.
        if context.copies.is_accepted or any(
            epoch.generation and epoch.members == (context.process_name,) for epoch in context.topology.epochs.values()
        ):
            return "sufficient"
        return "own_writes" if has_own_writes or not context.topology.shards else "none"

    context.rpc_server.register(ACCEPT_COORDINATOR, accept_coordinator)


async def _wait_for_entry(context: ProcessContext, key: str) -> VersionedValue:
    while True:
        with contextlib.suppress(DraftmarkError):
            return await context.coordinator.read_entry(key) or ABSENT_ENTRY
        await asyncio.sleep(_RETRY_DELAY_S)


@contextlib.asynccontextmanager
async def open_copy_service(context: ProcessContext, path: Path) -> AsyncIterator[_CopyService]:
    incarnation = await wait_for_incarnation(context.coordinator)
    # A witness may have lost its disk, so these two bound what it has acknowledged before.
    tick, catalog = [await _wait_for_entry(context, key) for key in (TICK_KEY, CATALOG_VERSION_KEY)]
    view_file = _ViewFile(context, incarnation, decode_record(tick.value, int) if tick.revision else 0)
    service = _CopyService(context, path)

    async def read_witness(request: tuple[bytes, int]) -> WitnessState:
        require_incarnation(context.coordinator, request[0])
        if is_retired(context.topology, context.process_name):
            raise DraftmarkError(ErrorCode.UNAVAILABLE, "a draining node confirms no view")
        catalog_revision = max(catalog.revision, service.get_revision(CATALOG_VERSION_KEY))
        return WitnessState(context.process_name, view_file.grant_lease(request[1]), catalog_revision)

    async def confirm_view(request: tuple[bytes, int]) -> Empty:
        require_incarnation(context.coordinator, request[0])
        await context.coordinator.read_majority(VIEW_KEY, request[1])
        return Empty()

    context.rpc_server.register(READ_WITNESS, read_witness)
    context.rpc_server.register(CONFIRM_VIEW, confirm_view)
    context.rpc_server.register(ANNOUNCE_VIEW, view_file.record_announcement)
    context.rpc_server.register(READ_ANNOUNCED_VIEW, view_file.read_announced_view)
    context.rpc_server.register(READ_COPY, service.read_copy)
    context.rpc_server.register(UPDATE_COPY, service.update_copy)
    context.rpc_server.register(COPY_VIEW, view_file.store_view)
    try:
        yield service
    finally:
        context.rpc_server.unregister(UPDATE_COPY)
        context.rpc_server.unregister(COPY_VIEW)
        context.rpc_server.unregister(READ_WITNESS)
        context.rpc_server.unregister(CONFIRM_VIEW)
        context.rpc_server.unregister(ANNOUNCE_VIEW)
        context.rpc_server.unregister(READ_ANNOUNCED_VIEW)
        context.rpc_server.unregister(READ_COPY)
        await cancel_tasks([service.task])
