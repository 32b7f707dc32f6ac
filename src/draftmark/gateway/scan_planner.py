"""Chooses the cheapest exact scan that recomputes some groups of a model answer, and predicts its cost."""

import asyncio
import time
from collections.abc import Collection
from dataclasses import dataclass

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.scanner import RowScope, ScanJob, ShardScanner
from draftmark.ingest.writer import BatchWriter
from draftmark.model.model_set import ModelSet
from draftmark.scan.predicates import list_column_conjuncts, list_conjuncts
from draftmark.schema import TableSchema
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

# The prior cost model. Measured scans correct it per table.
_ROW_COST_S = 40e-9
_SHARD_COST_S = 1e-3
_KEY_READ_SHARE = 0.05  # A key costs a whole row group of every segment: about this share of a shard's rows.
_MIN_READ_SHARE = 0.02  # Late events limit how much of a table a time range prunes.
_EXTRA_SEGMENT_SHARE = 0.1  # Segments outside a time range that hold late events, and rows not yet in a segment.
_CORRECTION_HALF_LIFE_S = 30.0
_MAX_KEY_COUNT = 1000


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
    placement_keys: list[str | int | None] | None = None  # The values of the placement column in matching rows.
    key_index: int = 0
    keys: pa.Array | None = None


class ScanPlanner:
    def __init__(self, scanner: ShardScanner, writer: BatchWriter) -> None:
        self._scanner = scanner
        self._writer = writer
        self._corrections: dict[tuple[str, bool], tuple[float, float]] = {}  # (log of measured / prior cost, time)

    def plan_scan(
        self,
        query: ModelQuery,
        estimates: GroupEstimates,
        indices: np.ndarray,
        max_cost_s: float,
        may_omit_groups: bool = False,
    ) -> ScanPlan | None:
        """Return a scan of all groups, else one of the groups at `indices`, else None if neither is affordable.

        With `may_omit_groups`, the scan covers as many of `indices` as fit in `max_cost_s`.
        """
        schema = query.scope.schema
        aggregation = replace(query.aggregation, top_groups=None)
        key_column = schema.placement_column
        if (plan := self.plan_whole_scan(query, max_cost_s)).cost_s <= max_cost_s:
            return plan
        if key_column is None or ColumnKey(key_column) not in aggregation.group_keys:
            return None
        key_index = aggregation.group_keys.index(ColumnKey(key_column))
        keys = pc.unique(estimates.keys[key_index].take(indices))
        return self._plan_key_scan(query, aggregation, key_index, keys, max_cost_s, 1 if may_omit_groups else len(keys))

    def plan_whole_scan(self, query: ModelQuery, max_cost_s: float | None = None) -> ScanPlan:
        """Return a scan of all groups. With `max_cost_s`, its cost is only precise enough to be compared with that."""
        schema, aggregation = query.scope.schema, replace(query.aggregation, top_groups=None)
        placement_keys = list_placement_keys(schema, aggregation.predicate)

        def create_plan(row_count: float, segment_share: float = 1.0) -> ScanPlan:
            prior_cost_s = self._compute_prior_cost_s(query, row_count, placement_keys, segment_share)
            correction = self._get_correction(schema.table_id, placement_keys is not None)
            return ScanPlan(aggregation, prior_cost_s, prior_cost_s * correction, placement_keys)

        unpruned_plan = create_plan(query.scope.row_count)
        if max_cost_s is not None:
            if placement_keys is None and unpruned_plan.cost_s <= max_cost_s:
                return unpruned_plan
            # Counting the rows to read takes model queries, which are skipped if even the best pruning would not do.
            min_row_count = _MIN_READ_SHARE * query.scope.row_count if placement_keys is None else 0
            if create_plan(min_row_count, _EXTRA_SEGMENT_SHARE).cost_s > max_cost_s:
                return unpruned_plan
        try:
            row_count = _estimate_read_rows(query, And(), ())[1].sum()
            return create_plan(row_count, _estimate_segment_share(query) if placement_keys else 1.0)
        except DraftmarkError as error:
            if error.code not in (ErrorCode.NEEDS_EXACT, ErrorCode.LIMIT_EXCEEDED):
                raise
            return unpruned_plan

    async def execute_plan(self, scope: RowScope, plan: ScanPlan, job: ScanJob) -> GroupEstimates:
        previous_duration_s = job.duration_s
        exact = await self.aggregate_rows(scope, plan.aggregation, plan.placement_keys, job)
        self.record_cost(scope, plan, job.duration_s - previous_duration_s)
        return exact

    async def aggregate_rows(
        self, scope: RowScope, aggregation: Aggregation, placement_keys: list[str | int | None] | None, job: ScanJob
    ) -> GroupEstimates:
        """Scan the shards that can hold `placement_keys`, or all shards if it is None."""
        shard_ids = await self.find_shards(scope, placement_keys, job.deadline)
        read_share = min(_MIN_READ_SHARE + _KEY_READ_SHARE * len(placement_keys), 1.0) if placement_keys else 1.0
        return await self._scanner.aggregate_rows(scope, aggregation, job, shard_ids, read_share)

    async def find_shards(
        self, scope: RowScope, placement_keys: list[str | int | None] | None, deadline: float
    ) -> Collection[int]:
        if placement_keys is None or scope.schema.placement != "key":
            return scope.shard_ids
        try:
            async with asyncio.timeout(deadline - time.monotonic()):
                shard_ids = await self._writer.find_shards(scope.schema, placement_keys, scope.tick)
        except TimeoutError:
            raise DraftmarkError(ErrorCode.TIMEOUT, "timeout_ms expired while reading the routing maps") from None
        return shard_ids.intersection(scope.shard_ids)

    def predict_full_cost_s(self, query: ModelQuery) -> float:
        """Return the cost of scanning every row of the table, without evaluating a model."""
        prior_cost_s = self._compute_prior_cost_s(query, query.scope.row_count, None, 1.0)
        return prior_cost_s * self._get_correction(query.scope.schema.table_id, False)

    def record_cost(self, scope: RowScope, plan: ScanPlan, cost_s: float) -> None:
        key = (scope.schema.table_id, plan.placement_keys is not None)
        ratio = max(cost_s, _SHARD_COST_S) / plan.prior_cost_s
        self._corrections[key] = (0.7 * np.log(self._get_correction(*key)) + 0.3 * np.log(ratio), time.monotonic())

    def _plan_key_scan(
        self,
        query: ModelQuery,
        aggregation: Aggregation,
        key_index: int,
        keys: pa.Array,
        max_cost_s: float,
        min_key_count: int,
    ) -> ScanPlan | None:
        """Plan a scan of the smallest of `keys`, which are also the ones with the widest intervals."""
        group_key = ColumnKey(aggregation.group_keys[key_index].column)
        correction = self._get_correction(query.scope.schema.table_id, True)
        key_cost_s = _SHARD_COST_S / 8 + _ROW_COST_S * _estimate_key_overhead_rows(query.scope)
        if min_key_count > _MAX_KEY_COUNT or min_key_count * key_cost_s * correction > max_cost_s:
            return None
        keys = keys[:_MAX_KEY_COUNT]
        counts, row_counts = _estimate_read_rows(query, _create_key_condition(group_key.column, keys), (group_key,))
        order = np.argsort(row_counts, kind="stable")
        prior_costs_s = np.cumsum(key_cost_s + _ROW_COST_S * row_counts[order])
        key_count = int(np.searchsorted(prior_costs_s, max_cost_s / correction))
        if key_count < min_key_count:
            return None
        keys = counts.keys[0].take(order[:key_count])
        predicate = And((*list_conjuncts(aggregation.predicate), _create_key_condition(group_key.column, keys)))
        prior_cost_s = float(prior_costs_s[key_count - 1])
        restricted = replace(aggregation, predicate=predicate)
        return ScanPlan(restricted, prior_cost_s, prior_cost_s * correction, keys.to_pylist(), key_index, keys)

    def _compute_prior_cost_s(
        self, query: ModelQuery, row_count: float, keys: list[str | int | None] | None, segment_share: float
    ) -> float:
        shard_count = len(query.scope.shard_ids)
        if keys is not None:
            overhead_row_count = len(keys) * segment_share * _estimate_key_overhead_rows(query.scope)
            row_count = min(row_count + overhead_row_count, query.scope.row_count)
            if query.scope.schema.placement == "key":
                shard_count = min(shard_count, len(keys))
        return _ROW_COST_S * row_count + _SHARD_COST_S * max(shard_count, 1)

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


def _estimate_key_overhead_rows(scope: RowScope) -> float:
    shard_share = 1 / max(len(scope.shard_ids), 1) if scope.schema.placement == "key" else 1
    return _KEY_READ_SHARE * shard_share * scope.row_count


def _estimate_segment_share(query: ModelQuery) -> float:
    """Return the share of the table's segments that the query's time range does not prune."""
    conjuncts = list_column_conjuncts(query.aggregation.predicate, query.scope.schema.time_column)
    if not conjuncts or not query.scope.row_count:
        return 1.0
    return min(_count_rows(query, conjuncts, ())[1].sum() / query.scope.row_count + _EXTRA_SEGMENT_SHARE, 1.0)


def _estimate_read_rows(
    query: ModelQuery, key_condition: Predicate, group_keys: tuple[ColumnKey, ...]
) -> tuple[GroupEstimates, np.ndarray]:
    """Count, from the models, the rows that pass the conditions by which storage prunes."""
    schema = query.scope.schema
    conjuncts = list_column_conjuncts(query.aggregation.predicate, schema.time_column, schema.placement_column)
    return _count_rows(query, [*conjuncts, *list_conjuncts(key_condition)], group_keys)


def _count_rows(
    query: ModelQuery, conjuncts: list[Predicate], group_keys: tuple[ColumnKey, ...]
) -> tuple[GroupEstimates, np.ndarray]:
    aggregation = Aggregation(And(tuple(conjuncts)), group_keys, (Measure("count"),))
    counts = query.model_set.estimate_groups(aggregation, 0.95)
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
