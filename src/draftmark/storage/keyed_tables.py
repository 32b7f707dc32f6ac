"""A shard's deterministic state for a table with a primary key. See replaced_rows.py."""

import msgspec
from msgspec.structs import replace

from draftmark.catalog.replaced_rows import TICK_COLUMN, derive_replaced_schema
from draftmark.catalog.schema import PrimaryKey
from draftmark.sql.aggregation import And, RangeCondition
from draftmark.storage.commands import AddTombstone, AppendReplacedRows


class KeyedTable(msgspec.Struct, frozen=True, array_like=True, gc=False):
    next_sequence: int = 0
    unresolved_ticks: tuple[int, ...] = ()  # Ascending. Their rows may replace others that have no copy yet.
    replaced_row_count: int = 0
    applied_deletion_count: int = 0  # Every view that can cover a new row applies so many deletions,
    retained_tick: int = 0  # and omits the rows through this tick.
    written_tick: int = 0  # Of the last rows without `PrimaryKey.is_resent`. Release 0.5.0 ignores it.

    def add_rows(self, tick: int, row_count: int, key: PrimaryKey) -> "KeyedTable":
        ticks = self.unresolved_ticks if tick in self.unresolved_ticks else (*self.unresolved_ticks, tick)
        limits = (
            max(self.applied_deletion_count, key.applied_deletion_count),
            max(self.retained_tick, key.retained_tick),
            self.written_tick if key.is_resent else tick,
        )
        return KeyedTable(self.next_sequence + row_count, ticks, self.replaced_row_count, *limits)

    def add_replaced_rows(self, command: AppendReplacedRows) -> "KeyedTable | None":
        """Return None if `command` was computed from another state."""
        if (command.earlier_row_count, (command.tick,)) != (self.replaced_row_count, self.unresolved_ticks[:1]):
            return None
        ticks = self.unresolved_ticks[command.is_last :]
        return replace(self, unresolved_ticks=ticks, replaced_row_count=self.replaced_row_count + command.row_count)


def derive_replaced_tombstone(tombstone: AddTombstone, open_tick: int) -> AddTombstone:
    """Return the tombstone that purges the copies of the deleted rows. No read applies it."""
    schema = replace(derive_replaced_schema(tombstone.schema), deletion_count=tombstone.number)
    ticks = RangeCondition(TICK_COLUMN, ((tombstone.after_tick + 1, tombstone.through_tick + 1),))
    return AddTombstone(schema, 0, open_tick, And((ticks, tombstone.predicate)))
