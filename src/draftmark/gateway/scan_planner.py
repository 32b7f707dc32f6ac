"""Chooses the cheapest exact scan that recomputes some groups of a model answer, and predicts its cost."""

import asyncio
import bisect
import dataclasses
import time
from collections.abc import Collection
from dataclasses import dataclass

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from draftmark.catalog.schema import TableSchema
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.scan_costs import SHARD_COST_S, ScanExtent, ScanLimits
from draftmark.gateway.scanner import RowScope, ScanJob, ShardScanner
from draftmark.gateway.statistics_cache import StatisticsCache
from draftmark.ingest.writer import BatchWriter
from draftmark.model.estimation.allocation import Effort
from draftmark.model.estimation.model_set import ModelSet
from draftmark.scan.predicates import collect_columns, collect_input_columns, list_column_conjuncts, list_conjuncts
from draftmark.scan.value_partitions import scan_in_partitions
from draftmark.sql.aggregation import (
    Aggregation,
    And,
    ColumnKey,
    ExpressionCondition,
    GroupEstimates,
    Measure,
    Or,
    Predicate,
    RangeCondition,
    TextCondition,
)

_KEY_READ_SHARE = 0.02  # At most about this share of the work of a whole scan goes to each key of a drill-down.
_CORRECTION_HALF_LIFE_S = 30.0
_MAX_KEY_COUNT = 1000
_COUNTING_EFFORT = Effort(max_error=0.5, sampled_row_budget=50_000)  # A prediction of cost is rough anyway.


@dataclass(frozen=True)
class ModelQuery:
    """An aggregation, and the models and rows of the view that answered it."""

    aggregation: Aggregation
    model_set: ModelSet
    scope: RowScope


@dataclass(frozen=True)
class ScanPlan:
    """Recomputes the groups whose key at `key_index` is in `keys`, or all groups if `keys` is None."""

    aggregation: Aggregation
    prior_cost_s: float
    cost_s: float  # Scan time, summed over shards.
    duration_s: float
    placement_keys: list[str | int | None] | None = None  # The values of the placement column in matching rows.
    key_index: int = 0
    keys: pa.Array | None = None

    def is_within(self, limits: ScanLimits) -> bool:
        return self.cost_s <= limits.cost_s and self.duration_s <= limits.duration_s


class ScanPlanner:
    def __init__(self, scanner: ShardScanner, writer: BatchWriter, statistics: StatisticsCache) -> None:
        self.statistics = statistics
        self._scanner = scanner
        self._writer = writer
        self._corrections: dict[tuple[str, bool], tuple[float, float]] = {}  # (log of measured / prior cost, time)

    def plan_scan(
        self,
        query: ModelQuery,
        estimates: GroupEstimates,
        indices: np.ndarray,
        limits: ScanLimits,
        may_omit_groups: bool = False,
    ) -> ScanPlan | None:
        """Return a scan of all groups, else one of the groups at `indices`, else None if neither is affordable.

        With `may_omit_groups`, the scan covers as many of `indices` as fit in `limits`.
        """
        aggregation, key_column = query.aggregation, query.scope.schema.placement_column
        if (plan := self.plan_whole_scan(query, limits)).is_within(limits):
            return plan
        if key_column is None or ColumnKey(key_column) not in aggregation.group_keys:
            return None
        key_index = aggregation.group_keys.index(ColumnKey(key_column))
        keys = pc.unique(estimates.keys[key_index].take(indices))
        return self._plan_key_scan(query, key_index, keys, limits, 1 if may_omit_groups else len(keys))

    def plan_whole_scan(self, query: ModelQuery, limits: ScanLimits) -> ScanPlan:
        """Return a scan of all groups. If it exceeds `limits`, its cost may be only a lower bound."""
        aggregation = replace(query.aggregation, top_groups=None)
        keys = list_placement_keys(query.scope.schema, aggregation.predicate)
        extent = self._measure_extent(query.scope, aggregation)
        upper_plan = self._create_plan(extent, aggregation, keys, query.scope.row_count, limits)
        if keys is None or not query.model_set.models:
            return upper_plan
        # Counting the rows of the keys takes a model query, which is skipped if it cannot matter.
        lower_plan = self._create_plan(extent, aggregation, keys, 0, limits)
        if not lower_plan.is_within(limits) or lower_plan.cost_s == upper_plan.cost_s:
            return lower_plan
        try:
            return self._create_plan(extent, aggregation, keys, _estimate_read_rows(query, And(), ())[1].sum(), limits)
        except DraftmarkError as error:
            if error.code not in (ErrorCode.NEEDS_EXACT, ErrorCode.LIMIT_EXCEEDED):
                raise
            return upper_plan

    async def execute_plan(self, scope: RowScope, plan: ScanPlan, job: ScanJob) -> GroupEstimates:
        previous_duration_s = job.duration_s
        exact = await self.aggregate_rows(scope, plan.aggregation, plan.placement_keys, job)
        self.record_cost(scope, plan, job.duration_s - previous_duration_s)
        return exact

    async def aggregate_rows(
        self, scope: RowScope, aggregation: Aggregation, placement_keys: list[str | int | None] | None, job: ScanJob
    ) -> GroupEstimates:
        """Scan the shards that can hold `placement_keys`, or all shards if it is None."""
        shard_ids = await self._find_shards(scope, placement_keys, job.deadline)
        read_share = min(_KEY_READ_SHARE * len(placement_keys), 1.0) if placement_keys else 1.0
        await self.statistics.wait_for_statistics(scope)
        extent = self._measure_extent(scope, aggregation)
        min_cost_s = self._create_plan(extent, aggregation, placement_keys, 0, ScanLimits()).cost_s
        split_ticks = extent.list_split_ticks(extent.count_parts(min_cost_s, max(len(shard_ids), 1)))
        job.thread_count = extent.thread_count
        return await scan_in_partitions(
            lambda part: self._scanner.aggregate_rows(scope, part, job, shard_ids, read_share, split_ticks), aggregation
        )

    async def _find_shards(
        self, scope: RowScope, placement_keys: list[str | int | None] | None, deadline: float
    ) -> Collection[int]:
        if placement_keys is None or scope.schema.placement != "key":
            return scope.shard_ids
        try:
            async with asyncio.timeout(deadline - time.monotonic()):
                shard_ids = await self._writer.find_shards(
                    scope.schema, placement_keys, scope.tick, scope.published_lagging_shards
                )
        except TimeoutError:
            raise DraftmarkError(ErrorCode.TIMEOUT, "timeout_ms expired while reading the routing maps") from None
        return shard_ids.intersection(scope.shard_ids) | scope.list_unpublished_shards()

    def record_cost(self, scope: RowScope, plan: ScanPlan, cost_s: float) -> None:
        key = (scope.schema.table_id, plan.placement_keys is not None)
        ratio = max(cost_s, SHARD_COST_S) / plan.prior_cost_s
        self._corrections[key] = (0.7 * np.log(self._get_correction(*key)) + 0.3 * np.log(ratio), time.monotonic())

    def _plan_key_scan(
        self, query: ModelQuery, key_index: int, keys: pa.Array, limits: ScanLimits, min_key_count: int
    ) -> ScanPlan | None:
        """Plan a scan of the smallest of `keys`, which are also the ones with the widest intervals."""
        aggregation = replace(query.aggregation, top_groups=None)
        group_key = ColumnKey(aggregation.group_keys[key_index].column)
        extent = self._measure_extent(query.scope, aggregation)

        def exceeds_limits(key_count: int, row_count: float) -> bool:
            return not self._create_plan(extent, aggregation, [None] * key_count, row_count, limits).is_within(limits)

        if min_key_count > _MAX_KEY_COUNT or exceeds_limits(min_key_count, 0):
            return None
        keys = keys[:_MAX_KEY_COUNT]
        counts, row_counts = _estimate_read_rows(query, _create_key_condition(group_key.column, keys), (group_key,))
        order = np.argsort(row_counts, kind="stable")
        totals = np.cumsum(row_counts[order])
        key_count = bisect.bisect(range(len(order)), False, key=lambda index: exceeds_limits(index + 1, totals[index]))
        if key_count < max(min_key_count, 1):
            return None
        keys = counts.keys[0].take(order[:key_count])
        predicate = And((*list_conjuncts(aggregation.predicate), _create_key_condition(group_key.column, keys)))
        restricted = replace(aggregation, predicate=predicate)
        plan = self._create_plan(extent, restricted, keys.to_pylist(), totals[key_count - 1], limits)
        return dataclasses.replace(plan, key_index=key_index, keys=keys)

    def _measure_extent(self, scope: RowScope, aggregation: Aggregation) -> ScanExtent:
        return self.statistics.get_statistics(scope).measure_extent(scope, aggregation.predicate)

    def _create_plan(
        self,
        extent: ScanExtent,
        aggregation: Aggregation,
        keys: list[str | int | None] | None,
        key_row_count: float,
        limits: ScanLimits,
    ) -> ScanPlan:
        key_count = None if keys is None else len(keys)
        column_count = len(collect_input_columns(aggregation) | collect_columns(aggregation.predicate))
        prior_cost_s = extent.predict_cost_s(column_count, key_count, float(key_row_count))
        cost_s = prior_cost_s * self._get_correction(extent.scope.schema.table_id, keys is not None)
        duration_s = extent.predict_duration_s(
            cost_s, extent.count_shards(key_count, key_row_count), limits.parallelism
        )
        return ScanPlan(aggregation, prior_cost_s, cost_s, duration_s, keys)

    def _get_correction(self, table_id: str, is_keyed: bool) -> float:
        """A pessimistic correction decays, or one slow period would prevent the scans that could revise it."""
        log_ratio, update_time = self._corrections.get((table_id, is_keyed), (0.0, 0.0))
        if log_ratio > 0:
            log_ratio *= 0.5 ** ((time.monotonic() - update_time) / _CORRECTION_HALF_LIFE_S)
        return float(np.exp(log_ratio))


def list_placement_keys(schema: TableSchema, predicate: Predicate) -> list[str | int | None] | None:
    """Return the values of the placement column to which `predicate` restricts rows, or None if it does not."""
    keys = _extract_key_values(predicate, schema.placement_column) if schema.placement_column else None
    return None if keys is None else list(keys)


def _estimate_read_rows(
    query: ModelQuery, key_condition: Predicate, group_keys: tuple[ColumnKey, ...]
) -> tuple[GroupEstimates, np.ndarray]:
    """Count, from the models, the rows that pass the conditions by which storage prunes."""
    schema = query.scope.schema
    conjuncts = list_column_conjuncts(query.aggregation.predicate, schema.time_column, schema.placement_column)
    aggregation = Aggregation(And((*conjuncts, *list_conjuncts(key_condition))), group_keys, (Measure("count"),))
    counts = query.model_set.estimate_groups(aggregation, 0.95, effort=_COUNTING_EFFORT)
    return counts, counts.measures[0].estimate.to_numpy()


def _extract_key_values(predicate: Predicate, column: str) -> set[str | int | None] | None:
    """Return a small superset of the values of `column` in matching rows, or None if there is none."""
    if isinstance(predicate, And | Or):
        results = [_extract_key_values(operand, column) for operand in predicate.operands]
        value_sets = [values for values in results if values is not None]
        if isinstance(predicate, And):
            return min(value_sets, key=len, default=None)
        return set().union(*value_sets) if len(value_sets) == len(results) else None
    if isinstance(predicate, ExpressionCondition) or predicate.column != column:
        return None
    values: set[str | int | None] = {None} if predicate.matches_null else set()
    if isinstance(predicate, TextCondition):
        return values | set(predicate.operands) if predicate.operator == "in" and not predicate.is_negated else None
    for low, high in predicate.ranges:
        if low is None or high is None or len(values) + high - low > _MAX_KEY_COUNT:
            return None
        values.update(range(int(low), int(high)))
    return values


def _create_key_condition(column: str, keys: pa.Array) -> Predicate:
    values = sorted(keys.drop_null().to_pylist())
    if pa.types.is_string(keys.type):
        return TextCondition(column, "in", tuple(values), matches_null=keys.null_count > 0)
    return RangeCondition(column, tuple((value, value + 1) for value in values), matches_null=keys.null_count > 0)
