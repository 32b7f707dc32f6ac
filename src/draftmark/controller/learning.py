"""Chooses each table's learned controls from the demand that gateways report. No I/O; time is in ticks."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field

from msgspec.structs import replace

from draftmark.catalog.schema import TableSchema
from draftmark.catalog.storage_types import StorageType
from draftmark.controller.model_messages import ControlDemand
from draftmark.controller.view import ControlRecord, TableView
from draftmark.model.fitting.learned_controls import Control, LearnedMeasure, LearnedSet
from draftmark.model.fitting.settings import FittingSettings

MIN_WIDE_ANSWER_COUNT = 5  # Of one user, after which a control is learned.
MAX_MEASURE_COUNT, MAX_SET_COUNT = 8, 6
MAX_UNUSED_US = 7 * 86_400_000_000
MIN_DELAY_US = 60_000_000  # Collects the controls of one dashboard into one retraining.
RETRAINED_ROWS_PER_CORE_S = 200_000

_HALF_LIFE_US = 86_400_000_000  # Of the counts of wide answers.
_USE_RESOLUTION_US = 3_600_000_000
_MAX_CANDIDATE_COUNT = 4096  # Of one table. Past it, the half with the lowest counts is forgotten.
_MAX_USER_COUNT = 256  # Of one measure.
_MAX_SUMMED_COLUMN_COUNT = FittingSettings().max_measure_count


@dataclass
class _TableDemand:
    wide_counts: Counter[tuple[Control, str]] = field(default_factory=Counter)  # By control and owner id.
    frequent: set[tuple[Control, str]] = field(default_factory=set)  # Those with MIN_WIDE_ANSWER_COUNT.
    used_controls: set[Control] = field(default_factory=set)  # Since the last call of `choose_records`.
    decay_tick: int = 0
    pending_tick: int = 0  # Since when the view has differed from the chosen records, or 0.
    pending_row_count: int = 0
    optimize_tick: int = 0
    is_optimize_pending: bool = False

    def retain_counts(self, counts: Iterable[tuple[tuple[Control, str], int]]) -> None:
        self.wide_counts = Counter({key: count for key, count in counts if count})
        self.frequent = {key for key, count in self.wide_counts.items() if count >= MIN_WIDE_ANSWER_COUNT}


def _count_slots(schema: TableSchema) -> dict[type, int]:
    """Learned measures never take the sums of a stored column."""
    types = StorageType.BIGINT, StorageType.DOUBLE
    free_count = _MAX_SUMMED_COLUMN_COUNT - sum(each.storage_type in types for each in schema.columns)
    return {LearnedMeasure: min(MAX_MEASURE_COUNT, free_count), LearnedSet: MAX_SET_COUNT}


class ControlLearner:
    """A failover loses only the counts of the controls that are not learned yet."""

    def __init__(self) -> None:
        self._tables: dict[str, _TableDemand] = defaultdict(_TableDemand)

    def record_demand(self, demand: ControlDemand) -> None:
        table, key = self._tables[demand.table_id], (demand.control, demand.owner_id)
        if not demand.wide_count:
            table.used_controls.add(demand.control)
            return
        table.wide_counts[key] += demand.wide_count
        if table.wide_counts[key] >= MIN_WIDE_ANSWER_COUNT:
            table.frequent.add(key)
        if len(table.wide_counts) > _MAX_CANDIDATE_COUNT:
            table.retain_counts(table.wide_counts.most_common(_MAX_CANDIDATE_COUNT // 2))

    def request_optimize(self, table_id: str, tick: int) -> None:
        """OPTIMIZE TABLE retrains all rows anyway, so it adopts the changes at once."""
        if tick > (table := self._tables[table_id]).optimize_tick:
            table.optimize_tick, table.is_optimize_pending = tick, True

    def forget_table(self, table_id: str) -> None:
        self._tables.pop(table_id, None)

    def choose_records(
        self, schema: TableSchema, view: TableView, tick: int, core_count: float
    ) -> tuple[ControlRecord, ...]:
        """Return the next `view.learned_controls`. Retraining may take `core_count` cores on average."""
        table = self._tables[schema.table_id]
        if tick - table.decay_tick > _HALF_LIFE_US:
            shift = bool(table.decay_tick)
            table.retain_counts((key, count >> shift) for key, count in table.wide_counts.items())
            table.decay_tick = tick
        current = tuple(
            replace(each, used_tick=tick)
            if each.control in table.used_controls and tick - each.used_tick > _USE_RESOLUTION_US
            else each
            for each in view.learned_controls
        )
        table.used_controls.clear()
        chosen, is_due = _rank_records(schema, table, current, tick), table.is_optimize_pending
        table.is_optimize_pending = False
        if chosen != current and not is_due:
            table.pending_tick, table.pending_row_count = table.pending_tick or tick, view.row_count
            row_count = sum(each.pending_row_count for each in self._tables.values())
            delay_us = 1e6 * row_count / (RETRAINED_ROWS_PER_CORE_S * core_count) if core_count > 0 else math.inf
            if tick - table.pending_tick < max(delay_us, MIN_DELAY_US):
                return current
        table.pending_tick = table.pending_row_count = 0
        if removed := {each.control for each in current} - {each.control for each in chosen}:
            table.retain_counts(item for item in table.wide_counts.items() if item[0][0] not in removed)
        return chosen


def _rank_records(
    schema: TableSchema, table: _TableDemand, current: tuple[ControlRecord, ...], tick: int
) -> tuple[ControlRecord, ...]:
    """Keep the controls that are in use, and fill the free slots with those of the most wide answers."""
    if not current and not table.frequent:
        return ()
    names, slot_counts = {each.name for each in schema.columns if not each.is_dropped}, _count_slots(schema)
    users, totals = defaultdict[Control, set[str]](set), Counter[Control]()
    for key in table.frequent:
        users[key[0]].add(key[1])
        totals[key[0]] += table.wide_counts[key]
    records = {each.control: each for each in current}
    records |= {each: ControlRecord(each, frozenset(), tick) for each, _ in totals.most_common() if each not in records}
    chosen = []
    for control, record in records.items():
        is_used = tick - record.used_tick <= MAX_UNUSED_US
        if is_used and slot_counts[type(control)] > 0 and control.collect_columns() <= names:
            slot_counts[type(control)] -= 1
            new_ids = sorted(users[control] - record.owner_ids) if isinstance(control, LearnedMeasure) else []
            owner_ids = record.owner_ids.union(new_ids[: _MAX_USER_COUNT - len(record.owner_ids)])
            chosen.append(replace(record, owner_ids=owner_ids))
    return tuple(chosen)
