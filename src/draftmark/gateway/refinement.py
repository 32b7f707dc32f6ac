"""Refinement: in auto mode, recompute from rows the groups that keep an answer from meeting max_error.

A refined group is exact, so refinement can turn a missed cell into a covered one but never the reverse. It is
optional work: whatever fails or runs late leaves the model's answer in place.
"""

import asyncio
import math
import time
from dataclasses import dataclass, replace
from functools import partial

import numpy as np

from draftmark.concurrency.query_budget import get_deadline
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.admission import QueryAdmission
from draftmark.gateway.estimates import replace_groups
from draftmark.gateway.metrics import GatewayMetrics
from draftmark.gateway.quotas import get_scan_quotas
from draftmark.gateway.scan_costs import ScanLimits, predict_table_cost_s
from draftmark.gateway.scan_planner import ModelQuery, ScanPlan, ScanPlanner, list_placement_keys
from draftmark.gateway.scanner import ScanJob
from draftmark.gateway.select_driver import run_array_work
from draftmark.sql.aggregation import GroupEstimates
from draftmark.sql.execution.precision import ErrorTarget
from draftmark.sql.execution.projection import GroupSelector

MAX_UTILIZATION = 0.9
MAX_LIGHT_UTILIZATION = 0.4

_BURST_S = 2.0
_MIN_HEDGE_AFTER_S = 0.01
_MAX_CONCURRENT_COUNT = 8
_MAX_ROUND_COUNT = 3
_MAX_BACKGROUND_ROUND_COUNT = 12
_MAX_BUDGET_SHARE = 0.25  # Of the remaining budget, for one scan: as it runs low, only the cheapest scans are made.
# Of a whole scan, to the time that its query has taken. Both exceed 1 to allow for errors of prediction.
_MAX_PREDICTED_PER_ELAPSED = 2.0
_MAX_DURATION_PER_ELAPSED = 6.0
_RESPONSE_SHARE = 0.15  # The part of the timeout that is left for sorting, encoding and the network.
_PLANNED_SHARE = 0.6  # The part of the remaining time that a scan is planned to take.


@dataclass(frozen=True)
class _Allowance:
    """What one query may spend. Costs are scan time summed over shards; the budget is that of the whole gateway."""

    timeout_s: float  # From the query's arrival.
    max_broad_duration_s: float  # For a query that names no values of the placement column.
    max_group_count: float
    parallelism: float
    budget_rate: float

    def create_limits(self, remaining_s: float, budget_s: float, is_broad: bool) -> ScanLimits:
        duration_s = min(_PLANNED_SHARE * remaining_s, self.max_broad_duration_s if is_broad else math.inf)
        cost_s = _MAX_BUDGET_SHARE * budget_s if self.budget_rate < math.inf else math.inf
        return ScanLimits(cost_s, duration_s, self.parallelism)


_CONTENDED = _Allowance(timeout_s=0.09, max_broad_duration_s=0.01, max_group_count=1000, parallelism=2, budget_rate=0.4)
_LIGHT = replace(_CONTENDED, timeout_s=0.2, max_broad_duration_s=0.007, parallelism=3, budget_rate=1.0)
_IDLE = _Allowance(math.inf, max_broad_duration_s=0.06, max_group_count=math.inf, parallelism=8, budget_rate=2.0)
_UNRATIONED = _Allowance(math.inf, math.inf, math.inf, parallelism=math.inf, budget_rate=math.inf)


class Refiner:
    def __init__(self, planner: ScanPlanner, admission: QueryAdmission, metrics: GatewayMetrics) -> None:
        self._planner = planner
        self._admission = admission
        self._metrics = metrics
        self._budget_s = _BURST_S
        self._budget_time = time.monotonic()
        self._active_count = 0

    async def refine_groups(
        self,
        query: ModelQuery,
        estimates: GroupEstimates,
        select_groups: GroupSelector,
        target: ErrorTarget,
        job: ScanJob,
        may_exceed_timeout: bool = False,
    ) -> tuple[GroupEstimates, bool]:
        """Return `estimates` with exact values for wide groups and contenders, and whether none of those is left.

        A background `job` is one whose timeout the user raised. It is not rationed, and settles for some of the groups.
        """
        allowance = _UNRATIONED if job.is_background else self._grant_allowance()
        if allowance is None or estimates.group_count > allowance.max_group_count:
            return estimates, False
        is_broad = list_placement_keys(query.scope.schema, query.aggregation.predicate) is None
        is_small = predict_table_cost_s(query.scope) <= allowance.max_broad_duration_s * allowance.parallelism
        if is_broad and allowance in (_CONTENDED, _LIGHT) and not is_small:
            return estimates, False
        deadline = min(_compute_scan_deadline(job), job.start_time + allowance.timeout_s)
        round_count = _MAX_BACKGROUND_ROUND_COUNT if job.is_background else _MAX_ROUND_COUNT
        # Exact values can reorder a top-N and bring in new wide groups, hence the rounds.
        while round_count or allowance is _IDLE:
            find_groups = partial(select_groups.find_imprecise_groups, estimates, *target)
            if query.aggregation.needs_limits and not target.max_error:  # Equal bounds of its outputs may be unproven.
                find_groups = partial(select_groups.find_inexact_groups, estimates)
            listed, contenders = await run_array_work(find_groups, estimates.group_count)
            if not len(listed) and not len(contenders):
                return estimates, True
            await self._planner.statistics.wait_for_statistics(query.scope)
            try:
                if allowance is _IDLE and (exact := await self._scan_if_faster(query, job, may_exceed_timeout)):
                    return exact, True
                if not round_count:
                    break
                limits = allowance.create_limits(deadline - time.monotonic(), self._budget_s, is_broad)
                plan = self._plan_round(query, estimates, listed, contenders, limits, job.is_background)
                if plan is None:
                    self._metrics.refinements.labels("too_costly").inc()
                    break
                exact = await self._scan_groups(query, plan, job, deadline)
            except DraftmarkError:
                break
            if plan.keys is None:
                return exact, True
            estimates = replace_groups(estimates, plan.key_index, plan.keys, exact)
            is_large = max(plan.cost_s / limits.cost_s, plan.duration_s / limits.duration_s) > 0.5
            round_count = 0 if is_large and not job.is_background else round_count - 1
        return estimates, False

    async def _scan_if_faster(self, query: ModelQuery, job: ScanJob, may_exceed_timeout: bool) -> GroupEstimates | None:
        """Scan all groups, unless a wide answer now is clearly earlier than that of mode exact.

        Beyond the budget, the scan runs at low priority, as that mode's would.
        """
        now, deadline = time.monotonic(), _compute_scan_deadline(job)
        elapsed_s = now - job.start_time
        if may_exceed_timeout:
            deadline = max(deadline, now + min(_MAX_DURATION_PER_ELAPSED * elapsed_s, (get_deadline() - now) / 2))
        limits = ScanLimits(duration_s=min(_MAX_PREDICTED_PER_ELAPSED * elapsed_s, deadline - now))
        if not (plan := self._planner.plan_whole_scan(query, limits)).is_within(limits):
            return None
        scan_job = replace(job, deadline=deadline, is_background=plan.cost_s > self._budget_s)
        return await self._scan_with_job(query, plan, job, scan_job)

    async def plan_replacement(self, query: ModelQuery, job: ScanJob) -> tuple[ScanPlan, float] | None:
        """On an idle gateway, return a whole scan, and the CPU time of the models after which it should replace them.

        That is the scan's own duration, or less if the scan then still ends within the timeout.
        """
        if self._grant_allowance() is not _IDLE:
            return None
        await self._planner.statistics.wait_for_statistics(query.scope)
        limits = ScanLimits(self._budget_s, (get_deadline() - time.monotonic()) / 4, _IDLE.parallelism)
        if not (plan := self._planner.plan_whole_scan(query, limits)).is_within(limits):
            return None
        slack_s = _compute_scan_deadline(job) - time.monotonic() - plan.duration_s
        return plan, min(plan.duration_s, slack_s) if slack_s > 0 else plan.duration_s

    async def replace_estimates(self, query: ModelQuery, plan: ScanPlan, job: ScanJob) -> GroupEstimates:
        """Run the scan of `plan_replacement`. It may take half of the time that the models still have."""
        deadline = (time.monotonic() + get_deadline()) / 2
        return await self._scan_with_job(query, plan, job, replace(job, deadline=deadline))

    async def _scan_with_job(
        self, query: ModelQuery, plan: ScanPlan, job: ScanJob, scan_job: ScanJob
    ) -> GroupEstimates:
        """Scan within the limits of `scan_job`, which is a copy of `job`, and update the totals of `job`."""
        exact = await self._scan_groups(query, plan, scan_job, scan_job.deadline)
        job.row_count, job.duration_s = scan_job.row_count, scan_job.duration_s
        return exact

    def is_saturated(self) -> bool:
        admission = self._admission
        return admission.is_overloaded() or (admission.is_contended() and admission.utilization > MAX_UTILIZATION)

    async def scan_aggregation(self, query: ModelQuery, job: ScanJob, refusal: DraftmarkError) -> GroupEstimates:
        """Answer from rows what the models refused. If the timeout or the budget does not suffice, raise `refusal`."""
        allowance, deadline = _UNRATIONED if job.is_background else self._grant_allowance(), _compute_scan_deadline(job)
        await self._planner.statistics.wait_for_statistics(query.scope)
        plan = self._planner.plan_whole_scan(query, ScanLimits())
        duration_s, qualifier, start_time = plan.duration_s, "about", time.monotonic()
        # The alternative is a refusal, so this scan may take all of the time and of the budget.
        if allowance and start_time + duration_s <= deadline and (job.is_background or plan.cost_s <= self._budget_s):
            try:
                return await self._scan_groups(query, plan, job, deadline)
            except DraftmarkError as error:
                if error.code is not ErrorCode.TIMEOUT:
                    raise
                duration_s, qualifier = time.monotonic() - start_time, "over"
        raise DraftmarkError(
            refusal.code,
            f"{refusal.message}. Mode 'exact' would take {qualifier} {_format_duration(duration_s)}, and mode 'auto' "
            "cannot fit that scan in timeout_ms and the gateway's scan budget; raise timeout_ms to allow it",
        )

    def _plan_round(
        self,
        query: ModelQuery,
        estimates: GroupEstimates,
        listed: np.ndarray,
        contenders: np.ndarray,
        limits: ScanLimits,
        is_background: bool,
    ) -> ScanPlan | None:
        """Plan a scan of `listed` with `contenders`, or in the background with the first of them that fit."""
        while len(listed) and len(contenders):
            if plan := self._planner.plan_scan(query, estimates, np.concatenate([listed, contenders]), limits):
                return plan
            contenders = contenders[: len(contenders) // 2 if is_background else 0]
        # Exact values of the listed groups alone often rule out most contenders.
        return self._planner.plan_scan(query, estimates, listed if len(listed) else contenders, limits, is_background)

    def _grant_allowance(self) -> _Allowance | None:
        now = time.monotonic()
        utilization = self._admission.utilization
        allowance = _LIGHT if utilization <= MAX_LIGHT_UTILIZATION else _CONTENDED
        allowance = allowance if self._admission.is_contended() else _IDLE
        self._budget_s = min(self._budget_s + allowance.budget_rate * (now - self._budget_time), _BURST_S)
        self._budget_time = now
        is_exhausted = self._budget_s <= 0 or self._active_count >= _MAX_CONCURRENT_COUNT
        return None if is_exhausted or self.is_saturated() else allowance

    async def _scan_groups(self, query: ModelQuery, plan: ScanPlan, job: ScanJob, deadline: float) -> GroupEstimates:
        timeout_s = deadline - time.monotonic()
        timeout_error = DraftmarkError(ErrorCode.TIMEOUT, "the scan did not end within timeout_ms")
        if timeout_s <= 0:
            raise timeout_error
        is_rationed, quotas = not job.is_background, get_scan_quotas()
        quotas.check_balances(0.0 if is_rationed else deadline)
        if is_rationed:
            job.hedge_after_s = min(_MIN_HEDGE_AFTER_S + 2 * plan.duration_s, max(timeout_s / 2, 1.5 * plan.duration_s))
            self._budget_s -= plan.cost_s
        self._active_count += is_rationed
        try:
            async with asyncio.timeout(timeout_s):
                exact = await self._planner.execute_plan(query.scope, plan, job)
        except (DraftmarkError, TimeoutError) as error:
            if not quotas.accounts:  # The wait for a quota says nothing about the scans of other users.
                self._planner.record_cost(query.scope, plan, 3 * plan.cost_s)
            self._metrics.refinements.labels("late").inc()
            raise (error if isinstance(error, DraftmarkError) else timeout_error) from None
        finally:
            self._active_count -= is_rationed
        self._metrics.refinements.labels("refined").inc()
        return exact


def _compute_scan_deadline(job: ScanJob) -> float:
    now = time.monotonic()
    return now + (job.deadline - now) * (1 - _RESPONSE_SHARE)


def _format_duration(duration_s: float) -> str:
    return f"{duration_s:,.0f} s" if duration_s >= 10 else f"{max(duration_s, 0.001):.2g} s"
