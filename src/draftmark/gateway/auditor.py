"""The auditor: checks samples of served model cells against exact scans, and widens a class while it under-covers."""

import asyncio
import logging
import time
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import Any

import numpy as np

from draftmark.catalog.schema import TableSchema
from draftmark.concurrency.query_budget import MIN_MODEL_TIMEOUT_S, QueryBudget
from draftmark.coordinator.context import ProcessContext
from draftmark.coordinator.records import decode_record, encode_record
from draftmark.coordinator.table_records import WIDENINGS_PREFIX
from draftmark.errors import DraftmarkError
from draftmark.gateway.audit_budget import MAX_SHARD_COST_S, SharedAuditBudget
from draftmark.gateway.coverage import MAX_WIDENING, WIDENING_FACTOR, ClassCoverage, classify_query
from draftmark.gateway.estimates import count_covered_cells, take_groups
from draftmark.gateway.metrics import GatewayMetrics
from draftmark.gateway.scan_costs import ScanLimits
from draftmark.gateway.scan_planner import ModelQuery, ScanPlan, ScanPlanner
from draftmark.gateway.scanner import ScanJob
from draftmark.gateway.shared_read import SharedLease
from draftmark.model.estimation.surviving_rows import locate_groups
from draftmark.sql.aggregation import Aggregation, GroupEstimates
from draftmark.sql.execution.projection import GroupSelector

MIN_INTERVAL_S = 1.0
MAX_LOCAL_COST_S = 10.0  # A costlier audit uses the cluster's budget instead of the gateway's.

_MAX_BUDGET_SHARD_COUNT = 16  # Larger clusters have more gateways, and each of them audits.
_TAKEOVER_DELAY_S = 5.0  # The holder of the lease has priority, so the evidence accumulates in one process.
_SAMPLED_GROUP_COUNT = 32
_PREFERRED_AUDIT_COST_S = 1.0
_MIN_CONCURRENT_SHARD_COUNT = 2
_CONCURRENT_SHARD_SHARE = 0.1
_OUTCOMES = ("audited", "too_costly", "no_budget", "abandoned")
# Most shards of a large cluster are on nodes that the gateway has no connection to, and a TLS handshake takes 5 ms of
# its event loop. Audits are therefore paced, and gateways that start together begin them at different times.
_SHARD_INTERVAL_S = 0.05

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class ServedAnswer:
    query: ModelQuery
    estimates: GroupEstimates
    select_groups: GroupSelector
    confidence: float
    widening: float
    estimate_groups: Callable[[float], GroupEstimates]  # Computes `estimates` again, with another widening.


@dataclass(frozen=True)
class _AuditedGroups:
    answer: ServedAnswer
    served: GroupEstimates  # The sampled groups of `answer`.
    exact: GroupEstimates

    def count_cells(self, estimates: GroupEstimates) -> tuple[int, int]:
        """Return the number of cells, and of covered cells."""
        functions = [str(measure.function) for measure in self.answer.query.aggregation.measures]
        return count_covered_cells(estimates, self.exact, functions)

    def _count_misses(self, widening: float) -> int:
        estimates = self.answer.estimate_groups(widening)
        indices = locate_groups(self.served, estimates)
        cell_count, covered_count = self.count_cells(take_groups(estimates, indices[indices >= 0]))
        return cell_count - covered_count

    async def count_misses(self, widening: float) -> int:
        """Return the number of cells that would have missed with `widening`."""
        with QueryBudget("", time.monotonic() + MIN_MODEL_TIMEOUT_S):
            return await asyncio.to_thread(self._count_misses, widening)


class Auditor:
    """Audits the first model answer served after each idle period, which is independent of that answer's error."""

    def __init__(
        self, context: ProcessContext, planner: ScanPlanner, metrics: GatewayMetrics, lease: SharedLease | None = None
    ) -> None:
        """Of the gateways that share `lease`, one audits at a time, so that a host has one budget."""
        self._lease = lease or SharedLease()
        self._context = context
        self._planner = planner
        self._outcome_counters = {outcome: metrics.audits.labels(outcome) for outcome in _OUTCOMES}
        self._shared_budget = SharedAuditBudget(context)
        self._start_time = time.monotonic()
        self._random = np.random.default_rng()
        self._next_answer: asyncio.Future[ServedAnswer] | None = None
        self._coverages: defaultdict[str, dict[str, ClassCoverage]] = defaultdict(dict)  # By table id and class.
        self._widenings: dict[str, dict[str, float]] = {}

    def get_widening(self, schema: TableSchema, aggregation: Aggregation) -> float:
        widenings = self._widenings.get(schema.table_id)
        return widenings.get(classify_query(schema, aggregation), 1.0) if widenings else 1.0

    def get_coverage(self, schema: TableSchema) -> dict[str, dict[str, Any]]:
        """Return this gateway's measurements and the cluster's widening factor, by query class."""
        coverages, widenings = self._coverages.get(schema.table_id, {}), self._widenings.get(schema.table_id, {})
        report = {}
        for query_class in sorted(coverages.keys() | widenings.keys()):
            coverage = coverages.get(query_class, ClassCoverage())
            report[query_class] = {
                "audit_count": coverage.audit_count,
                "cell_count": coverage.cell_count,
                "coverage": coverage.covered_cell_count / coverage.cell_count if coverage.cell_count else None,
                "widening": widenings.get(query_class, 1.0),
            }
        return report

    def offer_answer(self, answer: ServedAnswer) -> None:
        if self._next_answer and not self._next_answer.done() and answer.estimates.group_count:
            self._next_answer.set_result(answer)

    async def follow_widenings(self) -> None:
        async for snapshot in self._context.coordinator.watch_prefix(WIDENINGS_PREFIX):
            widenings: defaultdict[str, dict[str, float]] = defaultdict(dict)
            for key, entry in snapshot.items():
                table_id, _, query_class = key.removeprefix(WIDENINGS_PREFIX).partition("/")
                widenings[table_id][query_class] = decode_record(entry.value, float)
            self._widenings = dict(widenings)

    async def run_audits(self) -> None:
        await asyncio.sleep(self._random.uniform(0, _SHARD_INTERVAL_S * len(self._context.topology.shards)))
        while True:
            self._next_answer = asyncio.get_running_loop().create_future()
            answer = await self._next_answer
            concurrent_count = int(_CONCURRENT_SHARD_SHARE * len(answer.query.scope.shard_ids))
            job = ScanJob(
                0.0,
                max_concurrent_shards=max(concurrent_count, _MIN_CONCURRENT_SHARD_COUNT),
                hedge_after_s=MAX_SHARD_COST_S,
                shard_interval_s=_SHARD_INTERVAL_S,
            )
            outcome: str | None = "abandoned"
            is_holder = self._lease.acquire_lease(MAX_SHARD_COST_S)
            try:
                outcome = await self._audit_answer(answer, job) if is_holder else None
            except DraftmarkError as error:
                logger.info("audit abandoned: %s", error)
            except Exception:
                logger.exception("audit failed")
            if outcome:
                self._outcome_counters[outcome].inc()
            self._next_answer = None
            del answer  # It would keep the models of an old view in memory.
            idle_s = self._compute_idle_s(job.duration_s)
            if is_holder:
                self._lease.acquire_lease(idle_s + _TAKEOVER_DELAY_S)
            await asyncio.sleep(idle_s)

    def _get_budget_rate(self) -> float:
        topology = self._context.topology
        return topology.settings.audit_cores_per_shard * min(len(topology.shards), _MAX_BUDGET_SHARD_COUNT)

    def _compute_idle_s(self, scan_duration_s: float) -> float:
        budget_rate = self._get_budget_rate()
        return max(MIN_INTERVAL_S, scan_duration_s / budget_rate if budget_rate > 0 else 0)

    async def sample_groups(self, answer: ServedAnswer) -> np.ndarray:
        indices = await asyncio.to_thread(answer.select_groups, answer.estimates)
        return self._random.permutation(indices)[:_SAMPLED_GROUP_COUNT]

    def plan_audit(self, answer: ServedAnswer, indices: np.ndarray) -> ScanPlan | None:
        """The planner prefers a whole scan, so rising limits find a cheaper scan of only the sampled keys."""
        max_cost_s, cost_s = MAX_SHARD_COST_S * len(answer.query.scope.shard_ids), _PREFERRED_AUDIT_COST_S
        while True:
            plan = self._planner.plan_scan(answer.query, answer.estimates, indices, ScanLimits(min(cost_s, max_cost_s)))
            if plan or cost_s >= max_cost_s:
                return plan
            cost_s *= 10

    async def _audit_answer(self, answer: ServedAnswer, job: ScanJob) -> str | None:
        """Return the outcome, or None if there is nothing to audit. `job` gets the cost to this gateway's budget."""
        query, estimates = answer.query, answer.estimates
        indices = await self.sample_groups(answer)
        if not len(indices) or self._context.topology.settings.audit_cores_per_shard <= 0:
            return None
        await self._planner.statistics.wait_for_statistics(query.scope)
        if (plan := self.plan_audit(answer, indices)) is None:
            return "too_costly"
        timeout_s = 2 * MAX_SHARD_COST_S + 4 * plan.cost_s / job.max_concurrent_shards
        job.deadline = time.monotonic() + timeout_s + _SHARD_INTERVAL_S * len(query.scope.shard_ids)
        # Without this ramp, gateways that start together would all begin with a long scan.
        accrued_budget_s = max(self._get_budget_rate() * (time.monotonic() - self._start_time), _PREFERRED_AUDIT_COST_S)
        if plan.cost_s <= min(accrued_budget_s, MAX_LOCAL_COST_S):
            exact = await self._planner.execute_plan(query.scope, plan, job)
        elif plan.cost_s > MAX_LOCAL_COST_S and await self._shared_budget.reserve_cost(plan.cost_s):
            exact = await self._planner.execute_plan(query.scope, plan, shared_job := replace(job))
            await self._shared_budget.record_cost(shared_job.duration_s)
        else:
            return "no_budget"
        await self._record_audit(_AuditedGroups(answer, take_groups(estimates, indices), exact))
        return "audited"

    async def _record_audit(self, groups: _AuditedGroups) -> None:
        cell_count, covered_count = await asyncio.to_thread(groups.count_cells, groups.served)
        if not cell_count:
            return
        answer, miss_count = groups.answer, cell_count - covered_count
        schema, aggregation = answer.query.scope.schema, answer.query.aggregation
        query_class = classify_query(schema, aggregation)
        key = f"{WIDENINGS_PREFIX}{schema.table_id}/{query_class}"
        coverage = self._coverages[schema.table_id].setdefault(query_class, ClassCoverage())
        coverage.record_audit(cell_count, covered_count)
        if answer.widening != self.get_widening(schema, aggregation):
            coverage.restart_tests()  # The evidence is about intervals that are no longer served.
            return
        # A miss that no widening covers must not widen the other queries of its class.
        avoidable_count = max(miss_count - await groups.count_misses(MAX_WIDENING), 0) if miss_count else 0
        if coverage.detect_undercoverage(avoidable_count / cell_count, answer.confidence):
            widening = min(answer.widening * WIDENING_FACTOR, MAX_WIDENING)
            logger.warning("class %s of table %s under-covers; widening it by %g", query_class, schema.name, widening)
            await self._raise_widening(key, widening)
        elif answer.widening > 1:
            needed_count = max(await groups.count_misses(1.0) - miss_count, 0) + avoidable_count
            if coverage.detect_recovery(min(needed_count / cell_count, 1.0), answer.confidence):
                logger.info("class %s of table %s covers without its widening, which ends", query_class, schema.name)
                await self._context.coordinator.commit_transaction({}, {key: None})

    async def _raise_widening(self, key: str, widening: float) -> None:
        coordinator = self._context.coordinator
        while (entry := await coordinator.read_entry(key)) is None or decode_record(entry.value, float) < widening:
            await coordinator.commit_transaction({key: entry.revision if entry else 0}, {key: encode_record(widening)})
