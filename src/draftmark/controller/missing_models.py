"""Divides the rows that have no model into ranges, and finds the event times of each.

The newest ranges are then rebuilt first, and gateways answer the queries whose times are in none of the others.
"""

import asyncio
import logging
from collections.abc import Callable

from msgspec.structs import replace

from draftmark.catalog.schema import TableSchema
from draftmark.concurrency.tasks import cancel_tasks
from draftmark.controller import training_policy
from draftmark.controller.model_messages import FIND_TIME_LIMITS
from draftmark.controller.recovery import count_rows, query_shards
from draftmark.controller.view import Cut, ModelRecord, RowRange, TableView
from draftmark.coordinator.context import ProcessContext
from draftmark.errors import DraftmarkError

logger = logging.getLogger(__name__)

_PART_COUNT = 8  # Of a range in one round. A model's rows end in at least this many parts, if they are large enough.
_MAX_PART_ROW_COUNT = 500_000_000

_Replacements = list[tuple[ModelRecord, list[ModelRecord]]]


class MissingModelInspector:
    def __init__(self, context: ProcessContext, expedite_tick: Callable[[], None]) -> None:
        self._context = context
        self._expedite_tick = expedite_tick
        self._inspections: dict[str, asyncio.Task[_Replacements]] = {}  # By table id.

    async def close(self) -> None:
        await cancel_tasks(self._inspections.values())

    def cancel_inspection(self, table_id: str) -> None:
        if task := self._inspections.pop(table_id, None):
            task.cancel()

    def update_table(self, schema: TableSchema, table: TableView, cut: Cut) -> TableView:
        """Return `table` with the results of a finished inspection, and start one if a model still needs it."""
        if task := self._inspections.get(schema.table_id):
            if not task.done():
                return table
            found = self._inspections.pop(schema.table_id).result()
            all_parts = (next((parts for old, parts in found if old == model), [model]) for model in table.models)
            table = replace(table, models=tuple(part for parts in all_parts for part in parts))
        models = [model for model in table.models if model.file is None and model.time_limits is None]
        if models and schema.time_column and not table.is_behind and not cut.lagging_ticks:
            inspection = self._inspect_models(table.get_model_schema(schema), models)
            self._inspections[schema.table_id] = asyncio.create_task(inspection)
        return table

    async def _inspect_models(self, schema: TableSchema, models: list[ModelRecord]) -> _Replacements:
        table_id, shard_ids = schema.table_id, list(self._context.topology.shards)
        try:
            all_parts = [await self._divide_rows(schema, model.rows) for model in models]
            ranges = [(table_id, rows) for parts in all_parts for rows in parts]
            results = await query_shards(self._context, FIND_TIME_LIMITS, {table_id: schema}, ranges, shard_ids)
        except DraftmarkError as error:
            logger.warning("finding the event times of table %s will be retried: %s", schema.name, error)
            return []
        all_times = ([time for limits in shard_limits for time in limits or ()] for shard_limits in results)
        all_limits = iter([(min(times), max(times)) if times else None for times in all_times])
        found = [
            (model, [replace(model, rows=rows, time_limits=next(all_limits)) for rows in parts])
            for model, parts in zip(models, all_parts, strict=True)
        ]
        if any(parts != [model] for model, parts in found):
            self._expedite_tick()
        return found

    async def _divide_rows(self, schema: TableSchema, rows: RowRange) -> list[RowRange]:
        """Return adjacent parts of `rows` that all have rows."""
        max_row_count = max(
            training_policy.MIN_REBUILD_ROW_COUNT, min(rows.row_count // _PART_COUNT, _MAX_PART_ROW_COUNT)
        )
        parts, pending, shard_ids = [], [rows], list(self._context.topology.shards)
        while pending:
            ranges = []
            for part in pending:
                start, end = part.start.tick, part.end.tick
                if part.row_count > max_row_count and end - start > 1:
                    ranges += part.split_ticks(range(start, end, -(-(end - start) // _PART_COUNT)))
                elif part.row_count:
                    parts.append(part)
            keys = [(schema.table_id, each) for each in ranges]
            row_counts = await count_rows(self._context, {schema.table_id: schema}, keys, shard_ids) if keys else []
            pending = [replace(each, row_count=count) for each, count in zip(ranges, row_counts, strict=True)]
        if sum(part.row_count for part in parts) != rows.row_count:
            return [rows]  # A recovered shard's rows have yet to be recounted.
        parts.sort(key=lambda part: part.end.tick)
        cuts = [rows.start, *(part.end for part in parts[:-1]), rows.end]
        return [RowRange(cuts[index], cuts[index + 1], part.row_count) for index, part in enumerate(parts)]
