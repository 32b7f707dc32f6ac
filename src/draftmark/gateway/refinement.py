"""Refinement: in auto mode, recompute from rows the served groups whose intervals miss max_error.

A refined group is exact, so refinement can turn a missed cell into a covered one but never the reverse. It is
optional work: whatever fails or runs late leaves the model's answer in place.
"""

import asyncio
import time

from draftmark.errors import DraftmarkError
from draftmark.gateway.admission import QueryAdmission
from draftmark.gateway.estimates import find_wide_groups, replace_groups
from draftmark.gateway.metrics import GatewayMetrics
from draftmark.gateway.scan_planner import ModelQuery, ScanPlan, ScanPlanner
from draftmark.gateway.scanner import ScanJob
from draftmark.gateway.select_driver import MAX_INLINE_GROUP_COUNT
from draftmark.sql.aggregation import GroupEstimates
from draftmark.sql.executor import GroupSelector

# Scan seconds per second, for each gateway: when queries arrive one at a time, and when they overlap.
IDLE_BUDGET_RATE = 4.0
CONTENDED_BUDGET_RATE = 0.1
CONTENDED_TIMEOUT_S = 0.04
MAX_UTILIZATION = 0.7

_BURST_S = 2.0
_MIN_HEDGE_AFTER_S = 0.01
_FEW_GROUP_COUNT = 200
_MAX_CONCURRENT_COUNT = 8
_MAX_PARALLELISM = 4
_MAX_ROUND_COUNT = 3
_RESPONSE_SHARE = 0.15  # The part of the timeout that is left for sorting, encoding and the network.
_PLANNED_SHARE = 0.5  # The part of the remaining time that a scan is planned to take.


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
        """Return `estimates` with exact values for as many wide, selected groups as `job.deadline` allows.

        A background `job` is one whose timeout the user raised, and is not rationed.
        """
        is_rationed = not job.is_background
        if is_rationed and self._is_shedding():
            return estimates
        is_contended = is_rationed and self._admission.is_contended()
        start_time = time.monotonic()
        timeout_s = (job.deadline - start_time) * (1 - _RESPONSE_SHARE)
        deadline = start_time + (min(timeout_s, CONTENDED_TIMEOUT_S) if is_contended else timeout_s)
        # Exact values can reorder a top-N and bring in new wide groups, hence the rounds.
        for _ in range(_MAX_ROUND_COUNT):
            if is_contended and estimates.group_count > _FEW_GROUP_COUNT:
                break
            if estimates.group_count > MAX_INLINE_GROUP_COUNT:
                indices = await asyncio.to_thread(find_wide_groups, estimates, select_groups, max_error)
            else:
                indices = find_wide_groups(estimates, select_groups, max_error)
            if not len(indices):
                break
            max_cost_s = (deadline - time.monotonic()) * _PLANNED_SHARE
            max_cost_s *= min(len(query.scope.shard_ids), _MAX_PARALLELISM) if not is_contended else 1
            if is_rationed:
                # Half of the budget is reserved for queries with few groups.
                max_cost_s = min(max_cost_s, self._budget_s - (len(indices) > _FEW_GROUP_COUNT) * _BURST_S / 2)
            plan = self._planner.plan_scan(query, estimates, indices, max_cost_s, is_thorough=not is_contended)
            if plan is None:
                self._metrics.refinements.labels("too_costly").inc()
                break
            exact = await self._scan_groups(query, plan, job, deadline)
            if exact is None:
                break
            if plan.keys is None:
                return exact
            estimates = replace_groups(estimates, plan.key_index, plan.keys, exact)
            if plan.cost_s > max_cost_s / 2:
                break
        return estimates

    def _is_shedding(self) -> bool:
        now = time.monotonic()
        is_contended = self._admission.is_contended()
        rate = CONTENDED_BUDGET_RATE if is_contended else IDLE_BUDGET_RATE
        self._budget_s = min(self._budget_s + rate * (now - self._budget_time), _BURST_S)
        self._budget_time = now
        return (
            self._budget_s <= 0
            or self._active_count >= _MAX_CONCURRENT_COUNT
            or (is_contended and self._admission.utilization > MAX_UTILIZATION)
        )

    async def _scan_groups(
        self, query: ModelQuery, plan: ScanPlan, job: ScanJob, deadline: float
    ) -> GroupEstimates | None:
        timeout_s = deadline - time.monotonic()
        job.hedge_after_s = min(_MIN_HEDGE_AFTER_S + 2 * plan.cost_s, timeout_s / 2)
        if not job.is_background:
            self._budget_s -= plan.cost_s
        self._active_count += 1
        try:
            async with asyncio.timeout(timeout_s):
                exact = await self._planner.execute_plan(query.scope, plan, job)
        except (DraftmarkError, TimeoutError):
            self._planner.record_cost(query.scope, plan, max(2 * plan.cost_s, timeout_s))
            self._metrics.refinements.labels("late").inc()
            return None
        finally:
            self._active_count -= 1
        self._metrics.refinements.labels("refined").inc()
        return exact
