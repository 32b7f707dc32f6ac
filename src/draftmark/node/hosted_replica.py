"""Connects one replica's state machine to sockets, the write-ahead log, the coordinator and its store."""

import asyncio
import errno
import logging
import math
import random
import secrets
import threading
import time
from collections.abc import Callable, Coroutine, Iterator
from contextlib import contextmanager, nullcontext
from dataclasses import dataclass, field
from typing import Any, cast

from draftmark.concurrency.tasks import ExpiringLock
from draftmark.coordinator.context import ProcessContext
from draftmark.coordinator.records import EpochRecord, encode_record, get_epoch_key, get_shard_key
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.node.cpu_monitor import CpuMonitor
from draftmark.node.data_directory import ReplicaMarker
from draftmark.node.registration import RegistrationFence
from draftmark.node.replica_storage import ReplicaStorage
from draftmark.node.snapshots import download_snapshot
from draftmark.replication import settings
from draftmark.replication.membership import can_replace_record
from draftmark.replication.messages import Append, Entry, FenceReply, Message, Position
from draftmark.replication.methods import DELIVER_ENTRIES, DELIVER_MESSAGE, Envelope, ReplicaStatus, SnapshotRequest
from draftmark.replication.primary import Primary
from draftmark.replication.replica import Replica
from draftmark.replication.state import ReplicaState
from draftmark.replication.state_machine import StateMachine
from draftmark.storage.disk_space import DiskSpace, Reserve, has_bulk_data, is_disk_full
from draftmark.storage.files import run_disk_io
from draftmark.storage.wal import WriteAheadLog
from draftmark.storage.wal_segment import WalRecord

logger = logging.getLogger(__name__)

CHECKPOINT_BYTES = 16 << 20
CHECKPOINT_INTERVAL_S = 60.0
PURGE_INTERVAL_S = 2.0
MAX_UNFLUSHED_BYTES = 128 << 20  # Past it, applying waits for a checkpoint and the log's backlog grows.
_MAX_APPLY_BYTES_PER_ITERATION = 16 << 20
_SNAPSHOT_RETRY_DELAY_S = 1.0
NO_SPACE_RETRY_DELAY_S = 10.0  # Each attempt makes the source write a checkpoint.
SMALL_CHECKPOINT_HOLD_S = 5.0  # Only a compaction or a slow disk takes longer, and neither holds the GIL.


@dataclass
class NodeResources:
    """What the replicas of one node share."""

    context: ProcessContext
    wal: WriteAheadLog
    max_wal_bytes: int
    failure: asyncio.Future[None]  # Its exception stops the node.
    fence: RegistrationFence
    disk: DiskSpace
    max_repair_wal_bytes: int = 0  # Replaces `max_wal_bytes` during a repair, which would otherwise start over.
    max_checkpoint_bytes: float = math.inf  # Replaces CHECKPOINT_BYTES on a disk with little free space.
    # A deletion or a repair makes all replicas' checkpoints due at once. Small ones mostly hold the GIL.
    small_checkpoint_lock: ExpiringLock = field(default_factory=lambda: ExpiringLock(SMALL_CHECKPOINT_HOLD_S))
    cpu_monitor: CpuMonitor = field(default_factory=CpuMonitor)

    @property
    def is_slow(self) -> bool:
        return self.wal.disk_monitor.is_slow or self.cpu_monitor.is_slow

    def report_failure(self, error: BaseException) -> None:
        if not self.failure.done():
            self.failure.set_exception(error)


class HostedReplica:
    """Implements `replication.environment.Environment`."""

    def __init__(
        self, node: NodeResources, storage: ReplicaStorage, record: EpochRecord, target: tuple[str, ...]
    ) -> None:
        self.shard_id = record.shard_id
        self.store: StateMachine = storage.store
        self.directory = storage.directory
        checkpoint_index = Position.unpack(self.store.durable_index).log_index
        self.state = ReplicaState(
            node_id=node.context.node_config.node_id,
            incarnation=secrets.randbits(62) + 1,
            environment=self,
            log=storage.log,
            record=record,
            target=target,
            is_intact=storage.is_intact,
            commit_index=checkpoint_index,
            applied_index=checkpoint_index,
            epoch=record.epoch,
        )
        self.replica = Replica(self.state)
        self.lost_index: int | None = None  # Of a damaged log entry that the store lacks.
        self._snapshot_refusal = ""  # Why the disk could not take the last snapshot.
        self._is_log_full = False
        self._node = node
        self._is_stopped = False
        self._known_primary: Primary | None = None
        self._proposals: dict[int, asyncio.Future[bytes]] = {}
        self._tasks: dict[str, asyncio.Task[object]] = {}
        self._store_lock = asyncio.Lock()
        self._marker_lock = threading.Lock()
        self._generation = record.generation
        self._is_apply_scheduled = False
        self._failed_transfer_count = 0
        self._checkpoint_scale = random.uniform(1.0, 1.3)  # So that the replicas of a shard do not flush together.
        self._checkpoint_at_s = time.monotonic()
        self._wal_bytes_at_checkpoint = node.wal.appended_bytes

    @property
    def is_stopped(self) -> bool:
        return self._is_stopped

    @property
    def is_only_copy(self) -> bool:
        return self.state.record.members == (self.state.node_id,)

    @property
    def is_voter(self) -> bool:
        return self.state.node_id in self.state.electorate

    def describe_missing_space(self) -> str:
        """Return why this replica cannot follow its shard, or nothing if its disk is not the cause."""
        if self.replica.primary is None and self._snapshot_refusal:
            return f"it needs a snapshot, and {self._snapshot_refusal}"
        return "its log has reached the disk's reserve" if self._is_log_full else ""

    def handle_message(self, sender: str, message: Message) -> None:
        """Without space, ticks, deletions and small entries are written, until a large one with rows is dropped.

        From then on probes are dropped too, or the primary would send the same entries at every heartbeat.
        """
        if isinstance(message, Append):
            is_large = sum(len(entry.payload) for entry in message.entries) > settings.SMALL_PAYLOAD_BYTES
            if is_large and not self._is_log_full and not self._has_log_space():
                self._is_log_full = any(has_bulk_data(entry.payload) for entry in message.entries if entry.payload)
            if self._is_log_full:
                return
            if message.entries:
                self._snapshot_refusal = ""
        self.replica.handle_message(sender, message)

    def _has_log_space(self) -> bool:
        return self._node.disk.has_space(Reserve.LOG if self.is_voter else Reserve.NEW_REPLICA)

    def list_log_records(self) -> list[WalRecord]:
        """Return the entries with which a stopped replica can be opened again."""
        log = self.state.log
        return self._list_wal_records(range(log.base.log_index + 1, self.lost_index or log.last_index + 1))

    def dispatch(self, handle_event: Callable[..., object], *arguments: object) -> None:
        """Run one event handler of the replica, then act on its new state. An exception stops the replica."""
        if self._is_stopped or self._node.failure.done():
            return
        try:
            handle_event(*arguments)
            self._track_role()
            self._apply_committed_entries()
        except Exception as error:
            self._handle_failure(error)

    async def propose(self, payload: bytes | memoryview, is_awaited: bool = True) -> bytes:
        if self._is_stopped or self._node.failure.done():
            raise DraftmarkError(ErrorCode.UNAVAILABLE, f"the replica of shard {self.shard_id} has stopped")
        index = self.replica.propose(payload, is_awaited)
        future = self._proposals[index] = asyncio.get_running_loop().create_future()
        return await future

    def handle_timer(self) -> None:
        self.state.has_low_space = not self._node.disk.has_row_space()
        self._is_log_full = self._is_log_full and not self._has_log_space()
        self.replica.handle_timer(self._node.is_slow, self._node.cpu_monitor.delay_s)
        node, primary = self._node, self.replica.primary
        if primary is not None and not primary.has_quorum:
            self._fail_proposals(ErrorCode.UNAVAILABLE, "lost its write quorum")
        self._checkpoint_if_due()
        wal_bytes = node.wal.size_bytes
        keep_for_peers = wal_bytes < node.max_wal_bytes or (
            wal_bytes < node.max_repair_wal_bytes and primary is not None and primary.is_repairing
        )
        keep_for_peers = keep_for_peers and node.disk.has_space(Reserve.PEER_LOG)
        self.replica.compact_log(Position.unpack(self.store.durable_index), keep_for_peers)

    async def refresh_checkpoint(self) -> None:
        """Make the checkpoint recent, so that the primary's log reaches back to it whichever replica exports it."""
        if self._start_checkpoint():
            await asyncio.wait([self._tasks["checkpoint"]])

    def adopt_override(self, record: EpochRecord) -> None:
        self._generation = record.generation
        self._write_intact_marker()
        self.state.is_intact = True
        self.replica.observe_record(record)

    def get_status(self) -> ReplicaStatus:
        state, primary = self.state, self.replica.primary
        return ReplicaStatus(
            shard_id=self.shard_id,
            epoch=state.epoch,
            is_primary=primary is not None,
            is_trusted=state.is_trusted and state.is_intact and self.store.damage is None,
            is_intact=state.is_intact,
            is_fully_replicated=primary is not None and primary.is_fully_replicated,
            last_entry_epoch=state.log.last.epoch,
            last_index=state.log.last_index,
            durable_index=state.log.durable_index,
            commit_index=state.commit_index,
            stored_bytes=self.store.stored_bytes,
            has_damaged_file=self.store.damage is not None or self.lost_index is not None,
            lacks_space=bool(self.describe_missing_space()),
        )

    async def stop(self) -> None:
        """Return once nothing writes to the replica's directory."""
        self._is_stopped = True
        self._fail_proposals(ErrorCode.UNAVAILABLE, "has stopped")
        async with self._store_lock:  # Cancelling a checkpoint would not stop its thread.
            tasks = list(self._tasks.values())
            for task in tasks:
                task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    def send_message(self, peer: str, message: Message) -> None:
        context, state = self._node.context, self.state
        if (node := context.topology.nodes.get(peer)) is not None:
            method = DELIVER_ENTRIES if isinstance(message, Append | FenceReply) else DELIVER_MESSAGE
            endpoints = (state.node_id, context.registration, peer, self._node.fence.observe_registration(peer))
            envelope = Envelope(self.shard_id, state.record.generation, *endpoints, message)
            context.rpc_client.send(node.address, method, envelope)

    def write_entry(self, previous: Position, entry: Entry) -> WalRecord:
        record = WalRecord(self.shard_id, entry.epoch, previous, len(entry.payload), entry.payload)
        self._node.wal.append(record, self._handle_sync)
        return record

    def prepare_entries(self, indices: range) -> range:
        stop = next((index for index in indices if self._get_wal_record(index).payload is None), indices.stop)
        if stop == indices.start:
            self._start_task(f"send {indices.start}", lambda: self._send_evicted_entries(indices))
        return range(indices.start, stop)

    def write_epoch_record(self, record: EpochRecord) -> None:
        self._start_task("record", lambda: self._compare_and_swap(record))

    def fetch_snapshot(self, peer: str) -> None:
        self._start_task("snapshot", lambda: self._transfer_snapshot(peer))

    def mark_intact(self) -> None:
        async def write_marker() -> None:
            await run_disk_io(self._write_intact_marker)
            self.dispatch(self.replica.handle_intact_mark)

        self._start_task("marker", write_marker)

    def _write_intact_marker(self) -> None:
        with self._marker_lock:  # A write that waited for a thread must not undo that of an override.
            self.directory.write_marker(ReplicaMarker(self._generation, is_intact=True))

    def _handle_sync(self, write_count: int) -> None:
        self.dispatch(self.replica.handle_sync, write_count)

    def _handle_failure(self, error: BaseException) -> None:
        self._is_stopped = True
        self._fail_proposals(ErrorCode.UNAVAILABLE, "has failed")
        is_damaged = self.store.damage is not None or self.lost_index is not None
        if not (isinstance(error, DraftmarkError) and is_damaged) or self.is_only_copy:
            self._node.report_failure(error)

    @contextmanager
    def _suppress_damage(self) -> Iterator[None]:
        """For steps that can be repeated. Applying waits until the host has verified the file or replaced the store."""
        try:
            yield
        except DraftmarkError as error:
            if error.code is not ErrorCode.CORRUPT_DATA or self.store.damage is None:
                raise

    def _track_role(self) -> None:
        if self.replica.primary is not self._known_primary:
            self._known_primary = self.replica.primary
            self._fail_proposals(ErrorCode.NOT_PRIMARY, "is no longer the primary")
            role_name = "primary" if self._known_primary else "follower"
            logger.info("shard %d: %s in epoch %d", self.shard_id, role_name, self.state.epoch)

    def _fail_proposals(self, code: ErrorCode, reason: str) -> None:
        message = f"{self.state.node_id}'s replica of shard {self.shard_id} {reason}; the write may still commit"
        for future in self._proposals.values():
            if not future.done():
                future.set_exception(DraftmarkError(code, message))
        self._proposals.clear()

    def _apply_committed_entries(self) -> None:
        if self.state.applied_index == self.state.commit_index or self._is_apply_scheduled:
            return
        applied_bytes = 0
        while self._prepare_next_entry() and (entry := self.replica.take_committed_entry()):
            position, payload = entry
            result = self.store.apply(position.pack(), payload)
            future = self._proposals.pop(position.log_index, None)
            if future is not None and not future.done():
                future.set_result(result)
            applied_bytes += len(payload) + 8192  # A fixed charge, so that a replay of small entries yields too.
            if applied_bytes >= _MAX_APPLY_BYTES_PER_ITERATION:
                self._is_apply_scheduled = True
                asyncio.get_running_loop().call_soon(self.dispatch, self._resume_applying)
                break
        self._checkpoint_if_due()

    def _prepare_next_entry(self) -> bool:
        """Return whether an entry can be applied now. If that needs the disk, start the read in a thread."""
        state = self.state
        if state.applied_index == state.commit_index or self.store.unflushed_bytes >= MAX_UNFLUSHED_BYTES:
            return False
        if (payload := self._get_wal_record(state.applied_index + 1).payload) is None:
            self._start_task("load", lambda: self._load_entries(state.log.select_append_indices(state.applied_index)))
            return False
        if "load" in self._tasks or self.store.damage is not None:
            return False
        with self._suppress_damage():
            if not payload or not (read_records := self.store.prepare_entry(payload)):
                return True
            self._start_task("load", lambda: self._prefetch_records(read_records))
        return False

    async def _prefetch_records(self, read_records: Callable[[], object]) -> None:
        with self._suppress_damage():
            await run_disk_io(read_records)

    async def _send_evicted_entries(self, indices: range) -> None:
        await self._load_entries(indices)
        self.dispatch(self.replica.handle_loaded_entries)
        for record in self._list_wal_records(indices):
            if record.is_evicted:
                record.evict()

    async def _load_entries(self, indices: range) -> None:
        records = self._list_wal_records(indices)
        payloads: list[memoryview] = []
        try:
            await run_disk_io(payloads.extend, (record.read() for record in records))
        except FileNotFoundError:
            if self.state.log.base.log_index > records[0].previous.log_index:
                return  # A checkpoint has replaced the entries, so their segments were deleted.
            raise
        except (DraftmarkError, OSError) as error:
            if isinstance(error, OSError) and error.errno != errno.EIO:
                raise
            await self._drop_unreadable_entry(records[len(payloads)].previous.log_index + 1, error)
            return
        for record, payload in zip(records, payloads, strict=True):
            record.payload = payload

    async def _drop_unreadable_entry(self, index: int, error: Exception) -> None:
        """If the store has the entry, peers get a checkpoint instead. Otherwise the host reopens the log without it."""
        logger.error("shard %d: log entry %d is unreadable: %s", self.shard_id, index, error)
        if index > self.state.applied_index:
            self.lost_index = min(index, self.lost_index or index)
            raise error
        await self.refresh_checkpoint()
        self.replica.compact_log(Position.unpack(self.store.durable_index), keep_for_peers=False)

    def _list_wal_records(self, indices: range) -> list[WalRecord]:
        """Omit the entries that have been compacted or truncated."""
        log = self.state.log
        return [self._get_wal_record(index) for index in indices if log.base.log_index < index <= log.last_index]

    def _get_wal_record(self, index: int) -> WalRecord:
        return cast(WalRecord, self.state.log.get_payload(index))

    def _resume_applying(self) -> None:
        self._is_apply_scheduled = False

    def _checkpoint_if_due(self) -> None:
        interval_s = PURGE_INTERVAL_S if self.store.is_purging else CHECKPOINT_INTERVAL_S
        is_due = (
            self.store.unflushed_bytes
            >= min(CHECKPOINT_BYTES * self._checkpoint_scale, self._node.max_checkpoint_bytes)
            or time.monotonic() - self._checkpoint_at_s >= interval_s * self._checkpoint_scale
            # A quiet shard must not retain the segments that it shares with busy ones.
            or self._node.wal.appended_bytes - self._wal_bytes_at_checkpoint >= self._node.max_wal_bytes // 4
        )
        if is_due:
            self._start_checkpoint()

    def _start_checkpoint(self) -> bool:
        is_possible = self.store.applied_index > self.store.durable_index and self.store.damage is None
        if is_possible:
            self._start_task("checkpoint", self._write_checkpoint)
        return is_possible

    async def _write_checkpoint(self) -> None:
        is_small = self.store.unflushed_bytes < CHECKPOINT_BYTES
        async with self._node.small_checkpoint_lock.hold_lock() if is_small else nullcontext(), self._store_lock:
            self._checkpoint_at_s = time.monotonic()
            self._wal_bytes_at_checkpoint = self._node.wal.appended_bytes
            with self._suppress_damage():
                await self.store.checkpoint()

    async def _compare_and_swap(self, record: EpochRecord) -> None:
        topology, key = self._node.context.topology, get_epoch_key(self.shard_id)
        try:
            current = topology.epochs.get(self.shard_id, EpochRecord(self.shard_id))
            if can_replace_record(current, record, topology.shards[self.shard_id].replicas):
                expected = {
                    read_key: topology.get_revision(read_key) for read_key in (key, get_shard_key(self.shard_id))
                }
                expected |= self._node.context.get_registration_condition()
                await topology.commit_transaction(expected, {key: encode_record(record)})
            else:
                await topology.refresh()
        except DraftmarkError as error:
            logger.warning("shard %d: could not write epoch %d: %s", self.shard_id, record.epoch, error)

    async def _transfer_snapshot(self, primary: str) -> None:
        """Any voter's checkpoint will do, so a damaged file on the primary does not block the repair."""
        context = self._node.context
        others = [voter for voter in self.state.record.members if voter not in (primary, self.state.node_id)]
        peer = [primary, *others][self._failed_transfer_count % (1 + len(others))]
        if (node := context.topology.nodes.get(peer)) is None:
            self._failed_transfer_count += 1
            return
        request = SnapshotRequest(self.shard_id, self.state.node_id)
        logger.info("shard %d: fetching a snapshot from %s", self.shard_id, peer)
        staging_path = self.directory.staging_path
        try:
            # A voter's snapshot frees the store that it replaces.
            with self._node.disk.open_claim(Reserve.ROWS if self.is_voter else Reserve.NEW_REPLICA) as claim_bytes:
                manifest = await download_snapshot(context.rpc_client, node.address, request, staging_path, claim_bytes)
            self._snapshot_refusal = ""
            snapshot = Position.unpack(manifest.position)
            async with self._store_lock:
                is_current = manifest.generation == self.state.record.generation
                if is_current and self.replica.begin_installation(snapshot, manifest.source_epoch):
                    await self.store.install_snapshot(staging_path)
                    self.dispatch(self.replica.finish_installation, snapshot)
                    logger.info("shard %d: installed a snapshot through index %d", self.shard_id, snapshot.log_index)
            self._failed_transfer_count = 0
        except DraftmarkError as error:
            self._failed_transfer_count += 1
            self.replica.abort_installation()
            logger.warning("shard %d: the snapshot transfer from %s failed: %s", self.shard_id, peer, error)
            await asyncio.sleep(_SNAPSHOT_RETRY_DELAY_S)
        except OSError as error:
            if not is_disk_full(error) or self.replica.is_installing:  # The store's manifest may have been replaced.
                raise
            self._snapshot_refusal = str(error.strerror)
            logger.warning("shard %d: the snapshot from %s is not copied: %s", self.shard_id, peer, error.strerror)
            await run_disk_io(self.directory.delete_staging)
            await asyncio.sleep(NO_SPACE_RETRY_DELAY_S)
        await run_disk_io(self.directory.delete_staging)

    def _start_task(self, name: str, run: Callable[[], Coroutine[Any, Any, object]]) -> None:
        """Start `run` unless a task of that name is running."""

        def finish_task(task: asyncio.Task[object]) -> None:
            del self._tasks[name]
            if not task.cancelled() and (error := task.exception()) is not None:
                self._handle_failure(error)
            elif name == "load":
                self.dispatch(self._resume_applying)

        if name not in self._tasks:
            self._tasks[name] = asyncio.create_task(run())
            self._tasks[name].add_done_callback(finish_task)
