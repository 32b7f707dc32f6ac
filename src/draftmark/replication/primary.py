"""The primary role: order entries, commit them on a write quorum, repair followers and hand over."""

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.replication import settings
from draftmark.replication.membership import VoterChange, choose_next_voters
from draftmark.replication.messages import Acknowledgement, Commit, Entry, Rejection, TakeOver
from draftmark.replication.progress import FollowerProgress, LagTracker
from draftmark.replication.quorum import find_quorum_value, has_write_quorum
from draftmark.replication.state import ReplicaState


class Primary:
    """Lasts until a later epoch is seen.

    A primary without a quorum keeps its role: it is trusted, so it can catch up a restarted follower where an
    election would have to wait for all three replicas.
    """

    def __init__(self, state: ReplicaState) -> None:
        self._state = state
        self._followers: dict[str, FollowerProgress] = {}
        self._voter_change: VoterChange | None = None
        self._next_heartbeat_at_s = state.now_s
        self._next_handover_at_s = self._only_slow_since_s = state.now_s
        state.become_trusted()
        state.append_entry(Entry(state.epoch, memoryview(b"")))
        self._first_index = self._awaited_index = self._last_index_at_timer = state.log.last_index
        self._own_lag = LagTracker(state)
        self.update_followers()
        self.handle_timer()

    @property
    def has_quorum(self) -> bool:
        return self._measure_quorum_silence_s() + settings.HEARTBEAT_INTERVAL_S <= settings.RESPONSE_TIMEOUT_S

    @property
    def is_fully_replicated(self) -> bool:
        """Whether the voters are the target replicas, all of them caught up."""
        state = self._state
        is_settled = state.commit_index >= self._first_index and set(state.record.members) == set(state.target)
        return is_settled and set(state.target) <= set(self._list_caught_up())

    @property
    def is_repairing(self) -> bool:
        """Whether a live replica is behind, and so is waiting for a snapshot or for old entries."""
        return any(progress.is_responsive and not progress.is_caught_up for progress in self._followers.values())

    def require_space(self) -> None:
        """Raise unless this replica and a write quorum have space for rows. The rest is left to ticks and deletions."""
        state, followers = self._state, self._followers
        low_ids = [key for key in state.electorate if followers.get(key, state).has_low_space]
        others = [key for key, each in followers.items() if each.can_take_entries and key not in low_ids]
        if state.has_low_space or (low_ids and not has_write_quorum(state.electorate, [state.node_id, *others])):
            raise DraftmarkError(
                ErrorCode.OVERLOADED,
                f"shard {state.record.shard_id} takes no rows, because the disk of {' and '.join(low_ids)} is almost "
                "full; add disk space, or remove rows with DROP TABLE, TRUNCATE or a shorter retention",
            )

    def propose(self, payload: memoryview, is_awaited: bool) -> int:
        """Unless readers of the followers await the entry, they learn of its commit with a later one or a heartbeat."""
        state, log = self._state, self._state.log
        if not self.has_quorum:
            raise DraftmarkError(ErrorCode.UNAVAILABLE, f"shard {state.record.shard_id} has no write quorum")
        backlog_bytes = log.count_bytes(min(state.applied_index, log.durable_index), log.last_index)
        if backlog_bytes >= settings.MAX_BACKLOG_BYTES * (2 if len(payload) <= settings.SMALL_PAYLOAD_BYTES else 1):
            raise DraftmarkError(
                ErrorCode.OVERLOADED, f"shard {state.record.shard_id} has a backlog of {backlog_bytes} log bytes"
            )
        state.append_entry(Entry(state.epoch, payload))
        if is_awaited or len(payload) >= settings.MIN_ANNOUNCED_PAYLOAD_BYTES:
            self._awaited_index = log.last_index
        self.send_entries()
        return log.last_index

    def send_entries(self) -> None:
        for progress in self._followers.values():
            progress.send_entries()

    def handle_timer(self) -> None:
        state = self._state
        self._own_lag.record_progress(state.log.durable_index)
        is_busy = state.log.last_index > self._last_index_at_timer + 1
        self._last_index_at_timer = state.log.last_index
        if state.now_s < self._next_heartbeat_at_s and not is_busy and self.is_fully_replicated:
            return
        self._next_heartbeat_at_s = state.now_s + settings.HEARTBEAT_INTERVAL_S
        state.replicated_index = min(self._collect_durable_indices().values())
        quorum_silence_s = self._measure_quorum_silence_s()
        for progress in self._followers.values():
            progress.handle_heartbeat_timer(quorum_silence_s)
        self._change_voters()
        self._hand_over_if_due()

    def handle_reply(self, sender: str, reply: Acknowledgement | Rejection) -> None:
        progress = self._followers.get(sender)
        if progress is None:
            return
        if isinstance(reply, Rejection):
            progress.handle_rejection(reply)
            return
        progress.handle_acknowledgement(reply, self._measure_quorum_silence_s())
        self.advance_commit_index()
        if not self._state.record.members and self._voter_change is None:
            self._change_voters()  # A new shard should not wait for the timer.

    def handle_sync(self) -> None:
        self._own_lag.record_progress(self._state.log.durable_index)
        self.advance_commit_index()

    def handle_new_record(self) -> None:
        self._voter_change = None
        self.update_followers()
        self.advance_commit_index()

    def update_followers(self) -> None:
        state = self._state
        next_voters = self._voter_change.next_voters if self._voter_change else ()
        peers = [peer for peer in (*state.record.members, *next_voters, *state.target) if peer != state.node_id]
        self._followers = {peer: progress for peer, progress in self._followers.items() if peer in peers}
        for peer in peers:
            if peer not in self._followers:
                self._followers[peer] = FollowerProgress(state, peer, state.log.last_index - 1)
                self._followers[peer].send_entries()

    def advance_commit_index(self) -> None:
        state = self._state
        durable_indices = self._collect_durable_indices()
        index = find_quorum_value(state.record.members, durable_indices)
        if self._voter_change is not None:
            index = min(index, find_quorum_value(self._voter_change.next_voters, durable_indices))
        if index > state.commit_index and self._can_commit(index):
            is_awaited, state.commit_index = state.commit_index < self._awaited_index, index
            for peer, progress in self._followers.items():
                if is_awaited and progress.is_responsive:
                    state.environment.send_message(peer, Commit(state.epoch, index))

    def _can_commit(self, index: int) -> bool:
        """An entry of an earlier epoch can be overwritten even on a quorum, until one of this epoch follows it."""
        return index >= self._first_index

    def hand_over(self) -> bool:
        """Ask the most preferred caught-up voter to take over. Return False if there is none."""
        successors = self._list_successors()
        if successors:
            self._next_handover_at_s = self._state.now_s + settings.ELECTION_TIMEOUT_S
            self._state.environment.send_message(successors[0], TakeOver(self._state.epoch))
        return bool(successors)

    def _hand_over_if_due(self) -> None:
        state = self._state
        if not state.is_slow or any(each.is_slow for each in self._followers.values()):
            self._only_slow_since_s = state.now_s  # With two slow replicas, every write quorum has one.
        successors = self._list_successors()
        if not successors or state.now_s < self._next_handover_at_s:
            return
        successor = self._followers[successors[0]]
        is_preferred_ready = (
            successors[0] == state.target[0] and successor.caught_up_for_s >= settings.REBALANCE_DELAY_S
        )
        is_only_slow = state.now_s - self._only_slow_since_s >= settings.SLOW_HANDOVER_DELAY_S
        is_successor_better = (is_preferred_ready or is_only_slow) and not successor.is_slow
        if state.has_low_space != successor.has_low_space:
            is_successor_better = state.has_low_space
        is_disk_stalled = max(self._own_lag.lag_s, state.store_stall_s) >= settings.DISK_STALL_TIMEOUT_S
        if is_successor_better or is_disk_stalled or state.node_id not in state.target:
            self.hand_over()

    def _list_successors(self) -> list[str]:
        state = self._state
        peers = [peer for peer in state.target if peer != state.node_id and peer in state.electorate]
        caught_up = [peer for peer in peers if self._followers[peer].is_caught_up]
        return sorted(caught_up, key=lambda peer: (self._followers[peer].has_low_space, self._followers[peer].is_slow))

    def _change_voters(self) -> None:
        if self._voter_change is None:
            next_voters = choose_next_voters(self._state, self._list_caught_up())
            if next_voters is None:
                return
            self._voter_change = VoterChange(self._state, next_voters)
        self._voter_change.write_record_if_due(self._collect_durable_indices())

    def _list_caught_up(self) -> list[str]:
        caught_up = [peer for peer, progress in self._followers.items() if progress.is_caught_up]
        is_caught_up = self._state.is_intact and self._own_lag.lag_s <= settings.MAX_LAG_S
        return [*caught_up, self._state.node_id] if is_caught_up else caught_up

    def _measure_quorum_silence_s(self) -> float:
        state = self._state
        heard_at_s = {peer: progress.heard_at_s for peer, progress in self._followers.items()}
        heard_at_s[state.node_id] = state.now_s
        return max(state.now_s - settings.HEARTBEAT_INTERVAL_S - find_quorum_value(state.electorate, heard_at_s), 0.0)

    def _collect_durable_indices(self) -> dict[str, int]:
        durable_indices = {peer: progress.durable_index for peer, progress in self._followers.items()}
        durable_indices[self._state.node_id] = self._state.log.durable_index
        return durable_indices
