"""The narrow key-value interface that every coordinator implements."""

import asyncio
from collections.abc import AsyncGenerator, Mapping, Sequence
from typing import NamedTuple, Protocol

from draftmark.errors import DraftmarkError, ErrorCode

# Within etcd's defaults (--max-txn-ops, --max-request-bytes) beside the fence's comparison. Every implementation
# enforces them.
MAX_TRANSACTION_KEY_COUNT = 127
MAX_TRANSACTION_BYTES = 1 << 20
INCARNATION_KEY = "cluster_id"  # See incarnations.py.
REBUILD_INSTRUCTION = "stop the coordinator, move its data away and run `draftmark cluster rebuild-coordinator`"


class VersionedValue(NamedTuple):
    value: bytes
    revision: int  # The store-wide revision that last modified the key; at least 1.


ABSENT_ENTRY = VersionedValue(b"", 0)


class Snapshot(dict[str, VersionedValue]):
    """The keys under a prefix at one store-wide revision. Treat it as immutable."""

    revision: int = 0

    def apply_changes(self, changes: Mapping[str, VersionedValue | None], revision: int) -> "Snapshot":
        """Return a copy at `revision` with `changes` applied (None deletes)."""
        snapshot = Snapshot(self)
        snapshot.revision = revision
        for key, entry in changes.items():
            if entry is None:
                snapshot.pop(key, None)
            else:
                snapshot[key] = entry
        return snapshot

    def list_changes(self, previous: "Snapshot") -> dict[str, VersionedValue | None]:
        """Return the changes that turn `previous` into this snapshot."""
        changes: dict[str, VersionedValue | None] = {
            key: entry for key, entry in self.items() if previous.get(key) != entry
        }
        return changes | dict.fromkeys(previous.keys() - self.keys())


class MemberHealth(NamedTuple):
    unreachable_members: tuple[str, ...] = ()  # Their endpoints.
    alarms: tuple[str, ...] = ()  # Such as NOSPACE. The coordinator refuses writes until an operator disarms them.
    defective_versions: tuple[str, ...] = ()  # Of the members that can lose watch events or serve stale reads.


class Inspection(NamedTuple):
    slow_members: tuple[str, ...] = ()  # The endpoints of those whose disk is slow.
    cut_links: tuple[tuple[str, str], ...] = ()  # Pairs of running members that cannot reach each other.
    sent_bytes: int = 0  # To, from and between the members, since the previous inspection.


class CoordinatorFence:
    """A client with a fence refuses a coordinator that holds another incarnation, none, or an earlier state of it."""

    def __init__(self, incarnation: bytes) -> None:
        self.incarnation = incarnation
        self.revision = 0  # The highest that a commit or a linearizable read has shown.
        self.is_outdated = False  # Later reads have confirmed a lower one.
        self.has_mismatch = asyncio.Event()

    def observe_revision(self, revision: int) -> None:
        self.require_current()
        self.revision = max(self.revision, revision)

    def require_current(self) -> None:
        if self.is_outdated:
            self.has_mismatch.set()
            raise DraftmarkError(ErrorCode.UNAVAILABLE, f"the coordinator has lost revision {self.revision}")

    def check_incarnation(self, entry: VersionedValue | None) -> None:
        if entry is None or entry.value != self.incarnation:
            self.has_mismatch.set()
            raise DraftmarkError(ErrorCode.UNAVAILABLE, "the coordinator does not hold this cluster's data")


class Coordinator(Protocol):
    """Every call has a bounded duration, and raises DraftmarkError(UNAVAILABLE) when its outcome is unknown."""

    incarnation: bytes  # Of the client's fence; empty if it has none.

    def get_clock_gain_s(self) -> float:
        """Return how far the members' clocks have jumped ahead of this host's, which a suspension can stop."""
        ...

    async def read_entry(self, key: str) -> VersionedValue | None:
        """Read one key linearizably."""
        ...

    async def read_prefix(self, prefix: str, previous: Snapshot | None = None) -> Snapshot:
        """Read all keys under `prefix` linearizably, transferring only the changes since `previous`.

        `previous` comes from reads alone. A watch may have missed an event, which the result would lack too.
        """
        ...

    async def read_recent_prefix(self, prefix: str, min_revision: int, previous: Snapshot | None = None) -> Snapshot:
        """Read all keys under `prefix` from any member that has reached `min_revision`, without the leader.

        `previous` is as in `read_prefix`, and not newer than `min_revision`.
        """
        ...

    async def list_keys(self, prefix: str) -> list[str]:
        """Read the keys under `prefix` linearizably, without their values."""
        ...

    async def check_members(self) -> MemberHealth:
        """Ask every member for its state. It does not raise."""
        ...

    async def inspect_members(self) -> Inspection:
        """Find faults inside the coordinator, and move its leader away from them. It does not raise."""
        ...

    async def read_majority(self, key: str, min_revision: int = 0) -> list[VersionedValue | None]:
        """Read the local copy of `key` on each of a majority of members, without involving the leader.

        Only copies with at least `min_revision` count toward the majority.
        """
        ...

    async def commit_transaction(self, expected: Mapping[str, int], writes: Mapping[str, bytes | None]) -> int | None:
        """Apply `writes` (None deletes) if every key has its `expected` revision (0 for absent).

        Return the new revision, or None if a comparison failed.
        """
        ...

    def watch_prefix(self, prefix: str, previous: Snapshot | None = None) -> AsyncGenerator[Snapshot, None]:
        """Yield all keys under `prefix` now (or `previous`) and after changes, surviving outages.

        Snapshots never go back. A change whose event was lost appears in a later snapshot, with its own revision.
        """
        ...

    async def close(self) -> None: ...


def validate_transaction(expected: Mapping[str, int], writes: Mapping[str, bytes | None]) -> None:
    key_count = max(len(expected), len(writes))
    size_bytes = sum(len(key) + len(value or b"") for key, value in writes.items())
    if key_count > MAX_TRANSACTION_KEY_COUNT or size_bytes > MAX_TRANSACTION_BYTES:
        raise DraftmarkError(
            ErrorCode.LIMIT_EXCEEDED,
            f"coordinator transaction of {key_count} keys and {size_bytes} bytes exceeds the limit of "
            f"{MAX_TRANSACTION_KEY_COUNT} keys and {MAX_TRANSACTION_BYTES} bytes",
        )


async def delete_keys(coordinator: Coordinator, keys: Sequence[str]) -> None:
    for start in range(0, len(keys), MAX_TRANSACTION_KEY_COUNT):
        await coordinator.commit_transaction({}, dict.fromkeys(keys[start : start + MAX_TRANSACTION_KEY_COUNT]))


def require_incarnation(coordinator: Coordinator, incarnation: bytes) -> None:
    """Revisions of different incarnations are not comparable."""
    if incarnation != coordinator.incarnation:
        raise DraftmarkError(ErrorCode.UNAVAILABLE, "the caller uses another incarnation of the coordinator's data")


def require_revision(key: str, entry: VersionedValue | None, min_revision: int) -> VersionedValue | None:
    if (entry.revision if entry else 0) < min_revision:
        raise DraftmarkError(ErrorCode.UNAVAILABLE, f"coordinator key {key!r} has not reached revision {min_revision}")
    return entry


async def throttle_watch(snapshot: Snapshot) -> None:
    """Wait after yielding `snapshot`, so that bursts coalesce. Watchers and keys both grow with the node count."""
    await asyncio.sleep(min(len(snapshot) * 1e-4, 0.5))
