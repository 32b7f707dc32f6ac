"""The primary's stream of entries to one follower."""

from draftmark.replication import settings
from draftmark.replication.messages import Acknowledgement, Append, Heartbeat, Rejection, SnapshotOffer
from draftmark.replication.state import ReplicaState


class LagTracker:
    """Measures how long a replica takes to fsync the primary's last entry, one entry at a time."""

    def __init__(self, state: ReplicaState) -> None:
        self._state = state
        self._awaited_index = state.log.last_index
        self._awaited_since_s = state.now_s

    @property
    def lag_s(self) -> float:
        return self._state.now_s - self._awaited_since_s

    def record_progress(self, durable_index: int) -> None:
        if durable_index >= self._awaited_index:
            self._awaited_index = self._state.log.last_index
            self._awaited_since_s = self._state.now_s


class FollowerProgress:
    """Entries are pipelined while the follower accepts them. After a rejection, probes find where the logs agree."""

    def __init__(self, state: ReplicaState, peer: str, sent_index: int) -> None:
        self._state = state
        self._peer = peer
        self._incarnation = 0
        self._catch_up_index = 0
        self._is_usable = False
        self._is_probing = False
        self._sent_index = self._stream_start_index = sent_index
        self._received_index = 0
        self._received_index_at_heartbeat = 0
        self.heard_at_s = state.now_s
        self._lag = LagTracker(state)
        self._behind_at_s = state.now_s
        self.durable_index = 0
        self.is_slow = self.has_low_space = False

    @property
    def is_responsive(self) -> bool:
        return self._state.now_s - self.heard_at_s <= settings.RESPONSE_TIMEOUT_S

    @property
    def can_take_entries(self) -> bool:
        return self.is_responsive and not self._needs_snapshot

    @property
    def is_caught_up(self) -> bool:
        return self._is_usable and self.is_responsive and self._lag.lag_s <= settings.MAX_LAG_S and not self._is_probing

    @property
    def caught_up_for_s(self) -> float:
        return self._state.now_s - self._behind_at_s if self.is_caught_up else 0.0

    def send_heartbeat(self, quorum_silence_s: float) -> None:
        state = self._state
        progress = (state.commit_index, state.replicated_index)
        heartbeat = Heartbeat(state.epoch, quorum_silence_s, *progress, self._incarnation, self._catch_up_index)
        state.environment.send_message(self._peer, heartbeat)

    def handle_heartbeat_timer(self, quorum_silence_s: float) -> None:
        self._lag.record_progress(self.durable_index)
        if not self.is_caught_up:
            self._behind_at_s = self._state.now_s
        self.send_heartbeat(quorum_silence_s)
        is_stalled = self._received_index_at_heartbeat == self._received_index < self._sent_index
        self._received_index_at_heartbeat = self._received_index
        if self.is_responsive and (self._is_probing or is_stalled or self._needs_snapshot):
            self._send_probe()

    @property
    def _needs_snapshot(self) -> bool:
        return self._sent_index < self._state.log.base.log_index

    def _send_probe(self) -> None:
        state = self._state
        if self._needs_snapshot:
            state.environment.send_message(self._peer, SnapshotOffer(state.epoch))
        else:
            state.environment.send_message(
                self._peer, Append(state.epoch, state.log.get_position(self._sent_index), [])
            )

    def send_entries(self) -> None:
        log = self._state.log
        if self._is_probing or self._needs_snapshot or not self.is_responsive:
            return
        while self._sent_index < log.last_index:
            window_start = max(self.durable_index, self._stream_start_index)
            if log.count_bytes(window_start, self._sent_index) >= settings.MAX_IN_FLIGHT_BYTES:
                return
            if not (indices := self._state.environment.prepare_entries(log.select_append_indices(self._sent_index))):
                return
            append = log.build_append(self._state.epoch, indices)
            self._sent_index += len(append.entries)
            self._state.environment.send_message(self._peer, append)

    def handle_acknowledgement(self, acknowledgement: Acknowledgement, quorum_silence_s: float) -> None:
        self.heard_at_s = self._state.now_s
        if acknowledgement.incarnation != self._incarnation:
            # Earlier incarnations have stopped, so they acknowledged nothing past the current last index.
            self._incarnation = acknowledgement.incarnation
            self._catch_up_index = self._state.log.last_index
            self._received_index = self.durable_index = 0
            self._behind_at_s = self._state.now_s
            self.send_heartbeat(quorum_silence_s)
            if acknowledgement.received_index < self._sent_index:
                self._send_probe()
        self._is_usable = acknowledgement.is_trusted and not acknowledgement.is_store_stalled
        self.is_slow, self.has_low_space = acknowledgement.is_slow, acknowledgement.has_low_space
        self._received_index = max(self._received_index, acknowledgement.received_index)
        self.durable_index = max(self.durable_index, acknowledgement.durable_index)
        self._lag.record_progress(self.durable_index)
        if self._received_index >= self._sent_index:
            self._sent_index = self._received_index
            self._is_probing = False
        self.send_entries()

    def handle_rejection(self, rejection: Rejection) -> None:
        is_outdated = self._is_probing and rejection.rejected_index != self._sent_index
        if is_outdated or rejection.rejected_index <= self._received_index:
            return
        self._is_probing = True
        self._sent_index = max(self._state.log.find_agreement_bound(rejection.hint), self._received_index)
        self._stream_start_index = self._sent_index
        self._send_probe()
