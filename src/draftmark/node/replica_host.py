"""Runs the replicas of one node: creates and removes them as the topology changes, and routes events to them."""

import asyncio
import contextlib
import logging
import secrets
import shutil
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Iterable
from dataclasses import dataclass, field

from draftmark.concurrency.tasks import cancel_tasks
from draftmark.coordinator.context import ProcessContext
from draftmark.coordinator.incarnations import parse_incarnation
from draftmark.coordinator.member_monitor import MemberMonitor
from draftmark.coordinator.records import NO_REGISTRATION, EpochRecord, Registration
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.node.coordinator_copy import ShardRecordFile
from draftmark.node.data_directory import DataDirectory
from draftmark.node.hosted_replica import HostedReplica, NodeResources
from draftmark.node.joining import create_or_join_cluster
from draftmark.node.recovered_shards import catch_up_source, repeat_lost_overrides
from draftmark.node.registration import Activator, RegistrationFence, answer_probes, register_directory
from draftmark.node.replica_storage import DamagedStoreError, open_replica_storage, read_contents, read_last_position
from draftmark.node.snapshots import SnapshotServer
from draftmark.replication import methods, settings
from draftmark.replication.follower import build_poll_reply
from draftmark.replication.messages import Poll, PollReply
from draftmark.replication.methods import CopyContents, Envelope, NodeReport, ReplicaStatus, ShardCopy
from draftmark.replication.override import is_override_source
from draftmark.replication.primary import Primary
from draftmark.replication.quorum import compute_write_quorum
from draftmark.replication.state import ReplicaState
from draftmark.replication.survey import survey_nodes
from draftmark.rpc import Empty
from draftmark.storage.data_files import DamagedFileError
from draftmark.storage.disk_space import DiskSpace
from draftmark.storage.files import run_disk_io
from draftmark.storage.shard_store import ShardStore
from draftmark.storage.wal import WriteAheadLog
from draftmark.storage.wal_segment import WalRecord, recover_segments

logger = logging.getLogger(__name__)

MAX_WAL_BYTES = 2 << 30  # Or a tenth of the disk. Past it, entries are no longer kept for absent replicas.
MAX_REPAIR_WAL_BYTES = 16 << 30  # Or the free disk space. The same for live replicas that are catching up.
_CLEANUP_INTERVAL_S = 2.0
_BUSY_WAL_BYTES_PER_S = 16 << 20  # Above it, cleanup runs ten times as often.
_HANDOVER_TIMEOUT_S = 0.5
_MEMBER_CHECK_S_PER_NODE = 0.2
_DAMAGE_CHECK_COUNT = 2  # A file counts as damaged once it has been unreadable for this many cleanup intervals.


@dataclass
class _ClosedReplica:
    """A replica that is on disk and does not run. The node keeps its log, and tries to open it again."""

    wal_records: list[WalRecord] = field(default_factory=list)
    damage: DraftmarkError | None = None


class ReplicaHost:
    def __init__(
        self, node: NodeResources, directory: DataDirectory, record_file: ShardRecordFile, activator: Activator
    ) -> None:
        self.stores: dict[int, ShardStore] = {}
        self.space_waits: dict[tuple[int, str], str] = {}  # By shard id and table id, what waits for disk space.
        self._node = node
        self._node_id = node.context.node_config.node_id
        self._topology = node.context.topology
        self._directory = directory
        self._record_file = record_file
        self._activator = activator
        self._replicas: dict[int, HostedReplica] = {}
        self._closed: dict[int, _ClosedReplica] = {}
        self._damaged_since_s: dict[int, float] = {}
        self._unassigned_since_s: dict[int, float] = {}
        self._catch_up_locks: defaultdict[int, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._topology_changed = asyncio.Event()
        self._incarnation = secrets.randbits(62)
        self._members = MemberMonitor(node.context, _MEMBER_CHECK_S_PER_NODE)
        self._snapshots = SnapshotServer(self._prepare_snapshot_source)
        node.disk.count_unflushed_bytes = lambda: sum(store.unflushed_bytes for store in self.stores.values())
        node.disk.count_reserved_bytes = lambda: sum(store.reserved_bytes for store in self.stores.values())

    @property
    def is_slow(self) -> bool:
        return self._node.is_slow

    @property
    def disk(self) -> DiskSpace:
        return self._node.disk

    def get_store(self, shard_id: int) -> ShardStore:
        """Return the local store of `shard_id`; raise UNAVAILABLE if this node holds no replica of it."""
        self._get_replica(shard_id)
        return self.stores[shard_id]

    async def propose(self, shard_id: int, payload: bytes | memoryview, is_awaited: bool = True) -> bytes:
        """Replicate `payload` and return the result of applying it. With `is_awaited`, followers apply it at once too.

        After OVERLOADED nothing was written. After NOT_PRIMARY or UNAVAILABLE the entry may still commit.
        """
        hosted = self._get_replica(shard_id)
        if hosted.replica.primary is not None and not self._activator.request_activation(shard_id):
            raise DraftmarkError(ErrorCode.UNAVAILABLE, f"{self._node_id} is activating its data directory")
        if (store := self.stores[shard_id]).closed_tick < hosted.state.record.recovered_tick:
            async with self._catch_up_locks[shard_id]:
                await catch_up_source(self._node.context, hosted, store)
        return await hosted.propose(payload, is_awaited)

    def get_primary(self, shard_id: int) -> Primary | None:
        return self._get_replica(shard_id).replica.primary

    def require_row_space(self, shard_id: int) -> None:
        hosted = self._get_replica(shard_id)
        if (primary := hosted.replica.primary) is not None:
            hosted.state.has_low_space = not self._node.disk.has_row_space()
            primary.require_space()

    async def wait_for_failure(self) -> None:
        """Raise the error, such as a full disk or a failed fsync, that has stopped every replica."""
        await asyncio.shield(self._node.failure)

    @contextlib.asynccontextmanager
    async def run_replicas(self, wal_records: list[WalRecord]) -> AsyncIterator[None]:
        self._topology.add_listener(self._check_registration)
        self._node.fence.check_own_registration()
        await self._recover_replicas(wal_records)
        self._register_handlers()
        coroutines = (
            self._node.wal.write_batches(),
            self._run_timer(),
            self._node.cpu_monitor.run_probes(),
            self._follow_topology(),
            self._run_cleanup(),
            self._activator.activate_on_request(),
            self._members.run_checks(),
            self._members.run_inspections(),
        )
        tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
        for task in tasks:
            task.add_done_callback(self.check_task)
        try:
            yield
        finally:
            if not self._node.failure.done():
                await _hand_over_primaries(self._replicas.values())
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, *(hosted.stop() for hosted in self._replicas.values()), return_exceptions=True)

    def check_task(self, task: asyncio.Task[None]) -> None:
        if not task.cancelled() and (error := task.exception()) is not None:
            self._node.report_failure(error)

    def _register_handlers(self) -> None:
        server = self._node.context.rpc_server
        server.register(methods.DELIVER_MESSAGE, self._deliver_message)
        server.register(methods.DELIVER_ENTRIES, self._deliver_message)
        server.register(methods.REPORT_NODE, self._build_report)
        server.register(methods.DESCRIBE_COPY, self._describe_copy)
        server.register(methods.INSPECT_COPY, self._inspect_copy)
        server.register(methods.OPEN_SNAPSHOT, self._snapshots.open_snapshot)
        server.register(methods.READ_CHUNK, self._snapshots.read_chunk)
        server.register(methods.CLOSE_SNAPSHOT, self._snapshots.close_snapshot)
        self._node.context.silent_nodes.add_listener(self._handle_silence_report)
        self._topology.add_listener(self._handle_topology_change)
        self._handle_topology_change()

    def _check_registration(self, observed: Registration = NO_REGISTRATION) -> bool:
        """Stop the node and return False if this process has been replaced."""
        try:
            self._node.fence.check_own_registration(observed)
        except DraftmarkError as error:
            self._node.report_failure(error)
            return False
        return True

    async def _deliver_message(self, envelope: Envelope) -> Empty:
        if envelope.recipient != self._node_id or not self._check_registration(envelope.recipient_registration):
            return Empty()
        registration = envelope.sender_registration
        if self._node.fence.observe_registration(envelope.sender, registration) > registration:
            return Empty()
        if not isinstance(envelope.message, Poll | PollReply) and not self._activator.request_activation(
            envelope.shard_id
        ):
            return Empty()
        hosted = self._replicas.get(envelope.shard_id)
        if hosted is not None and envelope.generation == hosted.state.record.generation:
            hosted.dispatch(hosted.handle_message, envelope.sender, envelope.message)
        return Empty()

    def _handle_silence_report(self, node_id: str) -> None:
        for hosted in self._replicas.values():
            hosted.dispatch(hosted.replica.handle_silence_report, node_id)

    async def _build_report(self, request: tuple[str, Registration]) -> NodeReport:
        node_id, registration = request
        if node_id != self._node_id or not self._check_registration(registration):
            raise DraftmarkError(ErrorCode.UNAVAILABLE, f"this process is not the one registered as {node_id}")
        context = self._node.context
        usage = shutil.disk_usage(context.node_config.data_directory)
        return NodeReport(
            node_id=self._node_id,
            incarnation=self._incarnation,
            replicas=[] if self._node.failure.done() else [hosted.get_status() for hosted in self._replicas.values()],
            is_disk_slow=self._node.wal.disk_monitor.is_slow,
            is_process_slow=self._node.cpu_monitor.is_slow,
            indirect_callers=context.rpc_client.detours.list_indirect_callers(),
            unreachable_members=self._members.health.unreachable_members,
            inspection=self._members.inspection,
            exchanged_bytes=context.rpc_server.exchanged_bytes,
            disk_free_bytes=usage.free,
            disk_total_bytes=usage.total,
            storage_problems=self._list_problems(),
            disk_id=self._directory.path.stat().st_dev,
            unplaced_shard_ids=context.unplaced_shard_ids,
        )

    async def _describe_copy(self, request: tuple[str, int]) -> ShardCopy:
        node_id, shard_id = request
        if node_id != self._node_id or self._node.failure.done():
            raise DraftmarkError(ErrorCode.UNAVAILABLE, f"this process does not serve as {node_id}")
        if hosted := self._replicas.get(shard_id):
            status, vote = hosted.get_status(), build_poll_reply(hosted.state)
            return ShardCopy(vote.last, status.has_damaged_file, vote, status.is_primary)
        closed = self._closed.get(shard_id, _ClosedReplica())
        directory = self._directory.get_replica_directory(shard_id)
        last = await run_disk_io(read_last_position, directory, closed.wal_records, shard_id)
        return ShardCopy(last, closed.damage is not None)

    async def _inspect_copy(self, shard_id: int) -> CopyContents:
        damage: BaseException | None
        if hosted := self._replicas.get(shard_id):
            wal_records, damage = hosted.list_log_records(), hosted.store.damage
        else:
            closed = self._closed.get(shard_id, _ClosedReplica())
            wal_records, damage = closed.wal_records, closed.damage and closed.damage.__cause__
        damaged_name = damage.file.info.name if isinstance(damage, DamagedFileError) else ""
        directory, shard = self._directory.get_replica_directory(shard_id), self._topology.shards[shard_id]
        return await run_disk_io(read_contents, directory, wal_records, shard, damaged_name)

    def _list_problems(self) -> list[tuple[str, str]]:
        damages = {key: each.damage for key, each in self.stores.items()}
        damages |= {key: each.damage for key, each in self._closed.items()}
        causes = [("damaged_replica", key, str(damage)) for key, damage in damages.items() if damage]
        causes += [
            ("failed_rewrite", key, cause) for key, each in self.stores.items() for cause in each.list_failures()
        ]
        causes += [
            ("disk_full", key, f"{cause}; add disk space")
            for key, each in self._replicas.items()
            if each.is_voter and (cause := each.describe_missing_space())
        ]
        causes += [("disk_almost_full", key, cause) for (key, _), cause in self.space_waits.items()]
        problems = [(kind, f"shard-{shard_id} on {self._node_id}: {cause}") for kind, shard_id, cause in causes]
        if not self._node.disk.has_row_space():
            message = f"the disk of {self._node_id} is almost full; a shard with two such replicas refuses rows"
            problems.append(("disk_almost_full", message))
        return problems

    async def _prepare_snapshot_source(self, shard_id: int) -> tuple[ShardStore, ReplicaState]:
        await self._get_replica(shard_id).refresh_checkpoint()
        return self.get_store(shard_id), self._get_replica(shard_id).state

    def _get_replica(self, shard_id: int) -> HostedReplica:
        if shard_id not in self._replicas:
            raise DraftmarkError(ErrorCode.UNAVAILABLE, f"{self._node_id} holds no replica of shard {shard_id}")
        return self._replicas[shard_id]

    def _get_record(self, shard_id: int) -> EpochRecord:
        return self._topology.epochs.get(shard_id) or EpochRecord(shard_id)

    def _is_assigned(self, shard_id: int) -> bool:
        record = self._topology.epochs.get(shard_id)
        is_voter = record is not None and self._node_id in record.members
        return is_voter or self._node_id in self._topology.shards[shard_id].replicas

    def _handle_topology_change(self) -> None:
        self._topology_changed.set()
        for hosted in self._replicas.values():
            self._show_topology(hosted)

    def _show_topology(self, hosted: HostedReplica) -> None:
        record = self._get_record(hosted.shard_id)
        hosted.dispatch(hosted.replica.observe_target, self._topology.shards[hosted.shard_id].replicas)
        if not self._record_file.can_observe(hosted.state.record, record):
            return
        if record.generation == hosted.state.record.generation:
            hosted.dispatch(hosted.replica.observe_record, record)
        elif is_override_source(record, self._node_id) and hosted.state.is_intact and hosted.store.damage is None:
            hosted.dispatch(hosted.adopt_override, record)  # Any other source is reopened, which verifies its files.

    async def _recover_replicas(self, wal_records: list[WalRecord]) -> None:
        records_by_shard = defaultdict(list)
        for record in wal_records:
            records_by_shard[record.shard_id].append(record)
        wal_records.clear()
        for shard_id in self._directory.list_shard_ids():
            if shard_id not in self._topology.shards:
                raise DraftmarkError(
                    ErrorCode.CORRUPT_DATA, f"{self._directory.path} holds shard {shard_id}, unknown to the coordinator"
                )
            self._closed[shard_id] = _ClosedReplica(records_by_shard[shard_id])
            await self._open_replica(shard_id)

    async def _open_replica(self, shard_id: int) -> None:
        """It stays closed if its store is damaged, or if it waits for the source of an override."""
        closed = self._closed.setdefault(shard_id, _ClosedReplica())
        await self._store_records(*self._directory.list_shard_ids())
        shard, record = self._topology.shards[shard_id], self._get_record(shard_id)
        directory = self._directory.get_replica_directory(shard_id)
        try:
            storage = await run_disk_io(
                open_replica_storage, directory, closed.wal_records, shard, record, self._node_id
            )
        except DamagedStoreError as error:
            closed.damage = error
            return
        if storage is None:
            closed.damage = None
            return
        del self._closed[shard_id]
        self._replicas[shard_id] = hosted = HostedReplica(self._node, storage, record, shard.replicas)
        self.stores[shard_id] = storage.store
        self._show_topology(hosted)
        hosted.dispatch(hosted.handle_timer)

    async def _store_records(self, *unopened_shard_ids: int) -> None:
        await self._record_file.store_records({*self._replicas, *self._closed, *unopened_shard_ids})
        for hosted in self._replicas.values():
            if hosted.state.record != self._get_record(hosted.shard_id):
                self._show_topology(hosted)

    async def _follow_topology(self) -> None:
        while True:
            await self._topology_changed.wait()
            self._topology_changed.clear()
            for shard_id, hosted in list(self._replicas.items()):
                await self._store_records()  # The source of an override adopts it here, before the comparison.
                if hosted.state.record.generation != self._get_record(shard_id).generation:
                    await self._close_replica(shard_id, "an operator has overridden the shard's voters")
                elif await self._has_left_shard(shard_id):
                    await self._close_replica(shard_id, "it moved to another node")
                    await run_disk_io(hosted.directory.delete)
                    del self._closed[shard_id]
                elif hosted.is_stopped and not self._node.failure.done():
                    await self._close_replica(shard_id, "a file is damaged")
                elif hosted.store.damage is not None:
                    await self._repair_store(hosted)
            for shard_id in list(self._topology.shards):
                if shard_id in self._closed or (shard_id not in self._replicas and self._is_assigned(shard_id)):
                    await self._open_replica(shard_id)
                if (closed := self._closed.get(shard_id)) and closed.damage and await self._can_rebuild(shard_id):
                    await self._discard_store(shard_id, closed.damage)

    async def _repair_store(self, hosted: HostedReplica) -> None:
        """Replace a store whose damage persists, once other replicas are known to be able to."""
        shard_id, store = hosted.shard_id, self.stores[hosted.shard_id]
        damaged_for_s = time.monotonic() - self._damaged_since_s.setdefault(shard_id, time.monotonic())
        await store.verify_damage()
        if (damage := store.damage) is None:
            logger.warning("shard %d: a file that could not be read is intact", shard_id)
            return
        await _hand_over_primaries([hosted])
        if damaged_for_s < _DAMAGE_CHECK_COUNT * _CLEANUP_INTERVAL_S:
            return
        is_read_error = isinstance(damage, DamagedFileError) and damage.is_read_error
        if hosted.is_only_copy:
            if not is_read_error:
                await run_disk_io(hosted.directory.mark_damaged)  # A restart does not verify every file.
            raise damage
        if is_read_error and hosted.state.is_intact and not await self._is_next_to_rebuild(shard_id):
            return
        if await self._can_rebuild(shard_id):
            await self._close_replica(shard_id, str(damage))
            await self._discard_store(shard_id, damage)

    async def _discard_store(self, shard_id: int, damage: DraftmarkError) -> None:
        logger.error("discarding the store of shard %d: %s", shard_id, damage)
        await run_disk_io(self._directory.get_replica_directory(shard_id).discard_store)
        await self._open_replica(shard_id)

    async def _can_rebuild(self, shard_id: int) -> bool:
        """Return whether the good copies include a primary, or a member of every write quorum."""
        voter_count, copies = len(self._get_record(shard_id).members), await self._fetch_good_copies(shard_id)
        has_primary = any(each.is_primary and each.epoch == self._get_record(shard_id).epoch for each in copies)
        return has_primary or len(copies) > voter_count - compute_write_quorum(voter_count)

    async def _is_next_to_rebuild(self, shard_id: int) -> bool:
        """Return whether all other voters are intact, and none with a lower node id has a damaged file.

        After a read error the file may be intact, and an election after a restart needs two intact replicas.
        """
        statuses = await self._fetch_voter_statuses(shard_id)
        return len(statuses) == len(set(self._get_record(shard_id).members) - {self._node_id}) and all(
            each.is_intact and not (each.has_damaged_file and key < self._node_id) for key, each in statuses.items()
        )

    async def _fetch_good_copies(self, shard_id: int) -> list[ReplicaStatus]:
        statuses = (await self._fetch_voter_statuses(shard_id)).values()
        return [each for each in statuses if each.is_intact and not each.has_damaged_file]

    async def _fetch_voter_statuses(self, shard_id: int) -> dict[str, ReplicaStatus]:
        """Ask the other voters. A replica reports its damage before it asks, so two cannot rely on each other."""
        voter_ids = set(self._get_record(shard_id).members) - {self._node_id}
        nodes = [self._topology.nodes[key] for key in voter_ids & self._topology.nodes.keys()]
        statuses = (await survey_nodes(self._node.context, nodes)).get_replica_statuses()
        return {node_id: each for (key, node_id), each in statuses.items() if key == shard_id}

    async def _has_left_shard(self, shard_id: int) -> bool:
        if self._is_assigned(shard_id):
            self._unassigned_since_s.pop(shard_id, None)
            return False
        now_s = time.monotonic()
        if now_s - self._unassigned_since_s.setdefault(shard_id, now_s) < settings.REMOVAL_DELAY_S:
            return False
        try:
            await self._topology.refresh()
        except DraftmarkError:
            return False
        commit_index, copies = self._replicas[shard_id].state.commit_index, await self._fetch_good_copies(shard_id)
        copy_count = sum(each.is_trusted and each.durable_index >= commit_index for each in copies)
        is_replaced = not commit_index or copy_count >= compute_write_quorum(len(self._get_record(shard_id).members))
        return is_replaced and not self._is_assigned(shard_id)

    async def _close_replica(self, shard_id: int, reason: str) -> None:
        logger.warning("shard %d: closing the local replica: %s", shard_id, reason)
        hosted = self._replicas.pop(shard_id)
        self._closed[shard_id] = closed = _ClosedReplica(hosted.list_log_records())
        del self.stores[shard_id]
        self._unassigned_since_s.pop(shard_id, None)
        await hosted.stop()
        if hosted.lost_index is not None:
            await run_disk_io(hosted.directory.mark_damaged)
        while closed.wal_records and closed.wal_records[-1].segment is None:  # A reopened log counts as fsynced.
            await asyncio.sleep(settings.TIMER_INTERVAL_S)
        # A later incarnation must start from an epoch at least as high as any that this one promised.
        while self._get_record(shard_id).epoch < hosted.state.epoch:
            await asyncio.sleep(settings.TIMER_INTERVAL_S)

    async def _run_timer(self) -> None:
        while True:
            await asyncio.sleep(settings.TIMER_INTERVAL_S)
            self._node.wal.disk_monitor.handle_timer(self._node.wal.is_syncing)
            self._node.wal.max_segment_bytes = pending_bytes = self._node.disk.measure_pending_limit()
            self._node.max_checkpoint_bytes = pending_bytes / max(len(self._replicas), 1)
            for hosted in self._replicas.values():
                hosted.dispatch(hosted.handle_timer)
                if hosted.store.damage is None:
                    self._damaged_since_s.pop(hosted.shard_id, None)
                elif hosted.shard_id not in self._damaged_since_s:
                    self._topology_changed.set()

    async def _run_cleanup(self) -> None:
        wal, interval_s = self._node.wal, _CLEANUP_INTERVAL_S
        while True:
            appended_bytes = wal.appended_bytes
            await asyncio.sleep(interval_s)
            is_busy = wal.appended_bytes - appended_bytes > _BUSY_WAL_BYTES_PER_S * interval_s
            interval_s = _CLEANUP_INTERVAL_S / (10 if is_busy else 1)
            self._snapshots.close_idle_sessions()
            self._node.max_repair_wal_bytes = min(MAX_REPAIR_WAL_BYTES, shutil.disk_usage(self._directory.path).free)
            has_stopped_replica = any(hosted.is_stopped for hosted in self._replicas.values())
            if self._unassigned_since_s or self._damaged_since_s or self._closed or has_stopped_replica:
                self._topology_changed.set()
            states = {shard_id: hosted.state for shard_id, hosted in self._replicas.items()}
            base_indices = {shard_id: state.log.base.log_index for shard_id, state in states.items()}
            await wal.delete_segments(base_indices | dict.fromkeys(self._closed, 0))
            await wal.drop_page_cache(
                {shard_id: min(state.replicated_index, state.applied_index) for shard_id, state in states.items()}
            )


async def _hand_over_primaries(hosted_replicas: Iterable[HostedReplica]) -> None:
    """Spare clients the election timeout before these replicas stop."""
    replicas = [hosted.replica for hosted in hosted_replicas]
    leaving = [replica for replica in replicas if replica.primary is not None and replica.primary.hand_over()]
    deadline_s = time.monotonic() + _HANDOVER_TIMEOUT_S
    while time.monotonic() < deadline_s and not all(replica.follows_primary for replica in leaving):
        await asyncio.sleep(0.01)


@contextlib.asynccontextmanager
async def open_replica_host(context: ProcessContext, directory: DataDirectory) -> AsyncIterator[ReplicaHost]:
    """Recover and run the replicas in `directory`, whose lock the caller took before it opened `context`.

    That order makes the epochs in the topology at least as high as any that an earlier process promised.
    """
    incarnation = await create_or_join_cluster(context.coordinator)
    (cluster_id, rebuild_count), is_empty = parse_incarnation(incarnation), directory.read_identity() is None
    await run_disk_io(directory.check_identity, cluster_id, context.node_config.node_id)
    await run_disk_io(directory.create_layout)
    segments, wal_records = await run_disk_io(recover_segments, directory.wal_path, directory.mark_replicas_damaged)
    async with contextlib.AsyncExitStack() as stack:
        wal = await run_disk_io(WriteAheadLog, directory.wal_path, segments)
        stack.callback(wal.close)
        max_wal_bytes = min(MAX_WAL_BYTES, shutil.disk_usage(directory.path).total // 10)
        await repeat_lost_overrides(context, directory, rebuild_count)
        activator = await register_directory(context, directory, rebuild_count, is_empty)
        failure = asyncio.get_running_loop().create_future()
        node = NodeResources(
            context, wal, max_wal_bytes, failure, RegistrationFence(context), DiskSpace(directory.path)
        )
        host = ReplicaHost(
            node, directory, ShardRecordFile(directory.shard_records_path, context.topology, incarnation), activator
        )
        (probes := asyncio.create_task(answer_probes(context))).add_done_callback(host.check_task)
        stack.push_async_callback(cancel_tasks, [probes])
        await stack.enter_async_context(host.run_replicas(wal_records))
        yield host
