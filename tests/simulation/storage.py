"""A replica's disk and store, in memory."""

import zlib
from dataclasses import dataclass, field, replace

from draftmark.replication.messages import Entry, Position
from draftmark.storage.commands import AppendRows, Result, decode_entry
from draftmark.storage.shard_state import ShardState
from tests.simulation.history import History, Row


@dataclass(frozen=True)
class SimulatedPayload:
    payload: memoryview

    @property
    def size_bytes(self) -> int:
        """Up to 8 MiB, so that short payloads exercise batching and flow control."""
        return (1 << zlib.crc32(self.payload) % 24) if self.payload else 0

    def read(self) -> memoryview:
        return self.payload

    def evict(self) -> None:
        pass


@dataclass
class Store:
    position: Position = field(default=Position(0, 0))
    state: ShardState = field(default_factory=lambda: ShardState(closed_tick=0))
    rows: tuple[Row, ...] = ()

    def copy(self) -> "Store":
        return Store(self.position, self.state.copy_state(), self.rows)

    def apply(self, position: Position, payload: memoryview, history: History) -> Result:
        (command,) = decode_entry(payload)
        result, block = self.state.apply_command(command, lambda key, age_us: None)
        if not isinstance(command, AppendRows):
            history.record_closed_tick(self.state.closed_tick, self._list_closed_rows())
        elif block is not None:
            self.rows += ((block.tick, command.pieces[0].piece_id),)
        self.position = position
        return result

    def _list_closed_rows(self) -> tuple[Row, ...]:
        return tuple(row for row in self.rows if row[0] <= self.state.closed_tick)


@dataclass
class Disk:
    """Only what is fsynced. `checkpoint` is None if the node holds no replica."""

    wal: list[tuple[Position, Entry]] = field(default_factory=list)
    checkpoint: Store | None = None
    is_intact: bool = False

    def copy(self) -> "Disk":
        return replace(self, wal=list(self.wal))
