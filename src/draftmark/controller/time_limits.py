"""Finds the event times of the rows that have no model, so that gateways can answer the queries of other times."""

import asyncio
import logging
from collections.abc import Callable

from msgspec.structs import replace

from draftmark.controller.model_messages import FIND_TIME_LIMITS, TimeLimits
from draftmark.controller.recovery import query_shards
from draftmark.controller.view import Cut, RowRange, TableView
from draftmark.coordinator.context import ProcessContext
from draftmark.errors import DraftmarkError
from draftmark.schema import TableSchema
from draftmark.tasks import cancel_tasks

logger = logging.getLogger(__name__)


class TimeLimitFinder:
    def __init__(self, context: ProcessContext, expedite_tick: Callable[[], None]) -> None:
        self._context = context
        self._expedite_tick = expedite_tick
        self._searches: dict[str, asyncio.Task[list[tuple[RowRange, TimeLimits]]]] = {}  # By table id.

    async def close(self) -> None:
        await cancel_tasks(self._searches.values())

    def cancel_search(self, table_id: str) -> None:
        if task := self._searches.pop(table_id, None):
            task.cancel()

    def update_table(self, schema: TableSchema, table: TableView, cut: Cut) -> TableView:
        """Return `table` with the limits that have been found, and search for those that it still lacks."""
        if task := self._searches.get(schema.table_id):
            if not task.done():
                return table
            found = self._searches.pop(schema.table_id).result()
            models = tuple(
                next((replace(model, time_limits=limits) for rows, limits in found if rows == model.rows), model)
                for model in table.models
            )
            table = replace(table, models=models)
        ranges = [model.rows for model in table.models if model.file is None and model.time_limits is None]
        if ranges and schema.time_column and not table.is_behind and not cut.lagging_ticks:
            search = self._find_limits(table.get_model_schema(schema), ranges)
            self._searches[schema.table_id] = asyncio.create_task(search)
        return table

    async def _find_limits(self, schema: TableSchema, ranges: list[RowRange]) -> list[tuple[RowRange, TimeLimits]]:
        table_id, shard_ids = schema.table_id, list(self._context.topology.shards)
        try:
            results = await query_shards(
                self._context, FIND_TIME_LIMITS, {table_id: schema}, [(table_id, rows) for rows in ranges], shard_ids
            )
        except DraftmarkError as error:
            logger.warning("finding the event times of table %s will be retried: %s", schema.name, error)
            return []
        found = [
            (rows, (min(times), max(times)))
            for rows, shard_limits in zip(ranges, results, strict=True)
            if (times := [time for limits in shard_limits for time in limits or ()])
        ]
        if found:
            self._expedite_tick()
        return found
