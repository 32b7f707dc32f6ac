"""Advances each table's view by a tick, and follows changes of its definition without interrupting its answers.

New group columns or learned controls, a coarsening, a deletion and a shorter retention each make models obsolete. The
view then gets a *successor*: a copy under the new definition, in which those models have no file. Both receive every
delta and are trained separately. Gateways answer from the view until its successor is complete, and replaces it.
So does the return of a shard to a table with a retention (see `alignment`).
A successor that would keep expired rows in the view after a shard's outage is discarded, and starts again.
One that removes rows replaces the view without its missing models if no disk has space for them.
"""

import asyncio
import logging
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from draftmark.catalog.replaced_rows import is_replaced_table
from draftmark.catalog.schema import TableSchema
from draftmark.concurrency.tasks import cancel_tasks
from draftmark.controller.alignment import Alignment, plan_alignment
from draftmark.controller.clock import LAG_TICKS_PER_AGE, ClusterClock
from draftmark.controller.delta_jobs import DeltaJob, DeltaScheduler
from draftmark.controller.folding import FoldPlanner, list_divided_ranges, plan_division
from draftmark.controller.host_memory import read_host_memory
from draftmark.controller.key_limit import (
    choose_coarsening,
    compute_default_key_limit,
    estimate_key_counts,
    plan_budget_coarsenings,
)
from draftmark.controller.learning import ControlLearner
from draftmark.controller.missing_models import MissingModelInspector
from draftmark.controller.model_budget import compute_table_limits
from draftmark.controller.model_messages import ControlDemand
from draftmark.controller.row_changes import RowChange, has_shorter_retention, plan_row_change
from draftmark.controller.training import Trainer
from draftmark.controller.training_policy import MAX_EXACT_ROW_COUNT, WINDOWS_PER_RETENTION
from draftmark.controller.view import Coarsening, Cut, ModelKind, ModelRecord, TableView, ViewManifest
from draftmark.coordinator.context import ProcessContext
from draftmark.errors import DraftmarkError
from draftmark.replication.client import ShardClient
from draftmark.rpc import Empty
from draftmark.storage.model_transfer import SuspectNodes

logger = logging.getLogger(__name__)

# Models with this many times the key limit endanger the hosts' memory, so they do not wait for their successor.
_MAX_KEY_LIMIT_RATIO = 2
# The default limit follows the controller host's memory. A failover to a similar host must not retrain a table.
_DEFAULT_KEY_LIMIT_TOLERANCE = 1.1


@dataclass(frozen=True)
class _Pipeline:
    """Builds the models of either the served views or their successors."""

    deltas: DeltaScheduler
    trainer: Trainer
    clock: ClusterClock

    def advance_view(
        self, schema: TableSchema, table: TableView, job: DeltaJob | None, cut: Cut, max_expiry_tick: int
    ) -> TableView:
        table = self.deltas.apply_results(schema.table_id, table, job)
        table = self.drop_expired_rows(schema, table, cut, max_expiry_tick)
        return self.trainer.apply_results(schema, table, cut)

    def drop_expired_rows(self, schema: TableSchema, table: TableView, cut: Cut, max_expiry_tick: int) -> TableView:
        if is_replaced_table(schema.table_id):
            return table.drop_models(min(schema.tombstone_tick, max_expiry_tick), cut).drop_obsolete_plans()
        if schema.retention_us is None:
            return table
        tick, step_us = min(self.compute_expiry_tick(schema, cut), max_expiry_tick), _get_step_us(schema)
        return table.drop_models(tick, cut).drop_lagging_rows(self.clock.record.find_lag_tick(tick), cut, step_us)

    def find_overdue_tick(self, schema: TableSchema, table: TableView, cut: Cut) -> int:
        tick = self.compute_expiry_tick(schema, cut) if schema.retention_us else 0
        return tick and table.find_overdue_tick(tick, self.clock.record.find_lag_tick(tick), _get_step_us(schema))

    def has_rows_of_unknown_age(self, schema: TableSchema, table: TableView, cut: Cut) -> bool:
        """Return whether a model has rows that a rebuild keeps from expiring, although they may be overdue."""
        gaps = [each for each in self.clock.record.lost_ticks if each.end_tick - each.start_tick > _get_step_us(schema)]
        if not gaps or not schema.retention_us or is_replaced_table(schema.table_id):
            return False
        tick = self.compute_expiry_tick(schema, cut)
        return any(
            max(model.rows.start.tick, gap.start_tick) < min(model.rows.end.tick, gap.end_tick, tick)
            for gap in gaps
            for model in table.models
        )

    def compute_expiry_tick(self, schema: TableSchema, cut: Cut) -> int:
        if is_replaced_table(schema.table_id):
            return schema.tombstone_tick
        if not schema.retention_us or schema.is_restoring:
            return 0
        clock, origin = self.clock.record, schema.origin
        expiry_tick = clock.compute_expiry_tick(cut.tick, schema.retention_us)
        # A restored table keeps its overdue rows for one window's span, in which its retention can be raised.
        grace_tick = clock.compute_expiry_tick(cut.tick, schema.retention_us // WINDOWS_PER_RETENTION)
        if origin and origin.finished_tick > grace_tick:
            return 0
        return max([expiry_tick, *(tick for tick, ingest_tick in schema.ingest_ticks if ingest_tick <= expiry_tick)])

    def cancel_jobs(self, table_id: str) -> None:
        self.deltas.cancel_late_jobs(table_id)
        self.trainer.cancel_table_jobs(table_id)


def _get_step_us(schema: TableSchema) -> int:
    """Return a window's span, less the interval between lag ticks that are as old as the retention."""
    retention_us = schema.retention_us or 0
    return max(retention_us // WINDOWS_PER_RETENTION - retention_us // LAG_TICKS_PER_AGE, 1)


def _needs_alignment(schema: TableSchema, table: TableView) -> bool:
    return schema.retention_us is not None and not is_replaced_table(schema.table_id) and table.has_late_rows()


def _get_grouping(table: TableView) -> tuple[tuple[str, ...] | None, Coarsening | None, tuple[str, ...]]:
    return table.group_columns, table.coarsening, table.generated_columns


def _delays_removal(schema: TableSchema, table: TableView, successor: TableView) -> bool:
    """Return whether `table` keeps deleted or expired rows until `successor` replaces it."""
    # Any successor can expire rows a little earlier, since its models end at other ticks.
    has_divided_models = has_shorter_retention(schema, table) or _needs_alignment(schema, table)
    if has_divided_models and successor.retained_tick > table.retained_tick:
        return not is_replaced_table(schema.table_id)  # Queries filter out its obsolete rows.
    is_requested = schema.deletion_count > table.deletions.count or has_shorter_retention(schema, successor)
    return is_requested and successor.deletions != table.deletions


def _must_stop_learning(table: TableView, successor: TableView, is_removing: bool) -> bool:
    """No insert, OPTIMIZE TABLE or removal of rows may fail or wait because of controls that queries asked for."""
    is_harmful = is_removing or successor.is_behind or successor.training_error is not None
    return is_harmful and successor.list_controls() != table.list_controls()


class TableUpdater:
    """Holds nothing that a failover needs: successors are in the manifest, and planning a row change is idempotent."""

    def __init__(
        self,
        context: ProcessContext,
        shard_client: ShardClient,
        suspects: SuspectNodes,
        is_prefetched: Callable[[str], bool],
        expedite_tick: Callable[[], None],
        clock: ClusterClock,
    ) -> None:
        self._clock = clock
        self._context = context
        self._shard_client = shard_client
        self._expedite_tick = expedite_tick
        self._served, self._successors = (
            _Pipeline(
                DeltaScheduler(context, suspects, expedite_tick, version_index),
                Trainer(context, suspects, is_prefetched, expedite_tick, clock),
                clock,
            )
            for version_index in range(2)
        )
        self.delta_schedulers = (self._served.deltas, self._successors.deltas)
        self._folds = FoldPlanner(context, shard_client, expedite_tick)
        self._learner = ControlLearner()
        self._cut = Cut(0)  # Of the last update.
        self._inspector = MissingModelInspector(context, expedite_tick)
        self._default_key_limit = compute_default_key_limit(read_host_memory().total_bytes)
        self._budget_coarsenings: dict[str, Coarsening | None] = {}  # By table id, for the next tick.
        self._row_changes: dict[str, asyncio.Task[RowChange | Alignment | None]] = {}  # By table id.
        self._row_change_errors: dict[str, str] = {}

    async def close(self) -> None:
        await cancel_tasks(self._row_changes.values())
        await self._inspector.close()
        for pipeline in (self._served, self._successors):
            await pipeline.trainer.close()
            await pipeline.deltas.close()

    def request_optimize(self, table_id: str, tick: int) -> tuple[int, str] | None:
        """The request waits until the table has no successor, and its models no replaced rows."""
        if not self._folds.request_fold(table_id, tick, self._cut.min_tick):
            return None
        self._learner.request_optimize(table_id, tick)
        return self._served.trainer.request_optimize(table_id, tick)

    async def record_demands(self, demands: list[ControlDemand]) -> Empty:
        table_ids = {schema.table_id for schema in self._context.topology.tables.values() if not schema.primary_key}
        for demand in demands:
            if demand.table_id in table_ids:
                self._learner.record_demand(demand)
        return Empty()

    def schedule_jobs(self, schemas: dict[str, TableSchema], manifest: ViewManifest, cut: Cut) -> None:
        settings, self._budget_coarsenings = self._context.topology.settings, {}
        limits = compute_table_limits(settings.model_budget_bytes, schemas, manifest)
        self._served.trainer.schedule_jobs(schemas, manifest, cut, limits)
        successors = {table_id: table.successor for table_id, table in manifest.tables.items() if table.successor}
        self._successors.trainer.schedule_jobs(schemas, replace(manifest, tables=successors), cut, limits)
        max_key_count = settings.max_table_key_count or self._default_key_limit
        try:
            self._budget_coarsenings = plan_budget_coarsenings(
                schemas, manifest.tables, settings.model_budget_bytes, max_key_count
            )
        except Exception:  # One table's sketches must not stop the tick.
            logger.exception("fitting the keys of all tables to model_budget_bytes failed")

    def cancel_jobs(self, table_id: str) -> None:
        self._served.cancel_jobs(table_id)
        self._inspector.cancel_inspection(table_id)
        self._cancel_successor_jobs(table_id)

    def forget_table(self, table_id: str) -> None:
        self.cancel_jobs(table_id)
        self._folds.forget_table(table_id)
        self._learner.forget_table(table_id)

    def invalidate_models(
        self, schema: TableSchema, table: TableView, is_invalid: Callable[[ModelRecord], bool]
    ) -> TableView:
        """Stop serving the invalid models at once. A successor starts again at the next tick."""
        self.cancel_jobs(schema.table_id)
        if schema.primary_key:  # A recovered shard may have copies of rows that it has lost, or that were deleted.
            table = table.invalidate_models(lambda _: True)
            if not self._cut.lagging_ticks:  # Like any fold. Until then, this repeats and no model is built.
                table = replace(table, deletions=replace(table.deletions, tombstone_tick=self._cut.tick))
        return replace(table.invalidate_models(is_invalid), successor=None)

    def update_table(
        self, schema: TableSchema, table: TableView, jobs: Sequence[dict[str, DeltaJob]], cut: Cut
    ) -> TableView:
        """`jobs` has the deltas that each of `delta_schedulers` built for the rows through `cut`.

        After an error, the view gains only its delta and reports the error, so that other tables advance.
        """
        served_job, successor_job = (each.get(schema.table_id) for each in jobs)
        previous, schema, self._cut = table, self._folds.add_obsolete_tick(schema), cut
        if table.group_columns is None:
            initial = served_job.request.schema if served_job and not table.coarsening else schema
            table = replace(table, group_columns=initial.group_columns, retention_us=schema.retention_us)
            table = replace(table, generated_columns=initial.generated_columns)
        try:
            table = self._advance_table(schema, table, served_job, successor_job, cut)
            message = self._row_change_errors.get(schema.table_id)
        except Exception as error:
            logger.exception(message := f"updating the view of table {schema.name} failed: {error!r}")
            self.cancel_jobs(schema.table_id)
            table = self._served.deltas.apply_results(schema.table_id, replace(table, successor=None), served_job)
        table = table.record_expiry(previous, cut.tick)
        self._folds.record_view(schema, table)
        return replace(table, training_error=message) if message else table

    def _advance_table(
        self,
        schema: TableSchema,
        table: TableView,
        served_job: DeltaJob | None,
        successor_job: DeltaJob | None,
        cut: Cut,
    ) -> TableView:
        expiry_tick = self._served.compute_expiry_tick(schema, cut)
        expired = self._served.drop_expired_rows(schema, table, cut, cut.tick)
        # Only a successor can drop these rows, and it must not wait for the retraining of all others.
        has_overdue_rows = not cut.lagging_ticks and self._served.find_overdue_tick(schema, expired, cut) > 0
        is_removing = has_overdue_rows or schema.deletion_count > table.deletions.count
        is_removing |= has_shorter_retention(schema, table) or _needs_alignment(schema, table)
        # A returning shard counts its rows once for both versions, so their retained ticks must not pass it.
        successor = table.successor and self._successors.advance_view(
            schema, table.successor, successor_job, cut, cut.min_tick
        )
        if successor and (
            # The retention has become longer again, and no answer has omitted these rows yet.
            successor.retained_tick > max(table.retained_tick, expiry_tick)
            or (cut.lagging_ticks and successor.retained_tick < expired.retained_tick)
            or (has_overdue_rows and _get_grouping(successor) != _get_grouping(table))
            or _must_stop_learning(table, successor, is_removing)
        ):
            self._cancel_successor_jobs(schema.table_id)
            successor = None
        # Rows expire from the successor first, or they would return with it.
        max_expiry_tick = successor.retained_tick if successor else cut.tick
        table = self._served.advance_view(schema, replace(table, successor=None), served_job, cut, max_expiry_tick)
        newest = successor or table
        revised = self._apply_row_change(schema, newest, cut)
        revised = revised if has_overdue_rows else self._revise_group_columns(schema, revised)
        if revised is table and not (is_removing or cut.lagging_ticks or schema.table_id in self._row_changes):
            table, revised = self._revise_controls(schema, table, cut)
            newest = table
        if revised is not newest:
            self._cancel_successor_jobs(schema.table_id)
            successor = self._create_successor(table, revised)
        table = replace(table, successor=successor)
        if successor and (
            self._is_successor_ready(table, successor)
            or self._has_excess_keys(table)
            or (_delays_removal(schema, table, successor) and self._successors.trainer.lacks_space(schema.table_id))
        ):
            table = self._promote_successor(schema, table, successor, cut)
        self._start_row_change(schema, table, cut)
        if schema.table_id not in self._row_changes:  # A row change needs the ranges that it was planned for.
            table = self._inspector.update_table(schema, table, cut)
        has_overdue_rows = has_overdue_rows and self._served.find_overdue_tick(schema, table, cut) > 0
        has_overdue_rows = has_overdue_rows or self._served.has_rows_of_unknown_age(schema, table, cut)
        return replace(table, has_overdue_rows=has_overdue_rows)

    def _apply_row_change(self, schema: TableSchema, table: TableView, cut: Cut) -> TableView:
        task = self._row_changes.get(schema.table_id)
        if task is None and schema.retention_us != table.retention_us and not has_shorter_retention(schema, table):
            return replace(table, retention_us=schema.retention_us)
        if task and task.done() and (change := self._row_changes.pop(schema.table_id).result()):
            if isinstance(change, Alignment):
                return table if cut.lagging_ticks or change.is_outdated(table) else change.apply_to(table)
            is_early = change.retained_tick > max(self._served.compute_expiry_tick(schema, cut), 0)
            return table if is_early or change.is_outdated(table, self._clock.record) else change.apply_to(table)
        return table

    def _revise_group_columns(self, schema: TableSchema, table: TableView) -> TableView:
        configured_limit = self._context.topology.settings.max_table_key_count
        restore_limit = configured_limit or self._default_key_limit / _DEFAULT_KEY_LIMIT_TOLERANCE
        has_new_columns = schema.group_columns != table.group_columns
        if has_new_columns or (table.coarsening is not None and restore_limit > table.coarsening.max_key_count):
            coarsening = None
        else:
            coarsening = choose_coarsening(schema, table, configured_limit or self._default_key_limit)
            if coarsening == table.coarsening:
                coarsening = self._budget_coarsenings.pop(schema.table_id, coarsening)
        has_new_columns |= not set(schema.generated_columns) <= set(table.generated_columns)
        if not has_new_columns and coarsening == table.coarsening:
            return table
        options = {"group_columns": schema.group_columns, "generated_columns": schema.generated_columns}
        logger.warning("retraining table %s: %s, coarsening %s", schema.name, options, coarsening)
        return replace(table.remove_plans(), coarsening=coarsening, **options)

    def _revise_controls(self, schema: TableSchema, table: TableView, cut: Cut) -> tuple[TableView, TableView]:
        """Return the view to serve, and either the same object or its revision with other controls."""
        if table.row_count <= MAX_EXACT_ROW_COUNT or table.rebuilding_row_count:
            return table, table
        core_count = self._context.topology.settings.learning_core_count
        revised = replace(table, learned_controls=self._learner.choose_records(schema, table, cut.tick, core_count))
        if revised.list_controls() == table.list_controls():
            return revised, revised
        logger.info("retraining table %s for %d learned controls", schema.name, len(revised.learned_controls))
        return table, revised.remove_plans()

    def _create_successor(self, table: TableView, revised: TableView) -> TableView | None:
        """Return None if `revised` has the definition of `table` again."""
        fields = ("group_columns", "generated_columns", "coarsening", "deletions", "retention_us", "retained_tick")
        is_equal = all(getattr(table, name) == getattr(revised, name) for name in fields)
        is_equal &= table.has_late_rows() == revised.has_late_rows()
        if is_equal and table.list_controls() == revised.list_controls():
            return None
        return replace(revised, upcoming_models=(), jobs=(), is_behind=False, training_error=None)

    def _is_successor_ready(self, table: TableView, successor: TableView) -> bool:
        if table.rebuilding_row_count or successor.rebuilding_row_count:
            return successor.rebuilding_row_count <= table.rebuilding_row_count
        is_learning = successor.learned_controls and successor.list_controls() != table.list_controls()
        if is_learning and successor.plan is None and successor.row_count > MAX_EXACT_ROW_COUNT:
            return False
        # Each tick adds a delta, so waiting for those would never end.
        files = {model.file for model in table.models}
        windows = [each for each in successor.models if each.kind is not ModelKind.DELTA and each.file not in files]
        return self._successors.trainer.can_serve_models(windows)

    def _has_excess_keys(self, table: TableView) -> bool:
        limit = max(self._context.topology.settings.max_table_key_count, self._default_key_limit)
        return sum(estimate_key_counts(model.key_sketch for model in table.models)) > _MAX_KEY_LIMIT_RATIO * limit

    def _promote_successor(self, schema: TableSchema, table: TableView, successor: TableView, cut: Cut) -> TableView:
        has_changed = (successor.models, successor.retention_us) != (table.models, table.retention_us)
        has_changed |= successor.list_controls() != table.list_controls()
        if has_changed or successor.get_model_schema(schema) != table.get_model_schema(schema):
            self._served.cancel_jobs(schema.table_id)
        self._successors.cancel_jobs(schema.table_id)
        if successor.deletions.count > table.deletions.count:
            self._served.trainer.start_turn(schema.table_id)
            successor = replace(successor, deletions=replace(successor.deletions, effective_tick=cut.tick))
        return replace(successor, models=tuple(replace(model, base=None) for model in successor.models))

    def _start_row_change(self, schema: TableSchema, table: TableView, cut: Cut) -> None:
        """Deletions wait for those in a successor, or a series of them could postpone its promotion forever.

        A TRUNCATE does not wait for a stuck one, whose failing jobs it makes unnecessary.
        """
        newest = table.successor or table
        is_needed = schema.deletion_count > newest.deletions.count or has_shorter_retention(schema, newest)
        if not table.successor:
            is_needed |= self._folds.is_fold_due(schema, table, cut.tick) or bool(list_divided_ranges(schema, table))
        ends_failure = newest.training_error is not None and schema.truncation_number > newest.deletions.count
        is_waiting = newest.deletions != table.deletions and not ends_failure
        is_blocked = cut.lagging_ticks or is_waiting or schema.table_id in self._row_changes
        is_blocked = is_blocked or self._served.trainer.has_turn(schema.table_id)
        is_aligning = not (is_needed or table.successor) and _needs_alignment(schema, table)
        if (is_needed or is_aligning) and not is_blocked:
            planning = self._plan_row_change(schema, newest, cut.tick, is_aligning)
            self._row_changes[schema.table_id] = asyncio.create_task(planning)

    async def _plan_row_change(
        self, schema: TableSchema, table: TableView, tick: int, is_aligning: bool
    ) -> RowChange | Alignment | None:
        change: RowChange | Alignment
        try:
            if is_aligning:
                change = await plan_alignment(self._context, schema, table, self._clock.record, _get_step_us(schema))
            elif is_replaced_table(schema.table_id):
                change = await plan_division(self._context, schema, table)
            else:
                if schema.primary_key:
                    if (deletions := await self._folds.prepare_fold(schema, table, tick)) is None:
                        return None
                    schema, table = replace(schema, deletion_count=deletions.count), replace(table, deletions=deletions)
                change = await plan_row_change(
                    self._context, self._shard_client, schema, table, tick, self._clock.record, self._expedite_tick
                )
        except Exception as error:
            logger.warning("changing the rows of table %s will be retried: %s", schema.name, error)
            if not (isinstance(error, DraftmarkError) and error.retryable):
                self._row_change_errors[schema.table_id] = f"applying a deletion or a retention failed: {error}"
            return None
        self._row_change_errors.pop(schema.table_id, None)
        self._expedite_tick()
        return change

    def _cancel_successor_jobs(self, table_id: str) -> None:
        self._successors.cancel_jobs(table_id)
        self._row_change_errors.pop(table_id, None)
        if task := self._row_changes.pop(table_id, None):
            task.cancel()
