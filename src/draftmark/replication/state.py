"""The state that a replica keeps in every role."""

from dataclasses import dataclass

from draftmark.coordinator.records import EpochRecord
from draftmark.replication.environment import Environment
from draftmark.replication.log import ReplicaLog
from draftmark.replication.messages import Append, Entry


@dataclass
class ReplicaState:
    node_id: str
    incarnation: int  # Nonzero, and different after every restart.
    environment: Environment
    log: ReplicaLog
    record: EpochRecord  # The newest seen. The first is read linearizably after the restart.
    target: tuple[str, ...]  # The replicas that the controller asks for; the first is the preferred primary.
    is_intact: bool  # False after a known loss (an empty or corrupt disk), until it is durably marked as intact.
    commit_index: int
    applied_index: int
    epoch: int  # Earlier epochs are refused. It is not persisted: the coordinator's record is at least as high.
    is_trusted: bool = False  # Whether the log provably holds all that any incarnation of this replica acknowledged.
    replicated_index: int = 0
    now_s: float = 0.0
    store_stall_s: float = 0.0  # For how long the store has taken none of the waiting committed entries.
    is_slow: bool = False
    scheduling_delay_s: float = 0.0  # How long this process has recently waited for a core.
    has_low_space: bool = False  # Its disk has too little for further rows.

    @property
    def electorate(self) -> tuple[str, ...]:
        """The voters, or the target replicas of a new shard, which has no voters yet."""
        return self.record.members or self.target

    def append_entry(self, entry: Entry) -> None:
        self.log.append(entry.epoch, self.environment.write_entry(self.log.last, entry))

    def merge_entries(self, append: Append) -> None:
        """Add the entries that follow a held or committed entry, truncating only where the epochs differ."""
        for index, entry in enumerate(append.entries, append.previous.log_index + 1):
            if index <= self.commit_index:
                continue
            if index > self.log.last_index or self.log.get_position(index).epoch != entry.epoch:
                self.log.truncate(index - 1)
                self.append_entry(entry)

    def become_trusted(self) -> None:
        if not self.is_intact:
            self.environment.mark_intact()
        self.is_trusted = True
