"""A simulated node: the environment of one production replica."""

from collections.abc import Callable
from typing import TYPE_CHECKING

from draftmark.coordinator.records import EpochRecord
from draftmark.errors import DraftmarkError
from draftmark.replication import settings
from draftmark.replication.disk_monitor import DiskMonitor
from draftmark.replication.log import ReplicaLog
from draftmark.replication.messages import Entry, Message, Position
from draftmark.replication.primary import Primary
from draftmark.replication.replica import Replica
from draftmark.replication.state import ReplicaState
from draftmark.storage.commands import Result
from tests.simulation.storage import Disk, SimulatedPayload, Store

if TYPE_CHECKING:
    from tests.simulation.cluster import Cluster


class Node:
    def __init__(self, cluster: "Cluster", node_id: str) -> None:
        self.node_id = node_id
        self.disk = Disk()
        self.store = Store()
        self.replica: Replica | None = None
        self.is_running = False
        self.paused_until_s = 0.0
        self.disk_stalled_until_s = 0.0
        self.disk_slow_until_s = 0.0
        self.cpu_delay_s = 0.0  # What its CPU monitor reports.
        self.store_stalled_until_s = 0.0
        self.reaches_coordinator = True
        self._cluster = cluster
        self._random = cluster.random
        self._process_number = 0
        self._reset_volatile_state()

    def _reset_volatile_state(self) -> None:
        self._process_number += 1
        self.replica = None
        self._unsynced_writes: list[tuple[Position, Entry]] = []
        self._disk_monitor = DiskMonitor()
        self._are_entries_loaded = False
        self._running_tasks: set[str] = set()
        self._proposals: dict[int, Callable[[Result], None]] = {}
        self._known_primary: Primary | None = None
        self._checked_index = self._committing_epoch = 0
        self._unassigned_for_s = 0.0

    @property
    def is_trusted(self) -> bool:
        return self.replica is not None and self.replica.state.is_trusted and self.disk.is_intact

    def start(self) -> None:
        if not self.is_running:
            self.is_running = True
            self._schedule(self._random.uniform(0.01, 0.25), self._handle_timer)

    def crash(self, loses_power: bool = True) -> None:
        """A power loss keeps a random prefix of the unsynced writes; a killed process keeps all of them."""
        kept_count = self._random.randint(0, len(self._unsynced_writes)) if loses_power else None
        self.disk.wal += self._unsynced_writes[:kept_count]
        self.is_running = False
        self.paused_until_s = 0.0
        self._reset_volatile_state()

    def propose(self, payload: bytes, handle_result: Callable[[Result], None], is_awaited: bool = True) -> None:
        def run() -> None:
            try:
                self._proposals[self.replica.propose(payload, is_awaited)] = handle_result
            except DraftmarkError as error:
                self._cluster.history.event_counts[f"refusals: {error.code}"] += 1

        if self.replica is not None:
            self._schedule(0.001, run)

    def receive_message(self, sender: str, message: Message) -> None:
        if self.replica is not None:
            self._run_event(self._process_number, self.replica.handle_message, (sender, message))

    def receive_silence_report(self, node_id: str) -> None:
        if self.replica is not None:
            self._schedule(0.001, self.replica.handle_silence_report, node_id)

    def show_topology(self, record: EpochRecord, target: tuple[str, ...], delay_s: float) -> None:
        def run() -> None:
            if self._target_version <= version:
                self._target_version = version
                self.replica.observe_target(target)
            self.replica.observe_record(record)

        version = self._cluster.topology_version
        if self.replica is not None and self._cluster.is_coordinator_reachable(self):
            self._schedule(delay_s, run)

    def send_message(self, peer: str, message: Message) -> None:
        self._cluster.transmit(self.node_id, peer, message)

    def write_entry(self, previous: Position, entry: Entry) -> SimulatedPayload:
        self._unsynced_writes.append((previous, entry))
        self._start_sync()
        return SimulatedPayload(entry.payload)

    def write_epoch_record(self, record: EpochRecord) -> None:
        delay_s = self._cluster.write_record(self, record)
        self._schedule(delay_s, lambda: self.show_topology(self._cluster.record, self._cluster.target, 0.0))

    def fetch_snapshot(self, peer: str) -> None:
        source = self._cluster.nodes[peer]
        if source.replica is not None and self._cluster.is_connected(peer, self.node_id):
            arguments = (source.disk.checkpoint, source.replica.state.epoch)
            self._start_task("snapshot", self._random.uniform(0.01, 1.5), self._begin_installation, *arguments)

    def prepare_entries(self, indices: range) -> range:
        if self._are_entries_loaded or indices.start > self.replica.state.applied_index:
            return indices
        self._start_task("load", self._draw_sync_duration_s(), self._finish_loading)
        return range(0)

    def _finish_loading(self) -> None:
        self._are_entries_loaded = True
        self.replica.handle_loaded_entries()
        self._are_entries_loaded = False

    def mark_intact(self) -> None:
        def finish_marking() -> None:
            self.disk.is_intact = True
            self.replica.handle_intact_mark()

        self._start_task("marker", self._draw_sync_duration_s(), finish_marking)

    def _schedule(self, delay_s: float, handler: Callable[..., object], *arguments: object) -> None:
        self._cluster.scheduler.call_later(delay_s, self._run_event, self._process_number, handler, arguments)

    def _run_event(self, process_number: int, handler: Callable[..., object], arguments: tuple) -> None:
        if process_number != self._process_number:
            return
        if (pause_s := self.paused_until_s - self._cluster.scheduler.now_s) > 0:
            self._schedule(pause_s + 1e-6, handler, *arguments)
            return
        handler(*arguments)
        if self.replica is not None:
            self._apply_committed_entries(self.replica)

    def _start_task(self, name: str, duration_s: float, finish: Callable[..., None], *arguments: object) -> None:
        def run() -> None:
            self._running_tasks.remove(name)
            finish(*arguments)

        if name not in self._running_tasks:
            self._running_tasks.add(name)
            self._schedule(duration_s, run)

    def _apply_committed_entries(self, replica: Replica) -> None:
        history = self._cluster.history
        if replica.primary is not self._known_primary:
            self._known_primary = replica.primary
            self._proposals.clear()
            if replica.primary is not None:
                history.record_primary(replica.state)
        if replica.state.commit_index != self._checked_index:
            history.record_commit(replica.state, self._checked_index)
            if replica.primary is not None and self._committing_epoch != replica.state.epoch:
                self._committing_epoch = replica.state.epoch
                self._cluster.handle_transition()
            self._checked_index = replica.state.commit_index
        is_stalled = self.store_stalled_until_s > self._cluster.scheduler.now_s
        while not is_stalled and (entry := replica.take_committed_entry()) is not None:
            result = self.store.apply(*entry, history)
            if (handle_result := self._proposals.pop(entry[0].log_index, None)) is not None:
                handle_result(result)

    def _draw_sync_duration_s(self) -> float:
        now_s = self._cluster.scheduler.now_s
        duration_s = self._random.expovariate(1 / self._cluster.conditions.mean_sync_s)
        if now_s < self.disk_slow_until_s:  # At 20 IOPS, and sometimes behind a checkpoint.
            duration_s += 0.45 if self._random.random() < 0.95 else 4.0
        return duration_s + max(self.disk_stalled_until_s - now_s, 0.0)

    def _start_sync(self) -> None:
        if "sync" not in self._running_tasks:
            duration_s = self._draw_sync_duration_s()
            self._start_task("sync", duration_s, self._finish_sync, len(self._unsynced_writes), duration_s)

    def _finish_sync(self, write_count: int, duration_s: float) -> None:
        self._disk_monitor.record_sync(duration_s, 0)
        self.disk.wal += self._unsynced_writes[:write_count]
        del self._unsynced_writes[:write_count]
        self.replica.handle_sync(write_count)
        if self._unsynced_writes:
            self._start_sync()

    def _handle_timer(self) -> None:
        cluster = self._cluster
        is_assigned = self.node_id in cluster.target or self.node_id in cluster.record.members
        if self.replica is None:
            if cluster.is_coordinator_reachable(self) and (is_assigned or self.disk.checkpoint is not None):
                self._open_replica()
        elif self._unassigned_for_s > settings.REMOVAL_DELAY_S and cluster.is_coordinator_reachable(self):
            if not is_assigned:
                cluster.history.event_counts["replica removals"] += 1
                self.disk = Disk(self.disk.wal)  # The shared log keeps its records until their segments go.
                self._reset_volatile_state()
            self._unassigned_for_s = 0.0
        else:
            self._unassigned_for_s = 0.0 if is_assigned else self._unassigned_for_s + settings.TIMER_INTERVAL_S
            self._disk_monitor.handle_timer("sync" in self._running_tasks)
            self.replica.handle_timer(self._disk_monitor.is_slow or self.cpu_delay_s > 0, self.cpu_delay_s)
            self._maintain_storage()
        self._schedule(settings.TIMER_INTERVAL_S, self._handle_timer)

    def _open_replica(self) -> None:
        disk, cluster = self.disk, self._cluster
        if disk.checkpoint is None:
            disk.checkpoint, disk.is_intact = Store(), False
        self.store = disk.checkpoint.copy()
        log = ReplicaLog()
        for previous, entry in disk.wal:
            log.replay_write(previous, entry.epoch, SimulatedPayload(entry.payload))
        disk.is_intact &= log.finish_replay(self.store.position)
        self._target_version = cluster.topology_version
        state = ReplicaState(
            node_id=self.node_id,
            incarnation=self._process_number,
            environment=self,
            log=log,
            record=cluster.record,
            target=cluster.target,
            is_intact=disk.is_intact,
            commit_index=self.store.position.log_index,
            applied_index=self.store.position.log_index,
            epoch=cluster.record.epoch,
        )
        self.replica = Replica(state)

    def _maintain_storage(self) -> None:
        conditions = self._cluster.conditions
        if self._random.random() >= conditions.checkpoint_probability:
            return
        self._start_task("store", self._random.uniform(0.01, 0.5), self._finish_checkpoint, self.store.copy())
        keep_for_peers = self._random.random() >= conditions.full_wal_probability
        self.replica.compact_log(self.disk.checkpoint.position, keep_for_peers)
        base_index = self.replica.state.log.base.log_index
        # Segments are deleted in any order, which leaves holes below the base.
        self.disk.wal = [
            write for write in self.disk.wal if write[0].log_index >= base_index or self._random.random() < 0.3
        ]

    def _finish_checkpoint(self, checkpoint: Store) -> None:
        self.disk.checkpoint = checkpoint

    def _begin_installation(self, snapshot: Store, source_epoch: int) -> None:
        if "store" not in self._running_tasks and self.replica.begin_installation(snapshot.position, source_epoch):
            duration_s = self._random.uniform(0.01, 0.5)
            self._schedule(duration_s / 2, self._finish_checkpoint, snapshot)
            self._start_task("store", duration_s, self._finish_installation, snapshot)

    def _finish_installation(self, snapshot: Store) -> None:
        self._cluster.history.event_counts["snapshot installations"] += 1
        self.store = snapshot.copy()
        self.replica.finish_installation(snapshot.position)
