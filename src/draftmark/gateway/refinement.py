"""Refinement: in auto mode, recompute from rows the served groups whose intervals miss max_error.

A refined group is exact, so refinement can turn a missed cell into a covered one but never the reverse. It is
optional work: whatever fails or runs late leaves the model's answer in place.
"""

import asyncio
import math
import time
from dataclasses import dataclass, replace

from draftmark.errors import DraftmarkError
from draftmark.gateway.admission import QueryAdmission
from draftmark.gateway.estimates import find_wide_groups, replace_groups
from draftmark.gateway.metrics import GatewayMetrics
from draftmark.gateway.scan_planner import ModelQuery, ScanPlan, ScanPlanner, list_placement_keys
from draftmark.gateway.scanner import ScanJob
from draftmark.gateway.select_driver import MAX_INLINE_GROUP_COUNT
from draftmark.sql.aggregation import GroupEstimates
from draftmark.sql.executor import GroupSelector

MAX_UTILIZATION = 0.9
MAX_LIGHT_UTILIZATION = 0.4

_BURST_S = 2.0
_MIN_HEDGE_AFTER_S = 0.01
_MAX_CONCURRENT_COUNT = 8
_MAX_ROUND_COUNT = 3
_MAX_BUDGET_SHARE = 0.25  # Of the remaining budget, for one scan: as it runs low, only the cheapest scans are made.
_RESPONSE_SHARE = 0.15  # The part of the timeout that is left for sorting, encoding and the network.
_PLANNED_SHARE = 0.6  # The part of the remaining time that a scan is planned to take.


@dataclass(frozen=True)
class _Allowance:
    """What one query may spend. Costs are scan time summed over shards; the budget is that of the whole gateway."""

    timeout_s: float  # From the query's arrival.
    max_broad_cost_s: float  # For a query that names no values of the first group column.
    max_group_count: float
    parallelism: int
    budget_rate: float


_CONTENDED = _Allowance(timeout_s=0.09, max_broad_cost_s=0.02, max_group_count=1000, parallelism=2, budget_rate=0.4)
_LIGHT = replace(_CONTENDED, timeout_s=0.2, budget_rate=1.0)
_IDLE = _Allowance(math.inf, max_broad_cost_s=0.12, max_group_count=math.inf, parallelism=2, budget_rate=2.0)
_UNRATIONED = _Allowance(math.inf, math.inf, math.inf, parallelism=4, budget_rate=math.inf)


class Refiner:
    def __init__(self, planner: ScanPlanner, admission: QueryAdmission, metrics: GatewayMetrics) -> None:
        self._planner = planner
        self._admission = admission
        self._metrics = metrics
        self._budget_s = _BURST_S
        self._budget_time = time.monotonic()
        self._active_count = 0

    async def refine_groups(
        self, query: ModelQuery, estimates: GroupEstimates, select_groups: GroupSelector, max_error: float, job: ScanJob
    ) -> GroupEstimates:
        """Return `estimates` with exact values for the wide, selected groups, as far as `job.deadline` allows.

        A background `job` is one whose timeout the user raised. It is not rationed, and settles for some of the groups.
        """
        allowance = _UNRATIONED if job.is_background else self._grant_allowance()
        if allowance is None or estimates.group_count > allowance.max_group_count:
            return estimates
        placement_keys = list_placement_keys(query.scope.schema, query.aggregation.predicate)
        is_broad = placement_keys is None
        is_contended = allowance in (_CONTENDED, _LIGHT)
        if is_broad and is_contended and self._planner.predict_full_cost_s(query) > allowance.max_broad_cost_s:
            return estimates
        now = time.monotonic()
        deadline = min(now + (job.deadline - now) * (1 - _RESPONSE_SHARE), job.start_time + allowance.timeout_s)
        # Exact values can reorder a top-N and bring in new wide groups, hence the rounds.
        for _ in range(_MAX_ROUND_COUNT):
            if estimates.group_count > MAX_INLINE_GROUP_COUNT:
                indices = await asyncio.to_thread(find_wide_groups, estimates, select_groups, max_error)
            else:
                indices = find_wide_groups(estimates, select_groups, max_error)
            if not len(indices):
                break
            try:
                shard_count = len(await self._planner.find_shards(query.scope, placement_keys, deadline))
            except DraftmarkError:
                break
            parallelism = max(1, min(shard_count, allowance.parallelism))
            max_cost_s = (deadline - time.monotonic()) * _PLANNED_SHARE * parallelism
            if not job.is_background:
                max_cost_s = min(max_cost_s, _MAX_BUDGET_SHARE * self._budget_s)
            if is_broad:
                max_cost_s = min(max_cost_s, allowance.max_broad_cost_s)
            plan = self._planner.plan_scan(query, estimates, indices, max_cost_s, job.is_background)
            if plan is None:
                self._metrics.refinements.labels("too_costly").inc()
                break
            exact = await self._scan_groups(query, plan, job, deadline, plan.cost_s / parallelism)
            if exact is None:
                break
            if plan.keys is None:
                return exact
            estimates = replace_groups(estimates, plan.key_index, plan.keys, exact)
            if plan.cost_s > max_cost_s / 2:
                break
        return estimates

    def _grant_allowance(self) -> _Allowance | None:
        now = time.monotonic()
        utilization = self._admission.utilization
        allowance = _LIGHT if utilization <= MAX_LIGHT_UTILIZATION else _CONTENDED
        allowance = allowance if self._admission.is_contended() else _IDLE
        self._budget_s = min(self._budget_s + allowance.budget_rate * (now - self._budget_time), _BURST_S)
        self._budget_time = now
        is_busy = allowance is _CONTENDED and utilization > MAX_UTILIZATION
        return None if is_busy or self._budget_s <= 0 or self._active_count >= _MAX_CONCURRENT_COUNT else allowance

    async def _scan_groups(
        self, query: ModelQuery, plan: ScanPlan, job: ScanJob, deadline: float, duration_s: float
    ) -> GroupEstimates | None:
        timeout_s = deadline - time.monotonic()
        if timeout_s <= 0:
            return None
        is_rationed = not job.is_background
        if is_rationed:
            job.hedge_after_s = min(_MIN_HEDGE_AFTER_S + 2 * duration_s, max(timeout_s / 2, 1.5 * duration_s))
            self._budget_s -= plan.cost_s
        self._active_count += is_rationed
        try:
            async with asyncio.timeout(timeout_s):
                exact = await self._planner.execute_plan(query.scope, plan, job)
        except (DraftmarkError, TimeoutError):
            self._planner.record_cost(query.scope, plan, 3 * plan.cost_s)
            self._metrics.refinements.labels("late").inc()
            return None
        finally:
            self._active_count -= is_rationed
        self._metrics.refinements.labels("refined").inc()
        return exact
