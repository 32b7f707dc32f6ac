"""Which sets of replicas may commit an entry, and which may recover a shard."""

from collections.abc import Collection, Mapping, Sequence
from typing import TypeVar

from draftmark.replication.messages import FenceReply, PollReply

NumberT = TypeVar("NumberT", int, float)


def compute_write_quorum(voter_count: int) -> int:
    """Return a majority, which is every voter when there are fewer than three."""
    return voter_count // 2 + 1


def has_write_quorum(voters: Sequence[str], members: Collection[str]) -> bool:
    return sum(voter in members for voter in voters) >= compute_write_quorum(len(voters))


def find_quorum_value(voters: Sequence[str], values: Mapping[str, NumberT]) -> NumberT:
    """Return the highest value, such as an fsynced index, that a write quorum has reached; 0 without voters."""
    descending = sorted((values[voter] for voter in voters), reverse=True)
    return descending[compute_write_quorum(len(voters)) - 1] if voters else 0


def has_recovery_quorum(voters: Sequence[str], replies: Mapping[str, PollReply | FenceReply]) -> bool:
    """Return whether the logs behind `replies` include every committed entry.

    A restarted replica may run on an old copy of its disk, so only trusted replicas prove anything by themselves,
    and they must intersect every write quorum. Failing that, all voters together hold every committed entry, as long
    as fewer than a write quorum of them have lost data.
    """
    heard = [replies[voter] for voter in voters if voter in replies]
    write_quorum = compute_write_quorum(len(voters))
    if sum(reply.is_trusted for reply in heard) > len(voters) - write_quorum:
        return True
    return len(heard) == len(voters) and sum(not reply.is_intact for reply in heard) < write_quorum
