"""Runs each model query where it delays the others least: on the event loop if it is cheap, else in a thread."""

import asyncio
import time
from collections.abc import Hashable
from concurrent.futures import ThreadPoolExecutor

from draftmark.gateway.admission import MIN_PENDING_QUERY_COUNT, CapacityLimit
from draftmark.model.model_set import ModelSet
from draftmark.scan.predicates import collect_columns
from draftmark.sql.aggregation import Aggregation, And, GroupEstimates, Or, Predicate

# Contention for the GIL doubles the CPU time of a short query in a thread; see journal/gateway-tail-latency.md.
MAX_INLINE_COST_S = 0.025
MAX_ORDINARY_COST_S = 0.1

_MAX_SHAPE_COUNT = 4096


class ModelExecutor:
    """Predicts the cost of a query from the CPU time of earlier ones of the same shape."""

    def __init__(self) -> None:
        self._costs_s: dict[Hashable, float] = {}
        self._ordinary_executor = ThreadPoolExecutor(3, "model")
        self._ordinary_limit = CapacityLimit(MIN_PENDING_QUERY_COUNT, "model queries in threads")
        self._expensive_executor = ThreadPoolExecutor(1, "expensive-model")
        self._expensive_limit = CapacityLimit(16, "expensive model queries")

    def close(self) -> None:
        self._ordinary_executor.shutdown(wait=False, cancel_futures=True)
        self._expensive_executor.shutdown(wait=False, cancel_futures=True)

    async def estimate_groups(
        self, table_id: str, model_set: ModelSet, aggregation: Aggregation, confidence: float, widening: float
    ) -> GroupEstimates:
        work_class = (len(aggregation.measures) * (1 + _count_conditions(aggregation.predicate))).bit_length()
        # A filter on a group column can make a query a hundred times cheaper than the others with its group keys.
        filtered_keys = frozenset(collect_columns(aggregation.predicate).intersection(model_set.schema.group_columns))
        shape = (table_id, aggregation.group_keys, aggregation.top_groups is None, work_class, filtered_keys)
        expected_cost_s = self._costs_s.get(shape)
        if len(self._costs_s) > _MAX_SHAPE_COUNT:
            self._costs_s.clear()

        def run_query() -> GroupEstimates:
            start_cpu_s = time.thread_time()
            try:
                return model_set.estimate_groups(aggregation, confidence, widening)
            finally:
                cost_s = time.thread_time() - start_cpu_s
                self._costs_s[shape] = (cost_s + self._costs_s.get(shape, cost_s)) / 2

        if expected_cost_s is not None and expected_cost_s <= MAX_INLINE_COST_S:
            return run_query()
        loop = asyncio.get_running_loop()
        if expected_cost_s is None or expected_cost_s <= MAX_ORDINARY_COST_S:
            with self._ordinary_limit.reserve():
                return await loop.run_in_executor(self._ordinary_executor, run_query)
        with self._expensive_limit.reserve():
            return await loop.run_in_executor(self._expensive_executor, run_query)


def _count_conditions(predicate: Predicate) -> int:
    return sum(map(_count_conditions, predicate.operands)) if isinstance(predicate, And | Or) else 1
