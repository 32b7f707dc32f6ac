"""Finds the models that deletions or retention make obsolete, and the rows of their replacements."""

import math
from collections.abc import Callable
from dataclasses import dataclass

from msgspec.structs import replace

from draftmark.catalog.schema import TableSchema
from draftmark.controller.clock import ClockRecord
from draftmark.controller.deletions import deliver_tombstones
from draftmark.controller.recovery import count_rows
from draftmark.controller.training_policy import WINDOWS_PER_RETENTION
from draftmark.controller.view import AppliedDeletions, ModelRecord, PlanFit, RowRange, SubtractionBase, TableView
from draftmark.coordinator.context import ProcessContext
from draftmark.replication.client import ShardClient

_MIN_REFITTED_SHARE = 0.01  # Of the rows of an atypical file.


def _predict_fit(model: ModelRecord, ranges: list[RowRange]) -> PlanFit:
    """The deleted rows may be those that made the file atypical, which a subtraction does not undo."""
    removed_share = 1 - sum(rows.row_count for rows in ranges) / max(model.rows.row_count, 1)
    return PlanFit.DEGRADED if model.is_atypical and removed_share >= _MIN_REFITTED_SHARE else model.plan_fit


@dataclass(frozen=True)
class RowChange:
    deletions: AppliedDeletions
    retention_us: int | None
    replacements: list[tuple[RowRange, list[RowRange]]]  # The rows of each obsolete model, and their new ranges.
    split_ticks: list[int]
    max_span_us: float
    retained_tick: int = 0  # If positive, the change also drops the rows through it.

    def is_outdated(self, table: TableView, clock: ClockRecord) -> bool:
        """Return whether a job has since built a window that must be split, or the rows to drop have expired."""
        planned = [rows for rows, _ in self.replacements]
        if self.retained_tick:
            others = replace(table, models=tuple(model for model in table.models if model.rows not in planned))
            return not others.can_retain_from(self.retained_tick)
        return any(
            clock.measure_span_us(rows.start.tick, rows.end.tick) > self.max_span_us
            and len(rows.split_ticks(self.split_ticks)) > 1
            for rows in (model.rows for model in table.models if model.rows not in planned)
        )

    def apply_to(self, table: TableView) -> TableView:
        """`table` may have merged, dropped and appended models since the change was planned, but has split none."""
        models = []
        for model in table.models:
            ranges = self._replace_range(model.rows)
            if ranges == [model.rows]:
                models.append(model)
                continue
            # With most rows deleted, fitting the others is less work than fitting the deleted ones.
            can_subtract = (
                len(ranges) == 1 and not self.retained_tick and 2 * ranges[0].row_count >= model.rows.row_count
            )
            base = SubtractionBase(model.file, table.deletions.count) if model.file and can_subtract else None
            missing = ModelRecord(
                model.rows,
                model.kind,
                None,
                model.plan,
                key_sketch=model.key_sketch,
                max_row_bytes=model.max_row_bytes,
                plan_fit=_predict_fit(model, ranges),
                time_limits=model.time_limits,
                base=base,
            )
            models += [replace(missing, rows=rows) for rows in ranges if rows.row_count]
        if self.replacements and self.deletions != table.deletions:
            # The next OPTIMIZE TABLE plans for the remaining rows.
            table = replace(table, settled_plan=None, plan=table.plan if models else None)
        if tick := self.retained_tick:
            models = [replace(each, rows=each.rows.trim_start(tick)) for each in models if each.rows.end.tick > tick]
            table = replace(table, retained_tick=tick)
        return replace(table, models=tuple(models), deletions=self.deletions, retention_us=self.retention_us)

    def _replace_range(self, rows: RowRange) -> list[RowRange]:
        deleted_row_count = 0
        for obsolete, ranges in self.replacements:
            if obsolete == rows:
                return ranges
            if rows.contains_range(obsolete):
                deleted_row_count += obsolete.row_count - sum(each.row_count for each in ranges)
        return [replace(rows, row_count=rows.row_count - deleted_row_count)]


def has_shorter_retention(schema: TableSchema, table: TableView) -> bool:
    return (schema.retention_us or math.inf) < (table.retention_us or math.inf)


async def plan_row_change(
    context: ProcessContext,
    shard_client: ShardClient,
    schema: TableSchema,
    table: TableView,
    tick: int,
    clock: ClockRecord,
    expedite_tick: Callable[[], None],
) -> RowChange:
    """Return the change that gives `table` the deletions and the retention of `schema`. This needs every shard."""
    shard_ids, deletions = list(context.topology.shards), table.deletions
    if schema.deletion_count > deletions.count:
        tombstone_tick = await deliver_tombstones(context.coordinator, shard_client, schema, deletions.count, shard_ids)
        deletions = AppliedDeletions(schema.deletion_count, tombstone_tick)
        expedite_tick()  # The shards count their rows once they have closed `tombstone_tick`.
    split_ticks, max_span_us = [], math.inf
    if schema.retention_us and has_shorter_retention(schema, table):
        max_span_us = -(-schema.retention_us // WINDOWS_PER_RETENTION)
        split_ticks = clock.list_split_ticks(tick, schema.retention_us, max_span_us)
    splits = [(model.rows, model.rows.split_ticks(split_ticks)) for model in table.models]
    schemas = {schema.table_id: replace(table, deletions=deletions).get_model_schema(schema)}
    ranges = [(schema.table_id, part) for _, parts in splits for part in parts]
    row_counts = iter(await count_rows(context, schemas, ranges, shard_ids))
    counted = [(rows, [replace(part, row_count=next(row_counts)) for part in parts]) for rows, parts in splits]
    replacements = [(rows, parts) for rows, parts in counted if parts != [rows]]
    return RowChange(deletions, schema.retention_us, replacements, split_ticks, max_span_us)
