"""One replica of a shard, as a deterministic state machine: events in, calls to the environment out.

The coordinator gives each epoch to one replica, by compare-and-swap. Owning an epoch grants nothing by itself: the
owner first fences a recovery quorum, so that no earlier primary can commit again, and obtains the most recent of
their logs. No decision depends on time except when to try.
"""

from msgspec.structs import replace

from draftmark.coordinator.records import EpochRecord
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.replication import messages, settings
from draftmark.replication.candidate import Candidate
from draftmark.replication.follower import Follower, build_poll_reply
from draftmark.replication.messages import Message, Position
from draftmark.replication.primary import Primary
from draftmark.replication.state import ReplicaState


class Replica:
    def __init__(self, state: ReplicaState) -> None:
        self.state = state
        self.role: Follower | Candidate | Primary = Follower(state, silence_s=settings.ELECTION_TIMEOUT_S)
        self._claim: EpochRecord | None = None
        self._is_installing = False

    @property
    def primary(self) -> Primary | None:
        return self.role if isinstance(self.role, Primary) else None

    @property
    def is_installing(self) -> bool:
        return self._is_installing

    @property
    def follows_primary(self) -> bool:
        return isinstance(self.role, Follower) and self.role.primary_id is not None

    def propose(self, payload: bytes | memoryview, is_awaited: bool = True) -> int:
        """Append `payload` and return its log index. It is this proposal that commits there if the role lasts."""
        if not 0 < len(payload) <= settings.MAX_PAYLOAD_BYTES:
            raise DraftmarkError(
                ErrorCode.LIMIT_EXCEEDED,
                f"a log entry must have 1 to {settings.MAX_PAYLOAD_BYTES} bytes, not {len(payload)}",
            )
        if self.primary is None:
            raise DraftmarkError(
                ErrorCode.NOT_PRIMARY, f"{self.state.node_id} is not the primary of shard {self.state.record.shard_id}"
            )
        return self.primary.propose(memoryview(payload), is_awaited)

    def take_committed_entry(self) -> tuple[Position, memoryview] | None:
        """Return the next committed entry for the store, skipping the empty ones that start an epoch."""
        state = self.state
        while state.applied_index < state.commit_index and not self._is_installing:
            state.applied_index += 1
            state.store_stall_s = 0.0
            stored = state.log.get_payload(state.applied_index)
            payload = stored.read()
            stored.evict()
            if payload:
                return state.log.get_position(state.applied_index), payload
        return None

    def compact_log(self, checkpoint: Position, keep_for_peers: bool) -> None:
        """Drop the entries that `checkpoint` covers, except, if `keep_for_peers`, those that a peer lacks."""
        index = checkpoint.log_index
        if keep_for_peers:
            index = min(index, max(self.state.replicated_index, index - settings.MAX_RETAINED_ENTRY_COUNT))
        if not self._is_installing:
            self.state.log.compact(index)

    def handle_timer(self, is_slow: bool, scheduling_delay_s: float = 0.0) -> None:
        """Call every TIMER_INTERVAL_S."""
        state = self.state
        state.now_s += settings.TIMER_INTERVAL_S
        state.is_slow, state.scheduling_delay_s = is_slow, scheduling_delay_s
        is_store_behind = state.applied_index < state.commit_index
        state.store_stall_s = state.store_stall_s + settings.TIMER_INTERVAL_S if is_store_behind else 0.0
        if isinstance(self.role, Primary):
            self.role.handle_timer()
        elif isinstance(self.role, Follower):
            self.role.poll_if_due()
            self._conclude_poll(self.role)
        elif self.role.has_timed_out:
            self.role = Follower(self.state)
        else:
            self.role.send_fences()

    def handle_sync(self, write_count: int) -> None:
        """The oldest `write_count` queued writes are fsynced."""
        self.state.log.mark_synced(write_count)
        if isinstance(self.role, Primary):
            self.role.handle_sync()
        elif isinstance(self.role, Follower):
            self.role.send_acknowledgement()

    def handle_loaded_entries(self) -> None:
        """The entries that `Environment.prepare_entries` lacked are in memory during this call."""
        if isinstance(self.role, Primary):
            self.role.send_entries()
        elif isinstance(self.role, Follower):
            self.role.handle_loaded_entries()

    def handle_intact_mark(self) -> None:
        self.state.is_intact = True
        if isinstance(self.role, Follower):
            self.role.send_acknowledgement()

    def handle_silence_report(self, node_id: str) -> None:
        """A query waits for a tick, and `node_id` does not answer its gateway."""
        if isinstance(self.role, Follower) and node_id == self.state.record.primary:
            self.role.handle_silence_report()

    def observe_target(self, target: tuple[str, ...]) -> None:
        self.state.target = target
        if self.primary is not None:
            self.primary.update_followers()

    def observe_record(self, record: EpochRecord) -> None:
        state = self.state
        if record.version <= state.record.version:
            return
        state.record = record
        self._observe_epoch(record.epoch)
        if self.primary is not None:
            self.primary.handle_new_record()
        elif record == self._claim and record.epoch == state.epoch and not self._is_installing:
            self.role = candidate = Candidate(state)
            candidate.send_fences()
            self._conclude_recovery(candidate)

    def handle_message(self, sender: str, message: Message) -> None:
        state = self.state
        if isinstance(message, messages.Poll):
            if self._has_lost_primary():
                state.environment.send_message(sender, build_poll_reply(state))
            return
        self._observe_epoch(message.epoch)
        role = self.role
        if isinstance(message, messages.PollReply):
            if isinstance(role, Follower):
                role.handle_poll_reply(sender, message)
                self._conclude_poll(role)
        elif message.epoch < state.epoch:
            self._handle_stale_message(sender, message)
        elif isinstance(role, Follower):
            self._handle_as_follower(role, sender, message)
        elif isinstance(role, Candidate) and isinstance(message, messages.FenceReply):
            role.handle_fence_reply(sender, message)
            self._conclude_recovery(role)
        elif isinstance(role, Primary) and isinstance(message, messages.Acknowledgement | messages.Rejection):
            role.handle_reply(sender, message)

    def begin_installation(self, snapshot: Position, source_epoch: int) -> bool:
        """Return True if the store should install `snapshot`; then call `finish_installation` when it is durable."""
        self._observe_epoch(source_epoch)
        state = self.state
        if not isinstance(self.role, Follower) or snapshot.log_index <= state.commit_index:
            return False
        if state.log.contains(snapshot):  # The log must stay: it may hold later entries that were acknowledged.
            state.commit_index = snapshot.log_index
            return False
        self._is_installing = True
        return True

    def abort_installation(self) -> None:
        self._is_installing = False

    def finish_installation(self, snapshot: Position) -> None:
        assert isinstance(self.role, Follower)
        self._is_installing = False
        self.state.log.reset(snapshot)
        self.state.commit_index = self.state.applied_index = snapshot.log_index
        self.role.send_acknowledgement()

    def _handle_as_follower(self, follower: Follower, sender: str, message: Message) -> None:
        match message:
            case messages.Heartbeat():
                follower.handle_heartbeat(sender, message)
            case messages.Append() if not self._is_installing:
                follower.handle_append(sender, message)
            case messages.Commit():
                follower.advance_commit_index(message.commit_index)
            case messages.Fence():
                follower.handle_fence(sender, message.last)
            case messages.SnapshotOffer():
                self.state.environment.fetch_snapshot(sender)
            case messages.TakeOver():
                self._claim_epoch()

    def _handle_stale_message(self, sender: str, message: Message) -> None:
        if isinstance(message, messages.Heartbeat):  # Tell a deposed primary of the later epoch.
            self.state.environment.send_message(sender, messages.Rejection(self.state.epoch, 0, Position(0, 0)))

    def _observe_epoch(self, epoch: int) -> None:
        if epoch > self.state.epoch:
            self.state.epoch = epoch
            self.role = Follower(self.state)

    def _has_lost_primary(self) -> bool:
        if isinstance(self.role, Primary):
            return not self.role.has_quorum
        return isinstance(self.role, Follower) and self.role.has_lost_primary

    def _conclude_poll(self, follower: Follower) -> None:
        if follower.conclude_poll():
            self._claim_epoch()

    def _claim_epoch(self) -> None:
        """Stay a follower until the claim is seen in the record, so that a stalled coordinator stops no writes."""
        state, record = self.state, self.state.record
        if state.node_id in state.electorate and not self._is_installing:
            self._claim = replace(record, epoch=record.epoch + 1, primary=state.node_id, version=record.version + 1)
            state.environment.write_epoch_record(self._claim)

    def _conclude_recovery(self, candidate: Candidate) -> None:
        if candidate.has_recovered():
            self.role = Primary(self.state)
