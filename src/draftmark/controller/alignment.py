"""Moves the rows of a shard that had lagged into the models of their own ticks, with which they can then expire.

The delta in which a shard returns has all of its rows from the outage. Those are older than the delta's other rows,
and keep the models of the outage from expiring. See journal/bugs/retention-waits-for-lagging-shard.md.
"""

import itertools
from dataclasses import dataclass

from msgspec.structs import replace

from draftmark.catalog.schema import TableSchema
from draftmark.controller.clock import ClockRecord
from draftmark.controller.recovery import count_rows
from draftmark.controller.view import Cut, ModelKind, ModelRecord, RowRange, TableView
from draftmark.coordinator.context import ProcessContext


@dataclass(frozen=True)
class Alignment:
    """Replaces each cut that has lagging shards by the one without them."""

    late_row_counts: dict[int, int]  # By the tick of such a cut: the rows through that tick that are after the cut.
    gaps: list[RowRange]  # The ticks that had no model, and in which only the lagging shards have rows.

    def is_outdated(self, table: TableView) -> bool:
        """Return whether a shard has lagged again."""
        return not _list_lagging_cuts(table).keys() <= self.late_row_counts.keys()

    def apply_to(self, table: TableView) -> TableView:
        """`table` may have merged, dropped and appended models since the alignment was planned."""
        models = [self._align_model(model) for model in table.models]
        models += [
            ModelRecord(gap, ModelKind.DELTA, None)
            for gap in self.gaps
            if gap.start.tick >= table.retained_tick and not any(each.rows.overlaps_range(gap) for each in models)
        ]
        models.sort(key=lambda model: model.rows.start.tick)
        return replace(table, models=tuple(model for model in models if model.rows.row_count))

    def _align_model(self, model: ModelRecord) -> ModelRecord:
        start, end = model.rows.start, model.rows.end
        start_count, end_count = (self.late_row_counts[cut.tick] if cut.lagging_ticks else 0 for cut in (start, end))
        rows = RowRange(Cut(start.tick), Cut(end.tick), model.rows.row_count + end_count - start_count)
        may_lose_rows = start_count > 0 and model.rows.oldest_tick < start.tick
        if may_lose_rows or end_count != start_count:
            return ModelRecord(rows, model.kind, None, model.plan, key_sketch=model.key_sketch)
        return replace(model, rows=rows)


def _list_lagging_cuts(table: TableView) -> dict[int, Cut]:
    cuts = (cut for model in table.models for cut in (model.rows.start, model.rows.end))
    return {cut.tick: cut for cut in cuts if cut.lagging_ticks}


def _list_gaps(table: TableView, clock: ClockRecord, step_us: int) -> list[RowRange]:
    """Return the ranges without a model that precede a lagging cut, divided at about every `step_us`."""
    split_ticks = {tick // step_us: tick for tick in clock.lag_ticks}.values()
    end_ticks = itertools.chain([table.retained_tick], (model.rows.end.tick for model in table.models))
    gaps = []
    for end_tick, start in zip(end_ticks, (model.rows.start for model in table.models), strict=False):
        # A shard that has returned in a gap has no rows in it, or there would be a model.
        if (start_tick := max(end_tick, start.min_tick)) < start.tick:
            gaps += RowRange(Cut(start_tick), Cut(start.tick), 0).split_ticks(split_ticks)
    return gaps


async def plan_alignment(
    context: ProcessContext, schema: TableSchema, table: TableView, clock: ClockRecord, step_us: int
) -> Alignment:
    """This needs every shard."""
    cuts, gaps = _list_lagging_cuts(table), _list_gaps(table, clock, step_us)
    late_ranges = [RowRange(cut, Cut(tick), 0).trim_start(table.retained_tick) for tick, cut in cuts.items()]
    ranges = [(schema.table_id, rows) for rows in (*late_ranges, *gaps)]
    schemas = {schema.table_id: table.get_model_schema(schema)}
    row_counts = await count_rows(context, schemas, ranges, list(context.topology.shards))
    gaps = [replace(gap, row_count=count) for gap, count in zip(gaps, row_counts[len(cuts) :], strict=True)]
    return Alignment(dict(zip(cuts, row_counts, strict=False)), gaps)
