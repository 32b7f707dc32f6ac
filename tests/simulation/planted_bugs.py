"""Bugs to patch into the production code, to show that the simulator notices them."""

from collections.abc import Callable

import pytest
from msgspec.structs import replace

from draftmark.gateway.watermark import FloorTracker, FreshnessTracker
from draftmark.replication import candidate, follower, quorum
from draftmark.replication.follower import Follower
from draftmark.replication.membership import VoterChange
from draftmark.replication.messages import Append, Fence
from draftmark.replication.primary import Primary
from draftmark.replication.replica import Replica
from draftmark.replication.state import ReplicaState
from draftmark.storage.shard_state import ShardState

Patch = pytest.MonkeyPatch


def acknowledge_before_fsync(patch: Patch) -> None:
    handle_append = Follower.handle_append

    def acknowledge_at_once(self: Follower, sender: str, append: Append) -> None:
        handle_append(self, sender, append)
        self.send_acknowledgement()

    patch.setattr(Follower, "get_durable_index", lambda self: self.received_index)
    patch.setattr(Follower, "handle_append", acknowledge_at_once)


def skip_fencing(patch: Patch) -> None:
    """Replicas tell a candidate their position, but follow any primary until the new one has written to them."""
    handle_message, observe_record = Replica.handle_message, Replica.observe_record

    def answer_without_promise(self: Replica, sender: str, message: object) -> None:
        if isinstance(message, Fence):
            reply = replace(candidate.build_fence_reply(self.state, message.last), epoch=message.epoch, suffix=None)
            self.state.environment.send_message(sender, reply)
        else:
            handle_message(self, sender, message)

    def ignore_other_claims(self: Replica, record: object) -> None:
        if record.primary == self.state.node_id or record.epoch <= self.state.epoch:
            observe_record(self, record)
        elif record.version > self.state.record.version and self.primary is None:
            self.state.record = record

    patch.setattr(Replica, "handle_message", answer_without_promise)
    patch.setattr(Replica, "observe_record", ignore_other_claims)


def let_old_disk_vote(patch: Patch) -> None:
    """A restarted replica counts at once unless its disk is known to be damaged."""

    def trust_intact_replicas(voters: tuple[str, ...], replies: dict) -> bool:
        trusting = {node_id: replace(reply, is_trusted=reply.is_intact) for node_id, reply in replies.items()}
        return quorum.has_recovery_quorum(voters, trusting)

    for module in (candidate, follower):
        patch.setattr(module, "has_recovery_quorum", trust_intact_replicas)


def truncate_by_index(patch: Patch) -> None:
    def keep_conflicting_entries(self: ReplicaState, append: Append) -> None:
        for entry in append.entries[self.log.last_index - append.previous.log_index :]:
            self.append_entry(entry)

    patch.setattr(ReplicaState, "merge_entries", keep_conflicting_entries)


def commit_earlier_epoch_by_counting(patch: Patch) -> None:
    patch.setattr(Primary, "_can_commit", lambda self, index: True)


def change_voters_without_barrier(patch: Patch) -> None:
    """The old voters alone commit until the record changes."""
    advance_commit_index = Primary.advance_commit_index

    def ignore_pending_change(self: Primary) -> None:
        change, self._voter_change = self._voter_change, None
        advance_commit_index(self)
        self._voter_change = change

    patch.setattr(VoterChange, "has_reached_barrier", lambda self, durable_indices: True)
    patch.setattr(Primary, "advance_commit_index", ignore_pending_change)


def store_retry_twice(patch: Patch) -> None:
    append_rows = ShardState._append_rows

    def forget_pieces(self: ShardState, command: object) -> object:
        self.stored_pieces.clear()
        return append_rows(self, command)

    patch.setattr(ShardState, "_append_rows", forget_pieces)


def serve_unconfirmed_watermark(patch: Patch) -> None:
    patch.setattr(FloorTracker, "is_servable", lambda self, tick, floor_tick: tick >= floor_tick)


def trust_wall_clock(patch: Patch) -> None:
    patch.setattr(FreshnessTracker, "is_fresh", lambda self, tick, now: now.wall_s - tick / 1e6 <= 29)


# Those that random faults find. `commit_earlier_epoch_by_counting` takes a scripted scenario.
PLANTED_BUGS: list[Callable[[Patch], None]] = [
    acknowledge_before_fsync,
    skip_fencing,
    let_old_disk_vote,
    truncate_by_index,
    change_voters_without_barrier,
    store_retry_twice,
    serve_unconfirmed_watermark,
    trust_wall_clock,
]
