"""Moves a shard's voters toward its target replicas, one replica at a time.

The voters are those of the epoch record, so a candidate always fences the current set. While a change is pending, the
record may hold either set, and an entry commits only on a write quorum of both. The record is written only when a
quorum of the new set holds everything from before the change.
"""

from collections.abc import Collection, Mapping

from msgspec.structs import replace

from draftmark.coordinator.records import EpochRecord
from draftmark.replication import settings
from draftmark.replication.quorum import find_quorum_value, has_write_quorum
from draftmark.replication.state import ReplicaState


def choose_next_voters(state: ReplicaState, caught_up: Collection[str]) -> tuple[str, ...] | None:
    """Add, remove or replace one voter other than the primary. A new shard takes all of its target replicas."""
    voters, target = state.record.members, state.target
    if not voters:
        next_voters = target
    else:
        learners = [node for node in target if node not in voters]
        joining = [node for node in learners if node in caught_up][:1]
        surplus = [node for node in voters if node not in target and node != state.node_id]
        leaving = sorted(surplus, key=lambda node: node in caught_up)[:1]
        if not joining and (learners or not leaving):
            return None
        next_voters = (*(node for node in voters if node not in leaving), *joining)
    return next_voters if state.node_id in next_voters and has_write_quorum(next_voters, caught_up) else None


def can_replace_record(current: EpochRecord, record: EpochRecord, target: Collection[str]) -> bool:
    """The condition of the compare-and-swap. A learner that has left `target` may have deleted its data."""
    return record.version == current.version + 1 and set(record.members) <= {*current.members, *target}


class VoterChange:
    """Pending until the primary sees a newer record, which also means that no write of this change can still land."""

    def __init__(self, state: ReplicaState, next_voters: tuple[str, ...]) -> None:
        self._state = state
        self._barrier_index = state.log.last_index
        self._deadline_s = state.now_s + settings.VOTER_CHANGE_TIMEOUT_S
        self.next_voters = next_voters

    def write_record_if_due(self, durable_indices: Mapping[str, int]) -> None:
        state = self._state
        if state.now_s >= self._deadline_s:
            voters = state.record.members  # Cancel the change, so that a failed learner does not block writes.
        elif self.has_reached_barrier(durable_indices):
            voters = self.next_voters
        else:
            return
        state.environment.write_epoch_record(replace(state.record, members=voters, version=state.record.version + 1))

    def has_reached_barrier(self, durable_indices: Mapping[str, int]) -> bool:
        return find_quorum_value(self.next_voters, durable_indices) >= self._barrier_index
