"""What a replica needs from its host. A node implements it with sockets and disks, the simulator in memory."""

from typing import Protocol

from draftmark.coordinator.records import EpochRecord
from draftmark.replication.messages import Entry, Message, Position


class StoredPayload(Protocol):
    @property
    def size_bytes(self) -> int: ...

    def read(self) -> memoryview: ...

    def evict(self) -> None:
        """Hint that the payload need not stay in memory."""
        ...


class Environment(Protocol):
    """No method calls back into the replica before it returns."""

    def send_message(self, peer: str, message: Message) -> None: ...

    def write_entry(self, previous: Position, entry: Entry) -> StoredPayload:
        """Queue the entry that follows `previous`. Report fsynced writes, in order, to `Replica.handle_sync`."""
        ...

    def prepare_entries(self, indices: range) -> range:
        """Return the prefix of `indices` in memory. If empty, load them and call `Replica.handle_loaded_entries`."""
        ...

    def write_epoch_record(self, record: EpochRecord) -> None:
        """Write `record` if `membership.can_replace_record` holds. Report any record read to `observe_record`."""
        ...

    def fetch_snapshot(self, peer: str) -> None:
        """Unless a transfer is running, download `peer`'s checkpoint and call `Replica.begin_installation`."""
        ...

    def mark_intact(self) -> None:
        """Record durably that the disk lacks nothing that was acknowledged, then call `Replica.handle_intact_mark`."""
        ...
