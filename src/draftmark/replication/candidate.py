"""The candidate role: the owner of a new epoch fences the voters and obtains the most recent log."""

from draftmark.replication import settings
from draftmark.replication.messages import Fence, FenceReply, Position
from draftmark.replication.quorum import has_recovery_quorum
from draftmark.replication.state import ReplicaState


class Candidate:
    def __init__(self, state: ReplicaState) -> None:
        self._state = state
        self._replies: dict[str, FenceReply] = {}
        self._deadline_s = state.now_s + settings.ELECTION_TIMEOUT_S

    @property
    def has_timed_out(self) -> bool:
        return self._state.now_s >= self._deadline_s

    def send_fences(self) -> None:
        for peer in self._state.record.members:
            if peer != self._state.node_id:
                self._send_fence(peer)

    def _send_fence(self, peer: str) -> None:
        self._state.environment.send_message(peer, Fence(self._state.epoch, self._state.log.last))

    def handle_fence_reply(self, sender: str, reply: FenceReply) -> None:
        state = self._state
        self._replies[sender] = FenceReply(reply.epoch, reply.last, reply.is_trusted, reply.is_intact, None)
        if reply.suffix is not None and reply.suffix.previous == state.log.last:
            state.merge_entries(reply.suffix)
            if state.log.last < reply.last:
                self._send_fence(sender)

    def has_recovered(self) -> bool:
        """Return whether a recovery quorum is fenced and none of its logs is more recent than the local one."""
        state = self._state
        if not state.record.members:  # A shard commits nothing before it has voters.
            return True
        replies = {peer: reply for peer, reply in self._replies.items() if reply.last <= state.log.last}
        replies[state.node_id] = build_fence_reply(state, state.log.last)
        return has_recovery_quorum(state.record.members, replies)


def build_fence_reply(state: ReplicaState, candidate_last: Position) -> FenceReply:
    log = state.log
    suffix = None
    if candidate_last < log.last and log.contains(candidate_last):
        indices = state.environment.prepare_entries(log.select_append_indices(candidate_last.log_index))
        suffix = log.build_append(state.epoch, indices) if indices else None
    return FenceReply(state.epoch, log.last, state.is_trusted, state.is_intact, suffix)
