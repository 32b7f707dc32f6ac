"""The follower role: copy the primary's log, and poll for an election when the primary is lost."""

import math

from draftmark.replication import settings
from draftmark.replication.candidate import build_fence_reply
from draftmark.replication.messages import Acknowledgement, Append, Heartbeat, Poll, PollReply, Position, Rejection
from draftmark.replication.quorum import compute_write_quorum, has_recovery_quorum
from draftmark.replication.state import ReplicaState


class Follower:
    """Lasts for one epoch. Learners are followers too; they are absent from the record's voters."""

    def __init__(self, state: ReplicaState, silence_s: float = 0.0) -> None:
        self._state = state
        self.primary_id: str | None = None
        self._heard_at_s = state.now_s - silence_s
        self._reported_at_s = -math.inf
        self._received_index = 0
        self._primary_commit_index = 0
        self._catch_up_index: int | None = None
        self._fence: tuple[str, Position] | None = None  # The candidate and its last position.
        self._poll_replies: dict[str, PollReply] = {}

    @property
    def received_index(self) -> int:
        """The log equals the primary's through this index."""
        return max(self._received_index, self._state.commit_index)

    @property
    def has_lost_primary(self) -> bool:
        return self._state.now_s - self._heard_at_s >= settings.RESPONSE_TIMEOUT_S or self._is_report_confirmed

    @property
    def _is_report_confirmed(self) -> bool:
        return self._heard_at_s <= self._state.now_s - settings.EARLY_ELECTION_TIMEOUT_S < self._reported_at_s

    def handle_silence_report(self) -> None:
        self._reported_at_s = self._state.now_s
        self.poll_if_due()

    def handle_heartbeat(self, sender: str, heartbeat: Heartbeat) -> None:
        state = self._state
        self.primary_id = sender
        self._heard_at_s = max(self._heard_at_s, state.now_s - heartbeat.quorum_silence_s)
        if not self.has_lost_primary:
            self._poll_replies.clear()
        if heartbeat.incarnation == state.incarnation:
            self._catch_up_index = heartbeat.catch_up_index
        state.replicated_index = heartbeat.replicated_index
        self.advance_commit_index(heartbeat.commit_index)
        self.send_acknowledgement()

    def handle_append(self, sender: str, append: Append) -> None:
        state, previous = self._state, append.previous
        self.primary_id = sender
        if state.log.count_bytes(state.applied_index, state.commit_index) > settings.MAX_UNAPPLIED_BYTES:
            return
        if previous.log_index > state.commit_index and not state.log.contains(previous):
            hint_index = state.log.find_agreement_bound(Position(previous.epoch, previous.log_index - 1))
            hint = state.log.get_position(max(hint_index, state.commit_index))
            state.environment.send_message(sender, Rejection(state.epoch, previous.log_index, hint))
            return
        state.merge_entries(append)
        end_index = previous.log_index + len(append.entries)
        self._received_index = max(self._received_index, end_index)
        self.advance_commit_index(self._primary_commit_index)
        if not append.entries or end_index <= state.log.durable_index:  # Otherwise the fsync triggers the reply.
            self.send_acknowledgement()

    def handle_fence(self, sender: str, candidate_last: Position) -> None:
        self._fence = (sender, candidate_last)
        self._state.environment.send_message(sender, build_fence_reply(self._state, candidate_last))

    def handle_loaded_entries(self) -> None:
        if self._fence is not None and self.primary_id is None:
            self.handle_fence(*self._fence)

    def advance_commit_index(self, primary_commit_index: int) -> None:
        self._primary_commit_index = max(self._primary_commit_index, primary_commit_index)
        self._state.commit_index = max(self._state.commit_index, min(self._primary_commit_index, self._received_index))

    def get_durable_index(self) -> int:
        return min(self.received_index, self._state.log.durable_index)

    def send_acknowledgement(self) -> None:
        state = self._state
        if self.primary_id is None:
            return
        durable_index = self.get_durable_index()
        if self._catch_up_index is not None and durable_index >= self._catch_up_index:
            state.become_trusted()
        is_store_stalled = state.store_stall_s > settings.MAX_LAG_S
        acknowledgement = Acknowledgement(
            state.epoch,
            state.incarnation,
            state.is_trusted and state.is_intact,
            is_store_stalled,
            state.is_slow,
            state.has_low_space,
            self.received_index,
            durable_index,
        )
        state.environment.send_message(self.primary_id, acknowledgement)

    def poll_if_due(self) -> None:
        state = self._state
        if state.node_id not in state.electorate:
            return
        rank = [*(node for node in state.target if node != self.primary_id), state.node_id].index(state.node_id)
        stagger_s = settings.ELECTION_STAGGER_S if state.record.members else settings.FIRST_ELECTION_STAGGER_S
        margin_s = min(settings.SCHEDULING_DELAY_FACTOR * state.scheduling_delay_s, settings.MAX_ELECTION_MARGIN_S)
        margin_s -= margin_s % settings.TIMER_INTERVAL_S  # A tiny margin must not cost a whole timer event.
        has_timed_out = state.now_s - self._heard_at_s >= settings.ELECTION_TIMEOUT_S + rank * stagger_s + margin_s
        if not has_timed_out and not self._is_report_confirmed:
            return
        self._poll_replies[state.node_id] = build_poll_reply(state)
        for peer in state.electorate:
            if peer != state.node_id:
                state.environment.send_message(peer, Poll(state.epoch))

    def handle_poll_reply(self, sender: str, reply: PollReply) -> None:
        if self._poll_replies and reply.last <= self._state.log.last:
            self._poll_replies[sender] = reply

    def conclude_poll(self) -> bool:
        """Return True, once per poll, if enough replicas have lost the primary that recovery would succeed."""
        state, replies = self._state, self._poll_replies
        # One of two voters can recover by itself, but should only if the controller has given up on the other.
        remaining_count = sum(voter in state.target or voter == state.node_id for voter in state.electorate)
        required_count = min(compute_write_quorum(len(state.electorate)), remaining_count)
        if not replies or len(replies) < required_count:
            return False
        if state.record.members and not has_recovery_quorum(state.record.members, replies):
            return False
        self._poll_replies = {}
        return True


def build_poll_reply(state: ReplicaState) -> PollReply:
    return PollReply(state.epoch, state.log.last, state.is_trusted, state.is_intact)
