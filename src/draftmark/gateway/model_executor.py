"""Runs each model query where it delays the others least: on the event loop if it is cheap, else in a thread."""

import math
import threading
import time
from collections.abc import Awaitable, Callable, Hashable
from contextlib import ExitStack, suppress

from draftmark.concurrency.fair_share import FairExecutor
from draftmark.concurrency.query_budget import ByteScope, CpuLimitError, limit_cpu_time
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.admission import MIN_PENDING_QUERY_COUNT, BacklogEntry
from draftmark.gateway.effort import EffortController, is_cpu_scarce
from draftmark.gateway.process_load import ESTIMATION_LOAD, ProcessLoad
from draftmark.model.estimation.allocation import Effort
from draftmark.model.estimation.model_set import ModelSet
from draftmark.scan.predicates import collect_columns
from draftmark.sql.aggregation import Aggregation, And, ExpressionCondition, GroupEstimates, Or
from draftmark.sql.execution.model_aggregations import estimate_aggregation

# Contention for the GIL doubles the CPU time of a short query in a thread; see journal/gateway-tail-latency.md.
MAX_INLINE_COST_S = 0.025
MAX_ORDINARY_COST_S = 0.1

_ADDITIVE_FUNCTIONS = frozenset({"count", "sum", "avg"})
_MAX_SHAPE_COUNT = 4096
_MIN_INLINE_LIMIT_S = 0.015  # Costs vary severalfold with the time range, and a restart wastes the work done.
_MAX_COST_RATIO = 4  # Of a query on the event loop to the earlier ones of its shape.


class ModelExecutor:
    """Predicts the cost of a query from the CPU time of earlier ones of the same shape.

    A query that exceeds the cost limit of the event loop or of the ordinary threads starts again at the next level.
    """

    def __init__(self, load: ProcessLoad) -> None:
        self.effort_controller = EffortController()
        self._load = load
        self._costs_s: dict[Hashable, float] = {}
        self._ordinary_executor = FairExecutor(3, MIN_PENDING_QUERY_COUNT, "model queries")
        self._expensive_executor = FairExecutor(1, 16, "expensive model queries")
        self._overrun_lock = threading.Lock()

    def close(self) -> None:
        self._ordinary_executor.close()
        self._expensive_executor.close()

    async def estimate_groups(
        self,
        table_id: str,
        model_set: ModelSet,
        aggregation: Aggregation,
        confidence: float,
        widening: float,
        effort: Effort,
        backlog_entry: BacklogEntry,
        find_max_cost_s: Callable[[], Awaitable[float]] | None = None,
    ) -> GroupEstimates:
        """Raise CpuLimitError if the work exceeds both MAX_ORDINARY_COST_S and the result of `find_max_cost_s`."""
        shape = (table_id, *_describe_shape(aggregation, model_set.schema.group_columns))
        if len(self._costs_s) > _MAX_SHAPE_COUNT:
            self._costs_s.clear()

        loop_thread_id, thread_cost_s = threading.get_ident(), 0.0
        expected_cost_s, queued_time = self._costs_s.get(shape, MAX_ORDINARY_COST_S), time.monotonic()

        def run_query() -> GroupEstimates:
            nonlocal thread_cost_s
            backlog_entry.check_wait(time.monotonic() - queued_time, expected_cost_s)
            start_time, start_cpu_s = time.monotonic(), time.thread_time()
            try:
                with ByteScope():
                    return estimate_aggregation(
                        model_set.schema,
                        aggregation,
                        lambda part: model_set.estimate_groups(part, confidence, widening, effort),
                    )
            finally:
                cost_s = time.thread_time() - start_cpu_s
                if threading.get_ident() == loop_thread_id:
                    self.effort_controller.record_inline_query(cost_s, time.monotonic() - start_time)
                else:
                    thread_cost_s += cost_s
                self._costs_s[shape] = (cost_s + self._costs_s.get(shape, cost_s)) / 2

        self._load.change_load(ESTIMATION_LOAD)
        try:
            return await self._run_by_cost(run_query, expected_cost_s, effort, backlog_entry, find_max_cost_s)
        finally:
            self._load.change_load(-ESTIMATION_LOAD)
            self._load.exclude_thread_time(thread_cost_s)
            self.effort_controller.record_thread_time(thread_cost_s)

    async def _run_by_cost(
        self,
        run_query: Callable[[], GroupEstimates],
        expected_cost_s: float,
        effort: Effort,
        backlog_entry: BacklogEntry,
        find_max_cost_s: Callable[[], Awaitable[float]] | None,
    ) -> GroupEstimates:
        # A saturated gateway has no idle core, so threads would only add the cost of contention.
        is_overloaded = backlog_entry.is_gateway_overloaded()
        if expected_cost_s <= (MAX_ORDINARY_COST_S if is_overloaded or is_cpu_scarce(effort) else MAX_INLINE_COST_S):
            limit_s = min(_MIN_INLINE_LIMIT_S + _MAX_COST_RATIO * expected_cost_s, MAX_ORDINARY_COST_S)
            with suppress(CpuLimitError), limit_cpu_time(limit_s):
                return run_query()
        if find_max_cost_s and (max_cost_s := max(await find_max_cost_s(), MAX_ORDINARY_COST_S)) < math.inf:
            return await self._ordinary_executor.run_function(limit_cpu_time(max_cost_s)(run_query))
        if expected_cost_s <= MAX_ORDINARY_COST_S:
            with suppress(CpuLimitError):
                return await self._ordinary_executor.run_function(lambda: self._run_ordinary(run_query))
        backlog_entry.release()  # This queue has its own limit, and must not exclude cheap queries.
        if is_overloaded and self._expensive_executor.has_waiters():
            message = "an overloaded gateway queues only one expensive model query per user; retry later"
            raise DraftmarkError(ErrorCode.OVERLOADED, message)
        return await self._expensive_executor.run_function(run_query)

    def _run_ordinary(self, run_query: Callable[[], GroupEstimates]) -> GroupEstimates:
        """One query at a time may exceed MAX_ORDINARY_COST_S here, so that a lone one loses no work to a restart."""
        with ExitStack() as stack:

            def acquire_overrun_lock() -> bool:
                if is_acquired := self._overrun_lock.acquire(blocking=False):
                    stack.callback(self._overrun_lock.release)
                return is_acquired

            with limit_cpu_time(MAX_ORDINARY_COST_S, acquire_overrun_lock):
                return run_query()


def _describe_shape(aggregation: Aggregation, group_columns: tuple[str, ...]) -> tuple[Hashable, ...]:
    condition_count, filtered_keys, pending = 0, set(), [aggregation.predicate]
    for predicate in pending:
        if type(predicate) is And or type(predicate) is Or:
            pending += predicate.operands
            continue
        condition_count += 1
        # A filter on a group column can make a query a hundred times cheaper than the others with its group keys.
        if type(predicate) is ExpressionCondition:
            filtered_keys.update(collect_columns(predicate).intersection(group_columns))
        elif predicate.column in group_columns:  # type: ignore[union-attr]
            filtered_keys.add(predicate.column)  # type: ignore[union-attr]
    work_class = (len(aggregation.measures) * (1 + condition_count)).bit_length()
    is_additive = _ADDITIVE_FUNCTIONS.issuperset([measure.function for measure in aggregation.measures])
    return (
        hash(aggregation.group_keys),
        aggregation.top_groups is None,
        is_additive,
        work_class,
        frozenset(filtered_keys),
    )
