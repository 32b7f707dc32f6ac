"""One replica's view of its shard's log: which entries it holds, and which of them are fsynced."""

from bisect import bisect_right
from collections import deque

from draftmark.replication import settings
from draftmark.replication.environment import StoredPayload
from draftmark.replication.messages import Append, Entry, Position


class ReplicaLog:
    """The entries after `base`. Those through `base` are in the store's checkpoint."""

    def __init__(self) -> None:
        self._unsynced_indices: deque[int] = deque()
        self.reset(Position(0, 0))

    def reset(self, base: Position) -> None:
        self.base = base
        self.durable_index = base.log_index
        # Element 0 of both lists describes the base.
        self._epochs = [base.epoch]
        self._cumulative_bytes = [0]
        self._payloads: list[StoredPayload] = []
        self._unsynced_indices = deque(0 for _ in self._unsynced_indices)

    @property
    def last_index(self) -> int:
        return self.base.log_index + len(self._payloads)

    @property
    def last(self) -> Position:
        return Position(self._epochs[-1], self.last_index)

    def get_position(self, index: int) -> Position:
        assert index >= self.base.log_index
        return Position(self._epochs[index - self.base.log_index], index)

    def get_payload(self, index: int) -> StoredPayload:
        assert index > self.base.log_index
        return self._payloads[index - self.base.log_index - 1]

    def contains(self, position: Position) -> bool:
        index = position.log_index
        return self.base.log_index <= index <= self.last_index and self.get_position(index) == position

    def count_bytes(self, after_index: int, through_index: int) -> int:
        """Return the size of the retained entries in (after_index, through_index], with their overhead."""
        start, end = (max(index - self.base.log_index, 0) for index in (after_index, through_index))
        return self._cumulative_bytes[end] - self._cumulative_bytes[start]

    def find_agreement_bound(self, other: Position) -> int:
        """Return the highest index at which this log can agree with a log that ends at `other`.

        The result is below `base.log_index` if no retained entry qualifies.
        """
        last_index_in_epoch = self.base.log_index + bisect_right(self._epochs, other.epoch) - 1
        return min(last_index_in_epoch, other.log_index)

    def select_append_indices(self, after_index: int) -> range:
        """Return the indices of the entries after `after_index`, up to MAX_APPEND_BYTES but at least one."""
        start = after_index - self.base.log_index
        end = bisect_right(self._cumulative_bytes, self._cumulative_bytes[start] + settings.MAX_APPEND_BYTES) - 1
        return range(after_index + 1, after_index + 1 + max(end - start, 1))

    def build_append(self, epoch: int, indices: range) -> Append:
        entries = [Entry(self.get_position(index).epoch, self.get_payload(index).read()) for index in indices]
        return Append(epoch, self.get_position(indices.start - 1), entries)

    def append(self, epoch: int, payload: StoredPayload) -> None:
        """Add an entry whose write has just been queued."""
        self._epochs.append(epoch)
        self._cumulative_bytes.append(self._cumulative_bytes[-1] + payload.size_bytes + settings.ENTRY_OVERHEAD_BYTES)
        self._payloads.append(payload)
        self._unsynced_indices.append(self.last_index)

    def truncate(self, through_index: int) -> None:
        """Drop the entries after `through_index`."""
        count = through_index - self.base.log_index
        assert count >= 0
        if through_index < self.last_index:
            del self._epochs[count + 1 :], self._cumulative_bytes[count + 1 :], self._payloads[count:]
            self.durable_index = min(self.durable_index, through_index)
            # The fsync of a dropped entry says nothing about the entry that replaces it.
            self._unsynced_indices = deque(min(index, through_index) for index in self._unsynced_indices)

    def compact(self, through_index: int) -> None:
        """Drop the entries through `through_index`, which a checkpoint must cover."""
        count = through_index - self.base.log_index
        if count > 0:
            self.base = self.get_position(through_index)
            del self._epochs[:count], self._cumulative_bytes[:count], self._payloads[:count]
            self.durable_index = max(self.durable_index, through_index)

    def mark_synced(self, write_count: int) -> None:
        for _ in range(write_count):
            self.durable_index = max(self.durable_index, self._unsynced_indices.popleft())

    def replay_write(self, previous: Position, epoch: int, payload: StoredPayload) -> None:
        """Repeat one fsynced write after a restart.

        Writing an entry implies dropping all later ones. A write that does not follow a held entry comes after a
        snapshot or a deleted segment, and starts the log anew.
        """
        if self.contains(previous):
            self.truncate(previous.log_index)
        else:
            self.reset(previous)
        self.append(epoch, payload)
        self.mark_synced(1)

    def finish_replay(self, checkpoint: Position) -> bool:
        """Align the replayed log with the store. Return False if entries between the two are missing."""
        has_gap = self.base.log_index > checkpoint.log_index
        if not self.contains(checkpoint):
            self.reset(checkpoint)
        return not has_gap
