"""The messages that the replicas of one shard exchange. Any of them may be lost, duplicated or reordered."""

from typing import NamedTuple

import msgspec

_INDEX_BITS = 40


class Position(NamedTuple):
    """Identifies a log entry. Of two logs, the one with the greater last position is the more recent."""

    epoch: int
    log_index: int

    def pack(self) -> int:
        """Return one integer in the same order. A store that keeps it knows the epoch of its checkpoint too."""
        return self.epoch << _INDEX_BITS | self.log_index

    @classmethod
    def unpack(cls, packed: int) -> "Position":
        return cls(packed >> _INDEX_BITS, packed & ((1 << _INDEX_BITS) - 1))


class Entry(NamedTuple):
    epoch: int
    payload: memoryview  # Decoded without a copy. Empty in the first entry of an epoch, which is not applied.


class _Message(msgspec.Struct, frozen=True, array_like=True, tag=True):
    epoch: int  # The sender's.


class Heartbeat(_Message, frozen=True):
    quorum_silence_s: float  # How overdue a quorum's replies are. It lets followers replace a primary that cannot hear.
    commit_index: int
    replicated_index: int  # Every replica has fsynced the log through this index.
    incarnation: int  # The recipient's, as the primary last saw it.
    catch_up_index: int  # That incarnation is trusted once it has fsynced the log through this index.


class Append(_Message, frozen=True):
    """Entries that follow `previous`. Without entries, it probes whether the recipient holds `previous`."""

    previous: Position
    entries: list[Entry]


class Commit(_Message, frozen=True):
    commit_index: int


class Acknowledgement(_Message, frozen=True):
    incarnation: int
    is_trusted: bool
    is_store_stalled: bool
    is_slow: bool
    has_low_space: bool
    received_index: int  # The sender's log equals the primary's through this index,
    durable_index: int  # and is fsynced through this one.


class Rejection(_Message, frozen=True):
    """The sender does not hold the entry at `rejected_index`. The logs can agree at `hint` at most."""

    rejected_index: int
    hint: Position


class SnapshotOffer(_Message, frozen=True):
    """The primary has dropped entries that the recipient needs."""


class TakeOver(_Message, frozen=True):
    """The primary asks the recipient to claim the next epoch."""


class Poll(_Message, frozen=True):
    """Asks whether the recipient has lost its primary too. It changes no state, so it deposes nobody."""


class PollReply(_Message, frozen=True):
    last: Position
    is_trusted: bool
    is_intact: bool


class Fence(_Message, frozen=True):
    """The sender owns `epoch`. The recipient refuses earlier epochs before it replies."""

    last: Position


class FenceReply(_Message, frozen=True):
    last: Position
    is_trusted: bool
    is_intact: bool
    suffix: Append | None  # Entries that extend the candidate's log, if it is a prefix of the sender's.


Message = (
    Heartbeat
    | Append
    | Commit
    | Acknowledgement
    | Rejection
    | SnapshotOffer
    | TakeOver
    | Poll
    | PollReply
    | Fence
    | FenceReply
)
