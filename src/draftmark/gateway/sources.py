"""The row sources with which the SQL executor runs a query: exact scans, models with refinement, and their fallback."""

import dataclasses
import math
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

import pyarrow as pa
from msgspec.structs import replace

from draftmark.catalog.schema import TableSchema
from draftmark.concurrency.query_budget import CpuLimitError, get_deadline
from draftmark.errors import DraftmarkError
from draftmark.gateway.admission import BacklogEntry
from draftmark.gateway.auditor import Auditor, ServedAnswer
from draftmark.gateway.effort import FULL_EFFORT, is_cpu_scarce
from draftmark.gateway.estimates import is_pruning_valid
from draftmark.gateway.model_executor import ModelExecutor
from draftmark.gateway.query_shapes import substitute_measures
from draftmark.gateway.refinement import Refiner
from draftmark.gateway.scan_planner import ModelQuery, ScanPlanner, list_placement_keys
from draftmark.gateway.scanner import RowScope, ScanJob, ShardScanner
from draftmark.gateway.served_view import ServedView
from draftmark.model.estimation.allocation import Effort
from draftmark.model.estimation.model_set import ModelSet
from draftmark.scan.preview import Preview
from draftmark.sql.aggregation import Aggregation, GroupEstimates, Predicate, RowOrder
from draftmark.sql.execution.model_aggregations import estimate_aggregation
from draftmark.sql.execution.precision import ErrorTarget
from draftmark.sql.execution.projection import GroupSelector
from draftmark.sql.planning.plan import MAX_JOINED_ROW_COUNT


@dataclass(frozen=True)
class Engines:
    """The long-lived objects that sources share."""

    scanner: ShardScanner
    planner: ScanPlanner
    model_executor: ModelExecutor
    refiner: Refiner
    auditor: Auditor


@dataclass
class ExactSource:
    engines: Engines
    scope: RowScope
    job: ScanJob
    other_scopes: Mapping[str, RowScope]  # Of the query's other tables, by name.

    async def aggregate(self, aggregation: Aggregation, select_groups: GroupSelector) -> GroupEstimates:
        placement_keys = list_placement_keys(self.scope.schema, aggregation.predicate)
        return await self.engines.planner.aggregate_rows(self.scope, aggregation, placement_keys, self.job)

    async def preview_rows(
        self, columns: tuple[str, ...], predicate: Predicate, limit: int, order: tuple[RowOrder, ...]
    ) -> pa.Table:
        return await self.engines.scanner.preview_rows(self.scope, Preview(columns, predicate, limit, order), self.job)

    def get_table_source(self, table_name: str) -> "ExactSource":
        """A small table is scanned in every mode. The answer needs it, so the timeout of refinement does not apply."""
        scope = self.other_scopes[table_name]
        if scope.row_count > MAX_JOINED_ROW_COUNT:
            return dataclasses.replace(self, scope=scope)
        return ExactSource(self.engines, scope, ScanJob(get_deadline()), self.other_scopes)


@dataclass
class _RefiningSource(ExactSource):
    """The deadline of `job` bounds only the scans that an answer can do without."""

    view: ServedView

    async def preview_rows(
        self, columns: tuple[str, ...], predicate: Predicate, limit: int, order: tuple[RowOrder, ...]
    ) -> pa.Table:
        """The answer needs the rows of a join or subquery, and so does an error about them."""
        job = dataclasses.replace(self.job, deadline=get_deadline(), is_background=True, hedge_after_s=None)
        rows = await self.engines.scanner.preview_rows(self.scope, Preview(columns, predicate, limit, order), job)
        self.job.row_count = job.row_count
        return rows


@dataclass
class ModelSource(_RefiningSource):
    confidence: float  # Of each aggregate; above the request's if the query combines several in one cell.
    target: ErrorTarget | None  # None disables refinement.
    backlog_entry: BacklogEntry
    owner_id: str = ""  # As in PlannedQuery.
    may_exceed_timeout: bool = False  # For a scan that takes about as long as the query already has.
    max_error: float = FULL_EFFORT.max_error  # Of each aggregate. The models read until a cell meets it.
    needs_full_effort: bool = False
    is_effort_reduced: bool = False  # For any aggregation so far.
    is_fully_refined: bool = True  # Each aggregation so far is known to meet `target` by itself.
    is_scan_preferred: bool = False  # As in GroupEstimates, for any aggregation so far.
    aggregations: list[tuple[TableSchema, Aggregation]] = dataclasses.field(default_factory=list)  # Copies share it.

    async def aggregate(self, aggregation: Aggregation, select_groups: GroupSelector) -> GroupEstimates:
        engines, schema = self.engines, self.scope.schema
        self.aggregations.append((schema, aggregation))
        query = ModelQuery(aggregation, self.view.get_model_set(schema, aggregation.predicate), self.scope)
        widening = engines.auditor.get_widening(schema, aggregation)
        effort = self._choose_effort(select_groups)
        estimates = await self._estimate_or_scan(estimated_query := query, widening, effort)
        if adjusted := select_groups.adjust_for_selection(aggregation, estimates):
            estimated_query = dataclasses.replace(query, aggregation=adjusted)
            estimates = await self._estimate_or_scan(estimated_query, widening, effort)
        if self.job.is_background:
            self.backlog_entry.release()  # Its refinement may take long, and that is not CPU of the gateway.
        self.is_scan_preferred |= estimates.is_scan_preferred
        if self.target is not None and is_cpu_scarce(effort) and self.target.max_error:
            self.is_fully_refined = False  # Planning a scan costs as much as another query's estimates.
        elif self.target is not None:
            refined, is_refined = await engines.refiner.refine_groups(
                query, estimates, select_groups, self.target, self.job, self.may_exceed_timeout
            )
            if (
                aggregation.top_groups
                and refined is not estimates
                and not is_pruning_valid(aggregation.top_groups, estimates, refined)
            ):
                return await self.aggregate(replace(aggregation, top_groups=None), select_groups)
            estimates = refined
            self.is_fully_refined &= is_refined
        if not self.job.row_count:
            repeat = partial(self._repeat_estimate, estimated_query, effort)
            engines.auditor.offer_answer(
                ServedAnswer(query, estimates, select_groups, self.confidence, widening, repeat)
            )
        return estimates

    def _substitute_measures(self, query: ModelQuery) -> Aggregation:
        measures = self.view.list_learned_measures(query.scope.schema, self.owner_id)
        return substitute_measures(query.scope.schema, query.aggregation, query.model_set, measures)

    def _repeat_estimate(self, query: ModelQuery, effort: Effort, widening: float) -> GroupEstimates:
        return estimate_aggregation(
            query.model_set.schema,
            self._substitute_measures(query),
            lambda part: query.model_set.estimate_groups(part, self.confidence, widening, effort),
        )

    def _choose_effort(self, select_groups: GroupSelector) -> Effort:
        effort = (
            FULL_EFFORT if self.max_error >= FULL_EFFORT.max_error else FULL_EFFORT._replace(max_error=self.max_error)
        )
        if self.needs_full_effort or self.job.is_background:
            return effort
        # A subquery would refuse the selection error of omitted contenders.
        limited = self.engines.model_executor.effort_controller.limit_effort(
            effort, self.backlog_entry.is_gateway_contended(), not select_groups.keeps_possible_rows
        )
        self.is_effort_reduced |= limited is not effort
        return limited

    async def _estimate_or_scan(self, query: ModelQuery, widening: float, effort: Effort) -> GroupEstimates:
        """With refinement, a scan replaces the models once they prove slower than it."""
        refiner, replacement, schema = self.engines.refiner, None, query.scope.schema
        estimate_groups = partial(
            self.engines.model_executor.estimate_groups,
            schema.table_id,
            query.model_set,
            self._substitute_measures(query),
            self.confidence,
            widening,
            effort,
            self.backlog_entry,
        )

        async def find_max_cost_s() -> float:
            nonlocal replacement
            replacement = await refiner.plan_replacement(query, self.job)
            return replacement[1] if replacement else math.inf

        with suppress(CpuLimitError):
            return await estimate_groups(find_max_cost_s if self.target else None)
        assert replacement is not None
        self.backlog_entry.release()
        with suppress(DraftmarkError):
            return await refiner.replace_estimates(query, replacement[0], self.job)
        return await estimate_groups()


@dataclass
class FallbackSource(_RefiningSource):
    """Scans a query that the models refused, within the limits of refinement."""

    refusal: DraftmarkError

    async def aggregate(self, aggregation: Aggregation, select_groups: GroupSelector) -> GroupEstimates:
        schema = self.scope.schema
        model_set = self.view.get_model_set(schema) if self.view.has_models(schema) else ModelSet(schema, ())
        query = ModelQuery(aggregation, model_set, self.scope)
        return await self.engines.refiner.scan_aggregation(query, self.job, self.refusal)
